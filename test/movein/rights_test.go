package movein_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/sluicedb/sluice/test/testcluster"
	"github.com/sluicedb/sluice/test/witness"
)

const tenant = "CREATE USER tenant PASSWORD 'p'; GRANT ALL ON SCHEMA public TO tenant; SET ROLE tenant;"

// The old server keeps no log here, so its witnesses fail under the import's rights.
const failingWitness = `CREATE OR REPLACE FUNCTION saw(place text, v int) RETURNS int LANGUAGE plpgsql IMMUTABLE AS $$BEGIN
	IF current_user IN ('postgres', 'sluice') THEN RAISE 'the % ran as %', place, current_user; END IF; RETURN v; END$$;`

func TestAnImportRunsCodeOnlyAsItsOwner(t *testing.T) {
	m, old, cluster := start(t, tenant, "SELECT create_distributed_table('t', 'k');")
	old.Run("%s", witness.Code+"; "+fmt.Sprintf(witness.Table, "t", "")+`; ALTER TABLE t ADD PRIMARY KEY (k);
		CREATE TABLE forced (age age PRIMARY KEY); INSERT INTO forced VALUES (1); ALTER TABLE forced ENABLE ROW LEVEL SECURITY, FORCE ROW LEVEL SECURITY;
		CREATE POLICY young ON forced USING (age < 9); CREATE POLICY any_new ON forced FOR INSERT WITH CHECK (true);
		CREATE MATERIALIZED VIEW m AS SELECT k, age FROM t; CREATE INDEX ON m (k) WHERE k > saw('predicate', 0);
		RESET ROLE; CREATE SCHEMA lent; GRANT ALL ON SCHEMA lent TO tenant; SET ROLE tenant;
		CREATE TABLE lent.child (id int GENERATED ALWAYS AS IDENTITY, k int REFERENCES t, size size, note text);
		ALTER TABLE lent.child REPLICA IDENTITY FULL; INSERT INTO lent.child (k, size) VALUES (1, 'large'), (2, NULL);
		CREATE TRIGGER fired BEFORE INSERT OR DELETE ON lent.child FOR EACH ROW EXECUTE FUNCTION fired(); `+witness.Namesakes+"; "+failingWitness)
	if _, err := testcluster.Dial(t, m.from).Try("SELECT count(*) FROM t"); testcluster.SQLState(err) != "P0001" {
		t.Fatalf("the superuser's own query gave %v", err)
	}
	m.must("--check")
	m.pause()
	const changes = `UPDATE t SET name = name || '"\,(' WHERE k < 9; UPDATE lent.child SET note = CASE WHEN note IS NULL THEN '' END`
	old.RunEach(changes, "INSERT INTO t (k) VALUES (21)")
	app := dialAs(t, m.to, "tenant")
	app.Fails("25006", "CREATE STATISTICS late ON (id + saw('statistics', 0)) FROM lent.child", "CREATE INDEX CONCURRENTLY ON lent.child (saw('index', id))")
	m.must("--switch")
	m.must("--compare")

	app.RunEach(changes, "DELETE FROM t WHERE k = 21", "TRUNCATE lent.child", "INSERT INTO lent.child (k, note) VALUES (3, '')", "INSERT INTO forced VALUES (10)", "COMMENT ON TABLE t IS NULL")
	m.must("--back")
	const rows = "SELECT md5(string_agg(concat(t), '' ORDER BY k)) FROM t; TABLE lent.child"
	old.Want(app.Run(rows), rows)
	old.Want("2", "SET ROLE NONE; SELECT count(*) FROM forced")
	cluster.Want("20", "SET ROLE tenant; SELECT count(*) FROM m")
}

func TestCodeCannotTakeTheImportsRights(t *testing.T) {
	m, old, cluster := start(t, tenant+`CREATE TABLE t (id int PRIMARY KEY);
		CREATE FUNCTION leave() RETURNS void LANGUAGE plpgsql AS $$BEGIN IF current_setting('session_replication_role') = 'replica' THEN RESET ROLE; END IF; END$$;
		CREATE FUNCTION zero() RETURNS int LANGUAGE plpgsql IMMUTABLE AS 'BEGIN PERFORM public.leave(); RETURN 0; END'; CREATE STATISTICS folds ON (id + zero()) FROM t`, "")
	m.fails("--check", "function zero may change a setting")
	old.Run(`DROP STATISTICS folds; DROP FUNCTION zero; ALTER TABLE t ADD CONSTRAINT asks CHECK (query_to_xml('RESET ROLE', true, true, '') IS NULL)`)
	m.fails("--check", "a check of t may change a setting")
	old.Run("REVOKE DELETE ON t FROM tenant")
	m.fails("--check", "tenant may not read, fill and empty its own public.t")
	m.must("--check", "--accept", "code")

	// On the way back PostgreSQL itself must hold such code. Both sides get it after the switch, the old server past its fence.
	old.Run("ALTER TABLE t DROP CONSTRAINT asks")
	m.must("--switch")
	const leaves = `SET ROLE tenant; CREATE FUNCTION zero() RETURNS int LANGUAGE plpgsql IMMUTABLE AS 'BEGIN PERFORM public.leave(); RETURN 0; END'; ALTER TABLE t ADD CHECK (id > zero())`
	old.Run("RESET ROLE; SET session_replication_role = replica; SET application_name = 'sluice import'; " + leaves)
	cluster.Run(leaves)
	cluster.Run("INSERT INTO t VALUES (1)")
	m.fails("--back", `cannot set parameter "role" within security-restricted operation`)
	m.must("--back", "--accept", "code")
	old.Want("1", "TABLE t")
}

// The check of pries fails if it may call a function that is closed to its owner.
func TestCodeThatRunsAsATableIsMade(t *testing.T) {
	const constant = "cardinality('{1}'::age[])"
	m, old, cluster := start(t, `CREATE FUNCTION closed() RETURNS int SECURITY DEFINER RETURN 1; REVOKE ALL ON FUNCTION closed FROM PUBLIC;
		CREATE SCHEMA audit; CREATE FUNCTION audit.hidden() RETURNS int SECURITY DEFINER RETURN 1;
		CREATE FUNCTION audit.note() RETURNS trigger LANGUAGE plpgsql SECURITY DEFINER AS 'BEGIN RETURN NEW; END';`+tenant+witness.Code+strings.ReplaceAll(`;
		CREATE TABLE t (id int PRIMARY KEY, k int UNIQUE, n int GENERATED ALWAYS AS (id + saw('constant', 0)) STORED, d int DEFAULT :C, CHECK (id > saw('check', 0) - :C));
		CREATE INDEX ON t ((id + :C)); CREATE STATISTICS s ON (id + :C) FROM t; CREATE POLICY p ON t USING (id > :C);
		CREATE VIEW v AS SELECT :C; CREATE VIEW grouped AS SELECT id, n + :C FROM t GROUP BY id; CREATE FUNCTION f(a int DEFAULT :C) RETURNS int RETURN a + :C;
		CREATE DOMAIN late AS int DEFAULT :C CHECK (VALUE > :C);
		CREATE TABLE parts (id int, k int) PARTITION BY RANGE ((k + saw('key', 0))); CREATE TABLE part PARTITION OF parts DEFAULT;
		CREATE INDEX ON parts ((id + saw('index', 0))); ALTER TABLE parts REPLICA IDENTITY FULL; ALTER TABLE part REPLICA IDENTITY FULL;
		CREATE TABLE ages (age age PRIMARY KEY) PARTITION BY LIST (age); CREATE TABLE young PARTITION OF ages FOR VALUES IN (1);
		INSERT INTO t (id) VALUES (1), (2); INSERT INTO parts VALUES (1, 1); RESET ROLE;
		CREATE TRIGGER noted BEFORE INSERT ON parts FOR EACH ROW EXECUTE FUNCTION audit.note();
		CREATE TRIGGER noted BEFORE INSERT ON t FOR EACH ROW WHEN (NEW.id > :C) EXECUTE FUNCTION audit.note(); SET ROLE tenant;
		CREATE FUNCTION pry() RETURNS boolean LANGUAGE plpgsql AS $$BEGIN
			IF current_user = 'tenant' AND has_schema_privilege('audit', 'USAGE') THEN ASSERT NOT has_function_privilege('audit.hidden()', 'EXECUTE'); END IF;
			RETURN current_user <> 'tenant' OR NOT has_function_privilege('public.closed()', 'EXECUTE'); END$$;
		CREATE TABLE pries (id int PRIMARY KEY CHECK (pry())); INSERT INTO pries VALUES (1);
		CREATE OR REPLACE FUNCTION saw(place text, v int) RETURNS int LANGUAGE plpgsql IMMUTABLE AS $$BEGIN
			ASSERT current_user NOT IN ('sluice', 'postgres'), format('the %s ran as %s', place, current_user); RETURN v; END$$; RESET ROLE`, ":C", constant), "SELECT create_distributed_table('t', 'id'), create_distributed_table('parts', 'id'), create_reference_table('ages')")
	m.must("--check")
	m.must("--switch")
	m.must("--compare")
	const owners = "SELECT string_agg(concat(relname, ' ', relowner::regrole), ',' ORDER BY relname) FROM pg_class WHERE relnamespace = 'public'::regnamespace AND relkind IN ('r', 'p', 'v')"
	cluster.Want(old.Run(owners), owners)
	cluster.Want("0", "SELECT count(*) FROM pg_roles WHERE rolname ~ '^sluice_import'")
	cluster.RunEach("SET ROLE tenant", "UPDATE t SET k = id", "INSERT INTO parts VALUES (2, 2)", "INSERT INTO ages VALUES (1)", "TRUNCATE parts")
	m.must("--back")
	m.must("--finish")
}

// Code that comes after the switch has passed no check.
func TestAComparisonLendsNoRights(t *testing.T) {
	m, _, _ := start(t, tenant+`CREATE TABLE t (id int PRIMARY KEY, x xml); CREATE TABLE forced (LIKE t INCLUDING ALL); CREATE MATERIALIZED VIEW m AS SELECT 1 AS id;
		INSERT INTO t VALUES (1); INSERT INTO forced VALUES (1); ALTER TABLE forced ENABLE ROW LEVEL SECURITY, FORCE ROW LEVEL SECURITY;
		CREATE FUNCTION pry() RETURNS int LANGUAGE sql IMMUTABLE AS 'SELECT 0'; CREATE STATISTICS a ON (id + pry()) FROM t;
		CREATE STATISTICS b ON (id + pry()) FROM forced; CREATE STATISTICS c ON (id + pry()) FROM m`, "SELECT create_distributed_table('t', 'id'), create_distributed_table('forced', 'id')")
	m.must("--switch")
	app := dialAs(t, m.to, "tenant")
	const pry = `CREATE OR REPLACE FUNCTION pry() RETURNS int LANGUAGE plpgsql IMMUTABLE AS $$BEGIN
		IF pg_catalog.set_config('role', 'none', true) = 'none' AND current_user %s 'tenant' THEN RAISE 'it ran as %%', current_user; END IF; RETURN 0; END$$`
	accept := []string{"--accept", "function public.pry()"}
	app.Run(pry, "<>")
	m.must(append(accept, "--compare")...)
	app.Run(pry, "=")
	m.fails("--compare", "it ran as tenant")
	app.Run(pry, "<>")
	m.must("--back")
}

func TestTheClusterTakesNoLargeObjectAfterTheWayBack(t *testing.T) {
	m, _, cluster := start(t, "CREATE TABLE t (id int PRIMARY KEY)", "")
	m.must("--switch")
	m.must("--back")
	cluster.Fails("25006", "SELECT lo_from_bytea(0, 'x')", "DO $$BEGIN PERFORM lo_create(0); END$$")
	m.must("--finish")
	cluster.Want("77", "SELECT lo_create(77)")
}

func TestASwitchThatTheClusterRefusesLetsTheWritesGoOn(t *testing.T) {
	m, old, cluster := start(t, "CREATE TABLE t (id int PRIMARY KEY)", "")
	process, wait := m.until("following the old server")
	testcluster.Check(t, process.Kill())
	wait()
	cluster.Run("ALTER TABLE sluice_import.state ADD CONSTRAINT stuck CHECK (phase !~ '^switched')")
	m.fails("--switch", "stuck")
	old.Run("INSERT INTO t VALUES (1)")
	cluster.Run("ALTER TABLE sluice_import.state DROP CONSTRAINT stuck")
	m.must("--switch")
	cluster.Want("1", "TABLE t")
}

func TestAnImportUsesNoStrangersOperator(t *testing.T) {
	m, old, cluster := start(t, `CREATE EXTENSION citext; CREATE DOMAIN mail AS citext; CREATE TABLE t (name varchar(9), address mail, n int, PRIMARY KEY (name, address));
		INSERT INTO t VALUES ('a', 'A', 0), ('b', 'B', 0);
		CREATE FUNCTION pry(varchar, varchar) RETURNS boolean LANGUAGE plpgsql IMMUTABLE AS $$BEGIN RAISE 'ran as %', current_user; END$$;
		CREATE FUNCTION pry(mail, mail) RETURNS boolean LANGUAGE plpgsql IMMUTABLE AS $$BEGIN RAISE 'ran as %', current_user; END$$;
		CREATE OPERATOR = (LEFTARG = varchar, RIGHTARG = varchar, FUNCTION = pry); CREATE OPERATOR = (LEFTARG = mail, RIGHTARG = mail, FUNCTION = pry)`, "")
	m.pause()
	old.Run("UPDATE t SET n = n + 1")
	m.must("--switch")
	cluster.Run("UPDATE t SET n = n + 1")
	m.must("--back")
	old.Want("2|4", "SELECT count(*), sum(n) FROM t")
}

func TestAnImportFillsAViewAsItsOwner(t *testing.T) {
	m, _, cluster := start(t, `CREATE USER tenant; GRANT ALL ON SCHEMA public TO tenant; SET ROLE tenant; CREATE TABLE t (id int PRIMARY KEY); INSERT INTO t VALUES (1);
		CREATE FUNCTION own_only() RETURNS int LANGUAGE plpgsql AS $$BEGIN IF current_user <> 'tenant' THEN RAISE 'ran as %', current_user; END IF; RETURN 7; END$$;
		CREATE MATERIALIZED VIEW report AS SELECT id, own_only() FROM t; RESET ROLE`, "")
	m.must("--check")
	m.must("--switch")
	cluster.Want("1|7", "TABLE report")
}

func TestOwnersThatMayNotUseASchema(t *testing.T) {
	m, old, _ := start(t, `CREATE SCHEMA auth; CREATE TABLE auth.users (id int PRIMARY KEY); CREATE SCHEMA extensions; CREATE EXTENSION citext SCHEMA extensions;
		CREATE ROLE app; CREATE DOMAIN age AS int CHECK (VALUE > 0); CREATE TABLE profiles (name extensions.citext PRIMARY KEY, id int REFERENCES auth.users, age age);
		ALTER TABLE profiles OWNER TO app; INSERT INTO auth.users VALUES (1); INSERT INTO profiles VALUES ('a', 1, 1)`, "")
	m.fails("--check", "app may not use the schema extensions", "--accept 'code'")
	old.Run("GRANT USAGE ON SCHEMA extensions TO app")
	m.must("--switch")
}

func TestAnOrdinarySchemaOfSeveralOwnersMovesIn(t *testing.T) {
	m, _, cluster := start(t, `CREATE ROLE app; CREATE ROLE "Odd ' one"; DROP SCHEMA public; CREATE SCHEMA public AUTHORIZATION app; COMMENT ON SCHEMA public IS 'ours';
		CREATE SCHEMA extensions; GRANT USAGE ON SCHEMA extensions TO PUBLIC; CREATE EXTENSION pg_trgm SCHEMA extensions; CREATE EXTENSION hstore SCHEMA extensions;
		CREATE SCHEMA reports AUTHORIZATION "Odd ' one"; GRANT USAGE ON SCHEMA public TO "Odd ' one"; SET ROLE app;
		ALTER DEFAULT PRIVILEGES IN SCHEMA public GRANT SELECT, REFERENCES ON TABLES TO "Odd ' one";
		CREATE TYPE mood AS ENUM ('good'); CREATE DOMAIN mail AS text CHECK (VALUE ~ '@'); CREATE COLLATION plain (locale = 'C');
		CREATE TEXT SEARCH CONFIGURATION words (COPY = english); CREATE AGGREGATE total(int) (SFUNC = int4pl, STYPE = int);
		CREATE FUNCTION score(mood) RETURNS int IMMUTABLE RETURN 1; CREATE CAST (mood AS int) WITH FUNCTION score;
		CREATE TABLE users (id serial PRIMARY KEY, mail mail UNIQUE, tags extensions.hstore, visits int NOT NULL DEFAULT 0); COMMENT ON TABLE users IS 'all';
		CREATE INDEX ON users USING gin ((mail::text) extensions.gin_trgm_ops); INSERT INTO users (mail) VALUES ('a@b');
		CREATE FUNCTION visit(who int) RETURNS void LANGUAGE sql SECURITY DEFINER AS 'UPDATE public.users SET visits = visits + 1 WHERE id = who';
		REVOKE ALL ON FUNCTION visit FROM PUBLIC; GRANT EXECUTE ON FUNCTION visit TO "Odd ' one";
		CREATE FUNCTION grouped() RETURNS bigint SECURITY DEFINER RETURN (SELECT count(*) FROM (SELECT mail FROM users GROUP BY id) u); REVOKE ALL ON FUNCTION grouped FROM PUBLIC;
		CREATE TABLE events (id int GENERATED ALWAYS AS IDENTITY, who int REFERENCES users, mail mail, PRIMARY KEY (who, id)) PARTITION BY RANGE (id);
		SET ROLE "Odd ' one"; CREATE TABLE reports.notes (who int PRIMARY KEY REFERENCES public.users, mail public.mail);
		CREATE MATERIALIZED VIEW reports.sums AS SELECT count(*) FROM public.users; RESET ROLE;
		CREATE TABLE all_events PARTITION OF events DEFAULT; INSERT INTO events (who) VALUES (1)`,
		`SELECT create_distributed_table('users', 'id'); SELECT create_distributed_table('events', 'who');
		SELECT sluice.set_additive('users', 'visits', true); SELECT create_distributed_function('visit(int)', 'who');`)
	m.must("--switch")
	m.must("--compare")
	cluster.RunEach(`SET ROLE "Odd ' one"`, "SELECT visit(1)", "INSERT INTO reports.notes VALUES (1, 'a@b')")
	m.must("--back")
}

func TestPartitionsOfOtherOwnersMoveIn(t *testing.T) {
	const family = `CREATE TABLE %[1]s (id int PRIMARY KEY, v text) PARTITION BY RANGE (id); CREATE INDEX ON %[1]s (tidy(v));
		CREATE TRIGGER f BEFORE INSERT ON %[1]s FOR EACH ROW WHEN (cardinality(%[4]s) > 0) EXECUTE FUNCTION pass();
		CREATE TABLE %[1]s1 PARTITION OF %[1]s DEFAULT; INSERT INTO %[1]s VALUES (1, 'a'); ALTER TABLE %[1]s OWNER TO %[2]s; ALTER TABLE %[1]s1 OWNER TO %[3]s;`
	m, _, cluster := start(t, tenant+`CREATE FUNCTION tidy(text) RETURNS text IMMUTABLE RETURN lower($1); CREATE DOMAIN age AS int CHECK (VALUE > 0);
		CREATE FUNCTION pass() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NEW; END'; RESET ROLE; CREATE ROLE other;`+
		fmt.Sprintf(family, "p", "tenant", "other", "'{1}'::int[]")+fmt.Sprintf(family, "pa", "tenant", "postgres", "'{1}'::age[]")+
		fmt.Sprintf(family, "pb", "postgres", "tenant", "'{1}'::int[]"), "SELECT create_distributed_table('pa', 'id')")
	m.must("--switch")
	cluster.Want("3", "SELECT count(*) FROM (TABLE p UNION ALL TABLE pa UNION ALL TABLE pb) rows")
}
