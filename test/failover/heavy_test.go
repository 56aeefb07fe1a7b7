package failover

import (
	"fmt"
	"strconv"
	"syscall"
	"testing"
	"time"

	"github.com/sluicedb/sluice/internal/tools/health"
	"github.com/sluicedb/sluice/test/testcluster"
)

// sleeper waits until the primary of a term after the given one runs pg_sleep in the culprit's statement, and returns that process of the given type.
func sleeper(t *testing.T, kind string, after uint64) (pid int, term uint64) {
	t.Helper()
	var direct testcluster.Session
	testcluster.Eventually(t, "a new primary", func() bool {
		primary := cluster.Primary(t, 0)
		if term = primary.Term; term > after {
			direct = testcluster.Dial(t, cluster.SocketDSN(primary))
		}
		return term > after
	})
	testcluster.Eventually(t, "the culprit's "+kind, func() bool {
		pid, _ = strconv.Atoi(direct.Run("SELECT pid FROM pg_stat_activity WHERE wait_event = 'PgSleep' AND clock_timestamp() > query_start + '0.5 s' AND strpos(query, 'culprit') > 0 AND backend_type = '%s'", kind))
		return pid != 0
	})
	return pid, term
}

// The test plays a kernel that has run out of memory.
func TestStatementThatCrashesTwoPrimariesIsGivenUp(t *testing.T) {
	cluster.Heal(t)
	admin := cluster.Session(t, 0)
	admin.RunEach("CREATE TABLE heavy (n int)", "CREATE TABLE pause (seconds int)")
	t.Cleanup(func() { admin.Run("DROP TABLE heavy, pause") })
	for name, sql := range map[string]string{
		"read":     "SELECT pg_sleep(60) AS culprit FROM pause",
		"parallel": "SELECT pg_sleep(60) AS culprit FROM pause",
		"write":    "INSERT INTO heavy SELECT length(pg_sleep(60)::text) AS culprit FROM pause",
	} {
		t.Run(name, func(t *testing.T) {
			admin.RunEach("DELETE FROM pause", "INSERT INTO pause VALUES (3)")
			culprit, bystander := cluster.Session(t, 0), cluster.Session(t, 0)
			for _, s := range []testcluster.Session{culprit, bystander} {
				s.Run("SET sluice.retry_timeout = '1min'")
			}
			kind := "client backend"
			if name == "parallel" {
				kind = "parallel worker"
				culprit.Run("SET parallel_setup_cost = 0; SET parallel_tuple_cost = 0; SET min_parallel_table_scan_size = 0; SET parallel_leader_participation = off")
			}
			guilty, innocent := culprit.Start(sql), bystander.Start("SELECT length(pg_sleep(seconds)::text) AS bystander FROM pause")
			var term uint64
			for range 2 {
				var pid int
				pid, term = sleeper(t, kind, term)
				testcluster.Check(t, syscall.Kill(pid, syscall.SIGKILL))
			}
			_, err := guilty()
			testcluster.WantError(t, err, "57P02")
			if got, err := innocent(); got != "0" || err != nil {
				t.Errorf("the bystander got %q and %v", got, err)
			}
			culprit.Want("0", "SELECT count(*) FROM heavy")
			cluster.Heal(t)
		})
	}
}

// The worker is killed as it appears, long before the node asks PostgreSQL about the statement.
func TestStatementWhoseWorkerDiesAtOnceIsGivenUp(t *testing.T) {
	cluster.Heal(t)
	s := cluster.Session(t, 0)
	s.RunEach("CREATE TABLE quick AS SELECT 60 AS seconds", "SET sluice.retry_timeout = '1min'",
		"SET parallel_setup_cost = 0; SET parallel_tuple_cost = 0; SET min_parallel_table_scan_size = 0; SET parallel_leader_participation = off")
	defer s.Run("DROP TABLE quick")
	var term uint64
	var guilty func() (string, error)
	for range 2 {
		var primary health.Node
		if guilty == nil {
			primary, guilty = cluster.Primary(t, 0), s.Start("SELECT pg_sleep(seconds) FROM quick")
		} else {
			testcluster.Eventually(t, "a new primary", func() bool { primary = cluster.Primary(t, 0); return primary.Term > term })
		}
		term = primary.Term
		var workers []int
		for deadline := time.Now().Add(time.Minute); len(workers) == 0 && time.Now().Before(deadline); {
			workers = processes(primary, "parallel worker")
		}
		if len(workers) == 0 {
			t.Fatal("no worker has started")
		}
		testcluster.Check(t, syscall.Kill(workers[0], syscall.SIGKILL))
	}
	_, err := guilty()
	testcluster.WantError(t, err, "57P02")
	cluster.Heal(t)
}

func TestTemporaryFilesLeaveRoomOnTheDisk(t *testing.T) {
	cluster.Heal(t)
	primary := cluster.Primary(t, 0)
	var disk syscall.Statfs_t
	testcluster.Check(t, syscall.Statfs(primary.Dir, &disk))
	testcluster.Dial(t, cluster.SocketDSN(primary)).Want("t",
		fmt.Sprintf("SELECT pg_size_bytes(current_setting('temp_file_limit')) BETWEEN 1 AND %d", disk.Blocks*uint64(disk.Bsize)/4))
}
