package schema_test

import (
	"os/exec"
	"strings"
	"testing"

	"github.com/sluicedb/sluice/test/testcluster"
)

func TestAllowedExtensions(t *testing.T) {
	flags := []string{"--extension=earthdistance", "--extension=bloom", "--extension=pgstattuple", "--extension=moddatetime"}
	own := testcluster.Start(t, testcluster.Options{Shards: 2, Gateways: 1, ShardFlags: flags})
	c := own.Session(t, 0)
	c.RunEach("CREATE TABLE towns (id int PRIMARY KEY, north float8, east float8); SELECT create_distributed_table('towns', 'id')",
		"INSERT INTO towns SELECT g, 50 + g / 10.0, g / 10.0 FROM generate_series(1, 30) g", "CREATE ROLE visitor; GRANT visitor TO CURRENT_USER")

	c.Fails("42501", "CREATE EXTENSION dblink", "SET sluice_extensions.allowed = 'dblink'; CREATE EXTENSION dblink", "SET LOCAL ROLE visitor; CREATE EXTENSION bloom")
	c.Fails("42704", "CREATE EXTENSION earthdistance")
	c.Fails("3F000", "CREATE EXTENSION bloom SCHEMA nowhere")
	c.Fails("0A000", "CREATE EXTENSION bloom SCHEMA pg_catalog")
	c.Run("BEGIN; CREATE EXTENSION bloom; ROLLBACK")
	c.Want("CREATE EXTENSION", "CREATE EXTENSION earthdistance CASCADE")
	c.Fails("42710", "CREATE EXTENSION earthdistance")
	c.RunEach("CREATE EXTENSION IF NOT EXISTS earthdistance", "COMMENT ON EXTENSION earthdistance IS 'ours'", "CREATE EXTENSION bloom",
		"CREATE INDEX ON towns USING gist (ll_to_earth(north, east))", "CREATE INDEX ON towns USING bloom (id)")
	c.Want("12; 13; 11", "SELECT id FROM towns ORDER BY point(east, north) <@> point(1.22, 51.22) LIMIT 3")
	c.Want("29", "SELECT count(*) FROM towns a JOIN towns b ON a.id < b.id AND earth_distance(ll_to_earth(a.north, a.east), ll_to_earth(b.north, b.east)) < 20000")

	// It would tell of one shard's pages.
	c.RunEach("CREATE SCHEMA tools", "CREATE EXTENSION pgstattuple SCHEMA tools VERSION '1.4'")
	c.Fails("42501", "SET LOCAL ROLE visitor; ALTER EXTENSION pgstattuple UPDATE")
	c.Want("ALTER EXTENSION", "ALTER EXTENSION pgstattuple UPDATE")
	c.Fails("0A000", "SELECT tools.pg_relpages('towns')")
	c.Run("CREATE EXTENSION moddatetime")
	c.Fails("0A000", "CREATE TRIGGER stamp BEFORE UPDATE ON towns FOR EACH ROW EXECUTE FUNCTION moddatetime(north)")
	for shard := range 2 {
		testcluster.Dial(t, own.SocketDSN(own.Primary(t, shard))).Want("1.5|sluice|tools",
			"SELECT extversion, extowner::regrole, extnamespace::regnamespace FROM pg_extension WHERE extname = 'pgstattuple'")
	}
	c.RunEach("DROP EXTENSION pgstattuple", "DROP EXTENSION cube CASCADE")

	member := own.Primary(t, 1).Name
	testcluster.Check(t, own.Stop(member))
	out, err := exec.CommandContext(t.Context(), own.Program, append(own.Args(own.Members(1)[0]), "--extension=absent")...).CombinedOutput()
	if err == nil || !strings.Contains(string(out), `lacks the extension`) {
		t.Errorf("a member without an allowed extension ended with %v: %s", err, out)
	}
}

// The update drops support functions of the index, which a backend remembers once it has planned a query on the table.
func TestBackendsForgetAnUpdatedExtension(t *testing.T) {
	c := testcluster.Start(t, testcluster.Options{Shards: 2, Replicas: 1, Gateways: 1})
	s := c.Session(t, 0)
	s.RunEach("CREATE EXTENSION cube VERSION '1.2'", "CREATE TABLE places (id int PRIMARY KEY, at cube); CREATE INDEX ON places USING gist (at)",
		"CREATE TABLE others (LIKE places)", "SELECT create_distributed_table('places', 'id'), create_distributed_table('others', 'id')")
	// Open transactions have a backend each.
	insertBeside := func(from int, table string) {
		var writers []testcluster.Session
		for i := from; i < from+3; i++ {
			w := c.Session(t, 0)
			w.Run("BEGIN; INSERT INTO %s SELECT g, cube(g) FROM generate_series(%d00, %[2]d99) g; SELECT count(*) FROM places", table, i)
			writers = append(writers, w)
		}
		for _, w := range writers {
			w.Run("COMMIT")
		}
	}
	insertBeside(1, "others")
	s.Run("ALTER EXTENSION cube UPDATE")
	insertBeside(4, "places")
	s.Want("300", "SELECT count(*) FROM places")
}

func TestAnExtensionsSettingsAreKnownOnEveryBackend(t *testing.T) {
	c := testcluster.Start(t, testcluster.Options{Shards: 2, Gateways: 1})
	s := c.Session(t, 0)
	s.RunEach("SET app.size = 60", "CREATE EXTENSION pg_trgm")
	s.Fails("22023", "SET pg_trgm.similarity_threshold = 60", "SELECT set_config('pg_trgm.word_similarity_threshold', 'high', false)", "ALTER ROLE sluice SET pg_trgm.similarity_threshold = 60")
	s.RunEach("SET app.size = 61", "ALTER ROLE sluice SET pg_trgm.similarity_threshold = 0.5", "ALTER DATABASE sluice SET pg_trgm.word_similarity_threshold = 0.25")
	c.Session(t, 0).Want("0.5|0.25", "SELECT show_limit(), current_setting('pg_trgm.word_similarity_threshold')")
	s.Want("0.75", "SET pg_trgm.similarity_threshold = 0.750; SHOW pg_trgm.similarity_threshold")
}

// No module of PostgreSQL's fills a table, so an event trigger of the superuser's goes on with the script.
func TestAnExtensionMustGiveAllShardsTheSameRows(t *testing.T) {
	c := testcluster.Start(t, testcluster.Options{Shards: 2, Gateways: 1, ShardFlags: []string{"--extension=bloom"}})
	store := func(value string) {
		for shard := range 2 {
			testcluster.Dial(t, c.SocketDSN(c.Primary(t, shard))).Run(`CREATE OR REPLACE FUNCTION pg_sluice.salt() RETURNS event_trigger LANGUAGE plpgsql AS
				$$BEGIN CREATE TABLE public.salts AS SELECT %s AS salt; ALTER EXTENSION bloom ADD TABLE public.salts; END$$; DROP EVENT TRIGGER IF EXISTS salt;
				CREATE EVENT TRIGGER salt ON ddl_command_end WHEN tag IN ('CREATE EXTENSION') EXECUTE FUNCTION pg_sluice.salt()`, value)
		}
	}
	store("random()")
	c.Session(t, 0).Fails("0A000", "CREATE EXTENSION bloom")
	store("0.5")
	c.Session(t, 0).Run("CREATE EXTENSION bloom")
}
