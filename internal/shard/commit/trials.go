package commit

import (
	"github.com/sluicedb/sluice/internal/shardwire"
	"github.com/sluicedb/sluice/internal/timestamp"
)

// maxTried bounds each of the two generations of tried rows, at about 5 MiB.
const maxTried = 1 << 16

// trials has the rows on which additions may be owed. A debt keeps no snapshot, so the log may soon know its row only by its table.
type trials struct {
	young, old map[shardwire.Row]watch
	// swamped is the last commit that locked more rows by their keys than it could name.
	swamped timestamp.Timestamp
}

// watch says since when a row has been watched, and when a commit last named it for anything but an addition.
type watch struct{ since, disturbed timestamp.Timestamp }

func (t *trials) find(row shardwire.Row) (watch, bool) {
	if w, ok := t.young[row]; ok {
		return w, true
	}
	w, ok := t.old[row]
	return w, ok
}

func (t *trials) put(row shardwire.Row, w watch) {
	if t.young == nil || len(t.young) >= maxTried {
		t.old, t.young = t.young, map[shardwire.Row]watch{}
	}
	t.young[row] = w
}

func (t *trials) noteCommit(e *Entry) {
	for i := 0; t.young != nil && i < len(e.touches); i++ {
		t.disturb(e.touches[i].keyed, e.At)
	}
	for _, row := range e.keyed {
		t.disturb(row, e.At)
	}
	if len(e.keyed) > maxKeyed {
		t.swamped = timestamp.Max(t.swamped, e.At)
	}
	e.keyed = nil // the log keeps e for long
}

func (t *trials) disturb(row shardwire.Row, at timestamp.Timestamp) {
	if w, watched := t.find(row); watched {
		t.put(row, watch{w.since, timestamp.Max(w.disturbed, at)})
	}
}

// Try follows a trial that still holds its row. It returns a time after the row's earlier holders, and before its later ones.
func (l *Ledger) Try(row shardwire.Row) timestamp.Timestamp {
	w, watched := l.trials.find(row)
	if !watched {
		w.since = l.clock
	}
	l.trials.put(row, w)
	return l.clock
}

// Disturbed reports whether a commit may have locked or changed one of some owed rows by its key since the first was tried.
func (l *Ledger) Disturbed(owed []shardwire.Statement, tried timestamp.Timestamp) bool {
	first := never
	for i := range owed {
		w, watched := l.trials.find(owed[i].Access.Row)
		if !watched || tried.Less(w.disturbed) {
			return true
		}
		first = earlier(first, w.since)
	}
	return tried.Less(first) || tried.Less(l.trials.swamped)
}

// LastTaker returns the last commit above from that held any lock of s's statements, those that only added included, or zero.
func (l *Ledger) LastTaker(s *Sight, from timestamp.Timestamp) (last timestamp.Timestamp) {
	for i := range s.parts {
		t := s.parts[i].applied()
		last = timestamp.Max(last, timestamp.Max(l.log.lastChange(t, t.Writes, from, never), l.log.lastHolder(t, nil, from)))
	}
	return last
}
