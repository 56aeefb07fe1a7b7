package wal

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
)

// The offsets are those of XLogLongPageHeaderData and XLogRecord, the same in 15 to 18.
const (
	pageFlags, pageTimeline, pageAddress, pageContinued = 2, 4, 8, 16
	pageSystem, pageSegmentSize, pagePageSize           = 24, 32, 36

	recordXid, recordPrevious, recordInfo, recordManager, recordChecksum = 4, 8, 16, 17, 20

	recordHeader    = 24
	recordAlignment = 8
	maxRecord       = 1 << 30
	// switchesSegment marks the record after which the rest of a segment stays unused.
	switchesSegment = 0x40
)

// The flags of a page.
const (
	continuesRecord = 1 << iota
	beginsSegment
	removableImages
	// abandonsRecord says that a crash has cut off the record that the page was to continue.
	abandonsRecord
)

var (
	castagnoli = crc32.MakeTable(crc32.Castagnoli)
	order      = binary.NativeEndian
	// magics begin every page, by PostgreSQL's major version.
	magics = map[int]uint16{15: 0xD110, 16: 0xD113, 17: 0xD116, 18: 0xD118}
)

// errUnfinished means that a record goes on beyond what may be read.
var errUnfinished = errors.New("the record is unfinished")

// Fault is a place where the log is not what PostgreSQL wrote.
type Fault struct {
	At   LSN
	What string
}

func (f *Fault) Error() string { return fmt.Sprintf("its WAL at %s %s", f.At, f.What) }

// IsFault reports whether an error is or wraps a Fault.
func IsFault(err error) bool {
	_, is := errors.AsType[*Fault](err)
	return is
}

// cursor walks over records, and checks all that replay would. No checksum covers a page's header, so each field is compared.
type cursor struct {
	log *Log
	// fetch returns the log from a position on, not beyond the page's end. It need last only until the next call.
	fetch func(LSN) ([]byte, error)
	// seen, if set, gets every byte that the cursor passes, never from two pages at once.
	seen func(LSN, []byte)
	// contents, if set, gets each record in pieces, before it is verified.
	contents func([]byte)

	at   LSN
	rest []byte
	// previous is where the last record began, or zero. switched says that it leaves the rest of its segment unused.
	previous LSN
	switched bool
	header   [recordHeader]byte
}

// peek returns the rest of the page, which is at least n bytes.
func (c *cursor) peek(n int) (_ []byte, err error) {
	if len(c.rest) < n {
		if c.rest, err = c.fetch(c.at); err == nil && len(c.rest) < n {
			err = errUnfinished
		}
	}
	return c.rest, err
}

func (c *cursor) pass(n int) {
	if c.seen != nil {
		c.seen(c.at, c.rest[:n])
	}
	c.at, c.rest = c.at+LSN(n), c.rest[n:]
}

// turn passes a page's header, and returns how much of an earlier record is still to come.
func (c *cursor) turn() (continued int, abandons bool, err error) {
	size, wanted := pageHeader, uint16(0)
	if c.at%SegmentSize == 0 {
		size, wanted = segmentHeader, beginsSegment
	}
	page, err := c.peek(size)
	if err != nil {
		return 0, false, err
	}
	flags, left := order.Uint16(page[pageFlags:])&^removableImages, order.Uint32(page[pageContinued:])
	if left > 0 {
		wanted |= continuesRecord
	} else {
		wanted |= flags & abandonsRecord
	}
	// A recycled segment still has the pages of an earlier one.
	right := order.Uint16(page) == magics[c.log.Version] && flags == wanted && left <= maxRecord &&
		LSN(order.Uint64(page[pageAddress:])) == c.at && uint64(order.Uint32(page[pageTimeline:])) == c.log.History.TimelineAt(c.at)
	if right && size == segmentHeader {
		right = order.Uint64(page[pageSystem:]) == c.log.History.System &&
			order.Uint32(page[pageSegmentSize:]) == SegmentSize && order.Uint32(page[pagePageSize:]) == PageSize
	}
	if !right {
		return 0, false, &Fault{c.at, "has a wrong page header"}
	}
	c.pass(size)
	return int(left), flags&abandonsRecord != 0, nil
}

// body passes the next n bytes of a record to take, in pieces, and then its padding.
// If the record turns out to be abandoned, the cursor stops at the next.
func (c *cursor) body(n int, take func([]byte)) (whole bool, err error) {
	for n > 0 {
		if start := c.at; start%PageSize == 0 {
			continued, abandons, err := c.turn()
			if err != nil || abandons {
				return false, err
			}
			if continued != n {
				return false, &Fault{start, "does not continue the record before"}
			}
		}
		piece := min(n, int(PageSize-c.at%PageSize))
		rest, err := c.peek(aligned(piece))
		if err != nil {
			return false, err
		}
		take(rest[:piece])
		c.pass(aligned(piece))
		n -= piece
	}
	return true, nil
}

// record passes the next record. After an error the cursor is of no more use.
func (c *cursor) record() error {
	if start := c.at; start%PageSize == 0 {
		if continued, _, err := c.turn(); err != nil {
			return err
		} else if continued > 0 {
			return &Fault{start, "continues a record that has ended"}
		}
	}
	start := c.at
	rest, err := c.peek(recordAlignment)
	if err != nil {
		return err
	}
	length := order.Uint32(rest)
	if length < recordHeader || length > maxRecord {
		return &Fault{start, "has a record of impossible length"}
	}
	var sum uint32
	unread := c.header[:]
	whole, err := c.body(int(length), func(piece []byte) {
		if c.contents != nil {
			c.contents(piece)
		}
		n := copy(unread, piece)
		unread, sum = unread[n:], crc32.Update(sum, castagnoli, piece[n:])
	})
	if !whole {
		return err
	}
	if crc32.Update(sum, castagnoli, c.header[:recordChecksum]) != order.Uint32(c.header[recordChecksum:]) {
		return &Fault{c.at - 1, "ends a record with a wrong checksum"}
	}
	if c.previous != 0 && LSN(order.Uint64(c.header[recordPrevious:])) != c.previous {
		return &Fault{start, "has a record that does not follow the one before"}
	}
	c.previous, c.switched = start, c.header[recordManager] == 0 && c.header[recordInfo]&0xf0 == switchesSegment
	return nil
}

// next returns where the log goes on after the last record.
func (c *cursor) next() LSN {
	if c.switched {
		return (c.at + SegmentSize - 1) / SegmentSize * SegmentSize
	}
	return c.at
}

func (c *cursor) moveTo(at LSN) { c.at, c.rest, c.switched = at, nil, false }

// seek goes to the start of a record that begins at from or before. If the record that
// holds from began in WAL which is gone, it goes to that record's end, and says so.
func (c *cursor) seek(from LSN) (headless bool, err error) {
	start, seen := from-from%PageSize, c.seen
	c.seen = nil
	for ; ; start -= PageSize {
		c.moveTo(start)
		continued, _, err := c.turn()
		if headless = start < from-from%SegmentSize && c.log.isGone(err); headless {
			start += PageSize
			break
		}
		if err != nil {
			return false, err
		}
		if first := c.at + LSN(aligned(continued)); continued == 0 || first <= from && first < start+PageSize {
			break
		}
	}
	c.seen = seen
	c.moveTo(start)
	continued, _, err := c.turn()
	if err == nil {
		_, err = c.body(continued, func([]byte) {})
	}
	return headless, err
}

func aligned(n int) int { return (n + recordAlignment - 1) &^ (recordAlignment - 1) }
