package transactions

import (
	"fmt"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/jackc/pgx/v5/pgproto3"

	"github.com/sluicedb/sluice/test/testcluster"
)

// NOWAIT and SKIP LOCKED show a lock that outlasts the reply to its transaction's end.
func TestLocksEndWithTheirTransaction(t *testing.T) {
	holder, other := cluster.Session(t, 0), cluster.Session(t, 1)
	holder.Run(`CREATE TABLE let_go (k int, n int); SELECT create_distributed_table('let_go', 'k');
		INSERT INTO let_go SELECT k, k FROM generate_series(1, 12) k`)
	defer holder.Run("DROP TABLE let_go")
	// A shard that has much to clean up lets go late.
	const lock = `BEGIN; SELECT FROM let_go FOR UPDATE; SELECT count(pg_advisory_xact_lock(k)) FROM generate_series(1, 3000) k`
	for name, end := range map[string]func(){
		"a rollback": func() { holder.Run("ROLLBACK") },
		"a commit":   func() { holder.Run("COMMIT") },
		"an error":   func() { holder.Fails("22012", "SELECT 1 / (n - 1) FROM let_go WHERE k = 1") },
	} {
		for range 40 {
			other.Run("BEGIN; SELECT FROM let_go FOR KEY SHARE LIMIT 0; UPDATE let_go SET n = 0 WHERE n < 0")
			holder.Run(lock)
			end()
			if _, err := other.Try("SELECT FROM let_go FOR UPDATE NOWAIT"); err != nil {
				t.Fatalf("after %s: %v", name, err)
			}
			other.Run("ROLLBACK")
			holder.Run("ROLLBACK")

			holder.Run(lock)
			end()
			if _, err := holder.Try("ROLLBACK; SELECT FROM let_go FOR UPDATE NOWAIT"); err != nil {
				t.Fatalf("in the same session, after %s: %v", name, err)
			}
		}
	}
}

func TestAWaiterWhoseClientHasGoneLetsGo(t *testing.T) {
	holder, waiter, other := cluster.Session(t, 0), cluster.Session(t, 0), cluster.Session(t, 1)
	holder.Run(`CREATE TABLE given_up (k int PRIMARY KEY, n int); SELECT create_distributed_table('given_up', 'k');
		INSERT INTO given_up VALUES (1, 0), (2, 0)`)
	holder.Run("BEGIN; UPDATE given_up SET n = 1 WHERE k = 1")
	waiter.Run("BEGIN; UPDATE given_up SET n = 1 WHERE k = 2")
	id := waiter.ID()
	waiter.PgConn().Frontend().SendQuery(&pgproto3.Query{String: "UPDATE given_up SET n = 1 WHERE k = 1"})
	if err := waiter.PgConn().Frontend().Flush(); err != nil {
		t.Fatal(err)
	}
	holder.AwaitBlocked(id)
	_ = waiter.PgConn().Conn().Close()
	other.Await("0", "SELECT n FROM given_up WHERE k = 2 FOR UPDATE SKIP LOCKED")
	holder.Run("ROLLBACK; DROP TABLE given_up")
}

// Each of the crowd holds a row of its own, and so a backend, when it comes to the busy one.
func TestAFullQueueSendsItsWaitersBackWithoutTheirRows(t *testing.T) {
	const crowd = 4 * backends
	holder := cluster.Session(t, 0)
	holder.Run(`CREATE TABLE queued_for (k int PRIMARY KEY, n int); SELECT create_distributed_table('queued_for', 'k');
		INSERT INTO queued_for SELECT g, 0 FROM generate_series(0, %d) g`, crowd)
	const add = "UPDATE queued_for SET n = n + 1 WHERE k = %d"
	holder.Run("BEGIN; "+add, 0)
	var restarts atomic.Int64
	var all sync.WaitGroup
	for k := 1; k <= crowd; k++ {
		s := cluster.Session(t, 1)
		all.Go(func() {
			for {
				_, err := s.Try("BEGIN; "+add, k)
				if err == nil {
					_, err = s.Try(add+"; COMMIT", 0)
				}
				if testcluster.SQLState(err) != "40001" {
					if err != nil {
						t.Error(err)
					}
					return
				}
				restarts.Add(1)
				s.Run("ROLLBACK")
			}
		})
	}
	testcluster.Eventually(t, "most of the crowd has been sent back", func() bool { return restarts.Load() >= crowd/2 })
	holder.Run("COMMIT")
	all.Wait()
	holder.Want(fmt.Sprintf("%d|%d", crowd+1, 2*crowd+1), "SELECT max(n), sum(n) FROM queued_for")
	holder.Run("DROP TABLE queued_for")
}
