package upgrade

import (
	"fmt"
	"os"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/sluicedb/sluice/internal/tools/health"
	"github.com/sluicedb/sluice/test/testcluster"
)

// application has users' code wherever PostgreSQL takes it. Each call of witness logs its role.
const application = `
	CREATE EXTENSION unaccent; CREATE EXTENSION citext; CREATE EXTENSION pg_trgm;
	CREATE FUNCTION plain(text) RETURNS text LANGUAGE sql IMMUTABLE AS 'SELECT public.unaccent($1)';
	CREATE FUNCTION witness(v int) RETURNS int LANGUAGE plpgsql IMMUTABLE AS $$BEGIN
		IF current_user <> 'sluice' THEN RAISE LOG 'witness ran as %', current_user; END IF; RETURN v; END$$;
	CREATE DOMAIN age AS int CHECK (witness(VALUE) >= 0);
	CREATE TABLE people (id int PRIMARY KEY, name text, email citext, age age DEFAULT witness(30), CHECK (id >= witness(0)));
	CREATE TABLE visits (person int REFERENCES people, day int) PARTITION BY RANGE (witness(day + witness(0)));
	CREATE TABLE early PARTITION OF visits FOR VALUES FROM (0) TO (10);
	CREATE TABLE late PARTITION OF visits DEFAULT;
	SELECT create_distributed_table('people', 'id'), create_distributed_table('visits', 'person');
	CREATE INDEX ON people (plain(name)); CREATE UNIQUE INDEX ON people (id, lower(name)); CREATE INDEX ON people (email);
	CREATE INDEX ON people USING gin (name gin_trgm_ops); CREATE INDEX ON visits (day) WHERE day > witness(1);
	CREATE STATISTICS ages ON (id + witness(1)) FROM people;
	CREATE FUNCTION tidy() RETURNS trigger LANGUAGE plpgsql AS $$BEGIN NEW.name := btrim(NEW.name); RETURN NEW; END$$;
	CREATE TRIGGER tidy BEFORE INSERT ON people FOR EACH ROW WHEN (NEW.id > witness(0)) EXECUTE FUNCTION tidy();
	ALTER TABLE early ENABLE ROW LEVEL SECURITY, FORCE ROW LEVEL SECURITY;
	CREATE POLICY own ON early USING (day > witness(-1));
	CREATE VIEW adults AS SELECT id FROM people WHERE age > witness(17);
	INSERT INTO people (id, name, email) SELECT g, ' Zoë', 'Z@' || g FROM generate_series(1, 100) g;
	INSERT INTO visits SELECT g, g % 20 FROM generate_series(1, 100) g;
	CREATE MATERIALIZED VIEW days AS SELECT generate_series(1, 5) AS day;
	CREATE INDEX ON days (witness(day))`

// begun returns a cluster of two shards that a release runs.
func begun(t *testing.T, release string) *testcluster.Cluster {
	c := testcluster.New(t, testcluster.Options{Shards: 2, Gateways: 1, CrashPoints: true})
	startRelease(t, c, release)
	return c
}

// behind connects to a shard's PostgreSQL, past Sluice.
func behind(t *testing.T, c *testcluster.Cluster, shard int) testcluster.Session {
	return testcluster.Dial(t, behindDSN(c, shard))
}

func behindDSN(c *testcluster.Cluster, shard int) string {
	n := c.Members(shard)[0]
	return c.SocketDSN(health.Node{Name: n.Name, Member: &health.Member{PostgresAddr: n.PeerAddr}})
}

// moveToOtherLibraries has the next start rebuild indexes, as that of the first release's cluster does anyway.
func moveToOtherLibraries(t *testing.T, c *testcluster.Cluster, release string) {
	for shard := 0; shard < 2 && release != first; shard++ {
		behind(t, c, shard).Run(`COMMENT ON COLLATION pg_catalog."default" IS '(letters other)'`)
	}
}

func logs(t *testing.T, c *testcluster.Cluster) string {
	var all strings.Builder
	for _, n := range c.Nodes() {
		text, err := os.ReadFile(c.LogFile(n.Name))
		testcluster.Check(t, err)
		all.Write(text)
	}
	return all.String()
}

// crashInDoubtBothWays stops a cluster while each shard has prepared a row of people, with the other as its home.
func crashInDoubtBothWays(t *testing.T, c *testcluster.Cluster) {
	s := c.Session(t, 0)
	var keys [2][2]int
	for shard := range keys {
		for i := range keys[shard] {
			keys[shard][i] = s.Int("SELECT g FROM generate_series(200, 299) g WHERE sluice.shard_of(g) = %d ORDER BY 1 OFFSET %d LIMIT 1", shard, i)
		}
	}
	var writers []testcluster.Session
	for home := range 2 {
		w := c.Session(t, 0)
		w.RunEach("BEGIN", fmt.Sprintf("INSERT INTO people VALUES (%d)", keys[home][home]), fmt.Sprintf("INSERT INTO people VALUES (%d)", keys[1-home][home]))
		writers = append(writers, w)
	}
	for shard := range 2 {
		behind(t, c, shard).Run("BEGIN; LOCK sluice.outcomes IN SHARE MODE") // no home can decide
	}
	var ends []func() (string, error)
	for _, w := range writers {
		ends = append(ends, w.Start("COMMIT"))
	}
	for shard := range 2 {
		behind(t, c, shard).Await("1", "SELECT count(*) FROM pg_prepared_xacts")
	}
	for _, n := range c.Nodes() {
		testcluster.Check(t, c.Signal(n.Name, syscall.SIGKILL))
	}
	testcluster.Check(t, c.Down())
	for _, end := range ends {
		if _, err := end(); err == nil {
			t.Fatal("a commit was acknowledged")
		}
	}
}

func TestAnApplicationOpensWithCommitsInDoubtBothWays(t *testing.T) {
	fromEach(t, func(t *testing.T, release string) {
		c := begun(t, release)
		s := c.Session(t, 0)
		s.Run(application)
		if s.Int("SHOW server_version_num") < 170000 { // later ones build indexes under a fixed search path
			s.Run("CREATE OR REPLACE FUNCTION plain(text) RETURNS text LANGUAGE sql IMMUTABLE AS 'SELECT unaccent($1)'")
		}
		moveToOtherLibraries(t, c, release)
		crashInDoubtBothWays(t, c)

		crashInUpgrade(t, c, "install-half-done", "index-rebuilt")
		c.Heal(t)
		s = c.Session(t, 0)
		s.Want("100; 100; 100; 1; 5", `SET enable_seqscan = off; SELECT count(*) FROM adults; SELECT count(*) FROM people WHERE plain(name) = 'Zoe';
			SELECT count(*) FROM visits; SELECT count(*) FROM people WHERE email = 'z@7'; SELECT count(*) FROM days`)
		s.RunEach("INSERT INTO people VALUES (101)", "ALTER TABLE people ADD note text")
		// Other libraries cost the indexes that call the application's functions, until a client rebuilds them.
		invalid := "{days_witness_idx,early_day_idx,late_day_idx,people_plain_idx}"
		if release == first {
			invalid = "{}"
		}
		const selectInvalid = "SELECT ARRAY(SELECT relname FROM pg_index JOIN pg_class c ON c.oid = indexrelid WHERE NOT indisvalid ORDER BY 1)"
		s.Want(invalid, selectInvalid)
		s.RunEach("REINDEX TABLE people", "REINDEX TABLE visits", "REINDEX TABLE days")
		for shard := range 2 {
			behind(t, c, shard).Await("{}", selectInvalid)
		}
		if text := logs(t, c); strings.Contains(text, "witness ran as postgres") || strings.Contains(text, "cannot check that") {
			t.Error("users' code ran as the superuser, or a partition was not checked")
		}
	})
}

func crashWithAGrantInDoubt(t *testing.T, c *testcluster.Cluster) {
	s := c.Session(t, 0)
	s.Run("CREATE ROLE app")
	behind(t, c, 1).Await("1", "SELECT count(*) FROM pg_roles WHERE rolname = 'app'")
	crashed := c.CrashAt(t, "participant-before-finish")
	s.Run("GRANT CREATE ON DATABASE sluice TO app")
	testcluster.Eventually(t, "a participant has died with a prepared transaction", crashed)
	testcluster.Check(t, c.Down())
}

func TestAGrantInDoubtDoesNotStopTheUpgrade(t *testing.T) {
	fromEach(t, func(t *testing.T, release string) {
		c := begun(t, release)
		crashWithAGrantInDoubt(t, c)
		c.Heal(t)
		for shard := range 2 {
			behind(t, c, shard).Want("t", "SELECT has_database_privilege('app', 'sluice', 'CREATE')")
		}
	})
}

func TestAnIndexThatCannotBeRebuiltConcernsOnlyItsTable(t *testing.T) {
	fromEach(t, func(t *testing.T, release string) {
		c := begun(t, release)
		const define = "CREATE OR REPLACE FUNCTION canon(v int) RETURNS int LANGUAGE plpgsql IMMUTABLE AS 'BEGIN RETURN %s; END';"
		c.Session(t, 0).RunEach(fmt.Sprintf(define, "v"),
			"CREATE TABLE codes (k int, v int); CREATE TABLE notes (k int, v int); CREATE TABLE dropped (k int, v int)",
			"SELECT create_distributed_table('codes', 'k'), create_distributed_table('notes', 'k')",
			"CREATE UNIQUE INDEX once ON codes (k, canon(v)); CREATE INDEX found ON notes ((1 / (canon(v) - 5))); CREATE UNIQUE INDEX gone ON dropped (canon(v))",
			"INSERT INTO codes SELECT g, v FROM generate_series(1, 20) g, generate_series(1, 2) v", "INSERT INTO notes TABLE codes",
			"INSERT INTO dropped VALUES (1, 1), (1, 2)", fmt.Sprintf(define, "greatest(v, 5)"))
		moveToOtherLibraries(t, c, third) // as a mere precaution, such indexes stay as they are
		testcluster.Check(t, c.Down())
		c.Heal(t)

		s := c.Session(t, 0)
		s.Want("40; 40", "SET enable_seqscan = off; SELECT count(*) FROM codes WHERE canon(v) = 5; SELECT count(*) FROM notes")
		s.Run("INSERT INTO notes VALUES (1, 9)")
		s.Fails("55000", "INSERT INTO codes VALUES (1, 9)", "INSERT INTO dropped VALUES (1, 9)")
		if text := logs(t, c); !strings.Contains(text, "public.once") || !strings.Contains(text, "public.found") {
			t.Error("the logs do not name the indexes")
		}
		s.RunEach("DELETE FROM codes WHERE v = 2", "REINDEX INDEX once", "INSERT INTO codes VALUES (1, 9)", "DROP INDEX gone", "INSERT INTO dropped VALUES (1, 9)")
		s.Fails("23505", "INSERT INTO codes VALUES (2, 3)")
	})
}

//test:old-release
func TestWhatIsNoLongerAcceptedConcernsOnlyItsTable(t *testing.T) {
	c := begun(t, first)
	const fill = `CREATE OR REPLACE FUNCTION fill_%s() RETURNS trigger LANGUAGE plpgsql AS $$
		BEGIN SELECT currency INTO NEW.currency FROM setup %s LIMIT 1; RETURN NEW; END $$`
	old := c.Session(t, 0)
	old.Run(`CREATE TABLE setup (id int PRIMARY KEY, currency text); SELECT create_reference_table('setup'); INSERT INTO setup VALUES (1, 'EUR');
		CREATE FUNCTION past(t timestamptz) RETURNS bool LANGUAGE sql STABLE AS $$ SELECT t <= 'now' $$;
		CREATE TABLE events (id int, at timestamptz CONSTRAINT past CHECK (past(at))); SELECT create_distributed_table('events', 'id');
		CREATE TABLE offers (until timestamptz); SELECT create_reference_table('offers');
		ALTER TABLE offers ENABLE ROW LEVEL SECURITY; CREATE POLICY open ON offers USING (until > clock_timestamp())`)
	for table, order := range map[string]string{"prices": "ORDER BY ctid", "tolls": "ORDER BY ctid", "fees": ""} {
		old.Run(fill, table, order)
		old.Run(`CREATE TABLE %s (item text, currency text); SELECT create_reference_table('%[1]s');
			CREATE TRIGGER fill BEFORE INSERT ON %[1]s FOR EACH ROW EXECUTE FUNCTION fill_%[1]s()`, table)
	}
	testcluster.Check(t, c.Down())
	c.Heal(t)

	s := c.Session(t, 0)
	if text := logs(t, c); !strings.Contains(text, "fill_prices") || !strings.Contains(text, "offers") {
		t.Error("the logs do not name what is refused")
	}
	s.RunEach("CREATE TABLE unrelated (currency text)", "CREATE ROLE auditor", "ALTER TABLE tolls ADD note text", "SELECT create_reference_table('unrelated')")
	s.Fails("0A000", "INSERT INTO prices VALUES ('new')", "CREATE TRIGGER fill BEFORE INSERT ON unrelated FOR EACH ROW EXECUTE FUNCTION fill_tolls()",
		"CREATE OR REPLACE TRIGGER fill BEFORE INSERT OR UPDATE ON tolls FOR EACH ROW EXECUTE FUNCTION fill_tolls()")
	s.Want("EUR", "INSERT INTO fees VALUES ('new') RETURNING currency")
	s.Run(fill, "prices", "ORDER BY id")
	s.Want("EUR", "INSERT INTO prices VALUES ('new') RETURNING currency")
	s.RunEach("DROP POLICY open ON offers", "ALTER TABLE events DROP CONSTRAINT past", "DROP TRIGGER fill ON tolls",
		"INSERT INTO offers VALUES (NULL); INSERT INTO events VALUES (1); INSERT INTO tolls VALUES ('new')")
}

//test:old-release
func TestUpWaitsWhileAShardIsAtWork(t *testing.T) {
	c := begun(t, first)
	const define = "CREATE OR REPLACE FUNCTION slow(v int) RETURNS int LANGUAGE plpgsql IMMUTABLE AS $$DECLARE began timestamptz := clock_timestamp(); BEGIN %s RETURN v; END$$"
	c.Session(t, 0).RunEach(fmt.Sprintf(define, ""), "CREATE TABLE t (v int) PARTITION BY LIST (slow(v))", "CREATE TABLE one PARTITION OF t FOR VALUES IN (1)", "INSERT INTO t VALUES (1)",
		fmt.Sprintf(define, "WHILE clock_timestamp() < began + '12 s' LOOP END LOOP;"))
	testcluster.Check(t, c.Down())
	c.Patience = 15 * time.Second
	began := time.Now()
	testcluster.Check(t, c.Up(t.Context()))
	if time.Since(began) < 24*time.Second { // the partition's bounds call the function twice
		t.Error("the shard was not at work for long, so this test no longer tests anything")
	}
}
