// Package handover decides whether the rows that a statement has changed on several shards could have changed one after another.
//
// PostgreSQL checks a unique key that is not deferrable after each row. So a row may take the value of one that has changed
// before it, and two rows cannot swap theirs. Shards change their rows side by side. Some order must exist
// in which no value is taken before it is free. For a published table it must keep each shard's sequence, as the change feed does.
package handover

import (
	"cmp"
	"maps"
	"slices"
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
	// byTaker is nil until releases are sorted.
	byTaker map[uint32][]handover[T]
}

// Free notes that a row has given up a value.
func (v *Values[T]) Free(hash uint64, by Turn) { v.releases = append(v.releases, release{hash, by}) }

// Take notes that a row has got one. It reports whether that was another row's, in which case it keeps the label.
func (v *Values[T]) Take(hash uint64, by Turn, label T) bool {
	if v.byTaker == nil {
		slices.SortFunc(v.releases, func(a, b release) int { return cmp.Compare(a.hash, b.hash) })
		v.byTaker = map[uint32][]handover[T]{}
	}
	i, found := slices.BinarySearchFunc(v.releases, hash, func(r release, hash uint64) int { return cmp.Compare(r.hash, hash) })
	if !found || v.releases[i].Turn == by {
		return false
	}
	v.byTaker[by.Shard] = append(v.byTaker[by.Shard], handover[T]{v.releases[i].Turn, by, label})
	return true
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
