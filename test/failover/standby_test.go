package failover

import (
	"bytes"
	"fmt"
	"os"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/jackc/pgx/v5/pgconn"

	"github.com/sluicedb/sluice/internal/tools/health"
	"github.com/sluicedb/sluice/internal/tools/local"
	"github.com/sluicedb/sluice/test/testcluster"
)

func standbysOf(t testing.TB, primary health.Node) []health.Node {
	return slices.DeleteFunc(cluster.Status(t.Context()).Nodes, func(n health.Node) bool {
		return n.Member == nil || n.Shard != primary.Shard || n.Name == primary.Name
	})
}

// processes returns those of a member's PostgreSQL that have the given title.
func processes(n health.Node, title string) []int {
	return slices.DeleteFunc(cluster.PostgresPIDs(n.Name), func(pid int) bool {
		line, _ := os.ReadFile(fmt.Sprintf("/proc/%d/cmdline", pid))
		return !bytes.Contains(line, []byte(title))
	})
}

func TestStandbysThatStopReceivingOrReplayingAreRestarted(t *testing.T) {
	cluster.Heal(t)
	writer := cluster.Session(t, 0)
	writer.Run("DROP TABLE IF EXISTS items; CREATE TABLE items (n int)")
	primary := cluster.Primary(t, 0)
	standbys := standbysOf(t, primary)
	frozen := slices.Concat(processes(standbys[0], "walreceiver"), processes(standbys[1], "startup"))
	if len(frozen) != 2 {
		t.Fatalf("found processes %v", frozen)
	}
	testcluster.Check(t, local.Signal(syscall.SIGSTOP, frozen...))
	writer.Run("INSERT INTO items VALUES (1)")
	for i, n := range standbys {
		testcluster.Eventually(t, n.Name+" to restart", func() bool { return !slices.Contains(cluster.PostgresPIDs(n.Name), frozen[i]) })
	}
	cluster.Heal(t)
}

// Such a standby takes no connections, so only its primary can tell how far it is.
func TestANewMemberCatchesUpDuringATransactionOfManySavepoints(t *testing.T) {
	cluster.Heal(t)
	job := cluster.Session(t, 0)
	job.Run("DROP TABLE IF EXISTS items; CREATE TABLE items (n int)")
	job.Run("BEGIN;" + strings.Repeat("SAVEPOINT s; INSERT INTO items VALUES (1); RELEASE s;", 100))
	standby := standbysOf(t, cluster.Primary(t, 0))[0]
	testcluster.Check(t, cluster.Kill(standby.Name))
	testcluster.Check(t, os.RemoveAll(cluster.NodeDir(standby.Name)))
	cluster.Heal(t)
	job.Run("COMMIT")
	// It is healthy, but takes no sessions until the primary next logs its open transactions. Later tests connect to it.
	directly(t, cluster.Primary(t, 0)).Run("CHECKPOINT")
	testcluster.Eventually(t, "the new member takes sessions", func() bool {
		conn, err := pgconn.Connect(t.Context(), cluster.SocketDSN(standby))
		return err == nil && conn.Close(t.Context()) == nil
	})
}
