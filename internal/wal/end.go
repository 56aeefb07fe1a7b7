package wal

import (
	"encoding/binary"
	"hash/crc32"
)

// The offsets are those of XLogPageHeaderData and XLogRecord, the same in 15 to 18.
const (
	pageAddress, pageContinued = 8, 16
	recordInfo, recordManager  = 16, 17
	recordChecksum             = 20
	recordHeader               = 24
	recordAlignment            = 8
	// switchesSegment marks the record after which the rest of a segment stays unused.
	switchesSegment = 0x40
)

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// Pages returns the page that begins at a position, or nil. The page need last only until the next call.
type Pages func(start LSN) []byte

// End returns where the last whole record of a stopped server's log ends, as its own
// recovery will find. The log is known to be written up to known, which is the least result.
func End(pages Pages, known LSN) LSN {
	r := &reader{pages: pages}
	end := known
	for more := r.seek(known); more && r.skipRecord(); {
		end = max(end, r.at)
	}
	return end
}

// reader reads records across the pages' headers.
type reader struct {
	pages Pages
	at    LSN
	// rest is the current page from at on.
	rest []byte
}

// turnTo goes past the header of the page at start, and returns how much of an earlier record is still to come.
func (r *reader) turnTo(start LSN) (continued int, ok bool) {
	page := r.pages(start)
	// A recycled segment still has the pages of an earlier one.
	if len(page) != PageSize || LSN(binary.NativeEndian.Uint64(page[pageAddress:])) != start {
		return 0, false
	}
	header := pageHeader
	if start%SegmentSize == 0 {
		header = segmentHeader
	}
	r.at, r.rest = start+LSN(header), page[header:]
	return int(binary.NativeEndian.Uint32(page[pageContinued:])), true
}

// seek goes to the start of some record, before which the log is whole.
func (r *reader) seek(known LSN) bool {
	for start := known - known%PageSize; start > 0; start -= PageSize {
		continued, ok := r.turnTo(start)
		if !ok {
			return false
		}
		if skip := aligned(continued); skip == 0 || skip < len(r.rest) && r.at+LSN(skip) <= known {
			return r.read(skip, func([]byte) {})
		}
	}
	return false
}

// read passes the next n bytes to take, in pieces.
func (r *reader) read(n int, take func([]byte)) bool {
	for n > 0 {
		if len(r.rest) == 0 {
			if _, ok := r.turnTo(r.at); !ok {
				return false
			}
		}
		piece := min(n, len(r.rest))
		take(r.rest[:piece])
		r.at, r.rest, n = r.at+LSN(piece), r.rest[piece:], n-piece
	}
	return true
}

// skipRecord reports whether the next record is whole.
func (r *reader) skipRecord() bool {
	var header []byte
	if !r.read(recordHeader, func(piece []byte) { header = append(header, piece...) }) {
		return false
	}
	length := int(binary.NativeEndian.Uint32(header))
	var sum uint32
	if length < recordHeader || !r.read(length-recordHeader, func(piece []byte) { sum = crc32.Update(sum, castagnoli, piece) }) {
		return false
	}
	sum = crc32.Update(sum, castagnoli, header[:recordChecksum])
	if sum != binary.NativeEndian.Uint32(header[recordChecksum:]) {
		return false
	}
	if header[recordManager] == 0 && header[recordInfo]&0xf0 == switchesSegment {
		r.at, r.rest = (r.at+SegmentSize-1)/SegmentSize*SegmentSize, nil
	}
	return r.read(aligned(length)-length, func([]byte) {})
}

func aligned(n int) int { return (n + recordAlignment - 1) &^ (recordAlignment - 1) }
