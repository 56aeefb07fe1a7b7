package bounds

import "github.com/sluicedb/sluice/internal/wal"

// This file says what each record does to the pages of relations.

// The Info of the heap's records has the operation in these bits.
const heapOperation = 0x70

const (
	// These are the HeapManager's.
	heapInsert, heapDelete, heapUpdate, heapHotUpdate, heapLock = 0x00, 0x10, 0x20, 0x40, 0x60
	// These are the Heap2Manager's.
	heapVacuum, heapVacuumSince17, heapVisible, heapMultiInsert, heapLockUpdated = 0x20, 0x30, 0x40, 0x50, 0x60
	// These are the BTreeManager's. PostgreSQL takes no page that it has used before without logging reusesPage.
	splitsLeft, splitsRight, unlinksPage, unlinksWithMeta, makesRoot, reusesPage = 0x30, 0x40, 0x80, 0x90, 0xA0, 0xD0
)

func isHeap(r *wal.Record, operation uint8) bool {
	return r.Manager == wal.HeapManager && r.Info&heapOperation == operation
}

func isHeap2(r *wal.Record, operation uint8) bool {
	return r.Manager == wal.Heap2Manager && r.Info&heapOperation == operation
}

func updates(r *wal.Record) bool { return isHeap(r, heapUpdate) || isHeap(r, heapHotUpdate) }

// fills reports whether a record leaves each of its pages with a row's version.
func fills(r *wal.Record) bool {
	return isHeap(r, heapInsert) || isHeap(r, heapDelete) || updates(r) || isHeap2(r, heapMultiInsert)
}

// vacuums reports whether a record may free line pointers.
func (s *Set) vacuums(r *wal.Record) bool {
	return isHeap2(r, heapVacuum) || isHeap2(r, heapVacuumSince17) && s.Version >= 17
}

func unlinks(r *wal.Record, b *wal.Block) bool {
	return r.Manager == wal.BTreeManager && (r.Info == unlinksPage || r.Info == unlinksWithMeta) && b.Anew
}

// gradeOf returns how surely a page takes its record's position, or zero if the record may leave it as it is.
func gradeOf(r *wal.Record, b *wal.Block) bound {
	const image, gistDeletesPage = 0xB0, 0x60
	switch r.Manager {
	case wal.HeapManager, wal.Heap2Manager, wal.SequenceManager:
		return exact
	case wal.BTreeManager, wal.GiSTManager:
		if unlinks(r, b) || r.Manager == wal.GiSTManager && r.Info == gistDeletesPage {
			return reusable
		}
		return exact
	case wal.HashManager, wal.GINManager, wal.SPGiSTManager, wal.BRINManager, wal.GenericManager:
		if !isOnlyLocked(r, b) {
			return reusable
		}
	case wal.LogManager: // whose image for a hint may leave the position as it is
		if r.Info == image && setsUp(b) {
			return imaged
		}
	default:
		if setsUp(b) {
			return written
		}
	}
	return 0
}

// isOnlyLocked tells the pages that vacuum's records of a hash index may name only to have replay lock them.
func isOnlyLocked(r *wal.Record, b *wal.Block) bool {
	const move, squeeze, remove, bucket, target = 0x70, 0x80, 0x90, 0, 1
	if r.Manager != wal.HashManager || r.Info != move && r.Info != squeeze && r.Info != remove {
		return false
	}
	movesNothing := r.Info == squeeze && dataByte(r, 8)|dataByte(r, 9) == 0
	return b.ID == bucket || b.ID == target && movesNothing
}

// setsUp reports whether a page is surely not zeros after its record.
func setsUp(b *wal.Block) bool {
	const compressedZeros = 256 // pglz takes the most, about 100 bytes
	switch {
	case !b.Restored:
		return b.Anew
	case b.Holed:
		return true
	case b.ImageSize == PageSize:
		return b.Image != nil && !Page(b.Image).isNew()
	}
	return b.ImageSize > compressedZeros
}

func dataByte(r *wal.Record, at int) byte {
	if at < len(r.Data) {
		return r.Data[at]
	}
	return 0
}

// clearedBy returns the bits of the visibility map that a record says it has cleared for a page.
func clearedBy(r *wal.Record, b *wal.Block) bound {
	const old, later, updated = 1, 2, 1
	at, mask, cleared := 7, byte(old), hidden|thawed
	switch {
	case isHeap(r, heapInsert):
		at = 2
	case isHeap2(r, heapMultiInsert):
		at = 0
	case isHeap(r, heapLock), isHeap2(r, heapLockUpdated):
		cleared = thawed
	case updates(r):
		if movesRow := len(r.Blocks) > 1 && r.Blocks[1].ID == updated; movesRow && b.ID != updated {
			mask = later
		}
	case !isHeap(r, heapDelete):
		return 0
	}
	if dataByte(r, at)&mask == 0 {
		return 0
	}
	return cleared
}

// Note takes the next record that PostgreSQL has replayed, or else written.
func (s *Set) Note(r *wal.Record, replayed bool) {
	s.recall(r)
	s.Unfinished.note(r, s.Version)
	if s.noteRemovals(r); !replayed {
		s.noteCreation(r)
	}
	s.noteShortening(r)
	s.noteEntries(r, replayed)
	for i := range r.Blocks {
		b := &r.Blocks[i]
		if key, ok := keyOf(b.Relation); ok && b.Fork == 0 {
			t, block := s.table(key), int(b.Number)
			after := s.after(r, b, t.bound(block))
			s.put(t, block, uint64(after))
			s.noteLength(r, t, block+1, gradeOf(r, b), replayed)
		}
	}
	s.noteBuilt(r)
	// A database's copy has unused pages that no record unlinks.
	if r.Manager == wal.BTreeManager && r.Info == reusesPage && len(r.Data) >= 16 {
		key, ok := keyOf(wal.RelationAt(r.Data))
		if t, block := s.tables[key], int(order.Uint32(r.Data[12:])); ok && t.bound(block) != 0 {
			s.put(t, block, uint64(boundAt(t.bound(block).position(), written)))
		}
	}
}

// recall brings back the flags that were set aside, once all records that could have set them since the checkpoint have been met, and have not.
func (s *Set) recall(r *wal.Record) {
	if len(s.setAside) == 0 {
		return
	}
	for i := range r.Blocks {
		b := &r.Blocks[i]
		key, _ := keyOf(b.Relation)
		if at := (place{key, int(b.Number)}); b.Fork == 0 && s.setAside[at] != 0 {
			s.setAside[at] &^= clearedBy(r, b)
		}
	}
	if r.End < s.loaded {
		return
	}
	for at, cleared := range s.setAside {
		t := s.table(at.file)
		s.put(t, at.number, uint64(t.bound(at.number)|cleared))
	}
	s.setAside = nil
}

func (s *Set) noteLength(r *wal.Record, t *table, pages int, grade bound, replayed bool) {
	switch {
	case grade == 0 || pages > t.reach:
	case grade.isBuffered() || replayed:
		t.markBuilt()
		s.lengthen(t, pages)
	case r.Xid != 0 && pages > t.length:
		if s.building[r.Xid] == nil {
			s.building[r.Xid] = map[File]int{}
		}
		s.building[r.Xid][t.file] = max(s.building[r.Xid][t.file], pages)
	}
}

// noteBuilt takes the end of a transaction. Unless that has failed, it has written all the pages that it has logged.
func (s *Set) noteBuilt(r *wal.Record) {
	s.eachEnded(r, len(s.building), func(xid uint32) {
		for key, pages := range s.building[xid] {
			t := s.tables[key]
			if t == nil {
				continue
			}
			if t.markBuilt(); !r.Aborts() {
				s.lengthen(t, min(pages, t.reach))
			}
		}
		delete(s.building, xid)
	})
}

// eachEnded visits the transactions that a record prepares or ends, unless none is awaited.
func (s *Set) eachEnded(r *wal.Record, awaited int, visit func(xid uint32)) {
	switch {
	case awaited == 0:
	case r.Prepares():
		wal.EachPrepared(r.Data, visit)
	case r.Commits() || r.Aborts():
		r.Ending(s.Version).EachXid(visit)
	}
}

// after returns the bound with which a record leaves a page.
func (s *Set) after(r *wal.Record, b *wal.Block, before bound) bound {
	grade, kept := gradeOf(r, b), before&flags&^seen
	switch {
	case grade == 0:
		return before
	case isHeap2(r, heapVisible):
		// Vacuum writes the page, and so its new position, only if it has had to set the flag there.
		const allVisible = 1
		if setsFlag := before&unmarked != 0 && dataByte(r, 4)&allVisible != 0; !setsFlag || !s.DatesVisible {
			return before &^ (hidden | thawed | unmarked)
		}
		kept &= inUse
	case fills(r):
		kept |= inUse | unmarked
	case s.vacuums(r):
		kept &^= inUse
	case grade != exact:
		kept = 0
	case r.Manager == wal.BTreeManager:
		kept = inUse
	}
	return boundAt(r.End, grade) | kept | clearedBy(r, b)
}

// noteRemovals forgets the pages that a record takes away.
func (s *Set) noteRemovals(r *wal.Record) {
	cut := func(name wal.Relation, kept uint32) {
		if key, ok := keyOf(name); ok {
			s.cut(key, int(kept), r.Start)
		}
	}
	if name, ok := r.Creation(); ok { // its number may have been another's
		cut(name, 0)
	} else if name, kept, ok := r.Truncation(); ok {
		cut(name, kept)
	} else if r.Commits() || r.Aborts() {
		r.Ending(s.Version).EachDropped(func(name wal.Relation) {
			if key, ok := keyOf(name); ok {
				s.drop(key, r.Start)
			}
		})
	} else if r.Manager == wal.DatabaseManager { // which makes or removes files without naming them
		database := new(wal.Words(r.Data)).Next()
		for key := range s.tables {
			if key.kind == relationData && key.database == database {
				s.drop(key, r.Start)
			}
		}
	}
	s.noteZeroing(r)
	s.noteTrim(r)
}

// Foresee takes a record that is still to be noted, at a start or since a page has failed its bound. After a crash the files
// may be ahead of replay, and replay is always a little ahead of the Set. So it drops what the record may have undone already,
// what replay has yet to do again, and the bound of the suspected page if there is one and the record replaces it.
func (s *Set) Foresee(r *wal.Record, suspected *Loss) {
	s.recall(r)
	s.noteRemovals(r)
	s.foreseeEntries(r)
	for i := range r.Blocks {
		b := &r.Blocks[i]
		key, ok := keyOf(b.Relation)
		t, block := s.tables[key], int(b.Number)
		if !ok || b.Fork != 0 || t == nil {
			continue
		}
		if gradeOf(r, b) == imaged {
			s.foreseeBuild(t)
		}
		if (b.Restored || b.Anew) && suspected.is(b) {
			s.put(t, block, 0)
		} else if isHeap2(r, heapVisible) {
			s.put(t, block, uint64(t.bound(block)&^(hidden|thawed)))
		}
	}
}

// foreseeBuild keeps a relation's length to the pages that went through the buffers. A build syncs the others only at its end.
func (s *Set) foreseeBuild(t *table) {
	before := t.length
	for t.length > 0 && !t.bound(t.length-1).isBuffered() {
		t.length--
	}
	if t.length != before {
		s.noteResized(t.file, keepsAll)
	}
}

// allocates reports whether a record takes a page for a B-tree as unused. Page 0 is set up anew with every change.
func allocates(r *wal.Record, b *wal.Block) bool {
	return r.Manager == wal.BTreeManager && (r.Info == splitsLeft || r.Info == splitsRight || r.Info == makesRoot) && b.Anew && b.Number != 0
}

// JudgeRecord returns a page that a primary's next record shows to have been lost: one that it takes for
// emptier or older than earlier records have left it. That is all the protection there is where reads cannot be judged.
func (s *Set) JudgeRecord(r *wal.Record) *Loss {
	lost := func(name wal.Relation, block uint32) *Loss {
		file, page := FileOf(name, block)
		return &Loss{File: file, Page: page, how: "was lost, as its write at " + r.Start.String() + " shows"}
	}
	// Vacuum cuts off only pages without line pointers. TRUNCATE may empty a new table in place.
	if name, kept, ok := r.Truncation(); ok && kept > 0 {
		key, ok := keyOf(name)
		for t, block := s.tables[key], int(kept); ok && t != nil && block < t.reach; block++ {
			if t.bound(block)&inUse != 0 {
				return lost(name, uint32(block))
			}
		}
	}
	for i := range r.Blocks {
		b := &r.Blocks[i]
		key, ok := keyOf(b.Relation)
		if !ok || b.Fork != 0 || !b.Anew && !b.Restored {
			continue
		}
		known := s.tables[key].bound(int(b.Number))
		refills := b.Anew && fills(r) && known&inUse != 0
		reallocates := allocates(r, b) && (known&inUse != 0 || known&grades == imaged)
		if refills || reallocates || showsOlderImage(r, b, known) {
			return lost(b.Relation, b.Number)
		}
	}
	return s.judgeLinks(r)
}

// showsOlderImage keeps to tables, sequences and B-trees. Other indexes log images of copies, with other pages' positions.
func showsOlderImage(r *wal.Record, b *wal.Block, known bound) bool {
	const imageForHint = 0xA0
	isOwnImage := gradeOf(r, b) == exact && r.Manager != wal.GiSTManager || r.Manager == wal.LogManager && r.Info == imageForHint
	if !isOwnImage || b.Anew || len(b.Image) < headerSize || known&grades != exact {
		return false
	}
	return Page(b.Image).HasPosition() && Page(b.Image).Position() < known.position()
}
