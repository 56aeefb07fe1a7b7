package snapshot

import (
	"slices"
	"sort"

	"github.com/sluicedb/sluice/internal/timestamp"
)

// History is a shard's recent commits in timestamp order. Timestamp order and
// the order in which PostgreSQL made them visible differ a little; At mends that.
type History struct {
	floor   timestamp.Timestamp
	commits []landed // the first is at or below floor
}

type landed struct {
	at  timestamp.Timestamp
	xid uint64
	// mark shows this commit and all before it in the list.
	mark *Mark
	// reach is a timestamp that no commit shown by mark exceeds.
	reach timestamp.Timestamp
}

// NewHistory starts a history at a mark that shows every commit so far.
func NewHistory(start timestamp.Timestamp, mark *Mark) *History {
	return &History{floor: start, commits: []landed{{at: start, mark: mark, reach: start}}}
}

// Add records that xid committed at a timestamp. The mark was taken after the
// commit, and clock was read after the mark. Xid zero records only the mark.
func (h *History) Add(at timestamp.Timestamp, xid uint64, mark *Mark, clock timestamp.Timestamp) {
	at = timestamp.Max(at, h.floor)
	i := h.after(at)
	h.commits = slices.Insert(h.commits, i, landed{at, xid, h.commits[i-1].mark, h.commits[i-1].reach})
	for ; i < len(h.commits) && mark.later(h.commits[i].mark); i++ {
		h.commits[i].mark, h.commits[i].reach = mark, clock
	}
}

// At returns a view that shows the recorded commits up to s and no later
// recorded one. It reports false if s is older than the history.
func (h *History) At(s timestamp.Timestamp) (View, bool) {
	if s.Less(h.floor) {
		return View{}, false
	}
	i := h.after(s)
	base := &h.commits[i-1]
	view := View{mark: base.mark}
	for ; i < len(h.commits) && !base.reach.Less(h.commits[i].at); i++ {
		view.Hide(h.commits[i].xid)
	}
	return view, true
}

// Trim forgets what only snapshots older than floor would need.
func (h *History) Trim(floor timestamp.Timestamp) {
	if h.floor.Less(floor) {
		keep := h.after(floor) - 1
		clear(h.commits[:keep])
		h.floor, h.commits = floor, h.commits[keep:]
	}
}

// Len returns the number of commits kept.
func (h *History) Len() int { return len(h.commits) }

func (h *History) after(s timestamp.Timestamp) int {
	return sort.Search(len(h.commits), func(i int) bool { return s.Less(h.commits[i].at) })
}

// Last returns the oldest timestamp that the last n commits can serve.
func (h *History) Last(n int) timestamp.Timestamp { return h.commits[max(0, len(h.commits)-n)].at }
