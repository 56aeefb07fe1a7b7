package bounds

import "github.com/sluicedb/sluice/internal/wal"

// bound is what is known of one page of a relation: a position, a grade and flags. Zero is nothing. It is stored as it is.
type bound uint64

// A grade says how far the page's own position must follow the bound's. No page with a grade is zeros.
const (
	// exact pages have reached it.
	exact bound = iota + 1
	// reusable pages may also have no position, since an index sets up a free page before it logs that.
	reusable
	// imaged pages may have been written before they were logged, with no position or a false one.
	imaged
	// learned is as reusable, but was read from this member's disk. Hints give each member's pages other positions.
	learned
	// written promises no position.
	written

	grades bound = 7
)

const (
	// hidden and thawed say that a record has cleared the page's bit for all visible, or for all frozen, in the visibility map.
	hidden bound = 8 << iota
	thawed
	// unmarked pages are a table's that lack the flag for all visible.
	unmarked
	// inUse pages hold a line pointer that only vacuum frees, or are linked into a B-tree.
	inUse
	// seen pages have met their bound on the disk, in this run of PostgreSQL or behind a checkpoint.
	seen

	flagBits       = 8
	flags    bound = 1<<flagBits - 1 - grades
)

// isBuffered tells the grades of pages that were in their file before their record, and that a checkpoint syncs.
func (b bound) isBuffered() bool { return b&grades == exact || b&grades == reusable }

// boundAt takes a record's end, which is a multiple of 8.
func boundAt(end wal.LSN, grade bound) bound { return bound(end/8)<<flagBits | grade }

func (b bound) position() wal.LSN { return wal.LSN(b>>flagBits) * 8 }

// isSettled reports whether a finished checkpoint with this redo point has put the page on the disk.
func (b bound) isSettled(redo wal.LSN) bool { return b.position() <= redo }

func (b bound) allows(p Page) bool {
	grade := b & grades
	switch {
	case grade == 0:
		return true
	case p.isNew():
		return false
	case p.Position() >= b.position() || grade == written:
		return true
	case grade == imaged:
		return !p.HasPosition()
	}
	return grade != exact && p.Position() == 0
}
