package transactions

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
)

func add(shard, amount int) string {
	return fmt.Sprintf("UPDATE @t SET n = n + %d WHERE id = @%d", amount, shard)
}

func eachKind(t *testing.T, test func(*testing.T, *session)) {
	for name, idType := range map[string]string{"turns": withTurns, "locks": withoutTurns} {
		t.Run(name, func(t *testing.T) { test(t, setUp(t, idType)) })
	}
}

func TestDeadlockHasOneVictim(t *testing.T) {
	eachKind(t, func(t *testing.T, s *session) {
		var ring []*session
		for i := range shards {
			ring = append(ring, s.another(i%2))
			ring[i].do("BEGIN ISOLATION LEVEL READ COMMITTED; " + add(i, 1))
		}
		codes := make([]string, shards)
		var all sync.WaitGroup
		for i, member := range ring {
			all.Go(func() { _, codes[i] = member.send(add((i+1)%shards, 1) + "; COMMIT") })
		}
		all.Wait()
		if sorted := slices.Sorted(slices.Values(codes)); !slices.Equal(sorted, []string{"", "", "40001"}) {
			t.Errorf("the ring ended in %q", codes)
		}
		s.want("SELECT sum(n) FROM @t", "4", "")
	})
}

// Every batch wants the same three rows in its own order, and there are more of them than backends.
func TestContestedBatchesAreRetriedSilently(t *testing.T) {
	for _, level := range []string{"REPEATABLE READ", "READ COMMITTED"} {
		t.Run(level, func(t *testing.T) {
			eachKind(t, func(t *testing.T, s *session) {
				const sessions, rounds = 2 * backends, 2
				var all sync.WaitGroup
				for i := range sessions {
					c, random := s.another(i%2), rand.New(rand.NewPCG(1, uint64(i)))
					all.Go(func() {
						for range rounds {
							order := random.Perm(shards)
							c.want("BEGIN ISOLATION LEVEL "+level+";"+add(order[0], 1)+";"+add(order[1], 1)+";"+add(order[2], 1)+"; COMMIT", "", "")
						}
					})
				}
				all.Wait()
				s.want(values, fmt.Sprint(sessions*rounds, sessions*rounds, sessions*rounds), "")
			})
		})
	}
}

func TestHotRow(t *testing.T) {
	const sessions, rounds = 100, 4
	s := setUp(t, withTurns)
	retries := s.Stat("silent_retries")
	var all sync.WaitGroup
	for range sessions {
		c := s.another(0)
		all.Go(func() {
			for range rounds / 2 {
				c.want(add(0, 1), "", "")
				c.want("BEGIN; "+add(0, 1)+"; COMMIT", "", "")
			}
		})
	}
	all.Wait()
	s.want(values, fmt.Sprint(sessions*rounds, 0, 0), "")
	if n := s.Stat("silent_retries") - retries; n > 0 {
		t.Errorf("%d retries, where every update should have queued", n)
	}
}

// Each transaction holds a backend on one shard and wants one on the next.
func TestMoreOpenTransactionsThanBackends(t *testing.T) {
	s := setUp(t, withoutTurns)
	var mu sync.Mutex
	ends := map[string]int{}
	var all sync.WaitGroup
	for i := range 2 * shards * backends {
		c := s.another(i % 2)
		all.Go(func() {
			_, code := c.send(fmt.Sprintf("BEGIN; INSERT INTO @t VALUES (@%d, 1)", i%shards))
			if code == "" {
				_, code = c.send(fmt.Sprintf("INSERT INTO @t VALUES (@%d, 1); COMMIT", (i+1)%shards))
			}
			mu.Lock()
			defer mu.Unlock()
			ends[code]++
		})
	}
	all.Wait()
	if ends[""] == 0 || ends[""]+ends["40001"]+ends["53300"] != 2*shards*backends {
		t.Errorf("the transactions ended in %v", ends)
	}
	s.want("SELECT sum(n) FROM @t", fmt.Sprint(2*ends[""]), "")
}
