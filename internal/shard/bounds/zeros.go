package bounds

import "github.com/sluicedb/sluice/internal/wal"

// A page without a bound may rightly be zeros. This file has the two cases in which something else than the WAL can tell.

// IsZeros reports whether PostgreSQL takes the page for one that has never held anything.
func (p Page) IsZeros() bool { return len(p) == PageSize && p.isNew() }

// noteCreation takes a primary's own record. The main fork of an unlogged relation has none.
func (s *Set) noteCreation(r *wal.Record) {
	const forkAt, dataFork = 12, 0
	name, isCreation := r.Creation()
	if key, ok := keyOf(name); isCreation && ok && dataByte(r, forkAt)|dataByte(r, forkAt+3) == dataFork {
		s.table(key).unbuilt = true
	}
}

// IsUnbuilt reports whether a file is of a relation that this primary has made, and whose first pages may not be logged yet.
// GIN, GiST and SP-GiST indexes are built in the buffers and on the disk, and logged only at the end, without the pages that are zeros.
func (s *Set) IsUnbuilt(f File) bool {
	t := s.tables[relationOf(f)]
	return f.kind == relationData && t != nil && t.unbuilt
}

// JudgeUnlogged takes a page of zeros, and another page of its relation.
func (s *Set) JudgeUnlogged(f File, page int, other Page) *Loss {
	if !s.IsUnbuilt(f) || !other.isOfDenseIndex() {
		return nil
	}
	return &Loss{File: f, Page: page, how: "is zeros in an index that is being built"}
}

// isOfDenseIndex tells the pages of GIN and GiST indexes, whose builds fill each page that they add. SP-GiST's may leave one as it is.
// Those of other kinds end in an id from 0xF091 on, or have a larger special space. A GIN page ends in its flags.
func (p Page) isOfDenseIndex() bool {
	const ginSpecial, ginFlags, gistSpecial, gistID = 8, 0xFF, 16, 0xFF81
	special, last := PageSize-p.field(specialAt), p.field(PageSize-2)
	isSequence := order.Uint32(p[PageSize-8:]) == 0x1717
	return special == ginSpecial && last <= ginFlags && !isSequence || special == gistSpecial && last == gistID
}

// LacksBound reports whether a relation's page has none. Another member's page can show that it has been written, if
// that member has applied the log up to since: any truncation that this Set has missed has then taken that page away too.
func (s *Set) LacksBound(f File, page int) (since wal.LSN, lacks bool) {
	t := s.tables[relationOf(f)]
	if since = s.began; t != nil {
		since = max(since, t.cut)
	}
	return since, f.kind == relationData && t.bound(f.Block(page))&grades == 0
}

// LearnFromOther takes the position of such a member's page. One from before the checkpoint must be on this disk too.
func (s *Set) LearnFromOther(f File, page int, at, since, redo wal.LSN) {
	// Tidy may have forgotten a cut meanwhile, but has then moved the beginning.
	if now, lacks := s.LacksBound(f, page); lacks && now == since && at <= min(since, redo) {
		s.put(s.table(relationOf(f)), f.Block(page), uint64(boundAt(at, written)))
	}
}
