package admit

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/sluicedb/sluice/internal/strain"
)

// pool is an application's sessions, which take its transactions from one backlog.
type pool struct {
	*shard
	due      []time.Time
	work     *semaphore
	sessions *group
	// from is when the counting begins. late has each served transaction's time from when it was due.
	from time.Time
	late []time.Duration
}

func newPool(s *shard, sessions int, from time.Duration) *pool {
	p := &pool{shard: s, work: s.semaphore(0), sessions: s.group(), from: time.Now().Add(from)}
	for range sessions {
		p.sessions.Go(p.serve)
	}
	return p
}

func (p *pool) serve() {
	var place Place
	for p.work.acquire(); len(p.due) > 0; p.work.acquire() {
		due := p.due[0]
		p.due = p.due[1:]
		if p.transactAt(&place) == nil && due.After(p.from) {
			p.late = append(p.late, time.Since(due))
		}
	}
}

func (p *pool) capacity() float64 { return float64(p.workers.size) / p.service.Seconds() }

// offer starts that long ago.
func (p *pool) offer(load float64, ago, lasting time.Duration) {
	began := time.Now()
	for due := began.Add(-ago); due.Sub(began) < lasting; due = due.Add(time.Duration(float64(time.Second) / p.capacity() / load)) {
		p.sleep(time.Until(due))
		p.due = append(p.due, due)
		p.work.release()
	}
}

// finish waits for the backlog to be served.
func (p *pool) finish() {
	for range p.sessions.started {
		p.work.release()
	}
	p.sessions.Wait()
}

func (p *pool) wantShed(t *testing.T) {
	t.Helper()
	counted := time.Since(p.from)
	p.finish()
	slices.Sort(p.late)
	used, p99 := float64(len(p.late))/p.capacity()/counted.Seconds(), p.late[len(p.late)*99/100]
	if t.Logf("%.2f of the capacity was used, with a p99 of %v", used, p99); used < 0.95 || p99 > 250*time.Millisecond {
		t.Error("the overload was not shed")
	}
}

func forSessions(t *testing.T, delay time.Duration, test func(t *testing.T, s *shard, sessions int)) {
	for _, sessions := range []int{800, 1667, 10000} {
		t.Run(fmt.Sprint(sessions), func(t *testing.T) {
			withDelay(t, delay, func(t *testing.T, s, _ *shard) { test(t, s, sessions) })
		})
	}
}

// The stall leaves every session with work in arrears, and the excuse lets that grow for five seconds.
func TestAnOpenLoopInArrearsIsRefused(t *testing.T) {
	forSessions(t, DefaultMaxDelay, func(t *testing.T, s *shard, sessions int) {
		p := newPool(s, sessions, 21*time.Second)
		p.offer(0.7, 0, 11*time.Second)
		s.gate.Excuse()
		p.offer(3, 3*time.Second, 14*time.Second)
		p.wantShed(t)
	})
}

func TestAnOpenLoopThatBeginsDuringAPauseIsRefused(t *testing.T) {
	forSessions(t, DefaultMaxDelay, func(t *testing.T, s *shard, sessions int) {
		p := newPool(s, sessions, 3*time.Second)
		p.offer(1.4, 2*time.Second, 8*time.Second)
		p.wantShed(t)
	})
}

func TestAClosedLoopWaitsThroughAPause(t *testing.T) {
	withDelay(t, patient, func(t *testing.T, s, _ *shard) {
		s.after(2*time.Second, func() { s.spawn(func() { s.stall(s.workers.size, 2*time.Second) }) })
		if s.loopOver(1667, 8*time.Second, func(*rand.Rand) *shard { return s }); s.refused > 0 {
			t.Errorf("%d were refused", s.refused)
		}
	})
}

func TestSessionsThatTurnToAClosedLoopWait(t *testing.T) {
	withDelay(t, patient, func(t *testing.T, s, _ *shard) {
		clients := s.group()
		for i := range 1667 {
			clients.Go(func() {
				var place Place
				s.sleep(time.Duration(i) * time.Millisecond)
				for range 3 {
					_ = s.transactAt(&place)
					s.sleep(2 * time.Second)
				}
				for began := time.Now(); time.Since(began) < 22*time.Second; {
					_ = s.transactAt(&place)
				}
			})
		}
		if clients.Wait(); s.refused > 0 {
			t.Errorf("%d were refused", s.refused)
		}
	})
}

func TestAClosedLoopInheritsNoVerdict(t *testing.T) {
	withDelay(t, patient, func(t *testing.T, s, _ *shard) {
		s.offer(3, patient)
		s.sleep(300 * time.Millisecond)
		first := s.refused
		if s.loopOver(1667, 4*time.Second, func(*rand.Rand) *shard { return s }); first == 0 || s.refused > first {
			t.Errorf("%d of an open loop were refused, and then %d of a closed one", first, s.refused-first)
		}
	})
}

func TestAQueueOnTheWayIsCongestion(t *testing.T) {
	withShards(t, func(t *testing.T, s, _ *shard) {
		s.link = true
		p := newPool(s, 2600, 3*time.Second)
		p.offer(0.5, 0, time.Second)
		p.offer(1.3, 0, 12*time.Second)
		p.wantShed(t)
	})
}

func TestALongerWayIsNoCongestion(t *testing.T) {
	withShards(t, func(t *testing.T, s, _ *shard) {
		s.link = true
		p := newPool(s, 2600, 5*time.Second)
		p.offer(0.7, 0, 2*time.Second)
		s.distance = 40 * time.Millisecond
		p.offer(0.7, 0, 3*time.Second)
		early := s.refused
		p.offer(0.7, 0, 5*time.Second)
		if p.finish(); s.refused > 0 || slices.Max(p.late) > 50*time.Millisecond {
			t.Errorf("%d and then %d were refused, and the last took up to %v", early, s.refused-early, slices.Max(p.late))
		}
	})
}

// failOver stops the shard for two seconds, and its successor is half as fast for two more.
func (s *shard) failOver() {
	s.spawn(func() { s.stall(s.workers.size/2, 2*time.Second) })
	s.spawn(func() { s.stall(s.workers.size/2, 4*time.Second) })
	s.after(3*time.Second, s.gate.Excuse)
}

// The backlog takes 16 s to drain, and most of it is in the application.
func TestAFailoversBacklogDrainsWithNoRefusal(t *testing.T) {
	forSessions(t, DefaultMaxDelay, func(t *testing.T, s *shard, sessions int) {
		p := newPool(s, sessions, 32*time.Second)
		s.after(9*time.Second, s.failOver)
		p.offer(0.85, 0, 33*time.Second)
		if p.finish(); s.refused > 0 || slices.Max(p.late) > 50*time.Millisecond {
			t.Errorf("%d were refused, and the last took up to %v", s.refused, slices.Max(p.late))
		}
	})
}

func TestAnOverloadThatBeginsDuringAFailoverIsRefused(t *testing.T) {
	withShards(t, func(t *testing.T, s, _ *shard) {
		p := newPool(s, 1667, 18*time.Second)
		s.after(5*time.Second, s.failOver)
		p.offer(0.5, 0, 7*time.Second)
		p.offer(2, 0, 13*time.Second)
		p.wantShed(t)
	})
}

func TestAShardThatStaysSlowIsShed(t *testing.T) {
	withShards(t, func(t *testing.T, s, _ *shard) {
		p := newPool(s, 1667, 15*time.Second)
		s.after(6*time.Second, func() { s.spawn(func() { s.stall(8, time.Minute/2) }) })
		p.offer(0.8, 0, 18*time.Second)
		s.workers.size /= 2
		p.wantShed(t)
	})
}

// Clients that come straight back would be refused a thousand times a second each.
func TestRefusalsAreRationed(t *testing.T) {
	withShards(t, func(t *testing.T, s, _ *shard) {
		s.after(2*time.Second, func() { s.took, s.refused = nil, 0 })
		s.loopOver(1667, 4*time.Second, func(*rand.Rand) *shard { return s })
		if s.refused == 0 || s.refused > easyRation*len(s.took) || s.quantile(0.95) > 250*time.Millisecond {
			t.Errorf("%d were refused and %d served, with a p95 of %v", s.refused, len(s.took), s.quantile(0.95))
		}
	})
}

// The sessions are new, as after a gateway's restart, and none ever has time to pause.
func TestABacklogThatNewSessionsBringIsShed(t *testing.T) {
	for _, load := range []float64{1.2, 1.6, 3} {
		t.Run(fmt.Sprint(load), func(t *testing.T) {
			forSessions(t, DefaultMaxDelay, func(t *testing.T, s *shard, sessions int) {
				s.gate.strain = func() strain.Level { return strain.Saturated }
				p := newPool(s, sessions, 15*time.Second)
				s.gate.Excuse()
				p.offer(load, 3*time.Second, 20*time.Second)
				p.wantShed(t)
			})
		})
	}
}

// The shard is away for 20 s, and its return gives an excuse.
func TestAnOverloadIsShedAgainAfterALongOutage(t *testing.T) {
	forSessions(t, DefaultMaxDelay, func(t *testing.T, s *shard, sessions int) {
		s.gate.strain = func() strain.Level { return strain.Saturated }
		p := newPool(s, sessions, 45*time.Second)
		s.after(9*time.Second, func() { s.spawn(func() { s.stall(s.workers.size, 20*time.Second) }) })
		s.after(30*time.Second, s.gate.Excuse)
		p.offer(0.5, 0, 3*time.Second)
		p.offer(1.5, 0, 47*time.Second)
		p.wantShed(t)
	})
}

func TestRefusalsSlowDownIfTheyTakeProcessorsAndClearNothing(t *testing.T) {
	withShards(t, func(t *testing.T, s, _ *shard) {
		s.gate.strain = func() strain.Level { return strain.Saturated }
		s.after(15*time.Second, func() { s.took, s.refused = nil, 0 })
		s.loopOver(1667, 20*time.Second, func(*rand.Rand) *shard { return s })
		if served := len(s.took); s.refused == 0 || s.refused > lastingRation*served*21/20 || served < 19_000 {
			t.Errorf("%d were refused and %d served, of 20,000 that could be", s.refused, served)
		}
	})
}
