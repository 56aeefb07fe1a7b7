package admit

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"
)

// pool is an application's sessions, which take its transactions from one backlog.
type pool struct {
	*shard
	due      chan time.Time
	sessions sync.WaitGroup
	// from is when the counting begins. late has each served transaction's time from when it was due.
	from time.Time
	late []time.Duration
}

func newPool(s *shard, sessions int, from time.Duration) *pool {
	p := &pool{shard: s, due: make(chan time.Time, 1<<20), from: time.Now().Add(from)}
	for range sessions {
		p.sessions.Go(p.serve)
	}
	return p
}

func (p *pool) serve() {
	var place Place
	for due := range p.due {
		if p.transactAt(&place) == nil && due.After(p.from) {
			p.mu.Lock()
			p.late = append(p.late, time.Since(due))
			p.mu.Unlock()
		}
	}
}

func (p *pool) capacity() float64 { return float64(cap(p.workers)) / p.service.Seconds() }

// offer starts that long ago.
func (p *pool) offer(load float64, ago, lasting time.Duration) {
	began := time.Now()
	for due := began.Add(-ago); due.Sub(began) < lasting; due = due.Add(time.Duration(float64(time.Second) / p.capacity() / load)) {
		time.Sleep(time.Until(due))
		p.due <- due
	}
}

func (p *pool) wantShed(t *testing.T) {
	t.Helper()
	counted := time.Since(p.from)
	close(p.due)
	p.sessions.Wait()
	slices.Sort(p.late)
	used, p99 := float64(len(p.late))/p.capacity()/counted.Seconds(), p.late[len(p.late)*99/100]
	if t.Logf("%.2f of the capacity was used, with a p99 of %v", used, p99); used < 0.95 || p99 > 250*time.Millisecond {
		t.Error("the overload was not shed")
	}
}

func forSessions(t *testing.T, test func(t *testing.T, s *shard, sessions int)) {
	for _, sessions := range []int{800, 1667, 10000} {
		t.Run(fmt.Sprint(sessions), func(t *testing.T) {
			withShards(t, func(t *testing.T, s, _ *shard) { test(t, s, sessions) })
		})
	}
}

// The stall leaves every session with work in arrears, and the excuse lets that grow for five seconds.
func TestAnOpenLoopInArrearsIsRefused(t *testing.T) {
	forSessions(t, func(t *testing.T, s *shard, sessions int) {
		p := newPool(s, sessions, 21*time.Second)
		p.offer(0.7, 0, 11*time.Second)
		s.gate.Excuse()
		p.offer(3, 3*time.Second, 14*time.Second)
		p.wantShed(t)
	})
}

func TestAnOpenLoopThatBeginsDuringAPauseIsRefused(t *testing.T) {
	forSessions(t, func(t *testing.T, s *shard, sessions int) {
		p := newPool(s, sessions, 3*time.Second)
		s.gate.daze()
		p.offer(1.4, 2*time.Second, 8*time.Second)
		p.wantShed(t)
	})
}

func TestAClosedLoopWaitsThroughAPause(t *testing.T) {
	withShards(t, func(t *testing.T, s, _ *shard) {
		time.AfterFunc(3*time.Second, s.gate.daze)
		if loopOver(1667, 8*time.Second, func(*rand.Rand) *shard { return s }); s.refused > 0 {
			t.Errorf("%d were refused", s.refused)
		}
	})
}

func TestSessionsThatTurnToAClosedLoopAreRefusedOnlyAtFirst(t *testing.T) {
	withShards(t, func(t *testing.T, s, _ *shard) {
		var clients sync.WaitGroup
		for i := range 1667 {
			clients.Go(func() {
				var place Place
				time.Sleep(time.Duration(i) * time.Millisecond)
				for range 3 {
					_ = s.transactAt(&place)
					time.Sleep(2 * time.Second)
				}
				for began := time.Now(); time.Since(began) < 22*time.Second; {
					_ = s.transactAt(&place)
				}
			})
		}
		time.Sleep(23 * time.Second)
		s.mu.Lock()
		first := s.refused
		s.mu.Unlock()
		if clients.Wait(); first == 0 || s.refused > first {
			t.Errorf("%d were refused at first, and %d later", first, s.refused-first)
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
		s.mu.Lock()
		s.distance = 40 * time.Millisecond
		s.mu.Unlock()
		p.offer(0.7, 0, 3*time.Second)
		s.mu.Lock()
		early := s.refused
		s.mu.Unlock()
		p.offer(0.7, 0, 5*time.Second)
		close(p.due)
		if p.sessions.Wait(); s.refused > 0 || slices.Max(p.late) > 50*time.Millisecond {
			t.Errorf("%d and then %d were refused, and the last took up to %v", early, s.refused-early, slices.Max(p.late))
		}
	})
}
