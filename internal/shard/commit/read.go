package commit

import (
	"slices"

	"github.com/sluicedb/sluice/internal/shard/snapshot"
	"github.com/sluicedb/sluice/internal/shardwire"
	"github.com/sluicedb/sluice/internal/timestamp"
)

// Blocks reports whether e is pending and may belong in the snapshot at s.
func (e *Entry) Blocks(s timestamp.Timestamp) bool { return e.State < Landed && !s.Less(e.At) }

// Blocker returns an entry that a statement on keys must wait for before it reads at s, or nil.
func (l *Ledger) Blocker(s timestamp.Timestamp, keys shardwire.Keys) *Entry {
	l.Observe(s)
	for _, e := range l.pending {
		if e.Blocks(s) && keys.Overlaps(e.Keys) {
			return e
		}
	}
	return nil
}

// Snapshot returns a view of the shard at s, or false if s is too old. The view
// is exact except on the keys of the skipped entries, which it does not show.
func (l *Ledger) Snapshot(s timestamp.Timestamp) (view snapshot.View, skipped []*Entry, ok bool) {
	l.Observe(s)
	if view, ok = l.history.At(s); !ok {
		return view, nil, false
	}
	for _, e := range l.pending {
		view.Hide(e.Xid)
		if e.Blocks(s) {
			skipped = append(skipped, e)
		}
	}
	return view, skipped, true
}

// AddMark records a mark that belongs to no commit, and returns the first timestamp that uses it.
func (l *Ledger) AddMark(mark *snapshot.Mark) timestamp.Timestamp {
	l.history.Add(l.clock, 0, mark, l.clock)
	return l.clock
}

// Trim gives up snapshots older than floor.
func (l *Ledger) Trim(floor timestamp.Timestamp) { l.history.Trim(floor) }

// HistoryLen returns the number of commits kept for snapshots.
func (l *Ledger) HistoryLen() int { return l.history.Len() }

// Arrival is the moment at which a statement without a snapshot reached the shard.
type Arrival struct {
	serial uint64
	at     timestamp.Timestamp
}

// Arrive returns the present moment.
func (l *Ledger) Arrive() Arrival { return Arrival{l.serial, l.advance()} }

// Earlier returns a prepared entry on keys that may have been visible on
// another shard before the arrival, or nil. The statement must wait for it.
func (l *Ledger) Earlier(a Arrival, keys shardwire.Keys) *Entry {
	for _, e := range l.pending {
		if e.Participant && e.serial <= a.serial && e.pushed.Less(a.at) && keys.Overlaps(e.Keys) {
			return e
		}
	}
	return nil
}

// Unsure returns a commit on keys, begun before a, that may be visible without
// being replicated, or nil. A backend shows its commit early if its wait for a
// standby is cut short, as when the postmaster dies. So whatever was read
// natively before a may leave the node only once there is none.
func (l *Ledger) Unsure(a Arrival, keys shardwire.Keys) *Entry {
	for _, e := range l.pending {
		if e.State == Landing && !e.Participant && e.serial <= a.serial && keys.Overlaps(e.Keys) {
			return e
		}
	}
	return nil
}

// Quiet reports whether nothing on keys is committing, so that a read may try PostgreSQL's own snapshot.
func (l *Ledger) Quiet(keys shardwire.Keys) bool {
	return !slices.ContainsFunc(l.pending, func(e *Entry) bool { return keys.Overlaps(e.Keys) })
}

// Undisturbed reports whether a read that found its keys Quiet on arrival, and
// has now run, saw the state at some timestamp. With one commit on its keys
// since, it saw that one or not, provided that it has landed (see Unsure). With
// two, PostgreSQL may have shown only the later.
func (l *Ledger) Undisturbed(a Arrival, keys shardwire.Keys) bool {
	size := uint64(len(l.recent))
	if l.serial-a.serial > size {
		return false
	}
	overlapping := 0
	for n := a.serial + 1; n <= l.serial; n++ {
		if keys.Overlaps(l.recent[n%size]) {
			overlapping++
		}
	}
	return overlapping == 0 || overlapping == 1 && l.Unsure(Arrival{serial: l.serial}, keys) == nil
}

// Unchanged reports that no commit later than s can be visible on keys. A read
// that had no Blocker may use PostgreSQL's own snapshot if this holds afterwards.
func (l *Ledger) Unchanged(s timestamp.Timestamp, keys shardwire.Keys) bool {
	return !s.Less(l.decided.of(keys))
}

// bounds keeps an upper bound of the timestamps given for each key. Keys share slots.
type bounds struct {
	slots            [4096]timestamp.Timestamp
	everyKey, anyKey timestamp.Timestamp
}

func (b *bounds) raise(keys shardwire.Keys, at timestamp.Timestamp) {
	if b.anyKey = timestamp.Max(b.anyKey, at); keys.All {
		b.everyKey = timestamp.Max(b.everyKey, at)
	}
	for _, h := range keys.Hashes {
		slot := &b.slots[h%uint64(len(b.slots))]
		*slot = timestamp.Max(*slot, at)
	}
}

func (b *bounds) of(keys shardwire.Keys) timestamp.Timestamp {
	bound := b.everyKey
	if keys.All {
		return timestamp.Max(bound, b.anyKey)
	}
	for _, h := range keys.Hashes {
		bound = timestamp.Max(bound, b.slots[h%uint64(len(b.slots))])
	}
	return bound
}

// Gate keeps later commits on some keys from becoming visible, so that
// PostgreSQL's own snapshot equals the one at a timestamp.
type Gate struct {
	keys shardwire.Keys
	upTo timestamp.Timestamp
}

// Stops reports whether e must not become visible while g is closed.
func (g *Gate) Stops(e *Entry) bool { return g.upTo.Less(e.At) && g.keys.Overlaps(e.Keys) }

// Hold closes a gate at the present clock.
func (l *Ledger) Hold(keys shardwire.Keys) *Gate {
	g := &Gate{keys, l.clock}
	l.gates = append(l.gates, g)
	return g
}

// Admit lets the commits up to s through g. S is no lower than the clock was at Hold.
func (l *Ledger) Admit(g *Gate, s timestamp.Timestamp) {
	l.Observe(s)
	g.upTo = s
}

// Open removes g, and reports whether it was still in place.
func (l *Ledger) Open(g *Gate) bool {
	before := len(l.gates)
	l.gates = slices.DeleteFunc(l.gates, func(other *Gate) bool { return other == g })
	return len(l.gates) < before
}
