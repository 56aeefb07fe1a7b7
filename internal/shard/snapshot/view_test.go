package snapshot

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/sluicedb/sluice/internal/timestamp"
)

// backend is a transaction with its subtransactions' xids. It has a timestamp once it has decided to commit.
type backend struct {
	xids []uint64
	at   timestamp.Timestamp
}

// The first backend lands its commits hundreds of others late.
func TestAViewFitsHoweverLateACommitLands(t *testing.T) {
	const slots, steps = 6, 3000
	for seed := range uint64(20) {
		random, next, finished, clock := rand.New(rand.NewPCG(seed, 0)), uint64(10), uint64(9), timestamp.Timestamp{Tick: 1}
		var open [slots]backend
		var landed []backend
		mark := func() *Mark {
			m := &Mark{xmin: finished + 1, xmax: finished + 1}
			for _, b := range open {
				if b.xids != nil && b.xids[0] < m.xmax {
					m.xmin, m.running = min(m.xmin, b.xids[0]), append(m.running, b.xids[0])
				}
			}
			slices.Sort(m.running)
			return m
		}
		history := NewHistory(clock, mark())
		for range steps {
			switch b := &open[random.IntN(slots)]; {
			case b.xids == nil || b.at.IsZero() && random.IntN(2) == 0:
				b.xids, next = append(b.xids, next), next+1
			case b.at.IsZero():
				clock.Tick++
				b.at = clock
			case b != &open[0] || random.IntN(100) == 0:
				done := *b
				*b, finished, landed = backend{}, max(finished, slices.Max(done.xids)), append(landed, done)
				history.Add(done.at, done.xids[0], mark(), clock)
			}
		}
		shortened := 0
		for at := (timestamp.Timestamp{Tick: 1}); at.Less(clock); at.Tick++ {
			view, _ := history.At(at)
			if view.Size() > slots {
				shortened++
			}
			if view.Fit(slots); view.Size() > slots {
				t.Fatalf("seed %d: the view at %v lists %d", seed, at, view.Size())
			}
			for _, b := range landed {
				// PostgreSQL compares a subtransaction's own xid with xmax, and looks for its parent in the list.
				if shown := view.Shows(b.xids[0]) && slices.Max(b.xids) < view.mark.xmax; shown == at.Less(b.at) || shown != view.Shows(b.xids[0]) {
					t.Fatalf("seed %d: the view at %v is wrong about %v", seed, at, b)
				}
			}
		}
		if shortened == 0 {
			t.Errorf("seed %d: no view was too long", seed)
		}
	}
}
