package transactions

import (
	"fmt"
	"testing"

	"github.com/jackc/pgx/v5/pgproto3"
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

func TestADoomedWaiterLeavesALongQueue(t *testing.T) {
	holder, doomed := cluster.Session(t, 0), cluster.Session(t, 0)
	holder.Run(`CREATE TABLE queued_for (k int PRIMARY KEY, n int); SELECT create_distributed_table('queued_for', 'k');
		INSERT INTO queued_for VALUES (1, 0), (2, 0)`)
	const add = "UPDATE queued_for SET n = n + 1 WHERE k = %d"
	holder.Run("BEGIN; "+add, 1)
	var crowd []func() (string, error)
	for range 20 {
		crowd = append(crowd, cluster.Session(t, 1).Start(add, 1))
	}
	doomed.Run("BEGIN; "+add, 2)
	doomed.Fails("40001", fmt.Sprintf(add, 1))
	doomed.Run("ROLLBACK")
	holder.Run("COMMIT")
	for _, wait := range crowd {
		if _, err := wait(); err != nil {
			t.Error(err)
		}
	}
	holder.Want("21; 0", "SELECT n FROM queued_for ORDER BY k")
	holder.Run("DROP TABLE queued_for")
}
