package transactions

import (
	"sync"
	"testing"
	"time"

	"github.com/sluicedb/sluice/test/testcluster"
)

func TestAnOperatorGetsThroughWhileAllBackendsAreBusy(t *testing.T) {
	const backends, forReads = 32, 30
	full := testcluster.Start(t, testcluster.Options{Shards: 1, ShardFlags: []string{"--max-backends=32"}})
	var sleepers sync.WaitGroup
	for range backends {
		s := full.Session(t, 0)
		sleepers.Go(func() {
			for _, err := s.Try("SELECT pg_sleep(600)"); testcluster.SQLState(err) == "53300"; {
				_, err = s.Try("SELECT pg_sleep(600)")
			}
		})
	}
	operator := full.Session(t, 1)
	const sleeping = "FROM pg_stat_activity WHERE query = 'SELECT pg_sleep(600)'"
	operator.Await("t", "SELECT count(*) = %d AND count(*) FILTER (WHERE wait_event = 'PgSleep') >= %d "+sleeping, backends, forReads)
	operator.Run("SET work_mem = '5MB'")
	operator.Want("1", "SELECT count(*) FROM sluice.stats WHERE name = 'refused'")
	operator.Want("32", "SELECT count(*) FILTER (WHERE pg_terminate_backend(pid)) "+sleeping)
	sleepers.Wait()
}

// The reader keeps no backend, so it can wait for one for longer than those who might be in a gridlock.
func TestAReaderThatGoesOnToWriteWaitsForABackend(t *testing.T) {
	s := setUp(t, withTurns)
	var open []*session
	for range backends - backends/8 {
		c := s.another(0)
		c.do("BEGIN ISOLATION LEVEL READ COMMITTED; SELECT n FROM @t WHERE id = @0")
		c.do("SELECT FROM @t WHERE id = @0 FOR KEY SHARE")
		open = append(open, c)
	}
	s.do("BEGIN ISOLATION LEVEL READ COMMITTED; SELECT n FROM @t WHERE id = @1")
	wait := start(func() { s.want(add(0, 1)+"; COMMIT", "", "") })
	time.Sleep(2500 * time.Millisecond)
	for _, c := range open {
		c.do("COMMIT")
	}
	wait()
}
