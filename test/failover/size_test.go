package failover

import (
	"context"
	"flag"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/sluicedb/sluice/internal/alarm"
	"github.com/sluicedb/sluice/internal/tools/health"
	"github.com/sluicedb/sluice/test/testcluster"
)

var sizeMB = flag.Int("size-mb", 1000, "the data of BenchmarkLargeShard")

// BenchmarkLargeShard is BenchmarkOutage with a large table, all over which 500 rows a second are updated. Run it with -benchtime=3x.
func BenchmarkLargeShard(b *testing.B) {
	const rowsPerMB, batchMB = 854, 100
	shared := cluster
	defer func() { cluster = shared }()
	cluster = testcluster.Start(b, testcluster.Options{Shards: 1, Replicas: 3, Gateways: 1, ShardFlags: []string{"--shared-buffers=256MB", "--max-wal-mb=512"}})
	session := cluster.Session(b, 0)
	session.Run("SET sluice.retry_timeout = '5min'; CREATE TABLE large (k int PRIMARY KEY, n int, pad text)")
	var vacuuming sync.WaitGroup // one vacuum of it all would outlast a statement's patience
	cleaner := cluster.Session(b, 0)
	for done := 0; done < *sizeMB; done += batchMB {
		vacuuming.Go(func() { _, _ = cleaner.Try("VACUUM large") })
		session.Run("INSERT INTO large SELECT generate_series(%d, %d), 0, repeat('x', 1000)", done*rowsPerMB, (done+batchMB)*rowsPerMB-1)
		vacuuming.Wait()
	}
	session.Run("VACUUM large")
	ctx, stop := context.WithCancel(b.Context())
	var updating sync.WaitGroup
	defer updating.Wait()
	defer stop()
	updating.Go(func() {
		for stride := *sizeMB * rowsPerMB / 10; alarm.Sleep(ctx, 20*time.Millisecond); {
			_, _ = session.Try("UPDATE large SET n = n + 1 WHERE k = ANY (ARRAY(SELECT %d + %d * generate_series(0, 9)))", rand.IntN(stride), stride)
		}
	})

	measure := func(name string, prepare, fault func(*scene)) {
		b.Run(name, func(b *testing.B) {
			s := newScene(b)
			var gaps []time.Duration
			for b.Loop() {
				s.recast()
				began := time.Now()
				prepare(s)
				prepared := time.Now()
				s.gap()
				fault(s)
				s.awaitCommits()
				gaps = append(gaps, s.gap().Round(time.Millisecond))
				cluster.Heal(b)
				b.Logf("%.1f s before the fault, and %.1f s until all had caught up", prepared.Sub(began).Seconds(), time.Since(prepared).Seconds())
			}
			b.Log(gaps)
			s.check()
			b.ReportMetric(float64(slices.Max(gaps).Milliseconds()), "worst-ms")
			b.ReportMetric(0, "ns/op")
		})
	}
	failOver := func(s *scene) { s.killPrimary(); s.awaitFailover() }
	measure("node killed", func(*scene) { time.Sleep(2 * time.Second) }, failOver)
	measure("node killed after a slow standby", func(s *scene) {
		defer slowDown(s.t, 100*time.Millisecond, slices.Concat(processes(s.second, "walreceiver"), processes(s.second, "startup")))()
		// With only one bound and no statistics, PostgreSQL would read the whole table.
		cluster.Session(s.t, 0).Run("UPDATE large SET n = 0 WHERE k >= 0 AND k < %d", 50*rowsPerMB)
	}, failOver)
	measure("shard killed", func(s *scene) {
		for _, n := range []health.Node{s.primary, s.first, s.second} { // so that each size has as much to replay
			directly(s.t, n).Run("CHECKPOINT")
			time.Sleep(time.Second)
		}
	}, func(s *scene) {
		s.must(cluster.Kill(s.primary.Name, s.first.Name, s.second.Name))
		for _, n := range []health.Node{s.primary, s.first, s.second} {
			s.must(cluster.Start(n.Name))
		}
	})
}
