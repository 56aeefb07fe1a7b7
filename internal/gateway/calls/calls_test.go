package calls

import (
	"slices"
	"testing"

	"pgregory.net/rapid"

	"github.com/sluicedb/sluice/internal/shardwire"
	"github.com/sluicedb/sluice/internal/sqlerr"
)

// Parts pass their cues as pg_sluice.cue does. All BEFORE triggers must then run in the rows' order, and all AFTER triggers after them.
func TestTriggersRunInTheOrderOfTheirRows(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		shards := []int{0, 1, 2}
		owners := rapid.SliceOf(rapid.SampledFrom(shards)).Draw(t, "owners")
		events, stops := make([][]int, len(shards)), make([]*shardwire.Callback, len(shards))
		for event := range 2 * len(owners) {
			shard := owners[event%len(owners)]
			events[shard] = append(events[shard], event)
		}
		stop := func(part int) *shardwire.Callback {
			if len(events[part]) == 0 {
				return &shardwire.Callback{Ended: true}
			}
			return &shardwire.Callback{Cue: []shardwire.Cue{shardwire.CueBefore, shardwire.CueAfter}[events[part][0]/len(owners)]}
		}
		for part := range stops {
			stops[part] = stop(part)
		}
		var ran []int
		order := NewOrder(shards, owners)
		for part, passes := order.Next(stops, 0); part >= 0; part, passes = order.Next(stops, part) {
			if passes == 0 {
				t.Fatal("a part is let through for no row")
			}
			for ; passes != 0 && stop(part).Cue == stops[part].Cue; passes-- {
				ran, events[part] = append(ran, events[part][0]), events[part][1:]
			}
			stops[part] = stop(part)
		}
		if len(ran) != 2*len(owners) || !slices.IsSorted(ran) {
			t.Fatalf("the triggers ran as %v", ran)
		}
	})
}

// farShards keeps the calls whose effects stand.
type farShards struct {
	effects []int64
	names   []string
	lengths []int
}

func (f *farShards) Savepoint(name string) error {
	f.names, f.lengths = append(f.names, name), append(f.lengths, len(f.effects))
	return nil
}

func (f *farShards) Release(name string) error {
	i := slices.Index(f.names, name)
	f.names, f.lengths = f.names[:i], f.lengths[:i]
	return nil
}

func (f *farShards) RollbackTo(name string) error {
	i := slices.Index(f.names, name)
	f.names, f.lengths, f.effects = f.names[:i+1], f.lengths[:i+1], f.effects[:f.lengths[i]]
	return nil
}

// code is a backend's view. A block that fails takes back its state with its effects.
type code struct {
	state   shardwire.Callback
	effects []int64
}

type program struct {
	t     *rapid.T
	far   farShards
	marks Marks
	code
}

const maxRank = 4

// run reports whether the statements ended without an error.
func (p *program) run(rank int64) bool {
	for range rapid.IntRange(0, 4).Draw(p.t, "statements") {
		switch kind := rapid.SampledFrom([]string{"call", "call", "block", "block", "failing call", "raise"}).Draw(p.t, "kind"); {
		case kind == "raise":
			return false
		case kind == "block" && rank < maxRank:
			before := code{p.state, slices.Clone(p.effects)}
			if p.state.Entered == 0 || rank+1 < p.state.Entered {
				p.state.Entered = rank + 1
			}
			if ok := p.run(rank + 1); !ok {
				if p.code = before; !rapid.Bool().Draw(p.t, "caught") {
					return false
				}
			}
		case !p.call(kind == "failing call"):
			return false
		}
	}
	return true
}

func (p *program) call(fails bool) bool {
	p.follow()
	p.far.effects = append(p.far.effects, p.marks.calls+1)
	if fails {
		_, _ = p.marks.Fail(sqlerr.New("23514", "failed")) // without a mark there is no handler either
		return false
	}
	p.state = shardwire.Callback{Standing: p.marks.Succeed()}
	p.effects = append(p.effects, p.state.Standing)
	return true
}

func (p *program) follow() {
	if _, err := p.marks.Follow(&p.state); err != nil || !slices.Equal(p.far.effects, p.effects) || len(p.far.names) > maxRank {
		p.t.Fatalf("the other shards have %v under %d savepoints, and the code %v: %v", p.far.effects, len(p.far.names), p.effects, err)
	}
}

func TestOtherShardsFollowEveryHandler(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		p := &program{t: t}
		if p.marks.Txn = &p.far; p.run(0) {
			p.state.Ended = true
			if p.follow(); len(p.far.names) > 0 {
				t.Fatal("a savepoint is left")
			}
		}
	})
}

func TestAHandlerWithoutAMarkIsRefused(t *testing.T) {
	m := Marks{Txn: new(farShards)}
	m.Succeed()
	if _, err := m.Follow(&shardwire.Callback{Ended: true}); sqlerr.From(err).Code != sqlerr.CodeUnsupported {
		t.Errorf("got %v", err)
	}
}
