package bounds

import (
	"math/bits"

	"github.com/sluicedb/sluice/internal/wal"
)

// The commit log, the multixacts' two and that of subtransactions' parents have neither checksums nor positions. But an entry
// there is set once, so a zeroed or outdated page lacks one. A log's table has, for each page, a word with the end
// of the last record that concerned it, its seal, and then a bit for each entry that must be set.

// pageWords come before a page's bits.
const pageWords = 2

// stride returns how many words a page takes.
func (k kind) stride() int { return pageWords + int(k.entries()+63)/64 }

// locate returns the file of a log's page, and the index of the page's first word.
func (k kind) locate(page uint32) (_ File, first int) {
	return File{kind: k, segment: page / logPages}, int(page%logPages) * k.stride()
}

type multiXact struct {
	id, offset uint32
	// members have the transaction below the status.
	members []uint64
}

func createdBy(r *wal.Record) (m multiXact, ok bool) {
	const create, memberSize = 0x20, 8
	if r.Manager != wal.MultiXactManager || r.Info != create {
		return m, false
	}
	w := wal.Words(r.Data)
	m.id, m.offset = w.Next(), w.Next()
	count := int(w.Next())
	if m.offset == 0 || count > len(w)/memberSize {
		return m, false
	}
	m.members = make([]uint64, count)
	for i := range m.members {
		m.members[i] = uint64(w.Next()) | uint64(w.Next())<<32
	}
	return m, true
}

func (m multiXact) eachEntry(visit func(k kind, entry uint32, value uint64)) {
	visit(multiOffsets, m.id, uint64(m.offset))
	for i, member := range m.members {
		visit(multiMembers, m.offset+uint32(i), member)
	}
}

// require takes an entry that is set by the time of a record.
func (s *Set) require(k kind, entry uint32, r *wal.Record) {
	file, first := k.locate(entry / k.entries())
	t, bit := s.table(file), int(entry%k.entries())
	s.put(t, first, max(t.word(first), uint64(r.End)))
	s.put(t, first+pageWords+bit/64, t.word(first+pageWords+bit/64)|1<<(bit%64))
}

func (s *Set) waive(k kind, entry uint32) {
	file, first := k.locate(entry / k.entries())
	if t, bit := s.tables[file], int(entry%k.entries()); t != nil {
		s.put(t, first+pageWords+bit/64, t.word(first+pageWords+bit/64)&^(1<<(bit%64)))
		if k != commitLog && bit < sealedEntries(t.word(first+1)) {
			s.put(t, first+1, 0)
		}
	}
}

func (s *Set) noteEntries(r *wal.Record, replayed bool) {
	require := func(k kind, entry uint32) { s.require(k, entry, r) }
	if m, ok := s.creating[r.Xid]; ok {
		m.eachEntry(func(k kind, entry uint32, value uint64) {
			require(k, entry)
			s.countValue(k, entry, value, true)
		})
		delete(s.creating, r.Xid)
	}
	if m, ok := createdBy(r); ok && r.Xid != 0 { // vacuum's are left to Learn
		s.creating[r.Xid] = m
	} else if r.Commits() {
		e := r.Ending(s.Version)
		e.EachXid(func(xid uint32) { require(commitLog, xid) })
		e.EachXid(s.foreseen.Remove)
		if !replayed {
			s.ending.Add(e.Xid)
			e.EachChild(s.endingChildren.Add)
		}
	} else if running, ok := r.Running(); ok {
		s.land(running)
	}
	if !replayed {
		s.noteChildren(r)
	}
}

// noteChildren takes a primary's own record, since replay leaves out most subtransactions' parents.
func (s *Set) noteChildren(r *wal.Record) {
	const assignment = 0x50
	require := func(xid uint32) { s.require(parentLog, xid, r) }
	switch {
	case r.Xid != 0 && (r.Manager == wal.HeapManager || fills(r)):
		s.writing.Add(r.Xid)
	case r.Commits():
		r.Ending(s.Version).EachChild(require)
		fallthrough
	case r.Aborts():
		r.Ending(s.Version).EachXid(s.writing.Remove)
	case r.Manager == wal.TransactionManager && r.Info == assignment: // which comes after each 64
		w := wal.Words(r.Data)
		for w.Skip(2); len(w) > 0; {
			require(w.Next())
		}
	}
}

func (s *Set) foreseeEntries(r *wal.Record) {
	if m, ok := createdBy(r); ok {
		m.eachEntry(func(k kind, entry uint32, value uint64) {
			s.waive(k, entry)
			s.countValue(k, entry, value, false)
		})
	} else if r.Commits() {
		r.Ending(s.Version).EachXid(func(xid uint32) {
			s.waive(commitLog, xid)
			s.foreseen.Add(xid)
		})
	}
}

// noteZeroing takes the record that begins a log's page. That page's entries had other owners before their numbers wrapped around.
func (s *Set) noteZeroing(r *wal.Record) {
	const zeroPage, zeroMembersPage = 0x00, 0x10
	var k kind
	switch {
	case r.Manager == wal.CommitLogManager && r.Info == zeroPage:
		k = commitLog
	case r.Manager == wal.MultiXactManager && r.Info == zeroPage:
		k = multiOffsets
	case r.Manager == wal.MultiXactManager && r.Info == zeroMembersPage:
		k = multiMembers
	default:
		return
	}
	page := new(wal.Words(r.Data)).Next()
	if len(r.Data) >= 8 { // since 17
		page = uint32(order.Uint64(r.Data))
	}
	s.zero(k, page, r.End)
	if k == commitLog {
		file, first := k.locate(page)
		s.put(s.table(file), first+1, hasAllCommits)
		// The parents' pages begin without a record.
		parentPages := commitLog.entries() / parentLog.entries()
		for i := range parentPages {
			s.zero(parentLog, page*parentPages+i, r.End)
		}
	}
}

func (s *Set) zero(k kind, page uint32, at wal.LSN) {
	file, first := k.locate(page)
	t := s.table(file)
	s.put(t, first, uint64(at))
	s.forgetRecent(t, int(page%logPages))
	for i := 1; i < k.stride(); i++ {
		s.put(t, first+i, 0)
	}
}

// Abandon forgets the logs' pages that rest on records after a position, which replay will never meet.
func (s *Set) Abandon(after wal.LSN) {
	s.setAside = nil
	for file, t := range s.tables {
		for page := 0; file.kind.isLog() && page < logPages; page++ {
			if wal.LSN(t.word(page*file.kind.stride())) > after {
				s.zero(file.kind, file.segment*logPages+uint32(page), after)
			}
		}
	}
}

// present returns a bit for each of 64 entries of a page that is set.
func (k kind) present(page []byte, word int) (set uint64) {
	if k == commitLog {
		for i, statuses := range page[word*16 : word*16+16] {
			const lowBits = 0x55
			committed := uint64(statuses &^ (statuses >> 1) & lowBits)
			committed = (committed | committed>>1) & 0x33
			set |= (committed | committed>>2) & 0x0f << (4 * i)
		}
		return set
	}
	for entry := word * 64; entry < min(word*64+64, int(k.entries())); entry++ {
		at := entry * 4
		if k == multiMembers { // which come in fours, after four bytes of flags
			at += entry/4*4 + 4
		}
		if order.Uint32(page[at:]) != 0 {
			set |= 1 << (entry % 64)
		}
	}
	return set
}

// entry returns the number of the entry that has the lowest bit in one of a page's masks.
func (f File) entry(page, word int, mask uint64) uint32 {
	return (f.segment*logPages+uint32(page))*f.kind.entries() + uint32(word*64+bits.TrailingZeros64(mask))
}

// lastChange returns the end of the last record that concerned a log's page.
func (s *Set) lastChange(f File, page int) wal.LSN {
	return wal.LSN(s.tables[f].word(page * f.kind.stride()))
}

func (s *Set) judgeEntries(f File, page int, content []byte, redo wal.LSN) (loss *Loss) {
	t, first, changed := s.tables[f], page*f.kind.stride()+pageWords, s.lastChange(f, page)
	if !s.fitsSeal(f, page, content) || !t.fitsRecent(f.kind, page, content) {
		return &Loss{File: f, Page: page, RestsOn: changed, how: "has a wrong entry"}
	}
	// A checkpoint waits for the commits that were logged before it.
	mayBeEnding := f.kind == commitLog && changed > redo
	for word := range f.kind.stride() - pageWords {
		required := t.word(first + word)
		missing := required
		if xids := f.entry(page, word, 1) / 64; f.kind == parentLog {
			required |= s.writing[xids] & s.children[xids]
			missing |= s.writing[xids] &^ s.parents[xids]
		}
		if missing == 0 {
			continue
		}
		for missing &^= f.kind.present(content, word); missing != 0; missing &= missing - 1 {
			if loss == nil {
				loss = &Loss{File: f, Page: page, RestsOn: changed, how: "lacks an entry"}
			}
			xid := f.entry(page, word, missing)
			isEnding, mayBeParent := mayBeEnding && (s.ending.Has(xid) || s.endingChildren.Has(xid)), required&missing&-missing == 0
			if loss.Doubtful = isEnding || mayBeParent; !loss.Doubtful {
				return loss
			}
		}
	}
	return loss
}

// learnEntries leaves out those that were given out after the checkpoint, since a promotion clears them with no record.
func (s *Set) learnEntries(f File, page int, content []byte, c Checkpoint) {
	next := [...]uint32{commitLog: c.NextXid, multiOffsets: c.NextMultiXact, multiMembers: c.NextMember}[f.kind]
	t, first := s.table(f), page*f.kind.stride()+pageWords
	for word := range f.kind.stride() - pageWords {
		known := t.word(first + word)
		for found := f.kind.present(content, word) &^ known; found != 0; found &= found - 1 {
			if int32(f.entry(page, word, found)-next) < 0 {
				known |= found & -found
			}
		}
		s.put(t, first+word, known)
	}
	s.seal(f, page, content, next)
}
