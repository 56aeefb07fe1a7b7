package attempt

import (
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/sluicedb/sluice/internal/shardwire"
)

// A statement that locks rows on several shards asks them all at once, so two such statements can each get a row that the other
// waits for. Where that happens they first queue for their shard keys, in one order. See journal/listed-keys.md.

// maxOrderedKeys is the most keys of one part that get a turn each.
const maxOrderedKeys = 64

// locksSeveral reports whether statement i may wait for rows under several shard keys, and has no turn for them.
func (b *Batch) locksSeveral(i int) bool {
	s := &b.Statements[i]
	several := len(s.Access.Keys.Hashes) > 1 || s.Joined || i+1 < len(b.Statements) && b.Statements[i+1].Joined
	return several && s.Changes() && s.Turn() == 0 && !s.Blind() && !s.copiesIn() && !s.Access.LocksTables() && !s.Access.Waits.Has(shardwire.Skips)
}

// hashOf is the same on all gateways, which must agree on a turn's name.
func hashOf(text string) uint64 { return xxhash.Sum64String(text) }

func (s *Statement) lockedTables() uint64 {
	return hashOf(string(s.Access.Writes.With(s.Access.Locks)))
}

// Unordered reports whether b has such a statement. If so, it returns a hash of the tables that the first one locks.
func (b *Batch) Unordered() (tables uint64, found bool) {
	if b.Statements[0].Joined || b.Flags.Has(shardwire.Bulk|shardwire.Large|shardwire.ChangesSchema) {
		return 0, false
	}
	for i := range b.Statements {
		if b.locksSeveral(i) {
			return b.Statements[i].lockedTables(), true
		}
	}
	return 0, false
}

// orderTurns has one for each listed key. A statement that lists none queues only behind those that have its very text and values.
func (b *Batch) orderTurns() (turns []turn) {
	for i := range b.Statements {
		switch s := &b.Statements[i]; {
		case !b.locksSeveral(i) || len(turns) >= maxTurns:
		case len(s.Access.Keys.Hashes) > 0 && len(s.Access.Keys.Hashes) <= maxOrderedKeys:
			for _, key := range s.Access.Keys.Hashes {
				turns = append(turns, turn{s.Shard, shardwire.RowOf(0, shardwire.MixHash(s.lockedTables(), key))})
			}
		case !s.Joined:
			turns = append(turns, turn{s.Shard, shardwire.RowOf(0, shardwire.MixHash(hashOf(s.SQL), hashOf(string(s.Bind))))})
		}
	}
	return turns
}

// PlanOrder comes before the Send of a Batch that is Unordered, and reports whether the attempt should first Queue.
// It does if such statements are tangled, or if its last try has lost a conflict.
func (a *Attempt) PlanOrder(b *Batch, tangled bool) bool {
	h := &a.history
	engaged := len(a.outer) > 0 || a.view.anchor == locking || slices.ContainsFunc(a.streams, func(s *Stream) bool { return s.busy() || s.held })
	reserved := !a.started && h.toReserve != nil // the turns' holders may be waiting for that
	if !tangled && !h.contended || engaged || reserved || a.failure != nil || a.level == Bare || a.options.ReadOnly {
		return false
	}
	h.toTake, h.toReserve, h.guessed, h.ordering = inOrder(b.orderTurns()), nil, true, true
	return h.toTake != nil
}
