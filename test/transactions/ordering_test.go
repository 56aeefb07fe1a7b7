package transactions

import (
	"fmt"
	"sync"
	"testing"
)

// Sent to all their shards at once, nearly all of these would deadlock.
func TestStatementsOnTheSameKeysStopDeadlocking(t *testing.T) {
	const sessions, rounds = 6, 25
	for name, batches := range map[string][]string{
		"list":          {"BEGIN ISOLATION LEVEL READ COMMITTED", "UPDATE @t SET n = n + 1 WHERE id IN (@0, @1, @2)"},
		"after a read":  {"BEGIN ISOLATION LEVEL READ COMMITTED; SELECT 1 FROM @t WHERE id = @1", "UPDATE @t SET n = n + 1 WHERE id = ANY ('{@2,@0,@1}')"},
		"in a subblock": {"BEGIN ISOLATION LEVEL READ COMMITTED; SAVEPOINT s", "UPDATE @t SET n = n + 1 WHERE id IN (@0, @1, @2)"},
		"one snapshot":  {"BEGIN", "UPDATE @t SET n = n + 1 WHERE id IN (@0, @1, @2)"},
		"upsert":        {"BEGIN ISOLATION LEVEL READ COMMITTED", "INSERT INTO @t AS t VALUES (@0, 1), (@1, 1), (@2, 1) ON CONFLICT (id) DO UPDATE SET n = t.n + 1"},
		"no key":        {"BEGIN ISOLATION LEVEL READ COMMITTED", "UPDATE @t SET n = n + 1 WHERE n >= 0"},
		"locking read":  {"BEGIN ISOLATION LEVEL READ COMMITTED", "SELECT FROM @t WHERE id IN (@0, @1, @2) FOR UPDATE", add(0, 1) + ";" + add(1, 1) + ";" + add(2, 1)},
	} {
		t.Run(name, func(t *testing.T) {
			s := setUp(t, withTurns)
			lost := func() int { return s.Stat("silent_retries") + s.Stat("restarts_sent") }
			lostBefore, deadlocksBefore := lost(), s.Stat("deadlocks")
			var all sync.WaitGroup
			for range sessions {
				c := s.another(0)
				all.Go(func() {
					for done := 0; done < rounds; {
						var code string
						for i := 0; i < len(batches) && code == ""; i++ {
							_, code = c.send(batches[i])
						}
						if code == "" {
							_, code = c.send("COMMIT")
						}
						if code == "" {
							done++
						} else if c.send("ROLLBACK"); code != "40001" {
							t.Error(code)
							return
						}
					}
				})
			}
			all.Wait()
			s.want(values, fmt.Sprint(sessions*rounds, sessions*rounds, sessions*rounds), "")
			n, deadlocks := lost()-lostBefore, s.Stat("deadlocks")-deadlocksBefore
			most, mostDeadlocks := sessions*rounds/3, sessions*rounds/3
			if name == "one snapshot" {
				most += sessions * rounds // PostgreSQL too fails whoever has waited for the rows; the second try keeps its turns
				// Those losers would spare the others most deadlocks even without an order, so only the first tangle may have any.
				mostDeadlocks = 2 * sessions
			}
			if t.Logf("%d attempts were lost for %d commits, %d of them in deadlocks", n, sessions*rounds, deadlocks); n > most || deadlocks > mostDeadlocks {
				t.Fail()
			}
		})
	}
}

// The two share their shard keys and no row, and one waits for the other in earnest.
func TestOrderMakesNoDeadlockOfStrangers(t *testing.T) {
	a := setUp(t, withoutTurns)
	b := a.another(0)
	a.do("INSERT INTO @t VALUES (@0, 100), (@1, 100)")
	const begin, low, high = "BEGIN ISOLATION LEVEL READ COMMITTED; ", "UPDATE @t SET n = n + 1 WHERE id IN (@0, @1) AND n < 100", "UPDATE @t SET n = n + 1 WHERE id IN (@0, @1) AND n >= 100"
	// A true deadlock has the gateway order the table's statements.
	a.do(begin + add(2, 0))
	b.do(begin + "UPDATE @t SET n = n WHERE id = @1 AND n < 100")
	id := a.ID()
	first := start(func() { a.send(low + "; ROLLBACK") })
	a.another(1).AwaitBlocked(id)
	b.send("UPDATE @t SET n = n WHERE id IN (@0, @2); ROLLBACK")
	first()
	a.RunEach("ROLLBACK")
	b.RunEach("ROLLBACK")

	b.do(begin + add(2, 1))
	a.do(begin + low)
	second := start(func() { a.want(add(2, 1)+"; COMMIT", "", "") })
	b.want(high+"; COMMIT", "", "")
	second()
	a.want("SELECT sum(n) FROM @t", "206", "")
}
