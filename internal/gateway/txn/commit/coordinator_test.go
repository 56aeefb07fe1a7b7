package commit

import (
	"testing"

	"pgregory.net/rapid"

	"github.com/sluicedb/sluice/internal/shardwire"
	"github.com/sluicedb/sluice/internal/timestamp"
)

// world plays the shards and the oracle, and checks each Action against what has really happened.
type world struct {
	t         *rapid.T
	running   map[int]shardwire.Then
	settled   map[int]bool
	proposals map[int]timestamp.Timestamp
	ended     map[int]bool
	branches  int
	unsettled bool
	tick      timestamp.Timestamp
	told      bool // the home has been sent Commit
	resolving bool
	certifies bool
	// checking is the timestamp of the checks that run, and certified that of the last which passed.
	checking, certified timestamp.Timestamp
	fate                shardwire.Fate // the home's
	at                  timestamp.Timestamp
}

func (w *world) do(actions []Action) {
	for _, a := range actions {
		if w.ended[a.Branch] && a.Verb != Resolve {
			w.t.Fatalf("%+v on an ended stream", a)
		}
		switch a.Verb {
		case Request:
			w.request(a)
		case Certify:
			w.checking = a.Clock
		case Resolve:
			w.resolving = true
		case Decide:
			aborted := !w.told || w.fate == shardwire.Aborted
			if a.Decision.Committed && (w.fate != shardwire.Committed || a.Decision.At != w.at) || !a.Decision.Committed && !aborted {
				w.t.Fatalf("%+v, but the home's fate is %d at %v", a, w.fate, w.at)
			}
			fallthrough
		case HangUp:
			w.ended[a.Branch] = true
			delete(w.running, a.Branch)
		}
	}
}

func (w *world) request(a Action) {
	if _, busy := w.running[a.Branch]; busy {
		w.t.Fatalf("%+v while a Request runs", a)
	}
	w.running[a.Branch] = a.Then
	if a.Then == shardwire.Prepare && w.unsettled && len(w.settled) < w.branches {
		w.t.Fatal("a prepare before all had settled")
	}
	if a.Then != shardwire.Commit {
		return
	}
	if w.told || a.Branch != Home || len(w.proposals) < w.branches-1 || w.tick.IsZero() || a.Clock.Less(w.tick) {
		w.t.Fatalf("%+v came too soon or again", a)
	}
	if w.certifies && (a.Clock != w.certified || len(w.proposals) < w.branches) {
		w.t.Fatalf("%+v was not certified", a)
	}
	for _, p := range w.proposals {
		if a.Clock.Less(p) {
			w.t.Fatalf("clock %v is below the proposal %v", a.Clock, p)
		}
	}
	w.told, w.at = true, a.Clock.Next()
}

func (w *world) answer(c *Coordinator, branch int) {
	then := w.running[branch]
	delete(w.running, branch)
	failures := []shardwire.Failure{shardwire.None, shardwire.None, shardwire.None, shardwire.None, shardwire.Unknown, shardwire.Failed}
	failure, at := rapid.SampledFrom(failures).Draw(w.t, "failure"), w.anyTime()
	switch {
	case then == shardwire.Commit && w.certifies && rapid.Bool().Draw(w.t, "passed"):
		failure, at = shardwire.Behind, w.at
		w.told, w.proposals[Home] = false, at
	case then == shardwire.Commit:
		w.fate, at = shardwire.Aborted, w.at
		if failure == shardwire.None || failure == shardwire.Unknown && rapid.Bool().Draw(w.t, "committed") {
			w.fate = shardwire.Committed
		}
	case failure != shardwire.None:
	case then == shardwire.Settle:
		w.settled[branch] = true
	default:
		w.proposals[branch] = at
	}
	w.do(c.Answered(branch, failure, at))
}

func (w *world) anyTime() timestamp.Timestamp {
	return timestamp.Timestamp{Tick: rapid.Uint64Range(1, 9).Draw(w.t, "tick")}
}

func TestCommitIsAtomicInAnyOrder(t *testing.T) {
	seen := map[Outcome]int{}
	rapid.Check(t, func(t *rapid.T) {
		for range 30 {
			seen[simulate(t)]++
		}
	})
	if len(seen) != 3 {
		t.Errorf("not every outcome was reached: %v", seen)
	}
}

func simulate(t *rapid.T) Outcome {
	w := &world{
		t: t, branches: rapid.IntRange(1, 4).Draw(t, "branches"), unsettled: rapid.Bool().Draw(t, "unsettled"),
		certifies: rapid.Bool().Draw(t, "certifies"),
		running:   map[int]shardwire.Then{}, settled: map[int]bool{}, ended: map[int]bool{}, proposals: map[int]timestamp.Timestamp{},
	}
	c := new(Coordinator)
	actions := c.Start(Work{Branches: w.branches, Unsettled: w.unsettled, Certifies: w.certifies})
	for w.do(actions); c.Outcome() == Pending; {
		var events []func()
		for branch := range w.branches {
			if _, ok := w.running[branch]; ok {
				events = append(events, func() { w.answer(c, branch) })
			}
		}
		if w.tick.IsZero() {
			events = append(events, func() { w.tick = w.anyTime(); w.do(c.Ticked(w.tick)) })
		}
		if !w.checking.IsZero() {
			events = append(events, func() { w.certified, w.checking = w.checking, timestamp.Timestamp{}; w.do(c.Certified()) })
		}
		if w.resolving {
			events = append(events,
				func() { w.do(c.Resolved(shardwire.Resolution{Fate: w.fate, At: w.at})) },
				func() { w.do(c.Resolved(shardwire.Resolution{})) })
		}
		if events == nil {
			t.Fatal("the commit is pending with nothing to wait for")
		}
		if rapid.IntRange(0, 20).Draw(t, "interrupt") == 10 {
			w.do(c.Interrupt())
		} else {
			events[rapid.IntRange(0, len(events)-1).Draw(t, "event")]()
		}
	}
	if outcome := c.Outcome(); len(w.ended) != w.branches ||
		outcome == Committed && w.fate != shardwire.Committed ||
		outcome == Aborted && w.told && w.fate != shardwire.Aborted ||
		outcome == Unknown && !w.resolving {
		t.Fatalf("outcome %d in %+v", outcome, w)
	}
	return c.Outcome()
}
