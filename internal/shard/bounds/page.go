package bounds

import (
	"bytes"
	"encoding/binary"

	"github.com/sluicedb/sluice/internal/wal"
)

var order = binary.NativeEndian

// Page is one of a relation's, as it lies on the disk.
type Page []byte

// The offsets are those of PageHeaderData, the same in 15 to 18.
const checksumAt, flagsAt, lowerAt, upperAt, specialAt, headerSize = 8, 10, 12, 14, 16, 24

var zeroPage [PageSize]byte

func (p Page) field(at int) int { return int(order.Uint16(p[at:])) }

// Position returns the end of the last record that the page has taken.
func (p Page) Position() wal.LSN { return wal.LSN(order.Uint32(p))<<32 | wal.LSN(order.Uint32(p[4:])) }

// HasPosition is false for a page that was written before it was logged. No WAL lies as low as what that has.
func (p Page) HasPosition() bool { return p.Position() >= wal.SegmentSize }

// isNew is PostgreSQL's test for a page that holds nothing.
func (p Page) isNew() bool { return p.field(upperAt) == 0 }

// IsAllVisible reports whether a table's page has the flag that goes with its bit in the visibility map.
func (p Page) IsAllVisible() bool {
	const allVisible = 4
	return p.field(flagsAt)&allVisible != 0
}

// MappedPages is how many of a table's pages one of its visibility map covers.
const MappedPages = (PageSize - headerSize) * 4

// MapSays takes the page of a visibility map that covers a block.
func (p Page) MapSays(block int) (visible, frozen bool) {
	bits := p[headerSize+block%MappedPages/4] >> (block % 4 * 2)
	return bits&1 != 0, bits&2 != 0
}

// IsReadable reports whether PostgreSQL would accept the page as the given block of a relation.
func (p Page) IsReadable(block int, hasChecksum bool) bool {
	const validFlags = 7
	if p.isNew() {
		return bytes.Equal(p, zeroPage[:])
	}
	lower, upper, special := p.field(lowerAt), p.field(upperAt), p.field(specialAt)
	hasHeader := p.field(flagsAt) <= validFlags && lower <= upper && upper <= special && special <= PageSize && special%8 == 0
	return hasHeader && (!hasChecksum || int(p.checksum(block)) == p.field(checksumAt))
}

// SetChecksum gives the page the one that it needs as the given block.
func (p Page) SetChecksum(block int) { order.PutUint16(p[checksumAt:], p.checksum(block)) }

// lanes are where the 32 sums of PostgreSQL's page checksum start. They are part of its file format, the same in 15 to 18.
var lanes = [32]uint32{
	0x5B1F36E9, 0xB8525960, 0x02AB50AA, 0x1DE66D2A, 0x79FF467A, 0x9BB9F8A3, 0x217E7CD2, 0x83E13D2C,
	0xF8D4474F, 0xE39EB970, 0x42C6AE16, 0x993216FA, 0x7B093B5D, 0x98DAFF3C, 0xF718902A, 0x0B1C9CDB,
	0xE58F764B, 0x187636BC, 0x5D7B3BB1, 0xE73DE7DE, 0x92BEC979, 0xCCA6C0B2, 0x304A0979, 0x85AA43D4,
	0x783125BB, 0x6CA8EAA2, 0xE407EAC6, 0x4B5CFC3E, 0x9FBF8C76, 0x15CA20BE, 0xF2CA9FD3, 0x959BD756,
}

// row has a word for each lane.
const row = 4 * len(lanes)

// mixPlainly takes whole rows into the sums.
func mixPlainly(sums *[len(lanes)]uint32, rows []byte) {
	const prime = 16777619
	for ; len(rows) > 0; rows = rows[row:] {
		words := (*[row]byte)(rows)
		for i := range sums {
			mixed := sums[i] ^ order.Uint32(words[4*i:])
			sums[i] = mixed*prime ^ mixed>>17
		}
	}
}

func (p Page) checksum(block int) uint16 {
	sums, first := lanes, [row]byte(p)
	first[checksumAt], first[checksumAt+1] = 0, 0
	mix(&sums, first[:])
	mix(&sums, p[row:PageSize])
	mix(&sums, zeroPage[:2*row])
	all := uint32(block)
	for _, sum := range sums {
		all ^= sum
	}
	return uint16(all%65535 + 1)
}

// holdsRows reports whether a readable page is a table's, and has a line pointer that only vacuum can free.
func (p Page) holdsRows() bool {
	const infoAt, heapOnly = 18, 0x8000
	return p.field(specialAt) == PageSize && p.hasPointer(func(state, offset int) bool {
		return state > normalPointer || state == normalPointer && offset+infoAt+2 <= PageSize && p.field(offset+infoAt)&heapOnly == 0
	})
}

// pointsIntoZeros reports whether a page's second half is zeros, and yet should hold a row or an index's entry. Each of those has a header.
func (p Page) pointsIntoZeros() bool {
	const half = PageSize / 2
	return bytes.Equal(p[half:], zeroPage[half:]) && p.hasPointer(func(state, offset int) bool {
		return state == normalPointer && offset >= half && offset < PageSize
	})
}

// normalPointer is the state of a line pointer that has contents.
const normalPointer = 1

// hasPointer finds none on a big-endian machine, where their bits lie otherwise.
func (p Page) hasPointer(wanted func(state, offset int) bool) bool {
	const size = 4
	isLittleEndian := order.Uint16([]byte{1, 0}) == 1
	for at := headerSize; isLittleEndian && at+size <= min(p.field(lowerAt), len(p)); at += size {
		if pointer := int(order.Uint32(p[at:])); wanted(pointer>>15&3, pointer&0x7fff) {
			return true
		}
	}
	return false
}
