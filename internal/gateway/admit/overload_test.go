package admit

import (
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"
)

// loopOver runs a closed loop for a while. Each transaction goes to the shard that pick returns.
func loopOver(sessions int, lasting time.Duration, pick func(*rand.Rand) *shard) {
	loopWithLags(sessions, lasting, 0, pick)
}

// loopWithLags gives each session a lag of its own. Those that act at the same instant do so in the order that the machine runs them.
func loopWithLags(sessions int, lasting, longest time.Duration, pick func(*rand.Rand) *shard) {
	var clients sync.WaitGroup
	lags := rand.New(rand.NewPCG(0, 0))
	for i := range sessions {
		lag := time.Duration(lags.Float64() * float64(longest))
		clients.Go(func() {
			time.Sleep(lag)
			var place Place
			random := rand.New(rand.NewPCG(1, uint64(i)))
			for began := time.Now(); time.Since(began) < lasting; {
				_ = pick(random).transactWithLag(&place, lag)
			}
		})
	}
	clients.Wait()
}

func (s *shard) quantile(q float64) time.Duration {
	slices.Sort(s.took)
	return s.took[int(q*float64(len(s.took)-1))]
}

func TestAStepInLoadIsRefusedBeforeItsQueueIsLong(t *testing.T) {
	withShards(t, func(t *testing.T, s, _ *shard) {
		s.offer(0.1, time.Second)
		if _, p99 := s.offer(3, 600*time.Millisecond); s.refused == 0 || p99 > 250*time.Millisecond {
			t.Errorf("%d refused, and a p99 of %v", s.refused, p99)
		}
	})
}

func TestALargeClosedLoopWaits(t *testing.T) {
	withShards(t, func(t *testing.T, s, _ *shard) {
		loopOver(throng, 4*time.Second, func(*rand.Rand) *shard { return s })
		if s.refused > 0 || s.quantile(0.99) > 700*time.Millisecond {
			t.Errorf("%d refused, and a p99 of %v", s.refused, s.quantile(0.99))
		}
	})
}

// Refused at the Gate's delay, each session would be back ten times a second.
func TestAClosedLoopTooLargeToWaitIsRefusedSlowly(t *testing.T) {
	const sessions = 1000
	withShards(t, func(t *testing.T, s, _ *shard) {
		s.service = 50 * time.Millisecond
		var all sync.WaitGroup
		all.Go(func() { loopOver(sessions, 12*time.Second, func(*rand.Rand) *shard { return s }) })
		time.Sleep(6 * time.Second)
		s.mu.Lock()
		s.took, s.refused = nil, 0
		s.mu.Unlock()
		time.Sleep(5 * time.Second)
		s.mu.Lock()
		if s.refused == 0 || s.refused > 5*sessions || s.quantile(0.95) > 250*time.Millisecond {
			t.Errorf("%d refused in five seconds, and a p95 of %v", s.refused, s.quantile(0.95))
		}
		s.mu.Unlock()
		all.Wait()
	})
}

func TestShardsThatShareProcessorsShareTheWait(t *testing.T) {
	withShards(t, func(t *testing.T, wanted, other *shard) {
		wanted.workers = make(chan struct{}, 2)
		other.workers = wanted.workers
		wanted.processors, other.processors = true, true
		loopWithLags(300, 10*time.Second, 100*time.Microsecond, func(random *rand.Rand) *shard {
			if random.IntN(10) < 6 {
				return wanted
			}
			return other
		})
		if long, short := wanted.quantile(0.5), other.quantile(0.5); long > 3*short {
			t.Errorf("the median is %v at one shard and %v at the other", long, short)
		}
	})
}

// Ten a second begin on a saturated shard and then wait for a row elsewhere. They would fill its narrow window.
func TestThoseWhoWaitForARowLeaveTheWindowToOthers(t *testing.T) {
	withShards(t, func(t *testing.T, s, _ *shard) {
		s.processors = true
		s.workers = make(chan struct{}, 1)
		s.service = 5 * time.Millisecond
		var waiters sync.WaitGroup
		waiters.Go(func() {
			for range 200 {
				waiters.Go(func() {
					var place Place
					defer place.Leave()
					s.gate.Enter(&place, s.number, Holding)
					time.Sleep(2 * time.Second)
				})
				time.Sleep(50 * time.Millisecond)
			}
		})
		loopOver(50, 10*time.Second, func(*rand.Rand) *shard { return s })
		if served := len(s.took); served < 1900 {
			t.Errorf("%d were served, of 2,000 that could be", served)
		}
		waiters.Wait()
	})
}

// Transactions of five trips take 70% of the shard, which then stops for 40 ms.
func TestAShortPausePassesWithNoQueueAtTheGate(t *testing.T) {
	withShards(t, func(t *testing.T, s, _ *shard) {
		s.workers = make(chan struct{}, 4)
		var all sync.WaitGroup
		all.Go(func() { s.stall(cap(s.workers), 40*time.Millisecond) })
		var waited atomic.Int64
		for i := range 4000 {
			all.Go(func() {
				var place Place
				defer place.Leave()
				if verdict := s.gate.Enter(&place, 0, New); verdict != nil {
					if <-verdict; i > 1000 {
						waited.Add(1)
					}
				}
				for range 5 {
					sent := time.Now()
					s.workers <- struct{}{}
					delay := time.Since(sent)
					time.Sleep(280 * time.Microsecond)
					<-s.workers
					s.gate.Report(0, Sample{Queued: delay, Trip: time.Since(sent)})
					time.Sleep(2 * time.Millisecond)
				}
			})
			time.Sleep(500 * time.Microsecond)
		}
		if all.Wait(); waited.Load() > 0 {
			t.Errorf("%d waited at the gate", waited.Load())
		}
	})
}
