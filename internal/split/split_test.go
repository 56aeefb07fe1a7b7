package split_test

import (
	"math/rand/v2"
	"testing"

	"github.com/sluicedb/sluice/internal/meta/topology"
	"github.com/sluicedb/sluice/internal/split"
	"github.com/sluicedb/sluice/internal/wal"
)

// world has a child's record, and a parent whose seals end at any time.
type world struct {
	record topology.Shard
	// seal is the command that holds one, or nil. Committed is the attempt that the parent has committed, or zero.
	seal      *actor
	committed uint64
}

// actor reads the record, and acts on it some time later.
type actor struct {
	read topology.Shard
	step int
	saw  bool
}

func (w *world) swap(next topology.Shard) bool {
	if next.Revision != w.record.Revision {
		return false
	}
	w.record = next
	w.record.Revision++
	return true
}

// command takes one step of `sluice split`, and reports whether another follows.
func (w *world) command(a *actor) bool {
	switch a.step {
	case 1:
		if next, err := split.Begin(a.read, 0); err == nil {
			w.swap(next)
		}
		if a.read.Origin.Stage != topology.Copying || w.seal != nil || w.committed != 0 {
			return false
		}
		w.seal = a
	case 2:
		return w.swap(split.Fork(a.read, wal.Position{Timeline: 2}))
	case 3:
		if w.seal == a {
			w.seal, w.committed = nil, a.read.Origin.Attempt
		}
		return false
	}
	return true
}

func (w *world) parent(a *actor) bool {
	if a.step == 1 {
		a.saw = w.committed != 0
		return a.read.Origin.Stage == topology.Forked && w.seal == nil
	}
	w.swap(split.Settle(a.read, a.saw))
	return false
}

func (w *world) abandon(a *actor) bool {
	if next, err := split.Abandon(a.read); err == nil {
		w.swap(next)
	}
	return false
}

func TestTheRecordNeverContradictsTheParent(t *testing.T) {
	finished := 0
	for seed := range uint64(2000) {
		random, w := rand.New(rand.NewPCG(seed, 0)), new(world)
		roles := []func(*actor) bool{w.command, w.command, w.parent, w.parent, w.abandon}
		actors := make([]*actor, len(roles))
		for range 300 {
			switch i := random.IntN(len(roles) + 1); {
			case i == len(roles):
				w.seal = nil
			case actors[i] == nil:
				actors[i] = &actor{read: w.record}
			default:
				if actors[i].step++; !roles[i](actors[i]) {
					actors[i] = nil
				}
			}
			origin := w.record.Origin
			if w.committed != 0 && split.Discards(origin, w.committed) || origin.Stage == topology.Done && origin.Attempt != w.committed {
				t.Fatalf("seed %d: the parent has committed attempt %d, and the record says %+v", seed, w.committed, origin)
			}
		}
		if w.record.Origin.Stage == topology.Done {
			finished++
		}
	}
	if finished < 100 {
		t.Errorf("only %d schedules finished a split", finished)
	}
}

func TestOnlyWorthlessCopiesAreDiscarded(t *testing.T) {
	for _, c := range []struct {
		stage topology.Stage
		held  uint64
		want  bool
	}{
		{topology.Copying, 0, true}, {topology.Copying, 1, true}, {topology.Copying, 2, false},
		{topology.Forked, 0, false}, {topology.Done, 0, false}, {topology.Done, 1, true}, {topology.Done, 2, false}, {topology.Abandoned, 1, true},
	} {
		if got := split.Discards(topology.Origin{Stage: c.stage, Attempt: 2}, c.held); got != c.want {
			t.Errorf("%+v: got %v", c, got)
		}
	}
}
