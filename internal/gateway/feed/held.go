package feed

import (
	"iter"
	"slices"
	"sort"
	"strings"
)

// held has the claims that a branch has yet to free.
type held struct {
	counts map[uint64]int
	ranged map[group]*rangeIndex
}

// add takes all that one statement frees.
func (h *held) add(freed iter.Seq[claim]) {
	if len(h.counts) == 0 {
		h.counts, h.ranged = map[uint64]int{}, map[group]*rangeIndex{}
	}
	ranged := map[group][]claim{}
	for c := range freed {
		if h.counts[c.id]++; c.spans != nil {
			ranged[c.group] = append(ranged[c.group], c)
		}
	}
	for g, members := range ranged {
		h.ranged[g] = indexRanges(members)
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
	index := h.ranged[c.group]
	if index == nil || index.by >= len(c.spans) {
		return h.counts[c.id] > 0
	}
	wanted := c.spans[index.by]
	beyond := sort.Search(len(index.claims), func(i int) bool { return index.claims[i].spans[index.by].low > wanted.high })
	for i := beyond - 1; i >= 0 && index.reach[i] >= wanted.low; i-- {
		if other := index.claims[i]; h.counts[other.id] > 0 && slices.EqualFunc(c.spans, other.spans, overlap) {
			return true
		}
	}
	return false
}

func overlap(a, b span) bool { return a.low <= b.high && b.low <= a.high }

// rangeIndex has a group's claims in the order of one of their spans. Reach is how far any has come, up to each.
type rangeIndex struct {
	by     int
	claims []claim
	reach  []string
}

// indexRanges goes by the span that tells most claims apart.
func indexRanges(members []claim) *rangeIndex {
	width := len(members[0].spans)
	index, most := &rangeIndex{claims: slices.DeleteFunc(members, func(c claim) bool { return len(c.spans) != width })}, 0
	for by := range width {
		distinct := map[span]bool{}
		for _, c := range index.claims {
			distinct[c.spans[by]] = true
		}
		if len(distinct) > most {
			index.by, most = by, len(distinct)
		}
	}
	slices.SortFunc(index.claims, func(a, b claim) int { return strings.Compare(a.spans[index.by].low, b.spans[index.by].low) })
	var reach string
	for _, c := range index.claims {
		reach = max(reach, c.spans[index.by].high)
		index.reach = append(index.reach, reach)
	}
	return index
}
