package movein_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/sluicedb/sluice/test/testcluster"
	"github.com/sluicedb/sluice/test/witness"
)

// The old server keeps no log here, so its witnesses fail as the superuser.
func TestAnImportRunsNoCodeAsTheOldServersSuperuser(t *testing.T) {
	m, old, cluster := start(t, "CREATE USER tenant PASSWORD 'secret'; GRANT ALL ON SCHEMA public TO tenant; SET ROLE tenant", "SELECT create_distributed_table('t', 'k');")
	old.Run("%s", witness.Code+"; "+fmt.Sprintf(witness.Table, "t", "")+`; ALTER TABLE t ADD PRIMARY KEY (k), FORCE ROW LEVEL SECURITY;
		CREATE MATERIALIZED VIEW m AS SELECT k FROM t; CREATE INDEX ON m (k) WHERE k > saw('predicate', 0); `+witness.Namesakes+`;
		CREATE OR REPLACE FUNCTION saw(place text, v int) RETURNS int LANGUAGE plpgsql IMMUTABLE AS $$BEGIN
			IF current_user = 'postgres' THEN RAISE 'the % ran as the superuser', place; END IF; RETURN v; END$$; RESET ROLE`)
	if _, err := testcluster.Dial(t, m.from).Try("SELECT count(*) FROM t"); testcluster.SQLState(err) != "P0001" {
		t.Fatalf("the superuser's own query gave %v", err)
	}
	m.must("--check")
	m.must("--switch")
	m.must("--compare")

	cluster.Run("INSERT INTO t (k) VALUES (21)")
	out, _ := m.command("--compare").CombinedOutput()
	testcluster.KnownBug(t, "import-writes-with-its-own-rights", strings.Contains(string(out), "ran as the superuser"))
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
