package copyin

import "encoding/binary"

const (
	// remembered is how far behind what was sent a shard's error can still be traced to its input line.
	// It is several times what the link, the socket and PostgreSQL's own batches can hold together.
	remembered  = 4 << 20
	segmentSize = 256 << 10
)

// lineMap turns one shard's line numbers back into the input's, at about a byte a row.
type lineMap struct {
	segments []segment
	// local and input are the line numbers of the last row.
	local, input int64
}

// segment holds the steps from its starting line numbers to those of each of its rows.
type segment struct {
	local, input int64
	steps        []byte
	size         int
}

// add records a row of this size that raises the shard's line number by lines.
func (m *lineMap) add(input int64, lines, size int) {
	if n := len(m.segments); n == 0 || m.segments[n-1].size >= segmentSize {
		next := segment{local: m.local, input: m.input}
		if n > remembered/segmentSize {
			next.steps, m.segments = m.segments[0].steps[:0], m.segments[1:]
		}
		m.segments = append(m.segments, next)
	}
	s := &m.segments[len(m.segments)-1]
	if step := uint64(input-m.input) << 1; lines == 1 {
		s.steps = binary.AppendUvarint(s.steps, step)
	} else {
		s.steps = binary.AppendUvarint(binary.AppendUvarint(s.steps, step|1), uint64(lines))
	}
	s.size += size
	m.local, m.input = m.local+int64(lines), input
}

// find returns the input's line for the shard's, or false if it is no longer known.
func (m *lineMap) find(line int64) (int64, bool) {
	if len(m.segments) == 0 || line <= m.segments[0].local {
		return 0, false
	}
	local, input := m.segments[0].local, m.segments[0].input
	for _, s := range m.segments {
		for b := s.steps; len(b) > 0; {
			step, n := binary.Uvarint(b)
			lines := uint64(1)
			if b = b[n:]; step&1 != 0 {
				lines, n = binary.Uvarint(b)
				b = b[n:]
			}
			previous := input
			if local, input = local+int64(lines), input+int64(step>>1); local >= line {
				return max(input-(local-line), previous+1), true
			}
		}
	}
	return 0, false
}
