package shardkey

import (
	"cmp"
	"slices"
)

// Ranges says which shard owns each hash. Every shard owns one range of the hashes' top 32 bits.
// A split gives the upper half of a range to a new shard, so shards do not lie in the order of their numbers.
type Ranges struct {
	// starts ascends from zero, and owners has the shard of each.
	starts []uint32
	owners []int
}

// NewRanges returns the ranges that begin at the given starts, which are listed by shard.
func NewRanges(starts []uint32) *Ranges {
	r := &Ranges{starts: slices.Sorted(slices.Values(starts))}
	for shard := range starts {
		r.owners = append(r.owners, shard)
	}
	slices.SortFunc(r.owners, func(a, b int) int { return cmp.Compare(starts[a], starts[b]) })
	return r
}

// EvenRanges returns the ranges of a cluster that has never been split.
func EvenRanges(shards int) *Ranges {
	starts := make([]uint32, shards)
	for shard := range starts {
		starts[shard] = uint32((shard<<32 + shards - 1) / shards)
	}
	return NewRanges(starts)
}

// Len returns the number of shards.
func (r *Ranges) Len() int { return len(r.owners) }

// Shard returns the owner of hash.
func (r *Ranges) Shard(hash uint64) int { return r.owners[r.Position(hash)] }

// Bounds returns the first and the last top 32 bits that a shard owns.
func (r *Ranges) Bounds(shard int) (first, last uint32) {
	at := slices.Index(r.owners, shard)
	return r.starts[at], r.starts[(at+1)%len(r.starts)] - 1
}

// Position returns how many ranges lie below that of hash.
func (r *Ranges) Position(hash uint64) int {
	top, at := uint32(hash>>32), 0
	for left := len(r.starts); left > 1; left -= left / 2 {
		// Hashes are random, so this is written to compile without a branch.
		above := int((int64(top) - int64(r.starts[at+left/2])) >> 63)
		at += left / 2 &^ above
	}
	return at
}
