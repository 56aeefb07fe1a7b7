package serializable_test

import (
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/sluicedb/sluice/test/testcluster"
)

// Doctors leave only while another is on call, interactively or in one statement, and come back one at a time.
//
//test:load
func TestSomeoneStaysOnCallThroughFailovers(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{Shards: 3, Replicas: 3, Gateways: 2})
	w := newWard(c.Session(t, 0))
	var left atomic.Int64
	var done atomic.Bool
	var doctors sync.WaitGroup
	defer doctors.Wait()
	defer done.Store(true)
	for i, key := range []string{":a", ":a", ":b", ":b", ":c", ":c"} {
		s, random, leaves := c.Session(t, i%2), rand.New(rand.NewPCG(1, uint64(i))), leave(key, 1+i%2)
		s.Run("SET default_transaction_isolation = serializable")
		try := func(sql string) string {
			result, err := s.Try(w.sql(sql))
			if code := testcluster.SQLState(err); err != nil && code != "40001" && code != "08007" || result == "0" {
				t.Errorf("%s gave %q, %v", sql, result, err)
				done.Store(true)
			}
			return result
		}
		doctors.Go(func() {
			for !done.Load() {
				switch random.IntN(3) {
				case 0:
					try(fmt.Sprintf("UPDATE :t SET on_call = true WHERE k = %s AND id = %d", key, 1+i%2))
				case 1:
					if try(leaves+" AND on_call AND ("+countAll+") > 1 RETURNING 'left'") == "left" {
						left.Add(1)
					}
				default:
					if try("BEGIN"); try(countAll) > "1" {
						try(leaves)
					}
					try("COMMIT")
				}
				try(countAll)
			}
		})
	}
	for shard := range 4 {
		wanted := left.Load() + 25
		testcluster.Eventually(t, "more doctors leave", func() bool { return left.Load() >= wanted || done.Load() })
		if shard < 3 {
			testcluster.Check(t, c.Kill(c.Primary(t, shard).Name))
		}
	}
}

// A split gives the key that was read to a shard which the reader has never asked.
func TestAWriteOnTheNewHalfCounts(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{Shards: 3, Replicas: 1, Gateways: 1, Splits: 1})
	w, reader := newWard(c.Session(t, 0)), c.Session(t, 0)
	w.Run(w.sql("INSERT INTO :t SELECT generate_series(2000, 2100), 1"))
	reader.RunEach(serializable, w.sql(countAll))
	c.SplitAndHold(t, 1)()
	key := w.Run(w.sql("SELECT max(k) FROM :t WHERE sluice.shard_of(k) = 3"))
	w.Run(w.sql(leave(key, 1)))
	reader.Fails("40001", w.sql(leave(":a", 1))+"; COMMIT")
}
