package bounds

import (
	"hash/crc32"

	"github.com/sluicedb/sluice/internal/wal"
)

// Outline is what members compare of a page. A hint can give sound ones different positions, and changes nothing that is in the sum.
type Outline struct {
	Position wal.LSN
	Sum      uint32
}

// Outline covers the page's used space and, in a table, who has made and deleted each row. It is zero for a page without a position.
func (p Page) Outline() Outline {
	if len(p) != PageSize || !p.HasPosition() {
		return Outline{}
	}
	const xidsSize = 8
	sum := crc32.ChecksumIEEE(p[lowerAt:specialAt])
	p.hasPointer(func(state, offset int) bool {
		if isRow := p.field(specialAt) == PageSize && state == normalPointer; isRow && offset+xidsSize <= PageSize {
			sum = crc32.Update(sum, crc32.IEEETable, p[offset:offset+xidsSize])
		}
		return false
	})
	return Outline{p.Position(), sum}
}

// Lacks reports whether a page misses a change that another member's has, and that a checkpoint with this redo point has stored.
func (o Outline) Lacks(other Outline, redo wal.LSN) bool {
	return o.Position != 0 && o.Position < other.Position && other.Position <= redo && o.Sum != other.Sum
}

// Outdated is the Loss of such a page.
func Outdated(f File, page int) *Loss {
	return &Loss{File: f, Page: page, how: "is older than the other members'"}
}
