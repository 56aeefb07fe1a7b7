package movein_test

import (
	"strings"
	"syscall"
	"testing"

	"github.com/jackc/pgx/v5/pgconn"

	"github.com/sluicedb/sluice/internal/tools/local"
	"github.com/sluicedb/sluice/test/plainpg"
	"github.com/sluicedb/sluice/test/testcluster"
)

// pause copies, and leaves nothing following.
func (m move) pause(flags ...string) {
	m.t.Helper()
	process, wait := m.until("following", flags...)
	testcluster.Check(m.t, process.Kill())
	wait()
}

func TestASwitchIsRefusedIfTheClusterLacksAnything(t *testing.T) {
	m, old, cluster := start(t, `CREATE TABLE t (id int PRIMARY KEY); INSERT INTO t VALUES (1); CREATE ROLE app; GRANT SELECT ON t TO app;
		CREATE FUNCTION f() RETURNS int RETURN 1`, "")
	m.pause()
	cluster.Run("DELETE FROM t")
	m.fails("--switch", `"t" differs`)
	cluster.Run("INSERT INTO t VALUES (1); REVOKE SELECT ON t FROM app; ALTER TABLE t DROP CONSTRAINT t_pkey, ADD CONSTRAINT other PRIMARY KEY (id)")
	cluster.Run("CREATE OR REPLACE FUNCTION f() RETURNS int RETURN 2")
	m.fails("--switch", "table public.t has the owner", "t_pkey on public.t is on the old server alone", "index public.other is on the cluster alone", "f() has another definition")
	old.Run("SELECT lo_create(7)")
	m.fails("--switch", "large object 7")
	m.fails("--check", "large object 7")
	old.RunEach("SELECT lo_unlink(7)", "ALTER EVENT TRIGGER sluice_import_changes DISABLE", "CREATE TABLE unseen ()", "ALTER EVENT TRIGGER sluice_import_changes ENABLE ALWAYS")
	m.fails("--switch", "tables or columns have changed")
	m.fails("--compare", "tables or columns have changed")
	old.Run("CREATE VIEW jpg_templates AS SELECT 1")
	m.fails("--switch", "CREATE VIEW public.jpg_templates")
	old.RunEach("ALTER TABLE t DROP CONSTRAINT t_pkey", "UPDATE t SET id = 2")
}

func TestAMigrationThatIsOpenAtTheStartComesAlong(t *testing.T) {
	m, old, cluster := start(t, "CREATE TABLE users (id int PRIMARY KEY)", "")
	old.Run("BEGIN; CREATE TABLE invoices (id int PRIMARY KEY)")
	_, wait := m.until("waiting, since", "--switch")
	old.Run("CREATE INDEX ON invoices (id); INSERT INTO invoices VALUES (1); COMMIT")
	t.Log(wait())
	cluster.Want("1", "TABLE invoices")
}

func TestARewriteDuringTheCopyLosesNoRow(t *testing.T) {
	m, old, cluster := start(t, `CREATE TABLE t (id int PRIMARY KEY, note text); INSERT INTO t SELECT g, repeat('x', 500) FROM generate_series(1, 5000) g;
		ALTER TABLE t SET (fillfactor = 10); CREATE TABLE staging (id int PRIMARY KEY, done bool); INSERT INTO staging VALUES (1, false)`, "")
	process, wait := m.until("making tables", "--switch")
	testcluster.Check(t, local.Signal(syscall.SIGSTOP, process.Pid))
	// This holds up the slot. The copy then stores its position, between measuring the tables and reading them.
	old.Run("BEGIN; SELECT pg_current_xact_id()")
	testcluster.Check(t, process.Signal(syscall.SIGCONT))
	cluster.Await("t", "SELECT phase <> 'making tables' FROM sluice_import.state")
	holder := testcluster.Dial(t, m.to)
	holder.Run("BEGIN; SELECT FROM sluice_import.position FOR UPDATE")
	old.Run("COMMIT")
	cluster.Await("t", "SELECT count(*) > 0 FROM sluice.lock_waits")
	// The large insert ends the follower's batch before the TRUNCATE.
	old.RunEach("VACUUM FULL t", "UPDATE staging SET done = true", "INSERT INTO t SELECT -g, repeat('x', 1000) FROM generate_series(1, 35000) g",
		"TRUNCATE staging; INSERT INTO staging VALUES (2, false)")
	holder.Run("ROLLBACK")
	t.Log(wait())
	cluster.Want("40000; 2|f", "SELECT count(*) FROM t; TABLE staging")
	old.Fails("25006", "DELETE FROM t")
}

func TestALatePlacementTurnsNoCascadeOn(t *testing.T) {
	m, old, cluster := start(t, `CREATE TABLE users (id int PRIMARY KEY, visits int); CREATE TABLE orders (id int PRIMARY KEY, buyer int REFERENCES users ON DELETE CASCADE);
		INSERT INTO users VALUES (1, 0); INSERT INTO orders SELECT g, 1 FROM generate_series(1, 20) g`, "")
	m.pause()
	cluster.Run("SELECT create_distributed_table('orders', 'id')")
	old.Run("UPDATE users SET visits = 1")
	m.must("--switch")
	cluster.Want("20; 0", "SELECT count(*) FROM orders; DELETE FROM users; SELECT count(*) FROM orders")
}

func TestTheOldServerAcknowledgesNothingAfterASwitch(t *testing.T) {
	m, old, cluster := start(t, `CREATE TABLE t (id int GENERATED ALWAYS AS IDENTITY PRIMARY KEY); CREATE ROLE app;
		CREATE SEQUENCE used CACHE 10 CYCLE; CREATE SEQUENCE fresh; CREATE SEQUENCE down AS smallint INCREMENT -2 MAXVALUE 32767; SELECT nextval('used')`, "")
	const limits = "SELECT * FROM pg_sequence WHERE seqrelid::regclass::text !~ 'sluice' ORDER BY 1"
	before := old.Run(limits)
	m.must("--switch")
	refuses := func() {
		t.Helper()
		old.Fails("25006", "INSERT INTO t DEFAULT VALUES", "SET session_replication_role = replica; INSERT INTO t DEFAULT VALUES", "CREATE TABLE later AS SELECT 1", "DROP TABLE t")
		old.Fails("2200H", "SELECT nextval('used')", "SELECT nextval('fresh')", "SELECT nextval('down')")
		old.Fails("25006", "SET ROLE app; SELECT lo_create(0)")
		old.Run("CREATE TEMP TABLE scratch (id serial PRIMARY KEY); INSERT INTO scratch DEFAULT VALUES; DROP TABLE scratch")
	}
	refuses()
	cluster.Want("11|1|32767", "SELECT nextval('used'), nextval('fresh'), nextval('down')")
	m.must("--finish")
	m.must("--finish")
	refuses()
	cluster.Want("0", traces)
	m.must("--reopen")
	old.Want("12|2|32765; 1; 0", "SELECT nextval('used'), nextval('fresh'), nextval('down'); INSERT INTO t DEFAULT VALUES RETURNING id; "+traces)
	old.Want(before, limits)
	old.Run("SET ROLE app; SELECT lo_create(0)")
}

func TestTheOldServersSubscribersFollowOn(t *testing.T) {
	const schema = "CREATE TABLE t (id int PRIMARY KEY)"
	m, old, cluster := start(t, schema+"; CREATE PUBLICATION p FOR ALL TABLES", "")
	subscriber := testcluster.Dial(t, plainpg.Start(t))
	subscriber.RunEach(schema, "CREATE SUBSCRIPTION s CONNECTION '"+m.from+"' PUBLICATION p")
	m.must("--switch")
	cluster.Run("INSERT INTO t VALUES (1)")
	m.must("--back")
	old.Run("INSERT INTO t VALUES (2)")
	subscriber.Await("1; 2", "TABLE t ORDER BY 1")
}

func TestUnusualKeysAndValuesAreFollowed(t *testing.T) {
	m, old, cluster := start(t, `CREATE TABLE t (twice int GENERATED ALWAYS AS (2 * n) STORED, n int); ALTER TABLE t REPLICA IDENTITY FULL; INSERT INTO t (n) VALUES (1);
		CREATE SCHEMA extensions; CREATE EXTENSION ltree SCHEMA extensions; CREATE TABLE paths (path extensions.ltree PRIMARY KEY, n int); INSERT INTO paths VALUES ('a.b', 1);
		CREATE TABLE letters (body xml, n int); ALTER TABLE letters REPLICA IDENTITY FULL; INSERT INTO letters VALUES (E'<?xml version="1.0"?>\n\n\n<a/>', 1), (NULL, 1);
		CREATE TABLE items (id int PRIMARY KEY, n int UNIQUE DEFERRABLE, note text); INSERT INTO items SELECT g, g, repeat('x', 1000) FROM generate_series(1, 35000) g;
		CREATE TABLE tags (name text, n int, folded text GENERATED ALWAYS AS (lower(name)) STORED PRIMARY KEY); INSERT INTO tags VALUES ('Jazz', 1)`, "")
	m.fails("--check", "tags has the generated column folded in its replica identity")
	old.Run("ALTER TABLE tags REPLICA IDENTITY FULL")
	const declaration = "--accept=values of public.letters.body"
	m.pause(declaration)
	const update = "UPDATE t SET n = n + 1; UPDATE paths SET n = n + 1; UPDATE letters SET n = n + 1; UPDATE tags SET n = n + 1"
	old.RunEach(update, "UPDATE items SET n = n + 1")
	m.must("--switch", declaration)
	cluster.Run(update)
	m.must("--back", declaration)
	old.Want("6|3; 3; 3; \n\n<a/>|3; |3", "TABLE t; SELECT n FROM paths; SELECT n FROM tags; SELECT * FROM letters ORDER BY body IS NULL")
}

// That of an earlier release has no function frozen, and a script of another form.
func TestAnImportOfAnEarlierReleaseCanOnlyBeEnded(t *testing.T) {
	m, old, cluster := start(t, "CREATE TABLE t (id int PRIMARY KEY)", "")
	m.pause()
	cluster.Run(`DROP FUNCTION sluice_import.frozen; UPDATE sluice_import.state SET script = '{"Roles": ["CREATE ROLE app"]}'`)
	m.fails("--switch", "an earlier release began this import")
	m.must("--finish")
	old.Want("0", traces)
	cluster.Want("0", traces)
}

func TestACommandSaysWhomItWaitsFor(t *testing.T) {
	m, old, _ := start(t, "CREATE TABLE t (id int PRIMARY KEY)", "")
	old.Run("SELECT pg_advisory_lock(1936487785, 1)")
	_, wait := m.until("waiting for another command: process "+old.Run("SELECT pg_backend_pid()"), "--check")
	old.Run("SELECT pg_advisory_unlock_all()")
	if said := wait(); !strings.Contains(said, "there is no obstacle") {
		t.Error(said)
	}
}

func TestWhatDiffersByDesignCanBeAccepted(t *testing.T) {
	m, old, cluster := start(t, `CREATE ROLE analyst; CREATE DOMAIN email AS text NOT NULL; CREATE FUNCTION slug(text) RETURNS text IMMUTABLE RETURN lower($1);
		CREATE TABLE users (id int PRIMARY KEY, mail email, folded text GENERATED ALWAYS AS (slug(mail)) STORED); INSERT INTO users VALUES (1, 'Ann');
		CREATE OR REPLACE FUNCTION slug(text) RETURNS text IMMUTABLE RETURN upper($1);
		CREATE TABLE orders (id int PRIMARY KEY); INSERT INTO orders VALUES (2);
		CREATE MATERIALIZED VIEW report AS SELECT id, mail FROM orders LEFT JOIN users USING (id); INSERT INTO orders VALUES (3)`, "ALTER TABLE orders ADD tenant int DEFAULT 7")
	m.pause("--accept=rows of public.report")
	old.Run("GRANT pg_read_all_data TO analyst")
	m.fails("--switch", "--accept 'generated columns of public.users'", "left behind: the membership of analyst")
	m.must("--switch", "--accept=generated columns of public.users")
	cluster.Want("ANN; 2|14", "SELECT folded FROM users; SELECT count(*), sum(tenant) FROM orders")
}

func TestACrashOfTheOldServerForgetsNoMigration(t *testing.T) {
	m, old, _ := start(t, "CREATE TABLE t (id int PRIMARY KEY); ALTER TABLE t ENABLE ROW LEVEL SECURITY", "")
	m.pause()
	old.Run("ALTER TABLE t FORCE ROW LEVEL SECURITY")
	witness := testcluster.Dial(t, m.from)
	// The server answers a backend's death by ending all others, and recovers as from any crash.
	testcluster.Check(t, syscall.Kill(old.Int("SELECT pg_backend_pid()"), syscall.SIGKILL))
	testcluster.Eventually(t, "the server has crashed", func() bool { _, err := witness.Try("SELECT"); return err != nil })
	testcluster.Eventually(t, "the server is back", func() bool {
		conn, err := pgconn.Connect(t.Context(), m.from)
		return err == nil && conn.Close(t.Context()) == nil
	})
	m.fails("--switch", "schema has changed (ALTER TABLE public.t)")
}

// awaitingWriters is true while an import waits for transactions that were open.
const awaitingWriters = "SELECT count(*) > 0 FROM pg_stat_activity WHERE application_name = 'sluice import' AND query ~ 'AND xid = ANY'"

func TestARefreshThatCommitsDuringASwitchComesAlong(t *testing.T) {
	m, old, cluster := start(t, `CREATE TABLE t (id int PRIMARY KEY); CREATE MATERIALIZED VIEW total AS SELECT count(*) FROM t; CREATE UNIQUE INDEX ON total (count);
		INSERT INTO t VALUES (1)`, "")
	m.pause()
	writer, job := testcluster.Dial(t, m.from), testcluster.Dial(t, m.from)
	writer.Run("BEGIN; INSERT INTO t VALUES (2)")
	_, wait := m.until("following", "--switch")
	old.Await("t", awaitingWriters)
	job.Run("BEGIN; REFRESH MATERIALIZED VIEW CONCURRENTLY total")
	writer.Run("COMMIT")
	old.Await("t", "SELECT count(*) > 0 FROM pg_stat_activity WHERE query ~ '^CREATE_REPLICATION_SLOT'")
	job.Run("COMMIT")
	t.Log(wait())
	cluster.Want("1", "TABLE total")
}

func TestAMigrationBesideTheFenceLeavesItLifted(t *testing.T) {
	m, old, _ := start(t, "CREATE TABLE t (id int PRIMARY KEY); CREATE SCHEMA billing; CREATE SEQUENCE billing.numbers", "")
	m.pause()
	holder, migration := testcluster.Dial(t, m.from), testcluster.Dial(t, m.from)
	// This makes no writer, and keeps the fence from being raised.
	holder.Run("BEGIN; SELECT pg_advisory_xact_lock(1)")
	old.Run(`SET session_replication_role = replica; SET application_name = 'sluice import';
		CREATE FUNCTION sluice_import.hold() RETURNS event_trigger LANGUAGE plpgsql AS 'BEGIN PERFORM pg_advisory_xact_lock(1) WHERE current_query() !~ ''sluice_rows''; END';
		CREATE EVENT TRIGGER hold ON ddl_command_start WHEN TAG IN ('CREATE FUNCTION') EXECUTE FUNCTION sluice_import.hold(); ALTER EVENT TRIGGER hold ENABLE REPLICA; RESET ALL`)
	_, wait := m.until("catching up", "--switch")
	old.Await("t", "SELECT count(*) > 0 FROM pg_locks WHERE locktype = 'advisory' AND NOT granted")
	// Its note is a function too, and would wait likewise.
	old.Run("SET session_replication_role = replica; SET application_name = 'sluice import'; DROP EVENT TRIGGER hold; RESET ALL")
	migration.Run("BEGIN; ALTER SCHEMA billing RENAME TO accounting")
	holder.Run("COMMIT")
	old.Await("t", awaitingWriters)
	migration.Run("COMMIT")
	if said := wait(); strings.Contains(said, "switched") {
		t.Error(said)
	}
	old.Want("1", "INSERT INTO t VALUES (1); SELECT nextval('accounting.numbers')")
}
