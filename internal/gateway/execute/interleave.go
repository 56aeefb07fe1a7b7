package execute

import (
	"strconv"

	"github.com/sluicedb/sluice/internal/pgwire"
)

// interleave puts the rows of RETURNING in the order in which their inputs were dealt out.
type interleave struct {
	parts *partSet
	// byShard holds each shard's part and its unread messages.
	byShard map[int]*cursor
	// leftover is the part to drain once the owners are used up.
	leftover int
	out      []byte
	values   [][]byte
}

type cursor struct {
	part   int
	unread []byte
	ended  bool
	// turns counts the shard's inputs that have been passed.
	turns int
}

func newInterleave(p *partSet) *interleave {
	s := &interleave{parts: p, byShard: make(map[int]*cursor, p.to-p.from), leftover: p.from}
	for i := p.from; i < p.to; i++ {
		s.byShard[p.run.parts[i].Shard] = &cursor{part: i}
	}
	return s
}

func (s *interleave) Next() ([]byte, error) {
	p := s.parts
	for s.out = s.out[:0]; len(s.out) < chunkSize && s.leftover < p.to; {
		shard := p.run.parts[s.leftover].Shard
		if len(p.owners) > 0 {
			shard = p.owners[0]
		}
		c := s.byShard[shard]
		m, err := s.peek(c)
		if err != nil {
			return nil, err
		}
		if p.numbered && m != nil && m.Type() == dataRow {
			s.takeNumbered(c, m)
		} else {
			s.out, c.unread = append(s.out, m...), c.unread[len(m):]
		}
		switch {
		case len(p.owners) > 0 && (m == nil || m.Type() == dataRow):
			if p.owners = p.owners[1:]; len(p.owners) == 0 {
				if p.owners, err = p.laterOwners.next(); err != nil {
					return nil, err
				}
			}
		case m == nil:
			s.leftover++
		}
	}
	return nonEmpty(s.out), nil
}

// takeNumbered gives a row without its number, unless it belongs to a later input of its shard.
func (s *interleave) takeNumbered(c *cursor, row pgwire.Message) {
	s.values, _, _ = pgwire.CutValues(s.values[:0], row.Body())
	last := len(s.values) - 1
	number, _ := strconv.Atoi(string(s.values[last]))
	if c.turns++; number > c.turns && len(s.parts.owners) > 0 {
		return
	}
	s.out, c.unread = pgwire.AppendRow(s.out, s.values[:last]...), c.unread[len(row):]
}

func (s *interleave) peek(c *cursor) (m pgwire.Message, err error) {
	if len(c.unread) == 0 && !c.ended {
		c.unread, err = s.parts.read(c.part)
		c.ended = c.unread == nil
	}
	m, _ = pgwire.Cut(c.unread)
	return m, err
}
