package admit

import (
	"slices"
	"testing"
	"time"

	"github.com/sluicedb/sluice/internal/strain"
)

// shard is a model: a few workers behind a first-in, first-out queue.
type shard struct {
	*world
	number  int
	workers *semaphore
	service time.Duration
	// silent leaves the queue unreported, as one for a lock is.
	silent bool
	// processors makes it show only as strain.
	processors bool
	// link makes it show only as time on the way, to which distance adds.
	link     bool
	distance time.Duration
	claim    Claim

	took    []time.Duration
	refused int
}

func (s *shard) transact() { _ = s.transactAt(new(Place)) }

// refusalTrip is how long a client takes to hear of a refusal.
const refusalTrip = time.Millisecond

func (s *shard) transactAt(place *Place) error {
	defer place.Leave()
	began := time.Now()
	_, err := s.enter(place, s.number, s.claim)
	if err == nil {
		queued := time.Now()
		s.workers.acquire()
		delay := time.Since(queued)
		s.sleep(s.service)
		s.workers.release()
		switch {
		case s.link:
			distance := s.distance + time.Millisecond
			s.sleep(distance)
			s.gate.Report(s.number, Sample{Trip: distance + delay + s.service, Wire: distance + delay})
		case s.processors && delay > 0:
			s.gate.Report(s.number, Sample{Read: s.claim == Reading, Trip: delay + s.service, Strain: strain.Saturated})
		case !s.silent:
			s.gate.Report(s.number, Sample{Read: s.claim == Reading, Queued: delay, Trip: delay + s.service})
		}
	}
	if err != nil {
		s.refused++
		s.sleep(refusalTrip)
	} else {
		s.took = append(s.took, time.Since(began))
	}
	return err
}

// offer sends load times the shard's capacity for a while, and returns the share of capacity used and the p99.
func (s *shard) offer(load float64, lasting time.Duration) (used float64, p99 time.Duration) {
	s.took, s.refused = nil, 0
	gap := time.Duration(float64(s.service) / float64(s.workers.size) / load)
	began := time.Now()
	all := s.group()
	for time.Since(began) < lasting {
		all.Go(s.transact)
		s.sleep(gap)
	}
	all.Wait()
	slices.Sort(s.took)
	return float64(len(s.took)) * float64(s.service) / float64(s.workers.size) / float64(time.Since(began)), s.took[len(s.took)*99/100]
}

func withShards(t *testing.T, test func(t *testing.T, first, second *shard)) {
	withDelay(t, DefaultMaxDelay, test)
}

func withDelay(t *testing.T, delay time.Duration, test func(t *testing.T, first, second *shard)) {
	simulateWith(t, 2, delay, func(t *testing.T, w *world) {
		model := func(n int) *shard {
			return &shard{world: w, number: n, workers: w.semaphore(16), service: 4 * time.Millisecond}
		}
		test(t, model(0), model(1))
	})
}

func TestOverloadKeepsGoodputAndLatency(t *testing.T) {
	t.Run("backends", func(t *testing.T) { overload(t, false) })
	t.Run("processors", func(t *testing.T) { overload(t, true) })
}

func overload(t *testing.T, processors bool) {
	withShards(t, func(t *testing.T, s, other *shard) {
		s.processors = processors
		if s.offer(0.9, time.Second); s.refused > 0 {
			t.Errorf("%d refused below capacity", s.refused)
		}
		beside := s.group()
		beside.Go(func() {
			if _, p99 := other.offer(0.5, 3*time.Second); other.refused > 0 || p99 > 50*time.Millisecond {
				t.Errorf("the other shard had %d refused, and a p99 of %v", other.refused, p99)
			}
		})
		if used, p99 := s.offer(3, 20*time.Second); used < 0.95 || p99 > 250*time.Millisecond || s.refused == 0 {
			t.Errorf("at three times its capacity: %.2f used, p99 %v, %d refused", used, p99, s.refused)
		}
		beside.Wait()
		if s.offer(0.5, time.Second); s.refused > 0 {
			t.Errorf("%d refused after the load fell", s.refused)
		}
	})
}

func TestWaitsForLocksRefuseNothing(t *testing.T) {
	withShards(t, func(t *testing.T, s, _ *shard) {
		s.silent = true
		if s.offer(3, 2*time.Second); s.refused > 0 {
			t.Errorf("%d refused", s.refused)
		}
	})
}

func TestClosedLoopIsNeverRefused(t *testing.T) {
	withShards(t, func(t *testing.T, s, _ *shard) {
		s.service = 50 * time.Millisecond
		clients := s.group()
		for range crowd {
			clients.Go(func() {
				for range 10 {
					s.transact()
				}
			})
		}
		if clients.Wait(); s.refused > 0 || slices.Max(s.took) < 10*DefaultMaxDelay {
			t.Errorf("%d refused, and the longest took %v", s.refused, slices.Max(s.took))
		}
	})
}

// A thousand sessions wait a quarter of a second each, and none much longer than the rest.
func TestClosedLoopIsFair(t *testing.T) {
	withDelay(t, patient, func(t *testing.T, s, _ *shard) {
		clients := s.group()
		for range 1000 {
			clients.Go(func() {
				var place Place
				for range 150 {
					_ = s.transactAt(&place)
				}
			})
		}
		clients.Wait()
		if slices.Sort(s.took); s.refused > 0 || s.took[len(s.took)*99/100] > 400*time.Millisecond {
			t.Errorf("%d refused, and a p99 of %v", s.refused, s.took[len(s.took)*99/100])
		}
	})
}

// A small pool that waits over the delay must not keep alive the refusals that an overload began.
func TestRefusalsEndWithTheOverload(t *testing.T) {
	withShards(t, func(t *testing.T, s, _ *shard) {
		s.offer(3, 3*time.Second)
		s.service = 50 * time.Millisecond
		loop := func(lasting time.Duration) (refused int) {
			s.refused = 0
			clients := s.group()
			for range crowd {
				clients.Go(func() {
					var place Place
					for began := time.Now(); time.Since(began) < lasting; {
						_ = s.transactAt(&place)
					}
				})
			}
			clients.Wait()
			return s.refused
		}
		if first, later := loop(2*spell*interval), loop(time.Second); first == 0 || later > 0 {
			t.Errorf("%d refused at first, and %d later", first, later)
		}
	})
}

func TestRetriesReturnInTurnAndAreNotRefused(t *testing.T) {
	withShards(t, func(t *testing.T, s, _ *shard) {
		all := s.group()
		all.Go(func() { s.offer(3, 5*time.Second) })
		s.sleep(3 * time.Second)
		for range 2000 {
			all.Go(func() {
				var place Place
				defer place.Leave()
				if _, err := s.enter(&place, 0, Retry); err != nil {
					t.Error("a retry was refused")
				}
				if flying := s.gate.State().Flying; flying > 1000 {
					t.Errorf("%d in flight", flying)
				}
				s.workers.acquire()
				s.sleep(s.service)
				s.workers.release()
			})
		}
		all.Wait()
	})
}

// stall takes that many of the shard's workers away for a while, from a second on.
func (s *shard) stall(workers int, lasting time.Duration) {
	s.sleep(time.Second)
	for range workers {
		s.spawn(func() {
			s.workers.acquire()
			s.sleep(lasting)
			s.workers.release()
		})
	}
}

func TestHiccupsRefuseNothing(t *testing.T) {
	for name, workers := range map[string]int{"stopped": 16, "slowed": 15} {
		t.Run(name, func(t *testing.T) {
			withShards(t, func(t *testing.T, s, other *shard) {
				beside := s.group()
				beside.Go(func() { s.stall(workers, 700*time.Millisecond) })
				beside.Go(func() {
					if _, p99 := other.offer(0.8, 3*time.Second); other.refused > 0 || p99 > 30*time.Millisecond {
						t.Errorf("the other shard had %d refused, and a p99 of %v", other.refused, p99)
					}
				})
				if used, _ := s.offer(0.8, 5*time.Second); s.refused > 0 || used < 0.79 {
					t.Errorf("%d refused, and %.2f used", s.refused, used)
				}
				beside.Wait()
			})
		})
	}
}

func TestFailoverExcusesOnlyItsOwnBacklog(t *testing.T) {
	withShards(t, func(t *testing.T, s, _ *shard) {
		s.gate.Excuse()
		if s.offer(2, 2*time.Second); s.refused > 0 {
			t.Errorf("%d of a failover's backlog refused", s.refused)
		}
		s.sleep(warmUp * interval)
		s.offer(3, 2*time.Second)
		s.sleep(2 * spell * interval)
		s.gate.Excuse()
		if s.offer(3, 2*time.Second); s.refused == 0 {
			t.Error("a failover excused an overload that was there before it")
		}
	})
}

func TestIdleTransactionsStopCounting(t *testing.T) {
	withShards(t, func(t *testing.T, s, _ *shard) {
		idle := make([]Place, 100)
		for i := range idle {
			if _, err := s.enter(&idle[i], 0, New); err != nil {
				t.Fatal("one was refused")
			}
		}
		s.sleep((lifetime + 1) * interval)
		if flying := s.gate.State().Flying; flying != 0 {
			t.Errorf("%d still count", flying)
		}
		for i := range idle {
			idle[i].Leave()
		}
	})
}

// Each of many distant shards has a short queue now and then, so at any moment some have one.
func TestScatteredQueuesAreNoOverload(t *testing.T) {
	const shards, rate, latency = 64, 5000, 40 * time.Millisecond
	simulate(t, shards, func(t *testing.T, s *world) {
		gate, began := s.gate, time.Now()
		all := s.group()
		var refused int
		for i := range 4 * rate {
			all.Go(func() {
				var place Place
				defer place.Leave()
				if _, err := s.enter(&place, i%shards, New); err != nil {
					refused++
					return
				}
				s.sleep(latency)
				var delay time.Duration
				if (int(time.Since(began)/interval)+i)%16 == 0 {
					delay = 2 * target
				}
				gate.Report(i%shards, Sample{Queued: delay})
			})
			s.sleep(time.Second / rate)
		}
		if waiting := gate.State().Waiting; refused > 0 || waiting > 0 {
			t.Errorf("%d were refused, and %d wait", refused, waiting)
		}
		all.Wait()
	})
}

// A small shard is overloaded, while a large one beside it has hundreds in flight.
func TestCongestedShardsShareNoWindow(t *testing.T) {
	withShards(t, func(t *testing.T, hot, other *shard) {
		hot.service, other.service = 40*time.Millisecond, 40*time.Millisecond
		other.workers = other.semaphore(400)
		beside := hot.group()
		beside.Go(func() { hot.offer(5, 6*time.Second) })
		other.offer(0.5, time.Second) // the window opens
		if used, p99 := other.offer(0.5, 4*time.Second); other.refused > 0 || used < 0.49 || p99 > 2*other.service {
			t.Errorf("beside a congested shard: %d refused, %.2f used, and a p99 of %v", other.refused, used, p99)
		}
		beside.Wait()
	})
}

func TestReadsPassWritersThatWaitForBackends(t *testing.T) {
	withShards(t, func(t *testing.T, writers, readers *shard) {
		readers.number, readers.claim = writers.number, Reading
		writers.service = 200 * time.Millisecond
		beside := writers.group()
		beside.Go(func() { writers.offer(5, 8*time.Second) })
		if _, p99 := readers.offer(0.5, 5*time.Second); readers.refused > 0 || p99 > 2*readers.service {
			t.Errorf("%d reads were refused, and their p99 was %v", readers.refused, p99)
		}
		beside.Wait()
		if used, p99 := readers.offer(3, 20*time.Second); used < 0.95 || readers.refused == 0 {
			t.Errorf("too many reads: %.2f used, p99 %v, %d refused", used, p99, readers.refused)
		}
	})
}

// Transactions of several quick trips keep the processors saturated, and nothing queues.
func TestSaturationWithoutDelayHoldsNothingUp(t *testing.T) {
	withShards(t, func(t *testing.T, s, _ *shard) {
		all := s.group()
		var waited int
		for i := range 6000 {
			all.Go(func() {
				var place Place
				defer place.Leave()
				if queued, _ := s.enter(&place, 0, New); queued && i >= 3000 {
					waited++
				}
				for range 20 {
					s.sleep(2 * time.Millisecond)
					s.gate.Report(0, Sample{Trip: 2 * time.Millisecond, Strain: strain.Saturated})
				}
			})
			s.sleep(time.Millisecond)
		}
		if all.Wait(); waited > 0 {
			t.Errorf("%d waited at the gate", waited)
		}
	})
}

func TestThoseWhoWaitForAStragglerLeaveOtherWindows(t *testing.T) {
	withShards(t, func(t *testing.T, s, _ *shard) {
		var here, elsewhere Place
		s.gate.Enter(&here, 0, New)
		s.gate.Enter(&elsewhere, 1, New)
		for range 2 {
			here.WaitsFor(0)
			elsewhere.WaitsFor(0)
		}
		if flying := s.gate.State().Flying; flying != 1 {
			t.Errorf("%d count", flying)
		}
		here.Leave()
		elsewhere.Leave()
	})
}
