package schema_test

import (
	"fmt"
	"path/filepath"
	"strings"
	"testing"

	"github.com/sluicedb/sluice/test/testcluster"
)

// A dump makes tables in the order of their names, and each is plain until the next statement labels it.
func TestADumpRestoresCodeThatReadsALaterReferenceTable(t *testing.T) {
	c := testcluster.Start(t, testcluster.Options{Shards: 2, Gateways: 1})
	s := c.Session(t, 0)
	s.Run(`CREATE SCHEMA app; CREATE TABLE app.words (word text); SELECT create_reference_table('app.words'); INSERT INTO app.words VALUES ('spam');
		CREATE FUNCTION app.allowed(t text) RETURNS bool LANGUAGE sql STABLE AS 'SELECT NOT EXISTS (SELECT FROM app.words WHERE word = t)';
		CREATE DOMAIN app.title AS text CHECK (app.allowed(VALUE));
		CREATE TABLE app.posts (id int, title app.title, body text CHECK (app.allowed(body))); SELECT create_distributed_table('app.posts', 'id');
		INSERT INTO app.posts SELECT g, 'hello', 'all' FROM generate_series(1, 20) g`)
	dump := filepath.Join(t.TempDir(), "dump")
	tool(t, nil, "pg_dump", "-f", dump, c.DSNs()[0])
	s.Run("DROP SCHEMA app CASCADE")
	tool(t, nil, "psql", "-Xq", "-v", "ON_ERROR_STOP=1", "-f", dump, c.DSNs()[0])
	s.Want("20", "SELECT count(*) FROM app.posts, app.words")

	// Until it is labelled, such a table stays empty, as it is on the other shards.
	s.RunEach("DROP TABLE app.words", "CREATE TABLE app.words (word text)")
	s.Fails("0A000", "INSERT INTO app.words VALUES ('spam')", "INSERT INTO app.posts VALUES (1, 'spam', 'all')")
	s.RunEach("SELECT create_reference_table('app.words')", "INSERT INTO app.words VALUES ('spam')")
	s.Fails("23514", "INSERT INTO app.posts VALUES (1, 'spam', 'all')")

	// A namesake must not stop a table that works.
	s.Run("CREATE OR REPLACE FUNCTION app.allowed(t text) RETURNS bool LANGUAGE sql STABLE SET search_path = app AS 'SELECT NOT EXISTS (SELECT FROM words WHERE word = t)'")
	s.Fails("0A000", "CREATE TABLE public.words (word text)")
}

func TestADumpRestoresProseBesideATime(t *testing.T) {
	c := testcluster.Start(t, testcluster.Options{Shards: 2, Gateways: 1})
	s := c.Session(t, 0)
	s.Run(`CREATE SCHEMA app; CREATE TYPE app.note AS (body text, due date); CREATE TYPE app.thread AS (notes app.note[], began time);
		CREATE TABLE app.calls (id int, note app.note, thread app.thread); SELECT create_distributed_table('app.calls', 'id');
		INSERT INTO app.calls SELECT g, n, ROW(ARRAY[n, NULL, n], '10:00')::app.thread
		FROM generate_series(1, 9) g, LATERAL (SELECT ROW('call me "today", or \ now', date '2020-01-01')::app.note AS n) note`)
	const contents = "TABLE app.calls ORDER BY id"
	before, dump := s.Run(contents), filepath.Join(t.TempDir(), "dump")
	tool(t, nil, "pg_dump", "-f", dump, c.DSNs()[0])
	s.Run("DROP SCHEMA app CASCADE")
	tool(t, nil, "psql", "-Xq", "-v", "ON_ERROR_STOP=1", "-f", dump, c.DSNs()[0])
	s.Want(before, contents)

	for _, line := range []string{`1|(a,today)|`, `1|(a,to""day)|`, `1||'("{""(a,today)""}",)'`, `1||'("{(a\\,today)}",)'`, `1||({},now)`} {
		_, err := s.PgConn().CopyFrom(t.Context(), strings.NewReader(line), "COPY app.calls FROM STDIN (FORMAT csv, DELIMITER '|', QUOTE '''')")
		testcluster.WantError(t, err, "0A000")
	}
}

func TestADumpRestoresReferenceTablesOfOneName(t *testing.T) {
	c := testcluster.Start(t, testcluster.Options{Shards: 2, Gateways: 1})
	s := c.Session(t, 0)
	s.Run(`CREATE SCHEMA a; CREATE TABLE a.limits (most int); SELECT create_reference_table('a.limits'); INSERT INTO a.limits VALUES (5);
		CREATE SCHEMA b; CREATE TABLE b.limits (most int); SELECT create_reference_table('b.limits'); INSERT INTO b.limits VALUES (0);
		CREATE FUNCTION a.allowed(n int) RETURNS bool LANGUAGE sql STABLE SET search_path = a AS 'SELECT NOT EXISTS (SELECT FROM limits WHERE most < n)';
		CREATE DOMAIN a.amount AS int CHECK (a.allowed(VALUE));
		CREATE TABLE a.t (k int CHECK (a.allowed(k)), n a.amount); SELECT create_distributed_table('a.t', 'k'); INSERT INTO a.t VALUES (1, 1), (2, 2)`)
	dump := filepath.Join(t.TempDir(), "dump")
	tool(t, nil, "pg_dump", "-f", dump, c.DSNs()[0])
	s.Run("DROP SCHEMA a, b CASCADE")
	tool(t, nil, "psql", "-Xq", "-v", "ON_ERROR_STOP=1", "-f", dump, c.DSNs()[0])
	s.Want("2", "SELECT count(*) FROM a.t, a.limits, b.limits AS other")
	s.Fails("23514", "INSERT INTO a.t VALUES (6, 1)", "INSERT INTO a.t VALUES (1, 6)")

	// Only the role that restores dumps can so stop a table.
	s.RunEach("CREATE ROLE tenant", "GRANT tenant TO sluice", "GRANT CREATE ON SCHEMA public TO tenant", "SET check_function_bodies = off", "SET ROLE tenant")
	s.Fails("0A000", "CREATE TABLE public.limits (most int)")
}

func TestADumpRestoresAPendingKey(t *testing.T) {
	c := testcluster.Start(t, testcluster.Options{Shards: 2, Gateways: 1})
	s, dump := c.Session(t, 0), filepath.Join(t.TempDir(), "dump")
	for placed, waiting := range map[string]string{"child": "parent", "parent": "child"} {
		s.RunEach("CREATE SCHEMA app; CREATE TABLE app.parent (k int PRIMARY KEY); CREATE TABLE app.child (k int CONSTRAINT known REFERENCES app.parent)",
			"INSERT INTO app.parent SELECT generate_series(1, 9); INSERT INTO app.child TABLE app.parent")
		s.Run("SELECT create_distributed_table('app.%s', 'k')", placed)
		tool(t, nil, "pg_dump", "-f", dump, c.DSNs()[0])
		s.Run("DROP SCHEMA app CASCADE")
		tool(t, nil, "psql", "-Xq", "-v", "ON_ERROR_STOP=1", "-f", dump, c.DSNs()[0])
		s.Want("9", "SELECT count(*) FROM app.child JOIN app.parent USING (k)")
		s.Fails("23503", "INSERT INTO app.child VALUES (10)")
		s.Run("SELECT create_distributed_table('app.%s', 'k')", waiting)
		s.Fails("23503", "INSERT INTO app.child VALUES (10)", "DELETE FROM app.parent WHERE k = 1")
		s.RunEach("ALTER TABLE app.child VALIDATE CONSTRAINT known", "DROP SCHEMA app CASCADE")
	}
}

// The setting and the keys are a dump's.
func TestADumpsPendingKeyOfAPartitionedTable(t *testing.T) {
	s := begin(t)
	s.RunEach("CREATE TABLE target (a int PRIMARY KEY)", "INSERT INTO target VALUES (1)",
		"CREATE TABLE keyed (k int, a int) PARTITION BY RANGE (k)", "CREATE TABLE keyed_low PARTITION OF keyed FOR VALUES FROM (0) TO (20)",
		"CREATE TABLE keyed_rest PARTITION OF keyed DEFAULT PARTITION BY LIST (k)", "CREATE TABLE keyed_leaf PARTITION OF keyed_rest DEFAULT",
		"SELECT create_distributed_table('keyed', 'k')", "INSERT INTO keyed SELECT g, nullif(g % 2, 0) FROM generate_series(1, 40) g",
		"INSERT INTO keyed VALUES (41, 2)", "SET check_function_bodies = false")
	const key = "ALTER TABLE keyed ADD CONSTRAINT pending FOREIGN KEY (a) REFERENCES target (a) ON DELETE CASCADE"
	s.Fails("23503", key)
	s.RunEach("DELETE FROM keyed WHERE k = 41", key, "SELECT create_reference_table('target')")
	s.Want("4|3|t", "SELECT count(*), count(nullif(conparentid, 0)), bool_and(convalidated) FROM pg_constraint WHERE confrelid = 'target'::regclass AND conname = 'pending'")
	s.Fails("23503", "INSERT INTO keyed VALUES (41, 2)")
	s.Want("20", "DELETE FROM target; SELECT count(*) FROM keyed")
}

// The setting and the second trigger are a dump's.
func TestADumpsTriggerMayUseATableThatIsStillPlain(t *testing.T) {
	s := begin(t)
	const trigger, insert = "CREATE TRIGGER kept AFTER INSERT ON placed_first FOR EACH ROW EXECUTE FUNCTION keep()", "INSERT INTO placed_first SELECT generate_series(1, 9)"
	s.RunEach("CREATE TABLE placed_first (k int)", "CREATE TABLE placed_later (k int)", "SELECT create_distributed_table('placed_first', 'k')",
		"CREATE FUNCTION keep() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN INSERT INTO placed_later VALUES (NEW.k); RETURN NULL; END'", "SELECT create_distributed_function('keep()')")
	s.refuses(trigger)
	s.RunEach("SET check_function_bodies = false", trigger)
	s.refuses(insert)
	s.RunEach("SELECT create_distributed_table('placed_later', 'k')", insert)
	s.placed("placed_later", "k", 9)
}

// For these, the pg_dump of 18 writes syntax that is new there.
func TestADumpRestoresNotNullThatIsNotInherited(t *testing.T) {
	c := testcluster.Start(t, testcluster.Options{Shards: 2, Gateways: 1})
	s := c.Session(t, 0)
	s.Run(`CREATE SCHEMA app; CREATE TABLE app.events (id int, "A note" text, kind int); SELECT create_distributed_table('app.events', 'id');
		CREATE TABLE app.recent (PRIMARY KEY (id)) INHERITS (app.events); ALTER TABLE app.recent RENAME TO latest; ALTER TABLE app.latest ALTER "A note" SET NOT NULL;
		ALTER TABLE ONLY app.events ALTER kind SET NOT NULL; INSERT INTO app.latest SELECT g, 'x', 1 FROM generate_series(1, 20) g`)
	const constraints = "SELECT conrelid::regclass::text, conname, pg_get_constraintdef(oid) FROM pg_constraint WHERE connamespace = 'app'::regnamespace ORDER BY 1, 2"
	before, dump := s.Run(constraints), filepath.Join(t.TempDir(), "dump")
	tool(t, nil, "pg_dump", "-f", dump, c.DSNs()[0])
	s.Run("DROP SCHEMA app CASCADE")
	tool(t, nil, "psql", "-Xq", "-v", "ON_ERROR_STOP=1", "-f", dump, c.DSNs()[0])
	s.Want(before, constraints)
	s.Want("20", "SELECT count(*) FROM app.events")
	for id := 21; id < 30; id++ {
		s.Fails("23502", fmt.Sprintf("INSERT INTO app.latest VALUES (%d, NULL, 1)", id), fmt.Sprintf("INSERT INTO app.events VALUES (%d, 'x', NULL)", id))
	}
}

func TestADumpRestoresARightThatWasPassedOn(t *testing.T) {
	c := testcluster.Start(t, testcluster.Options{Shards: 2, Gateways: 1})
	s := c.Session(t, 0)
	s.RunEach("CREATE ROLE lead", "CREATE ROLE intern", "CREATE ROLE stranger", "GRANT lead, intern TO sluice",
		`CREATE SCHEMA app; GRANT USAGE ON SCHEMA app TO lead, intern; CREATE TABLE app.t (k int); SELECT create_distributed_table('app.t', 'k');
		INSERT INTO app.t SELECT generate_series(1, 20); GRANT SELECT, UPDATE (k) ON app.t TO lead WITH GRANT OPTION;
		CREATE MATERIALIZED VIEW app.total AS SELECT count(*) FROM app.t`, "SET ROLE lead; GRANT SELECT, UPDATE (k) ON app.t TO intern; RESET ROLE")
	const rights = "SELECT relacl, attacl FROM pg_class JOIN pg_attribute ON attrelid = oid WHERE oid = 'app.t'::regclass AND attnum = 1"
	before, dump, dsn := s.Run(rights), filepath.Join(t.TempDir(), "dump"), c.DSNs()[0]
	for format, restore := range map[string][]string{"p": {"psql", "-Xq", "-v", "ON_ERROR_STOP=1", "-f", dump, dsn}, "c": {"pg_restore", "-1", "-d", dsn, dump}} {
		tool(t, nil, "pg_dump", "-F", format, "-f", dump, dsn)
		s.Run("DROP SCHEMA app CASCADE")
		tool(t, nil, restore[0], restore[1:]...)
		s.Want(before, rights)
		s.Want("20", "TABLE app.total")
		s.Want("20", "SET ROLE intern; SELECT count(*) FROM app.t; RESET ROLE")
	}
	s.Fails("42501", "SET SESSION AUTHORIZATION lead")
	s.Run("SET check_function_bodies = off")
	s.Fails("42501", "SET SESSION AUTHORIZATION stranger", "SET SESSION AUTHORIZATION postgres")
	s.Want("sluice", "SELECT current_user")
}

func TestAPartitionedTablesKeyComparesAsItsIndexDoes(t *testing.T) {
	s := testcluster.Start(t, testcluster.Options{Shards: 2}).Session(t, 0)
	s.RunEach("CREATE EXTENSION citext", "CREATE TABLE users (email citext PRIMARY KEY)", "SELECT create_distributed_table('users', 'email')",
		`CREATE TABLE sites (name text COLLATE "C" PRIMARY KEY)`, `CREATE TABLE logins (k int, email citext, site varchar COLLATE "POSIX") PARTITION BY RANGE (k)`,
		"CREATE TABLE rest PARTITION OF logins DEFAULT", "SELECT create_distributed_table('logins', 'k')", "INSERT INTO users VALUES ('info')",
		"INSERT INTO sites VALUES ('shop')", "INSERT INTO logins VALUES (1, 'Info', 'shop'), (2, 'other', 'Shop')", "SET search_path = ''", "SET check_function_bodies = false")
	keys := []string{
		"ALTER TABLE public.logins ADD CONSTRAINT by_user FOREIGN KEY (email) REFERENCES public.users (email)",
		"ALTER TABLE public.logins ADD CONSTRAINT by_site FOREIGN KEY (site) REFERENCES public.sites (name)",
	}
	s.Fails("23503", keys...)
	s.Run("DELETE FROM public.logins WHERE k = 2")
	s.RunEach(keys...)
}

func TestAPublicationGoesToItsOwnerAsInADump(t *testing.T) {
	s := testcluster.Start(t, testcluster.Options{Shards: 2}).Session(t, 0)
	const rights = "SELECT datacl FROM pg_database WHERE datname = 'sluice'"
	s.RunEach("CREATE ROLE app", "CREATE ROLE maker", "GRANT app TO sluice, maker", "GRANT maker TO sluice", "GRANT CREATE ON DATABASE sluice TO maker", "CREATE PUBLICATION changes")
	before := s.Run(rights)
	s.Run("ALTER PUBLICATION changes OWNER TO app")
	s.Want("app", "SELECT pubowner::regrole FROM pg_publication")
	s.Want(before, rights)
	s.RunEach("SET ROLE maker", "CREATE PUBLICATION own")
	s.Fails("42501", "ALTER PUBLICATION own OWNER TO app")
}
