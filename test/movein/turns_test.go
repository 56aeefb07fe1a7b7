package movein_test

import (
	"fmt"
	"strings"
	"syscall"
	"testing"

	"github.com/sluicedb/sluice/internal/tools/local"
	"github.com/sluicedb/sluice/test/testcluster"
)

func TestAnOvertakenCommandChangesNothing(t *testing.T) {
	schema := "CREATE TABLE users (id int PRIMARY KEY); CREATE TABLE orders (id int PRIMARY KEY, buyer int REFERENCES users);"
	for i := range 30 { // these keep it at work on the cluster alone
		schema += fmt.Sprintf("CREATE INDEX i%d ON orders (buyer);", i)
	}
	m, old, cluster := start(t, schema, "")
	process, wait := m.until("building indexes and keys", "--switch")
	cluster.Await("t", "SELECT done > 0 FROM sluice_import.state")
	testcluster.Check(t, local.Signal(syscall.SIGSTOP, process.Pid))
	old.Run("SELECT pg_terminate_backend(pid) FROM pg_stat_activity WHERE application_name = 'sluice import'")
	m.must("--switch")
	testcluster.Check(t, process.Signal(syscall.SIGCONT))
	if said := wait(); !strings.Contains(said, "another command has its turn") || !strings.Contains(said, "switched") {
		t.Errorf("it said: %s", said)
	}
	cluster.Fails("23503", "INSERT INTO orders VALUES (1, 404)")
}

func TestAReopenedServerGoesOnFromTheClustersSequences(t *testing.T) {
	m, old, cluster := start(t, "CREATE TABLE t (id serial PRIMARY KEY); CREATE SEQUENCE narrow MAXVALUE 5", "")
	m.must("--switch")
	cluster.RunEach("INSERT INTO t SELECT FROM generate_series(1, 3)", "ALTER SEQUENCE narrow MAXVALUE 50 RESTART 40")
	m.must("--reopen")
	old.Want("4", "SELECT nextval('t_id_seq')")
	old.Fails("2200H", "SELECT nextval('narrow')")
}

func TestACopyFromBeforeTheSwitchLiftsNoFence(t *testing.T) {
	m, old, cluster := start(t, "CREATE TABLE t (id int PRIMARY KEY)", "")
	m.must("--switch")
	cluster.Run("UPDATE sluice_import.state SET phase = 'following the old server'") // as in a restore
	m.fails("--compare", "another copy")
	m.fails("--switch", "another copy")
	m.must("--finish")
	old.Fails("25006", "INSERT INTO t VALUES (1)")
	m.must("--reopen")
	old.Run("INSERT INTO t VALUES (1)")
}

func TestAPlacementFindsItsTablesOnTheOldSearchPath(t *testing.T) {
	m, _, cluster := start(t, "CREATE SCHEMA app; CREATE TABLE app.t (id int PRIMARY KEY); ALTER DATABASE postgres SET search_path = app", "SELECT create_distributed_table('t', 'id');")
	m.must("--switch")
	cluster.Want("1", "SELECT count(*) FROM pg_seclabel WHERE objoid = 'app.t'::regclass")
}
