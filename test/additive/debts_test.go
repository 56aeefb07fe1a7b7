package additive

import (
	"math"
	"math/rand/v2"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/sluicedb/sluice/test/testcluster"
)

func TestTwoAdditionsNeitherWaitNorConflict(t *testing.T) {
	atEachLevel(t, func(k bank) {
		openings := []string{"BEGIN", "BEGIN; SELECT * FROM accounts WHERE id = 50", "BEGIN; SELECT count(*) FROM orders", "BEGIN; " + add(3, 0) + ";" + add(4, 0)}
		for i, opening := range openings {
			k.a.RunEach(opening, add(1, 5), add(2, -5), add(1, 1))
			k.b.RunEach(opening, add(2, 10), add(1, -10))
			k.a.Want("UPDATE 1", "UPDATE accounts SET visits = 1 WHERE id = 7")
			k.b.Run("INSERT INTO orders VALUES (%d, 0); COMMIT", i)
			k.a.Run(add(2, -1) + "; COMMIT")
			k.wantBalance(1, -4*(i+1))
			k.wantBalance(2, 4*(i+1))
		}
		k.a.RunEach("BEGIN", add(9, 1), "ROLLBACK", "BEGIN", "COMMIT")
		k.wantBalance(9, 0)
	})
}

func TestOnlyPlainAdditionsArePutOff(t *testing.T) {
	k := open(t, "repeatable read")
	for clauses, locks := range map[string]bool{
		"balance = balance - 1 WHERE id = 1":                                   false,
		"balance = 2 * 3 + accounts.balance - '1'::int8 WHERE 1 = accounts.id": false,
		"visits = visits + 1 WHERE id = 1":                                     true,
		"balance = balance + 1, visits = 1 WHERE id = 1":                       true,
		"balance = 1 - balance WHERE id = 1":                                   true,
		"balance = balance * 2 WHERE id = 1":                                   true,
		"balance = visits + 1 WHERE id = 1":                                    true,
		"balance = balance + balance WHERE id = 1":                             true,
		"balance = balance + random() WHERE id = 1":                            true,
		"balance = balance + (SELECT 1) WHERE id = 1":                          true,
		"balance = balance - 1 WHERE id = 1 AND balance >= 0":                  true,
		"balance = balance - 1 WHERE id = 1 AND balance = 0":                   true,
		"balance = balance - 1 WHERE (id, balance) = (1, 0)":                   true,
		"balance = balance + 1 WHERE id = 1 RETURNING id":                      true,
		"balance = balance + 1 WHERE id IN (1, 2)":                             true,
	} {
		k.wantLocked(locks, 1, "BEGIN", "UPDATE accounts SET "+clauses)
		k.a.Run("ROLLBACK")
	}
	k.wantLocked(true, 1, "BEGIN ISOLATION LEVEL SERIALIZABLE", add(1, 1))
	k.a.RunEach("ROLLBACK", "BEGIN")
	_, err := k.a.Exec(t.Context(), "UPDATE accounts SET balance = balance + $2 WHERE id = $1", 1, 7)
	testcluster.Check(t, err)
	k.wantLocked(false, 1)
	k.a.Run("COMMIT")
	k.wantBalance(1, 7)
}

func TestADebtIsPaidBeforeAnythingThatCouldTell(t *testing.T) {
	atEachLevel(t, func(k bank) {
		for i, next := range []string{
			"SELECT count(*) FROM orders", "UPDATE accounts SET visits = balance WHERE id = 1", "INSERT INTO orders VALUES (1)",
			"SELECT nextval('orders_n_seq')", "SELECT pg_advisory_xact_lock(1)", "SELECT pg_advisory_lock(1)", "SELECT pg_advisory_unlock(1)",
			"SELECT pg_advisory_unlock_all()", "SAVEPOINT s; " + add(1, 100) + "; ROLLBACK TO s", "LOCK orders", "CREATE TABLE other ()",
		} {
			k.wantLocked(false, 1, "BEGIN", add(1, 1))
			k.wantLocked(true, 1, next)
			if got := k.a.Int("SELECT balance FROM accounts WHERE id = 1"); got != i+1 {
				k.Errorf("after %s the balance is %d", next, got)
			}
			k.a.Run("COMMIT")
			k.wantBalance(1, i+1)
		}
	})
}

func TestARowOfTheTransactionsOwnIsAddedToAtOnce(t *testing.T) {
	atEachLevel(t, func(k bank) {
		for _, first := range []string{
			"INSERT INTO accounts VALUES (200, 0)", "SELECT FROM accounts WHERE id = 200 FOR UPDATE", "SELECT FROM accounts FOR SHARE",
			"UPDATE accounts SET visits = 1 WHERE id > 199", "LOCK accounts",
		} {
			k.a.RunEach("BEGIN", first)
			k.a.Want("UPDATE 1", add(200, 1))
			k.a.Run("COMMIT")
		}
		k.wantBalance(200, 5)
	})
}

func TestWhatFollowsAPaymentSeesTheRowsEarlierHolders(t *testing.T) {
	atEachLevel(t, func(k bank) {
		k.a.RunEach("BEGIN", add(1, 1))
		k.b.RunEach("BEGIN", add(1, 1), "INSERT INTO orders VALUES (2, 0)", "COMMIT")
		k.a.Want("1", "SELECT count(*) FROM orders")
		k.a.Want("2", "SELECT balance FROM accounts WHERE id = 1")
		k.a.Run("COMMIT")
	})
}

func TestAnAmountChosenByAReadConflicts(t *testing.T) {
	k := open(t, "repeatable read")
	k.a.RunEach("BEGIN", "SELECT balance FROM accounts WHERE id = 1")
	k.b.Run(add(1, -1))
	k.a.Fails("40001", add(1, -1))
}

func TestAnotherUseOfAnOwedRowRestartsTheDebtor(t *testing.T) {
	atEachLevel(t, func(k bank) {
		for _, other := range []string{
			"SELECT FROM accounts WHERE id = 1 FOR UPDATE", "UPDATE accounts SET balance = 0 WHERE id = 1",
			"ALTER TABLE accounts ADD note text", "DELETE FROM accounts WHERE name = '1'",
		} {
			k.a.RunEach("BEGIN; SELECT 1; COMMIT", "BEGIN", add(2, -1), add(1, 1))
			k.b.RunEach("BEGIN", other, "COMMIT")
			k.a.Fails("40001", "COMMIT")
			k.wantBalance(2, 0)
		}
	})
}

func TestAKeyedChangeRestartsTheDebtorWhereverItStands(t *testing.T) {
	const change = "UPDATE accounts SET balance = 0 WHERE id = 1"
	many := strings.Repeat("UPDATE accounts SET visits = 1 WHERE name = '9'; ", 70)
	atEachLevel(t, func(k bank) {
		for _, other := range []string{"SAVEPOINT s; " + change, many + change} {
			k.a.RunEach("BEGIN; SELECT 1; COMMIT", "BEGIN", add(1, 1))
			k.b.RunEach("BEGIN", other, "COMMIT")
			k.a.Fails("40001", "COMMIT")
		}
		k.a.RunEach("BEGIN; SELECT 1; COMMIT", "BEGIN", add(1, 1))
		k.b.RunEach("BEGIN; SAVEPOINT s", add(1, 2), "COMMIT")
		k.a.Run("COMMIT")
		k.wantBalance(1, 3)
	})
}

func TestWorkOnOtherRowsRestartsNoDebtor(t *testing.T) {
	atEachLevel(t, func(k bank) {
		for i, other := range []string{"UPDATE accounts SET visits = 1 WHERE name = '9'", "DELETE FROM accounts WHERE name = '9'", "CREATE TABLE other (n int)"} {
			k.a.RunEach("BEGIN", add(1, 1))
			k.b.Run(strings.Replace(other, "other", k.b.Run("SHOW search_path"), 1))
			k.a.RunEach(add(2, 1), add(3, 1), add(4, 1), add(5, 1), add(404, 1), "COMMIT")
			k.wantBalance(1, i+1)
		}
	})
}

func TestHalfOfARemovalIsNeverSeen(t *testing.T) {
	k := open(t, "repeatable read")
	k.a.RunEach("BEGIN", add(1, 1))
	k.b.RunEach("BEGIN", "DELETE FROM accounts WHERE name = '1'", "UPDATE accounts SET visits = 1 WHERE id = 2", "COMMIT")
	k.a.Fails("40001", "SELECT visits FROM accounts WHERE id = 2 FOR UPDATE")
}

func TestErrorsArePostgreSQLsOwn(t *testing.T) {
	atEachLevel(t, func(k bank) {
		k.a.RunEach("BEGIN", add(1, math.MaxInt32))
		k.a.Fails("22003", add(1, 1))
		k.a.RunEach("ROLLBACK", "BEGIN")
		k.a.Fails("23502", "UPDATE accounts SET balance = balance + NULL WHERE id = 1")
		k.a.RunEach("ROLLBACK", "BEGIN", add(1, math.MaxInt32))
		k.b.Run(add(1, 1))
		k.a.Fails("40001", "COMMIT")
		k.a.Run("BEGIN")
		k.a.Fails("22003", add(1, math.MaxInt32))
	})
}

func TestNoSavepointUndoesAFailedPayment(t *testing.T) {
	atEachLevel(t, func(k bank) {
		k.a.RunEach("BEGIN", add(1, 1), "SAVEPOINT s", "SET LOCAL lock_timeout = 10")
		k.b.RunEach("BEGIN", "SELECT FROM accounts WHERE id = 1 FOR UPDATE")
		k.a.Fails("55P03", "SELECT count(*) FROM orders")
		k.b.Run("ROLLBACK")
		k.a.Fails("40001", "ROLLBACK TO s")
	})
}

func TestADebtIsPaidUnderTheSettingsOfItsTrial(t *testing.T) {
	other, k := open(t, "repeatable read"), open(t, "repeatable read")
	for _, next := range []string{"SELECT 1", add(1, 10), "SELECT count(*) FROM orders"} {
		k.a.RunEach("BEGIN", add(1, 1), "SET LOCAL search_path = "+other.a.Run("SHOW search_path"), next, "COMMIT")
	}
	k.a.RunEach("CREATE ROLE nobody; GRANT nobody TO sluice", "BEGIN", add(1, 1), "SET LOCAL ROLE nobody", "COMMIT", "DROP ROLE nobody")
	k.wantBalance(1, 4)
	other.wantBalance(1, 10)
}

func TestAnIdleLockerDoesNotKeepOtherShardsPrepared(t *testing.T) {
	k := open(t, "read committed")
	first, last := k.a.Int("SELECT min(id) FROM accounts WHERE sluice.shard_of(id) = 0"), k.a.Run("SELECT min(id) FROM accounts WHERE sluice.shard_of(id) = 2")
	for _, locker := range []string{"id = " + last, "name = '" + last + "'"} {
		k.a.RunEach("BEGIN", add(first, 1), "UPDATE accounts SET balance = balance - 1 WHERE id = "+last)
		k.b.RunEach("BEGIN", "SELECT FROM accounts WHERE "+locker+" FOR UPDATE")
		k.a.Fails("40001", "COMMIT")
		k.b.Run("ROLLBACK")
	}
	k.wantBalance(first, 0)
}

func TestTransfersAmongHotRowsConserveMoney(t *testing.T) {
	atEachLevel(t, func(k bank) {
		var balances [5]atomic.Int64
		var clients sync.WaitGroup
		for i := range 8 {
			s, random := k.connect(i%2), rand.New(rand.NewPCG(1, uint64(i)))
			clients.Go(func() {
				for range 25 {
					ids := random.Perm(len(balances))
					steps := []string{"BEGIN", add(ids[0]+1, -2), add(ids[1]+1, 1), add(ids[2]+1, 1), "COMMIT"}
					if i >= 6 {
						steps = []string{strings.Join(steps, ";")}
					}
					if commits(s, steps) {
						balances[ids[0]].Add(-2)
						balances[ids[1]].Add(1)
						balances[ids[2]].Add(1)
					}
					s.Want("0", "SELECT sum(balance) FROM accounts")
				}
			})
		}
		clients.Wait()
		for i := range balances {
			k.wantBalance(i+1, int(balances[i].Load()))
		}
	})
}

func commits(s testcluster.Session, steps []string) bool {
	for _, step := range steps {
		if _, err := s.Try(step); err != nil {
			s.T.Log(err)
			testcluster.WantError(s.T, err, "40001")
			s.Run("ROLLBACK")
			return false
		}
	}
	return true
}
