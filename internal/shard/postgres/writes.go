package postgres

import (
	"encoding/binary"
	"fmt"
	"math/bits"
	"slices"
	"strconv"
	"strings"

	"github.com/sluicedb/sluice/internal/wal"
)

// The WAL names every page that is written, so it tells what the files must hold although nobody has read them.
// Once a checkpoint has passed a record, its pages are on the disk. And a record that takes a page for emptier
// or older than earlier ones have left it was made from a damaged page. This file does no I/O; tracker.go does.

const (
	defaultSpace, globalSpace = 1663, 1664
	fileChunks                = 1 << 30 / pageSize / chunkPages
	// detailedChunks keep each page's position after a checkpoint, in 16 MB. Before it, the WAL's size limits them.
	detailedChunks = 32 << 10
)

// place is a chunk of a relation's pages.
type place struct {
	wal.Relation
	index int
}

// placeOf takes a page of a file.
func placeOf(name string, page int) place {
	at := place{wal.Relation{Space: globalSpace}, (firstBlock(name) + page) / chunkPages}
	parts := strings.Split(name, "/")
	if len(parts) == 3 {
		database, _ := strconv.ParseUint(parts[1], 10, 32)
		at.Space, at.Database = defaultSpace, uint32(database)
	}
	first, _, _ := strings.Cut(parts[len(parts)-1], ".")
	number, _ := strconv.ParseUint(first, 10, 32)
	at.Number = uint32(number)
	return at
}

// file returns the one that holds the chunk, and the chunk's first page in that.
func (p place) file() (name string, page int) {
	if name = fmt.Sprint("base/", p.Database, "/", p.Number); p.Space == globalSpace {
		name = fmt.Sprint("global/", p.Number)
	}
	if p.index >= fileChunks {
		name += fmt.Sprint(".", p.index/fileChunks)
	}
	return name, p.index % fileChunks * chunkPages
}

// chunkWrites has a bit for each page in its masks.
type chunkWrites struct {
	// Settled is on the disk.
	Settled sight
	// Filled pages have a line pointer that only vacuum frees. Fresh ones have changed since the last checkpoint.
	Filled, Fresh uint64
	// Linked pages, if they are a B-tree's, are in use.
	Linked uint64
	// Changed, if not nil, has a position within each page's last record. An Exact page's own position is at least that.
	Changed *[chunkPages]wal.LSN
	Exact   uint64
	// vacuumed is where line pointers were last freed.
	vacuumed wal.LSN
}

type relationWrites struct {
	Chunks []chunkWrites
	// cut is where the relation was last made or truncated.
	cut wal.LSN
}

func (r *relationWrites) chunk(index int) *chunkWrites {
	if missing := index + 1 - len(r.Chunks); missing > 0 {
		r.Chunks = append(r.Chunks, make([]chunkWrites, missing)...)
	}
	return &r.Chunks[index]
}

// writes is what an unbroken stretch of the WAL says of the relations' pages.
type writes struct {
	Relations map[wal.Relation]*relationWrites
	// Redo is the position before which all is settled.
	Redo       wal.LSN
	Unfinished unfinished
}

func (w *writes) relation(name wal.Relation) *relationWrites {
	r := w.Relations[name]
	if r == nil {
		r = new(relationWrites)
		w.Relations[name] = r
	}
	return r
}

// effect is what a record does to its pages.
type effect int

const (
	// touches is all that is known of the other kinds of index, which may name a page and leave it as it is.
	touches effect = iota
	// hints may leave the page's position as it is.
	hints
	changes
	fills
	vacuums
)

// PostgreSQL's numbers for its resource managers.
const logManager, storageManager, databaseManager, heap2Manager, heapManager, btreeManager, sequenceManager = 0, 2, 4, 9, 10, 11, 15

func effectOf(r *wal.Record, version int) effect {
	const operation, imageForHint = 0x70, 0xA0
	const insert, remove, update, hotUpdate = 0x00, 0x10, 0x20, 0x40
	const vacuum, vacuumSince17, visible, multiInsert = 0x20, 0x30, 0x40, 0x50
	heap, heap2 := r.Manager == heapManager, r.Manager == heap2Manager
	switch op := r.Info & operation; {
	case heap && (op == insert || op == remove || op == update || op == hotUpdate), heap2 && op == multiInsert:
		return fills
	case heap2 && (op == vacuum || op == vacuumSince17 && version >= 17):
		return vacuums
	case heap2 && op == visible, r.Manager == logManager && r.Info == imageForHint:
		return hints
	case heap, heap2, r.Manager == btreeManager, r.Manager == sequenceManager:
		return changes
	}
	return touches
}

// createsFile is a record of the storageManager.
const createsFile = 0x10

// truncation returns how many pages a record leaves in a relation, if it makes or truncates one.
func truncation(r *wal.Record) (name wal.Relation, pages uint32, ok bool) {
	const truncate, ofData = 0x20, 1
	order := binary.NativeEndian
	switch {
	case r.Manager != storageManager:
	case r.Info == createsFile && len(r.Data) >= 16:
		return wal.RelationAt(r.Data), 0, order.Uint32(r.Data[12:]) == 0
	case r.Info == truncate && len(r.Data) >= 20:
		return wal.RelationAt(r.Data[4:]), order.Uint32(r.Data), order.Uint32(r.Data[16:])&ofData != 0
	}
	return name, 0, false
}

// These are records of the btreeManager. PostgreSQL takes no page that it has used before without logging reusesPage.
const splitsLeft, splitsRight, unlinksPage, unlinksWithMeta, makesRoot, reusesPage = 0x30, 0x40, 0x80, 0x90, 0xA0, 0xD0

// allocates reports whether a record takes a page for a B-tree as unused. Page 0 is set up anew with every change.
func allocates(r *wal.Record, b *wal.Block) bool {
	return r.Manager == btreeManager && (r.Info == splitsLeft || r.Info == splitsRight || r.Info == makesRoot) && b.Anew && b.Number != 0
}

func unlinks(r *wal.Record, b *wal.Block) bool {
	return r.Manager == btreeManager && (r.Info == unlinksPage || r.Info == unlinksWithMeta) && b.Anew
}

// note takes the next record, of the given major version of PostgreSQL.
func (w *writes) note(r *wal.Record, version int) {
	w.Unfinished.note(r, version)
	if name, pages, ok := truncation(r); ok {
		w.relation(name).truncate(int(pages), r.Start)
	}
	if r.Manager == databaseManager { // it makes or removes files without naming them
		for _, relation := range w.Relations {
			relation.truncate(0, r.Start)
		}
	}
	// A database's copy has unused pages that no record unlinks.
	if r.Manager == btreeManager && r.Info == reusesPage && len(r.Data) >= 16 {
		block := binary.NativeEndian.Uint32(r.Data[12:])
		w.relation(wal.RelationAt(r.Data)).chunk(int(block / chunkPages)).Linked &^= 1 << (block % chunkPages)
	}
	effect := effectOf(r, version)
	for i := range r.Blocks {
		b := &r.Blocks[i]
		if b.Fork != 0 || b.Space != defaultSpace && b.Space != globalSpace || effect == hints || effect == touches && !setsUp(b) {
			continue
		}
		c, page := w.relation(b.Relation).chunk(int(b.Number/chunkPages)), b.Number%chunkPages
		if c.Changed == nil {
			c.Changed = new([chunkPages]wal.LSN)
		}
		bit := uint64(1) << page
		c.Changed[page], c.Fresh, c.Exact = r.Start+1, c.Fresh|bit, c.Exact|bit
		if unlinks(r, b) {
			c.Linked &^= bit
		} else if r.Manager == btreeManager || r.Manager == logManager { // which logs an index's build
			c.Linked |= bit
		}
		switch effect {
		case fills:
			c.Filled |= bit
		case vacuums:
			c.Filled, c.vacuumed = c.Filled&^bit, r.Start
		case touches:
			c.Filled, c.Exact = c.Filled&^bit, c.Exact&^bit
		default:
		}
	}
}

// setsUp reports whether a page is surely not zeros after its record.
func setsUp(b *wal.Block) bool {
	const upperAt = 14
	if b.Restored {
		return b.Holed || len(b.Image) == pageSize && binary.NativeEndian.Uint16(b.Image[upperAt:]) != 0
	}
	return b.Anew
}

func (r *relationWrites) truncate(pages int, at wal.LSN) {
	r.cut = at
	whole := pages / chunkPages
	if whole >= len(r.Chunks) {
		return
	}
	clear(r.Chunks[whole+1:])
	r.Chunks = r.Chunks[:whole+1]
	c, kept := &r.Chunks[whole], uint64(1)<<(pages%chunkPages)-1
	c.Settled.keep(pages % chunkPages)
	c.Filled, c.Linked, c.Fresh, c.Exact = c.Filled&kept, c.Linked&kept, c.Fresh&kept, c.Exact&kept
}

// contradicted returns a page that the next record shows to have been lost, if there is one.
func (w *writes) contradicted(r *wal.Record, version int) (name wal.Relation, block int, found bool) {
	// Vacuum cuts off only pages without line pointers. TRUNCATE may empty a new table in place.
	if name, pages, ok := truncation(r); ok && pages > 0 && w.Relations[name] != nil {
		chunks := w.Relations[name].Chunks
		for i, from := int(pages/chunkPages), pages%chunkPages; i < len(chunks); i, from = i+1, 0 {
			if filled := chunks[i].Filled >> from << from; filled != 0 {
				return name, i*chunkPages + bits.TrailingZeros64(filled), true
			}
		}
	}
	effect := effectOf(r, version)
	for i := range r.Blocks {
		b := &r.Blocks[i]
		known, index, page := w.Relations[b.Relation], int(b.Number/chunkPages), int(b.Number%chunkPages)
		if effect == touches || b.Fork != 0 || known == nil || index >= len(known.Chunks) {
			continue
		}
		c := &known.Chunks[index]
		if b.Anew && effect == fills && c.Filled&(1<<page) != 0 || allocates(r, b) && c.Linked&(1<<page) != 0 {
			return b.Relation, int(b.Number), true
		}
		if !b.Anew && b.Restored && len(b.Image) >= 8 {
			if was := pagePosition(b.Image); was >= wal.SegmentSize && was < c.least(page) {
				return b.Relation, int(b.Number), true
			}
		}
	}
	return name, 0, false
}

// owedPages is what a chunk must hold on the disk.
type owedPages struct {
	sight
	least [chunkPages]wal.LSN
}

func (c *chunkWrites) owed() owedPages {
	o := owedPages{sight: c.Settled}
	for settled := c.Exact &^ c.Fresh; settled != 0; settled &= settled - 1 {
		page := bits.TrailingZeros64(settled)
		o.least[page] = c.Changed[page]
	}
	return o
}

// lost returns a page that is zeros or outdated, if there is one.
func (o *owedPages) lost(positions []wal.LSN) (page int, ok bool) {
	for page, at := range positions {
		if at < o.least[page] {
			return page, true
		}
	}
	return o.sight.lost(positions)
}

// least returns what a page's position is known to have reached.
func (c *chunkWrites) least(page int) wal.LSN {
	switch {
	case c.Exact&(1<<page) != 0:
		return c.Changed[page]
	case c.Settled.Witness == page:
		return c.Settled.Newest
	}
	return 0
}

// settle takes a position before which all that was logged is on the disk.
func (w *writes) settle(redo wal.LSN) {
	w.Redo = redo
	detailed := 0
	for _, r := range w.Relations {
		for i := range r.Chunks {
			c := &r.Chunks[i]
			for fresh := c.Fresh; fresh != 0; fresh &= fresh - 1 {
				page := bits.TrailingZeros64(fresh)
				if at, bit := c.Changed[page], uint64(1)<<page; at < redo {
					c.Fresh, c.Settled.Written = c.Fresh&^bit, c.Settled.Written|bit
					if c.Exact&bit != 0 && at > c.Settled.Newest {
						c.Settled.Newest, c.Settled.Witness = at, page
					}
				}
			}
			if c.Changed != nil {
				if detailed++; detailed > detailedChunks && c.Fresh == 0 {
					c.Changed, c.Exact = nil, 0
				}
			}
		}
	}
}

// forgetFresh drops what rests on records after the redo point, which a crash may have taken back.
func (w *writes) forgetFresh() {
	for _, r := range w.Relations {
		for i := range r.Chunks {
			c := &r.Chunks[i]
			c.Filled, c.Linked, c.Exact, c.Fresh = c.Filled&^c.Fresh, c.Linked&^c.Fresh, c.Exact&^c.Fresh, 0
		}
	}
}

// noteFilled takes pages that were found on the disk with rows, and with positions before redo. All records from there on must have been noted.
func (w *writes) noteFilled(at place, filled uint64, redo wal.LSN) {
	r := w.relation(at.Relation)
	if c := r.chunk(at.index); r.cut < redo && c.vacuumed < redo {
		c.Filled, c.Settled.Written = c.Filled|filled, c.Settled.Written|filled
	}
}

func (w *writes) clone() writes {
	copied := writes{Relations: make(map[wal.Relation]*relationWrites, len(w.Relations)), Redo: w.Redo, Unfinished: w.Unfinished.clone()}
	for name, r := range w.Relations {
		chunks := slices.Clone(r.Chunks)
		for i := range chunks {
			if changed := chunks[i].Changed; changed != nil {
				chunks[i].Changed = new(*changed)
			}
		}
		copied.Relations[name] = &relationWrites{Chunks: chunks}
	}
	return copied
}

// reach visits each of a relation's files that has a settled page, with the last such chunk and the size that the file must have.
func (r *relationWrites) reach(name wal.Relation, visit func(last place, pages int)) {
	for first := 0; first < len(r.Chunks); first += fileChunks {
		for i, c := range slices.Backward(r.Chunks[first:min(first+fileChunks, len(r.Chunks))]) {
			if c.Settled.Written != 0 {
				visit(place{name, first + i}, i*chunkPages+bits.Len64(c.Settled.Written))
				break
			}
		}
	}
}
