package bounds

import "github.com/sluicedb/sluice/internal/wal"

// Notes are what release 0.3.0 stored in place of a Set, as gobs.
type Notes struct {
	At     wal.Position
	Writes struct {
		Relations  map[wal.Relation]*struct{ Chunks []notedChunk }
		Redo       wal.LSN
		Unfinished Unfinished
	}
}

// notedChunk has a bit for each of 64 pages in its masks.
type notedChunk struct {
	Settled struct{ Written uint64 }
	// Fresh pages had changed since the last checkpoint.
	Filled, Fresh uint64
	// Changed has a position within the last record of each Exact page.
	Changed *[64]wal.LSN
	Exact   uint64
}

// Set returns what the notes say. It needs a RollBack, as a loaded one does.
func (n *Notes) Set(server Server) *Set {
	s := New(server, 0)
	s.Unfinished = n.Writes.Unfinished
	for name, relation := range n.Writes.Relations {
		key, ok := keyOf(name)
		for number := 0; ok && number < len(relation.Chunks); number++ {
			for page := range 64 {
				s.put(s.table(key), number*64+page, uint64(relation.Chunks[number].bound(page, n.Writes.Redo)))
			}
		}
	}
	for _, t := range s.tables {
		t.length = t.reach
	}
	return s
}

func (c *notedChunk) bound(page int, redo wal.LSN) (b bound) {
	bit := uint64(1) << page
	switch {
	case c.Exact&bit != 0 && c.Changed != nil:
		b = boundAt(c.Changed[page]+7, reusable)
	case c.Settled.Written&^c.Fresh&bit != 0:
		b = boundAt(redo, written)
	}
	if b != 0 && c.Filled&bit != 0 {
		b |= inUse
	}
	return b
}
