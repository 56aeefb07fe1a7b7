package admit

import (
	"context"
	"math/rand/v2"
	"slices"
	"testing"
	"time"
)

// loopOver runs a closed loop for a while. Each transaction goes to the shard that pick returns.
func (w *world) loopOver(sessions int, lasting time.Duration, pick func(*rand.Rand) *shard) {
	clients := w.group()
	for i := range sessions {
		clients.Go(func() {
			var place Place
			random := rand.New(rand.NewPCG(1, uint64(i)))
			for began := time.Now(); time.Since(began) < lasting; {
				_ = pick(random).transactAt(&place)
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

func TestALargeClosedLoopWaitsItsTurn(t *testing.T) {
	forSessions(t, patient, func(t *testing.T, s *shard, sessions int) {
		s.loopOver(sessions, 12*time.Second, func(*rand.Rand) *shard { return s })
		turn := s.service * time.Duration(sessions/s.workers.size)
		if s.refused > 0 || s.quantile(0.99) > turn*4/3 {
			t.Errorf("%d refused, and a p99 of %v", s.refused, s.quantile(0.99))
		}
	})
}

// Its turn takes eight seconds.
func TestAClosedLoopWaitsForNearlyTheWholeDelay(t *testing.T) {
	withDelay(t, patient, func(t *testing.T, s, _ *shard) {
		s.service = 50 * time.Millisecond
		if s.loopOver(2560, 4*patient, func(*rand.Rand) *shard { return s }); s.refused > 0 || s.quantile(1) > patient {
			t.Errorf("%d refused, and the longest took %v", s.refused, s.quantile(1))
		}
	})
}

// The crowd's patience never runs out, as while a stall explains it.
func TestNoExcuseOutlastsTheLongestWait(t *testing.T) {
	const sessions, limit = 10_000, longestWait * DefaultMaxDelay
	withShards(t, func(t *testing.T, s, _ *shard) {
		s.service = 50 * time.Millisecond
		for at := interval; at < 5*limit; at += interval {
			s.after(at, func() { s.gate.shedding.worn = 0 })
		}
		s.loopOver(sessions, 3*limit, func(*rand.Rand) *shard { return s })
		if s.refused == 0 || s.refused > 3*sessions || s.quantile(1) > limit*3/2 {
			t.Errorf("%d refused, and the longest took %v", s.refused, s.quantile(1))
		}
	})
}

// Its turn would come after half a minute.
func TestAClosedLoopTooLargeToWaitIsRefusedSlowly(t *testing.T) {
	const sessions, limit = 10_000, patient
	withDelay(t, patient, func(t *testing.T, s, _ *shard) {
		s.service = 50 * time.Millisecond
		s.loopOver(sessions, 3*limit, func(*rand.Rand) *shard { return s })
		if s.refused == 0 || s.refused > 3*sessions || s.quantile(1) > limit*3/2 {
			t.Errorf("%d refused, and the longest took %v", s.refused, s.quantile(1))
		}
	})
}

func TestShardsThatShareProcessorsShareTheWait(t *testing.T) {
	t.Run("in lockstep", func(t *testing.T) { checkSharedWait(t, time.Microsecond) })
	t.Run("drifting apart", func(t *testing.T) { checkSharedWait(t, 100*time.Microsecond) })
}

func checkSharedWait(t *testing.T, longestLag time.Duration) {
	withShards(t, func(t *testing.T, wanted, other *shard) {
		wanted.workers = wanted.semaphore(2)
		other.workers = wanted.workers
		wanted.gate.Locate(func(int) int { return 0 })
		wanted.processors, other.processors = true, true
		wanted.loopOver(300, 10*time.Second, func(random *rand.Rand) *shard {
			wanted.sleep(time.Duration(random.Int64N(int64(longestLag))))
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
		s.workers = s.semaphore(1)
		s.service = 5 * time.Millisecond
		waiters := s.group()
		waiters.Go(func() {
			for range 200 {
				waiters.Go(func() {
					var place Place
					defer place.Leave()
					s.gate.Enter(&place, s.number, Holding)
					s.sleep(2 * time.Second)
				})
				s.sleep(50 * time.Millisecond)
			}
		})
		s.loopOver(50, 10*time.Second, func(*rand.Rand) *shard { return s })
		if served := len(s.took); served < 1900 {
			t.Errorf("%d were served, of 2,000 that could be", served)
		}
		waiters.Wait()
	})
}

// Transactions of five trips take 70% of the shard, which then stops for 40 ms.
func TestAShortPausePassesWithNoQueueAtTheGate(t *testing.T) {
	withShards(t, func(t *testing.T, s, _ *shard) {
		s.workers = s.semaphore(4)
		all := s.group()
		all.Go(func() { s.stall(s.workers.size, 40*time.Millisecond) })
		var waited int
		for i := range 4000 {
			all.Go(func() {
				var place Place
				defer place.Leave()
				if queued, _ := s.enter(&place, 0, New); queued && i > 1000 {
					waited++
				}
				for range 5 {
					sent := time.Now()
					s.workers.acquire()
					delay := time.Since(sent)
					s.sleep(280 * time.Microsecond)
					s.workers.release()
					s.gate.Report(0, Sample{Queued: delay, Trip: time.Since(sent)})
					s.sleep(2 * time.Millisecond)
				}
			})
			s.sleep(500 * time.Microsecond)
		}
		if all.Wait(); waited > 0 {
			t.Errorf("%d waited at the gate", waited)
		}
	})
}

// The shard's queue goes unreported, as one for processors does at first.
func TestACrowdOfReadsWaitsAtTheGateBeforeCongestionShows(t *testing.T) {
	withShards(t, func(t *testing.T, s, _ *shard) {
		s.claim, s.silent = Reading, true
		s.after(300*time.Millisecond, func() {
			if state := s.gate.State(); state.Waiting < 9000 {
				t.Errorf("%+v", state)
			}
		})
		s.loopOver(10_000, time.Second, func(*rand.Rand) *shard { return s })
	})
}

// Served from the wrong end, some of the loop would wait for as long as the impatient client stays.
func TestOneImpatientClientChangesNobodysTurn(t *testing.T) {
	withShards(t, func(t *testing.T, s, _ *shard) {
		s.service = 100 * time.Millisecond
		for at := 3 * time.Second; at < 15*time.Second; at += interval {
			s.after(at, func() {
				var place Place
				s.after(interval, func() {
					if place.Forsake(); place.queue != nil {
						verdict := place.verdict
						place.Leave()
						s.tell(verdict, context.DeadlineExceeded)
					}
				})
				s.group().Go(func() {
					_, _ = s.enter(&place, 0, New)
					place.Leave()
				})
			})
		}
		if s.loopOver(200, 20*time.Second, func(*rand.Rand) *shard { return s }); s.quantile(1) > 3*time.Second {
			t.Errorf("the longest took %v", s.quantile(1))
		}
	})
}

// Too few wait for any to be refused. Each gives up after a second, at the gate or on the shard.
func TestAnOverloadWhoseClientsGiveUpKeepsItsGoodput(t *testing.T) {
	const timeout, lasting = time.Second, 20 * time.Second
	withShards(t, func(t *testing.T, s, _ *shard) {
		s.service = 200 * time.Millisecond
		all, served := s.group(), 0
		for began := time.Now(); time.Since(began) < lasting; s.sleep(s.service / time.Duration(2*s.workers.size)) {
			all.Go(func() {
				var place Place
				defer place.Leave()
				deadline := time.Now().Add(timeout)
				s.after(timeout, func() {
					if place.Forsake(); place.queue != nil {
						verdict := place.verdict
						place.Leave()
						s.tell(verdict, context.DeadlineExceeded)
					}
				})
				if _, err := s.enter(&place, 0, New); err != nil {
					return
				}
				queued := time.Now()
				s.workers.acquire()
				s.gate.Report(0, Sample{Queued: time.Since(queued)})
				s.sleep(min(s.service, time.Until(deadline)))
				if s.workers.release(); time.Now().Before(deadline) {
					served++
				} else {
					place.Forsake()
				}
			})
		}
		if all.Wait(); served < 1600*8/10 {
			t.Errorf("%d were served in time, of 1,600 that could be", served)
		}
	})
}
