package bounds

import (
	"fmt"

	"github.com/sluicedb/sluice/internal/wal"
)

// An outdated file could bring back the pages that a truncation has removed, and those have no bounds.
// So each relation's last truncation is kept, in a table with one word: the record's end, at the first block that went.

// shorteningOf returns the key of that table. A map has none of its own.
func shorteningOf(f File) File {
	return File{kind: visibilityMap, database: f.database, relation: f.relation}
}

// noteShortening takes a record that PostgreSQL has applied, or holds the relation's strongest lock for.
func (s *Set) noteShortening(r *wal.Record) {
	name, kept, isTruncation := r.Truncation()
	if key, ok := keyOf(name); isTruncation && ok {
		s.forgetAsides(key)
		s.put(s.table(shorteningOf(key)), int(kept), uint64(boundAt(r.End, written)))
	}
}

// forgetAsides forgets what is kept of a relation beside its own table.
func (s *Set) forgetAsides(f File) {
	for _, key := range [...]File{shorteningOf(f), drawsOf(f)} {
		if t := s.tables[key]; t != nil {
			s.truncate(t, 0)
		}
	}
}

// judgeRemoved takes a page without a bound. Only a truncation that has ended by a position counts.
func (s *Set) judgeRemoved(f File, page int, content Page, by wal.LSN) *Loss {
	t := s.tables[shorteningOf(f)]
	if t == nil || t.reach == 0 || f.Block(page) < t.reach-1 {
		return nil
	}
	at := t.bound(t.reach - 1).position()
	if at > by || !content.HasPosition() || content.Position() >= at || !content.IsReadable(f.Block(page), s.HasChecksums) {
		return nil
	}
	return &Loss{File: f, Page: page, how: fmt.Sprintf("is from %s and was removed at %s", content.Position(), at)}
}
