package transactions

import "testing"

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
