package sql_test

import (
	"fmt"
	"sync"
	"testing"
)

func (c client) await(result <-chan string, want string) {
	c.T.Helper()
	if got := <-result; got != want {
		c.T.Errorf("got %s, want %s", got, want)
	}
}

func TestSubqueryFollowsUpdatedRow(t *testing.T) {
	a, b := connect(t), connect(t)
	a.table("priced", 1)
	a.table("prices", 9)
	a.Run("UPDATE prices SET n = 10 * k")
	for i, statement := range []string{
		"UPDATE priced o SET n = (SELECT n FROM prices p WHERE p.k = o.id) WHERE k = 1 RETURNING n",
		"SELECT (SELECT n FROM prices p WHERE p.k = o.id) FROM priced o WHERE k = 1 FOR UPDATE",
	} {
		a.Run("BEGIN; UPDATE priced SET id = %d WHERE k = 1", 8+i)
		b.Run(readCommitted + "; SELECT 1")
		result := b.start(statement)
		a.Run("COMMIT")
		b.await(result, fmt.Sprint(80+10*i))
		b.Run("COMMIT")
	}
}

// halls makes a reference table, and a distributed one that refers to it.
func (c client) halls(name string) {
	c.T.Helper()
	c.RunEach("CREATE TABLE "+name+" (id int PRIMARY KEY, n int)", "CREATE TABLE "+name+"_show (k int, hall int REFERENCES "+name+" ON DELETE CASCADE)",
		"SELECT create_reference_table('"+name+"')", "SELECT create_distributed_table('"+name+"_show', 'k')",
		"INSERT INTO "+name+" VALUES (1, 0), (2, 0)", "INSERT INTO "+name+"_show SELECT g, 1 FROM generate_series(1, 8) g")
}

func TestLockOnReferenceRowKeepsOutChildren(t *testing.T) {
	a, b := connect(t), connect(t)
	a.halls("hall")
	a.Run("CREATE VIEW halls AS TABLE hall")
	for _, lock := range []string{
		"SELECT FROM halls WHERE id = 1 FOR UPDATE",
		"SELECT FROM hall WHERE id = 1 FOR UPDATE",
		"SELECT FROM hall ORDER BY id LIMIT 1 FOR UPDATE SKIP LOCKED",
		"SELECT FROM hall_show JOIN hall ON id = hall WHERE k = 2 FOR UPDATE",
		"SELECT count(*) FROM (SELECT FROM hall WHERE id = 1 FOR UPDATE) s",
	} {
		for _, begin := range []string{"BEGIN", readCommitted} {
			a.RunEach(begin, lock)
			b.Run("SET lock_timeout = 20")
			for k := range 8 {
				b.Fails("55P03", fmt.Sprintf("INSERT INTO hall_show VALUES (%d, 1)", k))
			}
			b.Run("RESET lock_timeout")
			b.Want("INSERT 0 1", "INSERT INTO hall_show VALUES (100, 2)")
			a.Run("COMMIT")
		}
	}
	a.Fails("0A000", "SELECT FROM halls FOR UPDATE SKIP LOCKED")
}

func TestLockThenUpdateOfReferenceRow(t *testing.T) {
	a, b := connect(t), connect(t)
	a.halls("counted")
	a.RunEach(readCommitted, "SELECT FROM counted WHERE id = 1 FOR UPDATE")
	b.Run(readCommitted + "; SELECT 1")
	result := b.start("UPDATE counted SET n = n + 1 WHERE id = 1")
	a.RunEach("UPDATE counted SET n = n + 10 WHERE id = 1", "COMMIT")
	b.await(result, "UPDATE 1")
	b.Run("COMMIT")
	a.Want("11", "SELECT n FROM counted WHERE id = 1")
}

// Results have left before each statement, so a deadlock would show.
func TestReferenceRowsAreLockedInOneOrder(t *testing.T) {
	c := connect(t)
	c.halls("crowded")
	const rounds = 15
	var clients sync.WaitGroup
	for _, lock := range []string{
		"SELECT 1", "SELECT 1", "SELECT FROM crowded WHERE id = 1 FOR UPDATE",
		"SELECT FROM crowded_show JOIN crowded ON id = hall WHERE k = 2 FOR UPDATE", "SELECT FROM crowded_show JOIN crowded ON id = hall WHERE k = 8 FOR UPDATE",
	} {
		w := connect(t)
		clients.Go(func() {
			for range rounds {
				for _, sql := range []string{readCommitted + "; SELECT 1", lock, "UPDATE crowded SET n = n + 1 WHERE id = 1", "COMMIT"} {
					if _, err := w.Try(sql); err != nil {
						t.Errorf("%s: %v", sql, err)
						w.try("ROLLBACK")
						return
					}
				}
			}
		})
	}
	clients.Wait()
	c.Want(fmt.Sprint(5*rounds), "SELECT n FROM crowded WHERE id = 1")
}

func TestSortedRowsAreLockedInOrder(t *testing.T) {
	a, b := connect(t), connect(t)
	a.table("wallets", 8)
	a.table("owners", 8)
	for _, rest := range []string{"ORDER BY k", "ORDER BY k LIMIT 8", "JOIN owners USING (k) ORDER BY k", "WHERE k IN (SELECT k FROM owners) ORDER BY k"} {
		for held := 1; held < 8; held += 3 {
			a.Run(readCommitted+"; SELECT FROM wallets WHERE k = %d FOR UPDATE", held)
			b.Run(readCommitted + "; SELECT 1")
			result := b.start("SELECT k FROM wallets " + rest + " FOR UPDATE")
			a.Run("SELECT FROM wallets WHERE k > %d FOR UPDATE NOWAIT", held)
			a.Run("UPDATE wallets SET n = n + 1 WHERE k = %d; COMMIT", held)
			b.await(result, "1; 2; 3; 4; 5; 6; 7; 8")
			b.Run("COMMIT")
		}
	}
}
