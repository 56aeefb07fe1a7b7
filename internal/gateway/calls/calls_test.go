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
		watched := rapid.Bool().Draw(t, "watched")
		parts, stops := make([]cuedPart, len(shards)), make([]*shardwire.Callback, len(shards))
		var before, after, ran []int
		for row, shard := range owners {
			fate := written
			if watched {
				fate = rapid.SampledFrom([]rowFate{written, written, skipped, filtered}).Draw(t, "fate")
			}
			if parts[shard].rows = append(parts[shard].rows, cuedRow{row, fate}); fate != filtered && watched {
				before = append(before, row)
			}
			if fate == written {
				after = append(after, len(owners)+row)
			}
		}
		fire := func(cue shardwire.Cue, row int) {
			if cue == shardwire.CueAfter {
				ran = append(ran, len(owners)+row)
			} else if watched {
				ran = append(ran, row)
			}
		}
		for part := range stops {
			stops[part] = parts[part].run("", 0, fire)
		}
		order := NewOrder(shards, owners, watched)
		for part, passes := order.Next(stops, 0); part >= 0; part, passes = order.Next(stops, part) {
			if passes == 0 {
				t.Fatal("a part is let through for no row")
			}
			stops[part] = parts[part].run(stops[part].Cue, passes, fire)
		}
		if !slices.Equal(ran, append(before, after...)) {
			t.Fatalf("the triggers ran as %v", ran)
		}
	})
}

type rowFate byte

// A row is skipped after its BEFORE triggers, or filtered out before them.
const (
	written rowFate = iota
	skipped
	filtered
)

type cuedRow struct {
	place int
	fate  rowFate
}

// cuedPart is an insert on one shard.
type cuedPart struct {
	rows        []cuedRow
	seen, fired int
	queued      []int
}

// run goes on from a cue, with so many passes, to the next stop.
func (p *cuedPart) run(cue shardwire.Cue, passes int64, fire func(shardwire.Cue, int)) *shardwire.Callback {
	for ; p.seen < len(p.rows); p.seen++ {
		row := p.rows[p.seen]
		if row.fate != filtered && passes == 0 {
			return &shardwire.Callback{Cue: shardwire.CueBefore, Row: p.seen, Queued: len(p.queued)}
		}
		if passes > 0 {
			passes--
		}
		if row.fate != filtered {
			fire(shardwire.CueBefore, row.place)
		}
		if row.fate == written {
			p.queued = append(p.queued, row.place)
		}
	}
	for ; p.fired < len(p.queued); p.fired, passes = p.fired+1, passes-1 {
		if cue != shardwire.CueAfter || passes == 0 {
			return &shardwire.Callback{Cue: shardwire.CueAfter, Queued: len(p.queued)}
		}
		fire(cue, p.queued[p.fired])
	}
	return &shardwire.Callback{Ended: true}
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
