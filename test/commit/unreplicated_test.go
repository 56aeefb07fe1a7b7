package commit

import (
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/sluicedb/sluice/internal/tools/local"
	"github.com/sluicedb/sluice/test/testcluster"
)

// A backend whose wait for a standby is cut short makes its commit visible. A
// statement that waits for one of its rows runs at that very moment.
func TestACommitThatWasNotReplicatedIsNeverRevealed(t *testing.T) {
	cluster := testcluster.Start(t, testcluster.Options{Shards: 1, Replicas: 3})
	writer, waiter := cluster.Connect(t, 0), cluster.Connect(t, 1)
	exec(t, writer, "CREATE TABLE items (n int); INSERT INTO items VALUES (0)")
	for range 3 {
		exec(t, writer, "BEGIN; UPDATE items SET n = n + 1")
		backend := testcluster.Value[int](t, writer, "SELECT pid FROM pg_stat_activity WHERE backend_xid IS NOT NULL AND usename = current_user")
		primary := cluster.Primary(t, 0)
		if !slices.Contains(cluster.PostgresPIDs(primary.Name), backend) {
			t.Fatalf("process %d is not one of the primary's backends", backend)
		}
		exec(t, waiter, "BEGIN ISOLATION LEVEL READ COMMITTED; SELECT 1")
		read, committed := make(chan error, 1), make(chan error, 1)
		go func() { read <- try(t, waiter, "SELECT n FROM items FOR UPDATE") }()

		var standbys []int
		for _, node := range cluster.Status(t.Context()).Nodes {
			if node.Member != nil && !node.Primary {
				standbys = append(standbys, cluster.PostgresPIDs(node.Name)...)
			}
		}
		signal := func(s syscall.Signal, pids ...int) {
			if err := local.Signal(s, pids...); err != nil {
				t.Fatal(err)
			}
		}
		signal(syscall.SIGSTOP, standbys...)
		go func() { committed <- try(t, writer, "COMMIT") }()
		time.Sleep(100 * time.Millisecond)
		// With its node paused, both backends have answered by the time that it looks.
		signal(syscall.SIGSTOP, primary.PID)
		signal(syscall.SIGINT, backend)
		time.Sleep(30 * time.Millisecond)
		signal(syscall.SIGCONT, primary.PID)
		err := <-read
		signal(syscall.SIGCONT, standbys...)
		if testcluster.SQLState(err) != "40001" {
			t.Errorf("while no standby could have the commit, the waiter got %v; want 40001", err)
		}
		if err := <-committed; err != nil && testcluster.SQLState(err) != "40001" && testcluster.SQLState(err) != "08007" {
			t.Errorf("the commit ended with %v", err)
		}
		exec(t, waiter, "ROLLBACK")
		cluster.Heal(t)
	}
}
