package feed

import (
	"iter"

	"github.com/sluicedb/sluice/internal/gateway/span"
)

// held has the claims that a branch has yet to free.
type held struct {
	counts map[uint64]int
	ranged map[group]*span.Index[uint64]
}

// add takes all that one statement frees.
func (h *held) add(freed iter.Seq[claim]) {
	if len(h.counts) == 0 {
		h.counts, h.ranged = map[uint64]int{}, map[group]*span.Index[uint64]{}
	}
	ranged := map[group][]span.Entry[uint64]{}
	for c := range freed {
		if h.counts[c.id]++; c.spans != nil {
			ranged[c.group] = append(ranged[c.group], span.Entry[uint64]{Spans: c.spans, Value: c.id})
		}
	}
	for g, members := range ranged {
		h.ranged[g] = span.NewIndex(members)
	}
}

func (h *held) free(c claim) {
	if h.counts[c.id] > 1 {
		h.counts[c.id]--
	} else {
		delete(h.counts, c.id)
	}
}

// bars reports whether one of them is in the way of a claim.
func (h *held) bars(c claim) bool {
	if c.spans == nil {
		return h.counts[c.id] > 0
	}
	for id := range h.ranged[c.group].Overlapping(c.spans) {
		if h.counts[id] > 0 {
			return true
		}
	}
	return false
}
