package bounds

import "fmt"

// PostgreSQL logs a sequence 32 values ahead, and then changes its page without a record. So copies of that page with one position
// differ in how many logged values they have left. The fewest that the disk has shown are kept, in a table with one word.

// mostLeft follows a record. That needs no word, so the rest fit where a bound has its flags.
const mostLeft, leftShift = 32, 3

// drawsOf returns the key of that table.
func drawsOf(f File) File {
	return File{kind: visibilityMap, database: f.database, relation: f.relation, segment: 1}
}

// valuesLeft fails unless a readable page is a sequence's.
func (p Page) valuesLeft() (left uint64, ok bool) {
	const magic, specialSize, dataOffsetAt, leftAt = 0x1717, 8, 22, 8
	if p.field(specialAt) != PageSize-specialSize || order.Uint32(p[PageSize-specialSize:]) != magic {
		return 0, false
	}
	row := p.field(upperAt) // it has only one
	if row+dataOffsetAt >= PageSize {
		return 0, false
	}
	at := row + int(p[row+dataOffsetAt]) + leftAt
	if at+8 > PageSize {
		return 0, false
	}
	return order.Uint64(p[at:]), true
}

// LearnDraws takes the first page of a file as the disk has shown it.
func (s *Set) LearnDraws(f File, content Page) {
	left, ok := content.valuesLeft()
	if !ok || left >= mostLeft || !content.HasPosition() || !content.IsReadable(0, s.HasChecksums) {
		return
	}
	t, seen := s.table(drawsOf(f)), boundAt(content.Position(), written)|bound(left<<leftShift)
	if known := t.bound(0); seen.position() > known.position() || seen.position() == known.position() && seen < known {
		s.put(t, 0, uint64(seen))
	}
}

func (s *Set) judgeDraws(f File, page int, content Page) *Loss {
	if f.Block(page) != 0 {
		return nil
	}
	known := s.tables[drawsOf(f)].bound(0)
	if known == 0 || content.Position() != known.position() {
		return nil
	}
	if left, ok := content.valuesLeft(); ok && left > uint64(known&flags)>>leftShift {
		return &Loss{File: f, how: fmt.Sprintf("would repeat %d values of a sequence", left-uint64(known&flags)>>leftShift)}
	}
	return nil
}
