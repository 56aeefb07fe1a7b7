package admit

import (
	"sync"
	"testing"
	"time"
)

// begin is a transaction's first batch, whose answer the client takes that long to follow up.
func (s *shard) begin(place *Place, turnaround time.Duration) {
	s.gate.Resume(place)
	s.gate.Idle(place)
	time.Sleep(turnaround)
}

func TestAnOpenLoopThatStartsColdIsRefused(t *testing.T) {
	forSessions(t, func(t *testing.T, s *shard, sessions int) {
		p := newPool(s, sessions, 4*time.Second)
		p.begins = true
		p.offer(3, 0, 6*time.Second)
		p.wantShed(t)
	})
}

func TestALoopThatWasAlwaysInArrearsIsRefusedIfAssumedOpen(t *testing.T) {
	withShards(t, func(t *testing.T, s, _ *shard) {
		s.gate.AssumeOpenLoop()
		p := newPool(s, 1667, 4*time.Second)
		p.offer(3, time.Second, 6*time.Second)
		p.wantShed(t)
	})
}

// For its first second, the client is too busy starting sessions to read answers.
func TestAHugeClosedLoopWithASlowClientWaits(t *testing.T) {
	withShards(t, func(t *testing.T, s, _ *shard) {
		var clients sync.WaitGroup
		began := time.Now()
		lag := func() time.Duration { return max(time.Second-time.Since(began), 0) }
		for range 10000 {
			clients.Go(func() {
				var place Place
				for first := true; time.Since(began) < 8*time.Second; first = false {
					if !first || time.Since(began)%time.Millisecond < 250*time.Microsecond {
						s.begin(&place, lag())
					}
					_ = s.transactAt(&place)
					time.Sleep(lag())
				}
			})
			time.Sleep(100 * time.Microsecond)
		}
		if clients.Wait(); s.refused > 0 {
			t.Errorf("%d were refused", s.refused)
		}
	})
}

// Two seconds of arrears at 85% of the capacity take eleven to drain.
func TestALongDrainAfterAFailoverRefusesNothing(t *testing.T) {
	withShards(t, func(t *testing.T, s, _ *shard) {
		s.service = 8 * time.Millisecond
		p := newPool(s, 1667, 0)
		p.offer(0.85, 0, 15*time.Second)
		time.Sleep(2 * time.Second)
		s.gate.Excuse()
		p.offer(0.85, 2*time.Second, 15*time.Second)
		close(p.due)
		if p.sessions.Wait(); s.refused > 0 {
			t.Errorf("%d were refused", s.refused)
		}
	})
}
