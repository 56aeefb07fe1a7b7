package audit

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/sluicedb/sluice/test/testcluster"
)

// BenchmarkLocksOfALostGateway times a write to rows that a gateway's open transactions had locked.
func BenchmarkLocksOfALostGateway(b *testing.B) {
	for name, signal := range map[string]syscall.Signal{"killed": syscall.SIGKILL, "paused": syscall.SIGSTOP} {
		b.Run(name, func(b *testing.B) {
			other := connect(b, 1)
			other.table("held")
			other.table("busy")
			defer other.Run("DROP TABLE held, busy")
			var times []time.Duration
			for b.Loop() {
				connect(b, 0).Run("BEGIN; UPDATE held SET n = 100")
				// This one is inside a statement, where PostgreSQL would not notice a closed connection.
				running := connect(b, 0)
				running.Run("BEGIN; UPDATE busy SET n = 100")
				wait := running.Start("SELECT pg_sleep(30) FROM busy")
				time.Sleep(100 * time.Millisecond)
				began := time.Now()
				testcluster.Check(b, cluster.Signal("gateway-0", signal))
				other.Run("UPDATE held SET n = 0; UPDATE busy SET n = 0")
				times = append(times, time.Since(began))
				cluster.Heal(b)
				_, _ = wait()
			}
			b.ReportMetric(quantile(times, 0.5), "median-ms")
			b.ReportMetric(quantile(times, 1), "worst-ms")
		})
	}
}

// BenchmarkBystanders times transactions on two shards while a third has no primary, and in the second before.
// Many other sessions wait for the lost shard meanwhile, as they would under a real load.
func BenchmarkBystanders(b *testing.B) {
	c := testcluster.Start(b, testcluster.Options{Shards: 3, Replicas: 3})
	keys := connectTo(b, c.DSNs()[0]).table("accounts")
	for _, lost := range []int{0, 2} {
		b.Run(fmt.Sprint("shard", lost), func(b *testing.B) {
			var before, during []time.Duration
			for b.Loop() {
				load := startLoad(b, c, keys[lost], slices.Delete(slices.Clone(keys), lost, lost+1))
				primary := c.Primary(b, lost)
				time.Sleep(1500 * time.Millisecond)
				killed := time.Now()
				testcluster.Check(b, c.Signal(primary.Name, syscall.SIGKILL))
				time.Sleep(100 * time.Millisecond)
				connectTo(b, c.DSNs()[0]).Run("UPDATE accounts SET n = 0 WHERE k = %s", keys[lost])
				served := time.Now()
				for _, s := range load() {
					if s.due.After(killed) && s.due.Before(served) {
						during = append(during, s.took)
					} else if ahead := killed.Sub(s.due); ahead > 0 && ahead < time.Second {
						before = append(before, s.took)
					}
				}
				c.Heal(b)
			}
			b.ReportMetric(quantile(before, 0.99), "p99-before-ms")
			b.ReportMetric(quantile(during, 0.99), "p99-during-ms")
			b.ReportMetric(quantile(before, 0.5), "p50-before-ms")
			b.ReportMetric(quantile(during, 0.5), "p50-during-ms")
		})
	}
}

type sample struct {
	due  time.Time
	took time.Duration
}

// startLoad sends transactions on a schedule, and times those on the spared keys from when they were due.
func startLoad(b *testing.B, c *testcluster.Cluster, lost string, spared []string) (stop func() []sample) {
	const bystanders, waiters, every = 40, 160, 100 * time.Millisecond
	ctx, cancel := context.WithCancel(b.Context())
	var group sync.WaitGroup
	samples := make([][]sample, bystanders+waiters)
	touch := func(key string) string { return "INSERT INTO ledger VALUES (" + key + ", 0);" }
	connectTo(b, c.DSNs()[0]).Run(`DROP TABLE IF EXISTS ledger; CREATE TABLE ledger (k int, n int);
		SELECT create_distributed_table('ledger', 'k')`)
	for i := range samples {
		s, sql := connectTo(b, c.DSNs()[i/2%2]), touch(spared[0])+touch(spared[1])
		if i >= bystanders {
			sql = "SELECT n FROM accounts WHERE k = " + lost
		} else if i%2 == 0 {
			sql = "SELECT n FROM accounts WHERE k = " + spared[i/4%2]
		}
		group.Go(func() {
			defer s.Close(context.Background())
			for due := time.Now().Add(every * time.Duration(i%bystanders) / bystanders); ctx.Err() == nil; due = due.Add(every) {
				time.Sleep(time.Until(due))
				if _, err := s.Try(sql); err != nil {
					b.Errorf("%s: %v", sql, err)
				}
				samples[i] = append(samples[i], sample{due, time.Since(due)})
			}
		})
	}
	return func() []sample {
		cancel()
		group.Wait()
		return slices.Concat(samples[:bystanders]...)
	}
}

func quantile(times []time.Duration, q float64) (milliseconds float64) {
	slices.Sort(times)
	return times[int(q*float64(len(times)-1))].Seconds() * 1000
}
