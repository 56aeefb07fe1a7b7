// Package handover decides whether the rows that a statement has changed on several shards could have changed one after another.
//
// PostgreSQL checks a unique key that is not deferrable after each row. So a row may take the value of one that has changed
// before it, and two rows cannot swap theirs. Shards change their rows side by side. Some order must exist
// in which no value is taken before it is free. For a published table it must keep each shard's sequence, as the change feed does.
// Under an exclusion constraint, a row takes the values of all those whose ranges its own overlap.
package handover

import (
	"cmp"
	"maps"
	"slices"

	"github.com/sluicedb/sluice/internal/gateway/span"
)

// Turn is a row's place in its shard's sequence.
type Turn struct{ Shard, At uint32 }

type release struct {
	hash uint64
	Turn
}

type handover[T any] struct {
	giver, taker Turn
	label        T
}

// Values follows one statement's, by their hashes. It must get all calls of Free before any of Take.
type Values[T any] struct {
	// Published says that each shard's sequence counts. Rows that have changed shards no longer lie in PostgreSQL's order.
	Published bool
	releases  []release
	// ranges has the releases with spans, by the hash of their other parts. Indexes are made of them as needed.
	ranges  map[uint64][]span.Entry[Turn]
	indexes map[uint64]*span.Index[Turn]
	// byTaker is nil until releases are sorted.
	byTaker map[uint32][]handover[T]
}

// Free notes that a row has given up a value. That may have spans, which the hash then leaves out.
func (v *Values[T]) Free(hash uint64, by Turn, spans ...span.Span) {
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
func (v *Values[T]) Take(hash uint64, by Turn, label T, spans ...span.Span) (givers int) {
	if v.byTaker == nil {
		slices.SortFunc(v.releases, func(a, b release) int { return cmp.Compare(a.hash, b.hash) })
		v.byTaker = map[uint32][]handover[T]{}
	}
	from := func(giver Turn) {
		if giver != by {
			v.byTaker[by.Shard] = append(v.byTaker[by.Shard], handover[T]{giver, by, label})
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
func (v *Values[T]) Stuck() (label T, stuck bool) {
	if label, stuck = v.merge(); stuck && !v.Published {
		return v.cycle()
	}
	return label, stuck
}

// cycle looks for rows that wait for each other.
func (v *Values[T]) cycle() (label T, found bool) {
	needs, onPath := map[Turn][]*handover[T]{}, map[Turn]*handover[T]{}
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
func (v *Values[T]) merge() (label T, stuck bool) {
	waiting := maps.Clone(v.byTaker)
	for _, left := range waiting {
		slices.SortStableFunc(left, func(a, b handover[T]) int { return cmp.Compare(a.taker.At, b.taker.At) })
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
