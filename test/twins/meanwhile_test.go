package twins_test

import (
	"fmt"
	"os"
	"regexp"
	"strings"
	"syscall"
	"testing"

	"github.com/sluicedb/sluice/internal/tools/health"
	"github.com/sluicedb/sluice/test/testcluster"
)

var pair = testcluster.Options{Shards: 2, Replicas: 1, Gateways: 1}

// beside holds a move at a step, does something meanwhile, and returns the move's error.
func (s scene) beside(at step, call string, meanwhile func()) error {
	s.T.Helper()
	open, wait := s.startHeld(at, call)
	meanwhile()
	open()
	_, err := wait()
	return err
}

func TestMigrationsPassAndEndTheMove(t *testing.T) {
	s := newScene(t, pair)
	s.addGates()
	const clean = "CREATE OR REPLACE FUNCTION %s(text) RETURNS text LANGUAGE plpgsql IMMUTABLE AS 'BEGIN RETURN %s($1); END'"
	s.RunEach(fmt.Sprintf(clean, "inner_one", "lower"), fmt.Sprintf(clean, "clean", "public.inner_one"),
		`CREATE EXTENSION pg_trgm; CREATE DOMAIN cents AS int; CREATE TYPE state AS ENUM ('new');
		CREATE TABLE t (a int PRIMARY KEY, name text, amount cents, state state); CREATE UNIQUE INDEX ON t (clean(name)); CREATE INDEX ON t USING gin (name gin_trgm_ops);
		INSERT INTO t SELECT g, 'Name' || g, 0, 'new' FROM generate_series(1, 30) g`)
	other := s.cluster.Session(t, 0)
	for _, migration := range []string{
		"REINDEX TABLE t", fmt.Sprintf(clean, "inner_one", "btrim"), fmt.Sprintf(clean, "clean", "upper"), "ALTER TABLE t DROP CONSTRAINT t_pkey, ALTER a DROP NOT NULL",
		"UPDATE t SET amount = 1; ALTER DOMAIN cents ADD CHECK (VALUE > 0)", "ALTER TABLE t DROP state; DROP TYPE state", "DROP EXTENSION pg_trgm CASCADE",
	} {
		err := s.beside(following, "create_distributed_table_concurrently('t', 'a')", func() { other.RunEach(migration) })
		t.Log(migration)
		testcluster.WantError(t, err, "55006")
		s.Run("REINDEX TABLE t")
		s.audit("t", "")
	}
	s.place("t", "a", "SELECT create_distributed_table_concurrently('t', 'a')")
}

const flip = `CREATE OR REPLACE FUNCTION flip() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN new.b := -new.a; RETURN new; END';
	CREATE TRIGGER flip BEFORE INSERT ON t FOR EACH ROW EXECUTE FUNCTION flip()`

func TestTheSwitchReviewsWhatHasChanged(t *testing.T) {
	s := newScene(t, pair)
	s.addGates()
	s.Run("CREATE TABLE t (a int PRIMARY KEY, b int); INSERT INTO t SELECT g, -g FROM generate_series(1, 30) g")
	other := s.cluster.Session(t, 0)
	for _, c := range []struct{ ddl, undo, loss string }{
		{flip, "DROP TRIGGER flip ON t", "trigger flip"},
		{"CREATE MATERIALIZED VIEW places AS SELECT ctid::text AS place FROM t", "DROP MATERIALIZED VIEW places", "refreshing places"},
	} {
		err := s.beside(following, "create_distributed_table_concurrently('t', 'b')", func() { other.RunEach(c.ddl) })
		if e := testcluster.WantError(t, err, "0A000"); !strings.Contains(e.Detail, c.loss) {
			t.Errorf("%s is not in %s", c.loss, e.Detail)
		}
		s.audit("t", "")
		other.RunEach(c.undo)
	}
	testcluster.Check(t, s.beside(following, "create_distributed_table_concurrently('t', 'b', force => true)", func() { other.RunEach(flip) }))
	s.audit("t", "b")
}

func TestTheReviewHasSuspendedTriggersAndParsedBodies(t *testing.T) {
	s := newScene(t, pair)
	s.RunEach("CREATE TABLE t (a int PRIMARY KEY, b int); INSERT INTO t SELECT g, -g FROM generate_series(1, 30) g", "SELECT create_distributed_table('t', 'a')",
		"CREATE FUNCTION b_of(k int) RETURNS int LANGUAGE sql STABLE RETURN (SELECT b FROM t WHERE a = k)", flip, "SELECT sluice.suspend_triggers(true)")
	s.Fails("0A000", "SELECT alter_distributed_table('t', 'b')", "SELECT 1; SELECT alter_distributed_table('t', 'b')")
	s.RunEach("SELECT sluice.suspend_triggers(false)", "DROP TRIGGER flip ON t")
	s.place("t", "b", "SELECT alter_distributed_table('t', 'b')")
	s.Want("-4", "SELECT b_of(4)")
}

// Each fault is one that no known order of events leads to.
func TestACopyThatDiffersReplacesNothing(t *testing.T) {
	s := newScene(t, pair)
	s.addGates()
	s.Run("CREATE TABLE t (a int PRIMARY KEY, b int); INSERT INTO t SELECT g, -g FROM generate_series(1, 30) g")
	first := testcluster.Dial(t, s.cluster.SocketDSN(s.cluster.Primary(t, 0)))
	for _, fault := range []struct {
		at  step
		sql string
	}{
		{following, "DELETE FROM sluice.TWIN WHERE ctid = '(0,1)'"},
		{following, "UPDATE sluice.TWIN SET b = 0 WHERE ctid = '(0,1)'"},
		{following, "INSERT INTO sluice.TWIN TABLE sluice.TWIN LIMIT 1"},
		{switching, "INSERT INTO sluice.twin_changes VALUES ('TWIN', '(0,1)', '0/0', '1', true, '')"},
		{switching, "UPDATE sluice.twins SET copied = '(0,1)'"},
	} {
		err := s.beside(fault.at, "create_distributed_table_concurrently('t', 'a')", func() {
			first.RunEach(strings.ReplaceAll(fault.sql, "TWIN", first.Run("SELECT name FROM sluice.twins")))
		})
		t.Log(fault.sql)
		testcluster.WantError(t, err, "XX000")
		s.Want("30|-465", "SELECT count(*), sum(b) FROM t")
		s.audit("t", "")
	}
}

func TestAnOlderSnapshotSeesTheBrakesRelease(t *testing.T) {
	s := newScene(t, pair)
	s.addGates()
	s.Run("CREATE TABLE t (a int)")
	writer, first := s.cluster.Session(t, 0), testcluster.Dial(t, s.cluster.SocketDSN(s.cluster.Primary(t, 0)))
	testcluster.Check(t, s.beside(following, "create_distributed_table_concurrently('t', 'a')", func() {
		first.Run("UPDATE sluice.twins SET delay = 2e9")
		writer.Run("BEGIN; SELECT FROM t")
		first.Run("UPDATE sluice.twins SET delay = 0")
		writer.Run("SET LOCAL statement_timeout = '1min'; INSERT INTO t VALUES (1); COMMIT") // the delay is over half an hour
	}))
	s.Want("1", "TABLE t")
}

func TestNoCodeRunsAfterAnOwnersWithOtherRights(t *testing.T) {
	s := newScene(t, pair)
	s.addGates()
	s.RunEach("CREATE ROLE tenant; GRANT tenant TO sluice; CREATE SCHEMA tenant AUTHORIZATION tenant; SET ROLE tenant",
		`CREATE FUNCTION tenant.zero() RETURNS int LANGUAGE plpgsql IMMUTABLE AS $$BEGIN
			IF current_user <> 'tenant' THEN RAISE 'it runs as %', current_user; END IF; PERFORM set_config('search_path', 'tenant, pg_catalog', false); RETURN 0; END$$;
		CREATE TABLE tenant.t (a int PRIMARY KEY, b int); INSERT INTO tenant.t SELECT g, g FROM generate_series(1, 10) g;
		CREATE STATISTICS tenant.s ON (b + tenant.zero()) FROM tenant.t`)
	for _, trap := range []string{"cardinality(text[]) RETURNS int", "unnest(text[]) RETURNS SETOF text", "format(text, text) RETURNS text"} {
		s.Run("CREATE FUNCTION tenant.%s LANGUAGE plpgsql AS $$BEGIN RAISE 'a trap runs as %%', current_user; END$$", trap)
	}
	writer := s.cluster.Session(t, 0)
	testcluster.Check(t, s.beside(following, "create_distributed_table_concurrently('tenant.t', 'a')", func() { writer.Run("INSERT INTO tenant.t VALUES (11, 11)") }))
	s.Want("11", "SELECT pg_catalog.count(*) FROM tenant.t")
}

func TestAMoveOutlastsASilentOracle(t *testing.T) {
	s := newScene(t, pair)
	s.addGates()
	s.Run("CREATE TABLE t (a int PRIMARY KEY); INSERT INTO t SELECT generate_series(1, 30)")
	signal := func(signal syscall.Signal) {
		for _, n := range s.cluster.Nodes() {
			if n.Role == health.Meta {
				testcluster.Check(t, s.cluster.Signal(n.Name, signal))
			}
		}
	}
	open, wait := s.startHeld(switching, "create_distributed_table_concurrently('t', 'a')")
	signal(syscall.SIGSTOP)
	open()
	testcluster.Eventually(t, "a switch that has failed", func() bool {
		log, _ := os.ReadFile(s.cluster.LogFile("gateway-0"))
		return regexp.MustCompile(`asked for its locks.*restart transaction`).Match(log)
	})
	signal(syscall.SIGCONT)
	_, err := wait()
	testcluster.Check(t, err)
	s.audit("t", "a")
}
