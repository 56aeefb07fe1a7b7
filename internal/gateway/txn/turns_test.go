package txn

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/sluicedb/sluice/internal/shardwire"
)

// locking returns a write whose turn no other test has.
func locking(shard int) Statement {
	s := write(shard)
	s.Turn = lastSession<<20 + 16 + uint64(shard)
	return s
}

func takes(s Statement) string { return fmt.Sprint("turns", []uint64{s.Turn}, " keep; ") }

// heat makes a turn hot for longer than any test runs.
func heat(t *testing.T, s Statement) {
	tick := time.NewTicker(100 * time.Millisecond)
	manager.hot.Add(s.Turn, time.Now())
	go func() {
		for t.Context().Err() == nil {
			manager.hot.Add(s.Turn, <-tick.C)
		}
	}()
}

func TestTurnsComeFirstAndTheHotShardDecides(t *testing.T) {
	s := newStage(t, RepeatableRead, nil)
	cold, hot := locking(0), locking(1)
	heat(t, hot)
	s.answer(func(p *peer, r *shardwire.Request) bool {
		waited := slices.Contains(r.Turns, hot.Turn)
		if waited {
			p.Send(&shardwire.Done{Turn: hot.Turn})
		}
		return waited
	})
	s.want("", s.run(final(hot, cold)))
	const written = "at nowait [write] keep; "
	s.saw(takes(cold)+written+"prepare; committed=true", takes(hot)+written+"commit")
}

func TestRerunQueuesForWhatItLost(t *testing.T) {
	for name, c := range map[string]struct {
		losses           int
		crowded, guesses bool
		flag             string
	}{
		"alone":      {losses: starving - 1},
		"starving":   {losses: starving, guesses: true},
		"in a crowd": {losses: 1, crowded: true, guesses: true, flag: "nowait "},
	} {
		t.Run(name, func(t *testing.T) {
			s := newStage(t, RepeatableRead, nil)
			lost := locking(1)
			heat(t, lost)
			s.answer(func(p *peer, _ *shardwire.Request) bool {
				return p.shard == 1 && p.fail(shardwire.Conflict, "40001", nil)
			})
			for range c.losses {
				s.want("", s.run(batch(write(0))))
				err := s.run(batch(lost))
				s.retryUntil = time.Now().Add(-time.Hour) // so the client hears of it
				s.want("40001", s.Retry(err))
				s.Begin(s.begun)
			}
			s.answer(nil)
			s.want("", s.meetRivals(&Batch{Statements: []Statement{write(0)}}))
			s.rivalry.crowded = c.crowded
			s.want("", s.run(batch(write(0))))
			s.want("", s.run(batch(lost)))
			want := strings.Repeat("at [write] keep; ", c.losses)
			if c.guesses {
				want += takes(lost)
			}
			s.saw(strings.Repeat("from [write] keep; ", c.losses)+"from [write] keep", want+"at "+c.flag+"[write] keep")
		})
	}
}
