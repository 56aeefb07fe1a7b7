package wal

import (
	"cmp"
	"errors"
	"fmt"
	"hash/crc32"
	"math"
	"slices"
)

// ErrGone is wrapped by the error for WAL that cannot be had, and that its server no longer needs.
var ErrGone = errors.New("has already been removed") // a standby's node knows these words, which are PostgreSQL's

// Log is one server's WAL.
type Log struct {
	History History
	// Version is PostgreSQL's major version.
	Version int
	// ReadAt fills p, which lies within one segment. Its error is a Fault if the segment is lost or unreadable.
	ReadAt func(p []byte, from LSN) error
	// Needs reports whether the server's own recovery would read the segment that holds a position.
	Needs func(LSN) bool
}

func (l *Log) isGone(err error) bool {
	fault, ok := errors.AsType[*Fault](err)
	return ok && !l.Needs(fault.At)
}

// pages returns a cursor's fetch, which reads nothing from limit on.
func (l *Log) pages(limit LSN) func(LSN) ([]byte, error) {
	page := make([]byte, PageSize)
	return func(at LSN) ([]byte, error) {
		if at >= limit {
			return nil, errUnfinished
		}
		rest := page[:min(limit-at, PageSize-at%PageSize)]
		return rest, l.ReadAt(rest, at)
	}
}

// End returns where the last whole record of a stopped server's log ends, as its own
// recovery will find. The log is known to be written up to known, which is the least result.
func (l *Log) End(known LSN) LSN {
	c := cursor{log: l, fetch: l.pages(math.MaxUint64)}
	end := known
	for _, err := c.seek(known); err == nil; {
		if err = c.record(); err == nil {
			end = max(end, c.next())
		}
		if c.switched {
			c.moveTo(c.next())
		}
	}
	return end
}

// RecordNear returns the start of a record that begins at a position or before, or else of the first after it.
func (l *Log) RecordNear(at LSN) (LSN, error) {
	c := cursor{log: l, fetch: l.pages(math.MaxUint64)}
	_, err := c.seek(at)
	return c.at, err
}

// GoesOn reports whether a log that was written in order shows traces of a whole record after end, where its replay has stopped.
// Behind the true end lie zeros or a recycled segment's old pages, and perhaps the first pages of an unfinished record.
// A primary writes its last page while records are still being put there in any order, so if it led, only later pages count.
func (l *Log) GoesOn(end LSN, led bool) bool {
	c := cursor{log: l, fetch: l.pages(math.MaxUint64)}
	_, err := c.seek(end - recordAlignment)
	for err == nil && c.next() < end {
		err = c.record()
	}
	previous := cmp.Or(c.previous, end)
	c.moveTo(end)
	fault, failed := errors.AsType[*Fault](c.record())
	if !failed {
		return true
	}
	from := fault.At
	if from%PageSize != 0 {
		from = end
		if led {
			from = max(end, fault.At) + 1
		}
		// Each record names the start of the one before.
		rest, _ := c.fetch(end)
		for i := 0; i+recordAlignment <= len(rest) && end%PageSize != 0 && !led; i += recordAlignment {
			if named := LSN(order.Uint64(rest[i:])); named == previous || named >= end && named < end+LSN(i) {
				return true
			}
		}
	}
	// An empty page is none: a fence writes one to end an unfinished record.
	for start := (from + PageSize - 1) / PageSize * PageSize; start <= from-from%SegmentSize+SegmentSize; start += PageSize {
		if page, err := c.fetch(start); err == nil && LSN(order.Uint64(page[pageAddress:])) == start && !isEmpty(page, start) {
			return true
		}
	}
	return false
}

func isEmpty(page []byte, start LSN) bool {
	return start%SegmentSize == 0 && order.Uint32(page[pageContinued:]) == 0 && slices.Max(page[segmentHeader:]) == 0
}

// Reader gives out a log in order, and no byte before its whole record has been verified. It keeps no
// record: one that does not fit the caller's buffer is read twice, and the second reading compared with the first.
type Reader struct {
	cursor cursor
	// The log from at to the cursor has been verified. Sums has the checksum of each page's part in that, 512 KiB at most.
	at   LSN
	sums []uint32
	// headless is the end of a first record whose beginning is gone.
	headless LSN
}

// Reader returns one that starts at the beginning of a page or the end of a record.
func (l *Log) Reader(from LSN) *Reader { return &Reader{cursor: cursor{log: l}, at: from} }

// At returns the position of the next byte.
func (r *Reader) At() LSN { return r.at }

// Unverified returns the end of the only bytes that may have been given out with just their pages'
// headers checked, or zero: the rest of a record that began before the Reader's start, in WAL that is gone.
func (r *Reader) Unverified() LSN { return r.headless }

// Read gives out the next piece of a log that is written up to upTo. P must reach at least to there or to the end of a page.
// A piece lies within a segment, and ends where a record or a page does. It is empty if no whole record is left.
// An error is ErrGone, a Fault in WAL that the server needs, or ReadAt's.
func (r *Reader) Read(p []byte, upTo LSN) (int, error) {
	end := min(upTo, r.at-r.at%SegmentSize+SegmentSize)
	if room := r.at + LSN(len(p)); room < end {
		end = room - room%PageSize
	}
	if end <= r.at {
		return 0, nil
	}
	n, err := r.read(p[:end-r.at], upTo)
	r.at += LSN(n)
	switch log := r.cursor.log; {
	case errors.Is(err, errUnfinished):
		return 0, nil
	case log.isGone(err):
		return 0, fmt.Errorf("requested WAL segment %s %w", log.History.SegmentName(r.at), ErrGone)
	}
	return n, err
}

func (r *Reader) read(p []byte, upTo LSN) (int, error) {
	c := &r.cursor
	if c.switched && r.at >= c.at {
		if unused := min(len(p), int(c.next()-r.at)); unused > 0 {
			clear(p[:unused])
			return unused, nil
		}
		c.moveTo(r.at)
	}
	if err := c.log.ReadAt(p, r.at); err != nil {
		return 0, err
	}
	if c.at == r.at {
		if n, err := r.wholeRecords(p); n > 0 || err != nil {
			return n, err
		}
	}
	if c.at <= r.at {
		if err := r.lookAhead(upTo); err != nil {
			return 0, err
		}
	}
	return r.compare(p)
}

// wholeRecords verifies those that lie within p, and returns their size.
func (r *Reader) wholeRecords(p []byte) (int, error) {
	c := &r.cursor
	c.moveTo(r.at)
	c.seen, c.fetch = nil, func(at LSN) ([]byte, error) {
		rest := p[at-r.at:]
		return rest[:min(len(rest), int(PageSize-at%PageSize))], nil
	}
	for !c.switched && c.at < r.at+LSN(len(p)) {
		start := c.at
		if err := c.record(); err != nil {
			c.moveTo(start)
			if !errors.Is(err, errUnfinished) {
				return 0, err
			}
			break
		}
	}
	return int(c.at - r.at), nil
}

// lookAhead verifies the record that holds the next byte.
func (r *Reader) lookAhead(upTo LSN) (err error) {
	c := r.cursor
	c.moveTo(c.at)
	r.sums = r.sums[:0]
	c.fetch, c.seen = c.log.pages(upTo), func(at LSN, passed []byte) {
		if at < r.at {
			return
		}
		if at == r.at || at%PageSize == 0 {
			r.sums = append(r.sums, 0)
		}
		last := &r.sums[len(r.sums)-1]
		*last = crc32.Update(*last, castagnoli, passed)
	}
	if c.at == 0 {
		var headless bool
		if headless, err = c.seek(r.at); headless {
			r.headless = c.at
		}
	}
	// A piece may not end with a page's header.
	for err == nil && EndBefore(c.at) <= r.at {
		err = c.record()
	}
	if err == nil {
		r.cursor = c
	}
	return err
}

// compare returns how much of p has been verified by lookAhead.
func (r *Reader) compare(p []byte) (int, error) {
	at := r.at
	for at < r.cursor.at {
		end := min(r.cursor.at, at-at%PageSize+PageSize)
		if end > r.at+LSN(len(p)) {
			break
		}
		if crc32.Checksum(p[at-r.at:end-r.at], castagnoli) != r.sums[0] {
			return 0, &Fault{at, "has changed between two readings"}
		}
		at, r.sums = end, r.sums[1:]
	}
	return int(at - r.at), nil
}
