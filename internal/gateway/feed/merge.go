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

// branch is what is left of a transaction's changes on one shard.
type branch struct {
	*survey.Cursor
	left int64
	held held
	// freeing has, in order, the first batch of each statement that frees something here.
	freeing []wal.LSN
}

func (b *branch) batch() wal.LSN { return number(b.Row[batchColumn]) }

func (b *branch) isDone() bool { return b.left == 0 || b.Row == nil }

// findChange reads the rows that tell what is to come.
func (b *branch) findChange() (err error) {
	for ; err == nil && !b.isDone() && b.Row[lineColumn] == nil; err = b.Advance() {
		b.held.add(claims(b.batch(), b.Row[freesColumn]))
		for word := range slices.Chunk(b.Row[willFreeColumn], wordSize) {
			b.freeing = append(b.freeing, number(word))
		}
	}
	return err
}

// awaited returns another branch that has yet to free what its next change takes, or nil.
func (b *branch) awaited(all []*branch) *branch {
	for c := range claims(b.batch(), b.Row[takesColumn]) {
		for _, other := range all {
			if other != b && other.held.bars(c) {
				return other
			}
		}
	}
	return nil
}

// mayBePassed reports whether a change of a later batch may go before the rest of the branch. It could depend on what a call has freed, or on a row that one has moved.
func (b *branch) mayBePassed(by wal.LSN) bool {
	i, _ := slices.BinarySearch(b.freeing, b.batch()+1)
	return i == len(b.freeing) || b.freeing[i] > by
}

// merge adds a transaction's changes, and its commit.
func merge(t *transaction, cursors map[int]*survey.Cursor, log *appender) error {
	var branches []*branch
	for _, p := range t.parts {
		b := &branch{Cursor: cursors[p.Shard], left: p.Changes}
		if err := b.findChange(); err != nil {
			return err
		}
		branches = append(branches, b)
	}
	for {
		if branches = slices.DeleteFunc(branches, (*branch).isDone); len(branches) == 0 {
			break
		}
		b := next(branches)
		log.entries = entry.AppendChange(log.entries, b.Row[lineColumn])
		for c := range claims(b.batch(), b.Row[freesColumn]) {
			b.held.free(c)
		}
		b.left--
		if err := cmp.Or(log.flush(chunkBytes), b.Advance()); err != nil {
			return err
		}
		if err := b.findChange(); err != nil {
			return err
		}
	}
	if log.entries = entry.AppendCommit(log.entries); log.end() != log.beginning+t.size() {
		return errChanged
	}
	return nil
}

// next goes by the order of the batches, as far as a subscriber, which checks its keys after each change, can apply that.
// A statement that calls has changes in many batches, and its shards take turns, so what frees a value may be in a later one.
func next(branches []*branch) *branch {
	first := slices.MinFunc(branches, func(a, b *branch) int { return cmp.Compare(a.batch(), b.batch()) })
	if i := slices.IndexFunc(branches, func(b *branch) bool { return b.batch() == first.batch() && b.awaited(branches) == nil }); i >= 0 {
		return branches[i]
	}
	giver := first
	for range branches {
		awaited := giver.awaited(branches)
		if awaited != nil {
			giver = awaited
		} else if !slices.ContainsFunc(branches, func(b *branch) bool { return !b.mayBePassed(giver.batch()) }) {
			return giver
		}
	}
	return first // no order would do
}
