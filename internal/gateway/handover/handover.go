// Package handover decides whether the rows that a statement has changed on several shards could have changed one after another.
//
// PostgreSQL checks a unique key that is not deferrable after each row. So a row may take the value of one that has changed
// before it, and two rows cannot swap theirs. Shards change their rows side by side. Some order must exist
// in which no value is taken before it is free. It must keep each shard's sequence, as the change feed does.
// But rows that have changed shards no longer lie in PostgreSQL's order. So unless the table is published, that of their old values will do too.
// Under an exclusion constraint, a row takes the values of all those whose ranges its own overlap.
package handover

import (
	"cmp"
	"maps"
	"slices"
	"strconv"
	"strings"

	"github.com/sluicedb/sluice/internal/gateway/span"
)

// Turn is a row's place in its shard's sequence.
type Turn struct{ Shard, At uint32 }

type release struct {
	hash uint64
	Turn
}

// Label names a value. Key tells the table's keys apart, and Text has the parts between commas, or is empty if they are not known.
type Label[K comparable] struct {
	Key  K
	Text string
}

type handover[K comparable] struct {
	giver, taker Turn
	label        Label[K]
}

// Values follows one statement's, by their hashes. It must get all calls of Free before any of Take.
type Values[K comparable] struct {
	// Published says that only the shards' sequences count.
	Published bool
	// Unordered says that otherwise any order of the rows will do.
	Unordered bool
	releases  []release
	// ranges has the releases with spans, by the hash of their other parts. Indexes are made of them as needed.
	ranges  map[uint64][]span.Entry[Turn]
	indexes map[uint64]*span.Index[Turn]
	// byTaker is nil until releases are sorted.
	byTaker map[uint32][]handover[K]
}

// Free notes that a row has given up a value. That may have spans, which the hash then leaves out.
func (v *Values[K]) Free(hash uint64, by Turn, spans ...span.Span) {
	if spans == nil {
		v.releases = append(v.releases, release{hash, by})
		return
	}
	if v.ranges == nil {
		v.ranges, v.indexes = map[uint64][]span.Entry[Turn]{}, map[uint64]*span.Index[Turn]{}
	}
	v.ranges[hash] = append(v.ranges[hash], span.Entry[Turn]{Spans: spans, Value: by})
}

// Take notes that a row has got one. It returns from how many other rows, and keeps the label for each.
func (v *Values[K]) Take(hash uint64, by Turn, label Label[K], spans ...span.Span) (givers int) {
	if v.byTaker == nil {
		slices.SortFunc(v.releases, func(a, b release) int { return cmp.Compare(a.hash, b.hash) })
		v.byTaker = map[uint32][]handover[K]{}
	}
	from := func(giver Turn) {
		if giver != by {
			v.byTaker[by.Shard] = append(v.byTaker[by.Shard], handover[K]{giver, by, label})
			givers++
		}
	}
	if i, found := slices.BinarySearchFunc(v.releases, hash, func(r release, hash uint64) int { return cmp.Compare(r.hash, hash) }); found {
		from(v.releases[i].Turn)
	}
	if entries := v.ranges[hash]; entries != nil {
		v.indexes[hash] = span.NewIndex(entries)
		delete(v.ranges, hash)
	}
	for giver := range v.indexes[hash].Overlapping(spans) {
		from(giver)
	}
	return givers
}

// Stuck returns the label of a value that no order frees in time, if there is one.
func (v *Values[K]) Stuck() (label Label[K], stuck bool) {
	if label, stuck = v.merge(); stuck && !v.Published && (v.Unordered || !v.rises()) {
		return v.cycle()
	}
	return label, stuck
}

// rises reports whether some row takes a higher value than it passes on. In the order of their old values, it would find that taken.
func (v *Values[K]) rises() bool {
	type holding struct {
		Turn
		key K
	}
	all, gave := slices.Concat(slices.Collect(maps.Values(v.byTaker))...), map[holding]string{}
	for _, h := range all {
		gave[holding{h.giver, h.label.Key}] = h.label.Text
	}
	return slices.ContainsFunc(all, func(h handover[K]) bool {
		old := gave[holding{h.taker, h.label.Key}]
		return old != "" && slices.CompareFunc(strings.Split(h.label.Text, ","), strings.Split(old, ","), compareParts) > 0
	})
}

func compareParts(a, b string) int {
	m, errA := strconv.ParseFloat(strings.Trim(a, " ()[]"), 64)
	n, errB := strconv.ParseFloat(strings.Trim(b, " ()[]"), 64)
	if errA != nil || errB != nil || m == n {
		return cmp.Compare(a, b)
	}
	return cmp.Compare(m, n)
}

// cycle looks for rows that wait for each other.
func (v *Values[K]) cycle() (label Label[K], found bool) {
	needs, onPath := map[Turn][]*handover[K]{}, map[Turn]*handover[K]{}
	var takers []Turn
	for _, shard := range slices.Sorted(maps.Keys(v.byTaker)) {
		for i, h := range v.byTaker[shard] {
			needs[h.taker], takers = append(needs[h.taker], &v.byTaker[shard][i]), append(takers, h.taker)
		}
	}
	for _, start := range takers {
		for path := []Turn{start}; len(path) > 0; {
			row := path[len(path)-1]
			if len(needs[row]) == 0 {
				delete(onPath, row)
				path = path[:len(path)-1]
				continue
			}
			h := needs[row][0]
			if first := onPath[h.giver]; first != nil {
				return first.label, true
			}
			onPath[row], needs[row], path = h, needs[row][1:], append(path, h.giver)
		}
	}
	return label, false
}

// merge lets each shard go on until its next row needs a value that is not yet free. If that stops some for good, it returns such a value's label.
func (v *Values[K]) merge() (label Label[K], stuck bool) {
	waiting := maps.Clone(v.byTaker)
	for _, left := range waiting {
		slices.SortStableFunc(left, func(a, b handover[K]) int { return cmp.Compare(a.taker.At, b.taker.At) })
	}
	isDone := func(t Turn) bool { return waiting[t.Shard] == nil || t.At < waiting[t.Shard][0].taker.At }
	for moved := true; moved; {
		moved = false
		for shard, left := range waiting {
			for len(left) > 0 && isDone(left[0].giver) {
				if left, moved = left[1:], true; len(left) > 0 {
					waiting[shard] = left
				} else {
					delete(waiting, shard)
				}
			}
		}
	}
	if len(waiting) == 0 {
		return label, false
	}
	// A shard may only be waiting for others that wait for each other. This many steps end among those.
	shard := slices.Min(slices.Collect(maps.Keys(waiting)))
	for range len(waiting) {
		shard = waiting[shard][0].giver.Shard
	}
	return waiting[shard][0].label, true
}
