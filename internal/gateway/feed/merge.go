package feed

import (
	"cmp"
	"slices"

	"github.com/sluicedb/sluice/internal/gateway/feed/entry"
	"github.com/sluicedb/sluice/internal/gateway/survey"
	"github.com/sluicedb/sluice/internal/wal"
)

// The columns of pg_sluice.read_changes.
const (
	batchColumn = iota
	lineColumn
	freesColumn
	takesColumn
	willFreeColumn
)

const hashSize = 8

// branch is what is left of a transaction's changes on one shard.
type branch struct {
	*survey.Cursor
	left int64
	// willFree counts the unique values that the rest of its current batch frees.
	willFree map[wal.LSN]int
}

func (b *branch) isIn(batch wal.LSN) bool {
	return b.left > 0 && b.Row != nil && number(b.Row[batchColumn]) == batch
}

func (b *branch) count(column, step int) {
	for hash := range slices.Chunk(b.Row[column], hashSize) {
		if b.willFree == nil {
			b.willFree = map[wal.LSN]int{}
		}
		if n := b.willFree[number(hash)] + step; n >= 0 { // or it is past those that were listed
			b.willFree[number(hash)] = n
		}
	}
}

// waits reports whether its next change takes a value that another branch has yet to free.
func (b *branch) waits(all []*branch) bool {
	for hash := range slices.Chunk(b.Row[takesColumn], hashSize) {
		if slices.ContainsFunc(all, func(other *branch) bool { return other != b && other.willFree[number(hash)] > 0 }) {
			return true
		}
	}
	return false
}

// merge adds a transaction's changes in the order of its batches, and its commit.
func merge(t *transaction, cursors map[int]*survey.Cursor, log *appender) error {
	var branches []*branch
	for _, p := range t.parts {
		branches = append(branches, &branch{Cursor: cursors[p.Shard], left: p.Changes})
	}
	for {
		if branches = slices.DeleteFunc(branches, func(b *branch) bool { return b.left == 0 || b.Row == nil }); len(branches) == 0 {
			break
		}
		first := slices.MinFunc(branches, func(a, b *branch) int { return slices.Compare(a.Row[batchColumn], b.Row[batchColumn]) })
		if err := mergeBatch(slices.Clone(branches), number(first.Row[batchColumn]), log); err != nil {
			return err
		}
	}
	if log.entries = entry.AppendCommit(log.entries); log.end() != log.beginning+t.size() {
		return errChanged
	}
	return nil
}

// mergeBatch orders changes that ran side by side so that a subscriber, which checks its keys after each, can apply them.
func mergeBatch(branches []*branch, batch wal.LSN, log *appender) error {
	hasLeft := func(b *branch) bool { return !b.isIn(batch) }
	branches = slices.DeleteFunc(branches, hasLeft)
	for _, b := range branches {
		b.willFree = nil
		b.count(willFreeColumn, 1)
	}
	for len(branches) > 0 {
		// If all wait, no order would do.
		b := branches[max(0, slices.IndexFunc(branches, func(b *branch) bool { return !b.waits(branches) }))]
		log.entries = entry.AppendChange(log.entries, b.Row[lineColumn])
		b.count(freesColumn, -1)
		b.left--
		if err := cmp.Or(log.flush(chunkBytes), b.Advance()); err != nil {
			return err
		}
		if hasLeft(b) {
			branches = slices.DeleteFunc(branches, hasLeft)
		}
	}
	return nil
}
