package wal

import "errors"

// Scanner decodes a log's records in order, while that may still grow.
type Scanner struct {
	// Keeps is how many of a record's bytes are decoded. One of the TransactionManager is always decoded whole, as by replay: up to 1 GiB.
	Keeps int

	cursor cursor
	record Record
	kept   []byte
	// window holds the log from windowAt on.
	window   []byte
	windowAt LSN
}

// Scanner returns one that starts at a record.
func (l *Log) Scanner(from LSN) *Scanner {
	s := &Scanner{Keeps: keptBytes, cursor: cursor{log: l, at: from}}
	s.cursor.contents = s.keep
	return s
}

func (s *Scanner) keep(piece []byte) {
	if len(s.kept) <= recordManager || s.kept[recordManager] != TransactionManager {
		piece = piece[:min(len(piece), s.Keeps-len(s.kept))]
	}
	s.kept = append(s.kept, piece...)
}

// At returns where the next record begins.
func (s *Scanner) At() LSN { return s.cursor.at }

// Scan passes records to visit until it has reached until, and reads nothing from limit on.
// The log's end is a Fault if that comes first. After any error the Scanner stands before the record.
func (s *Scanner) Scan(until, limit LSN, visit func(*Record) error) error {
	const largest = 64 << 10
	c := &s.cursor
	c.moveTo(c.at)
	s.window = s.window[:0]
	c.fetch = func(at LSN) ([]byte, error) {
		if at >= limit {
			return nil, errUnfinished
		}
		if at < s.windowAt || at >= s.windowAt+LSN(len(s.window)) {
			// It grows, since most calls find little or nothing.
			end := at + LSN(min(2*len(s.window), largest-PageSize))
			end = min(end-end%PageSize+PageSize, at-at%SegmentSize+SegmentSize, limit)
			if cap(s.window) == 0 {
				s.window = make([]byte, 0, largest)
			}
			s.window, s.windowAt = s.window[:end-at], at
			if err := c.log.ReadAt(s.window, at); err != nil {
				return nil, err
			}
		}
		rest := s.window[at-s.windowAt:]
		return rest[:min(len(rest), int(PageSize-at%PageSize))], nil
	}
	for c.at < until {
		start, previous := c.at, c.previous
		s.kept = s.kept[:0]
		err := c.record()
		if err == nil && c.previous != previous { // or else it was abandoned
			s.record.decode(c.previous, c.at, s.kept)
			err = visit(&s.record)
		}
		if len(s.kept) > s.Keeps {
			s.kept, s.record = nil, Record{} // not to hold so much for good
		}
		if err != nil {
			c.moveTo(start)
			c.previous = previous
			if errors.Is(err, errUnfinished) {
				return nil
			}
			return err
		}
		if c.switched {
			c.moveTo(c.next())
		}
	}
	return nil
}
