package commit

import (
	"slices"
	"time"

	"github.com/sluicedb/sluice/internal/shard/snapshot"
	"github.com/sluicedb/sluice/internal/timestamp"
)

// maxPins bounds the old snapshots that are kept apart from the history.
const maxPins = 1 << 18

// Base is the snapshot that a branch has imported.
type Base struct {
	At timestamp.Timestamp
	// skipped were pending and may belong in it, but it does not show them.
	skipped []*Entry
	// reach is the latest timestamp whose commits the branch's statements have had to see.
	reach timestamp.Timestamp
}

// Reach notes that the branch's attempt has had to see the commits up to a timestamp.
func (b *Base) Reach(at timestamp.Timestamp) { b.reach = timestamp.Max(b.reach, at) }

type pin struct {
	view  snapshot.View
	until time.Duration
}

// Snapshot returns a view of the shard at s, or false if s is too old. The
// view is exact except on what the entries that Base remembers have written.
func (l *Ledger) Snapshot(s timestamp.Timestamp) (snapshot.View, Base, bool) {
	l.Observe(s)
	base := Base{At: s}
	view, ok := l.history.At(s)
	if !ok {
		p, pinned := l.pins[s]
		return p.view, base, pinned
	}
	for _, e := range l.pending {
		view.Hide(e.Xid)
		if e.Blocks(s) {
			base.skipped = append(base.skipped, e)
		}
	}
	return view, base, true
}

// Pin keeps the snapshot at s until a time, however short the history becomes. It does nothing while a commit
// that may belong in the snapshot is pending, and so must be repeated.
func (l *Ledger) Pin(s timestamp.Timestamp, until time.Duration) {
	p, pinned := l.pins[s]
	if !pinned {
		view, base, ok := l.Snapshot(s)
		if !ok || base.skipped != nil || len(l.pins) >= maxPins {
			return
		}
		p.view = view
	}
	p.until = until
	l.pins[s] = p
}

// AddMark records a mark that belongs to no commit, and returns the first timestamp that uses it.
func (l *Ledger) AddMark(mark *snapshot.Mark) timestamp.Timestamp {
	l.history.Add(l.clock, 0, mark, l.clock)
	return l.clock
}

// Trim gives up the pins that have run out, and the other snapshots that are older than floor or than the last keep commits.
func (l *Ledger) Trim(now time.Duration, floor timestamp.Timestamp, keep int) {
	l.log.trim(floor)
	l.history.Trim(timestamp.Max(floor, l.history.Last(keep)))
	for s, p := range l.pins {
		if p.until < now {
			delete(l.pins, s)
		}
	}
}

// HistoryLen returns the number of commits kept for snapshots.
func (l *Ledger) HistoryLen() int { return l.history.Len() }

// SchemaChangedAfter reports whether the schema has changed since the snapshot at s.
func (l *Ledger) SchemaChangedAfter(s timestamp.Timestamp) bool { return s.Less(l.schemaAt) }

// LacksParents reports whether a foreign key of what a branch has written may name a row that it should see, and that b does not show.
func (l *Ledger) LacksParents(b *Base, f *Footprint) bool {
	return slices.ContainsFunc(f.touches, func(t Touch) bool {
		parents := t.parents()
		return l.lacks(b, &parents, b.reach) ||
			slices.ContainsFunc(l.pending, func(e *Entry) bool { return e.Blocks(b.reach) && e.Changes(&parents, parents.Reads) })
	})
}

// lacks reports whether b may differ from the snapshot at s on what t reads. All that belongs in that must have landed.
func (l *Ledger) lacks(b *Base, t *Touch, s timestamp.Timestamp) bool {
	return !l.log.lastChange(t, t.Reads, b.At, s).IsZero() || slices.ContainsFunc(b.skipped, func(e *Entry) bool {
		return e.State != Aborted && !s.Less(e.At) && e.Changes(t, t.Reads)
	})
}
