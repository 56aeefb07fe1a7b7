// Package bounds knows the least that each of PostgreSQL's pages must hold, and how long each file must be.
//
// A page of zeros, an older copy of a page and a file that was cut all pass PostgreSQL's checksums. But the WAL names
// every page that is changed, so a Set that has taken the records up to some position can tell them from sound ones.
// A false alarm could come on all members at once, so each rule here follows PostgreSQL's source; see journal/page-bounds.md.
// The package does no I/O.
package bounds

import (
	"maps"

	"github.com/sluicedb/sluice/internal/wal"
)

// chunkWords make a chunk of 512 bytes.
const chunkWords = 63

type chunk struct {
	words [chunkWords]uint64
	// unsaved has a bit for each word.
	unsaved uint64
}

// table is a sparse array of words. A relation has one, under its first file, with a bound for each block. So has each file of a log.
type table struct {
	file   File
	chunks map[int]*chunk
	// reach is the index after the last word that may be set.
	reach int
	// length is how many pages a relation's files surely have. It lags reach where pages are logged before they are written.
	length int
	// cut is where the relation was last made, truncated or dropped, if this Set has seen that.
	cut wal.LSN
	// dropped is the same, for drops only.
	dropped wal.LSN
	// unbuilt is that of IsUnbuilt, and grown the most pages that the relation has had meanwhile. Neither is saved.
	unbuilt bool
	grown   int
}

func (t *table) markBuilt() { t.unbuilt, t.grown = false, 0 }

// word takes a nil table too.
func (t *table) word(index int) uint64 {
	if t == nil {
		return 0
	}
	if c := t.chunks[index/chunkWords]; c != nil {
		return c.words[index%chunkWords]
	}
	return 0
}

func (t *table) bound(block int) bound { return bound(t.word(block)) }

// each visits the words that are not zero, in no order.
func (t *table) each(visit func(index int, word uint64)) {
	for number, c := range t.chunks {
		for i, word := range c.words {
			if word != 0 {
				visit(number*chunkWords+i, word)
			}
		}
	}
}

// Set is what an unbroken stretch of the WAL says of the pages. It takes about 9 bytes for each page of a relation,
// and a bit for each entry of a log. One goroutine at a time may use it.
type Set struct {
	Server
	Unfinished Unfinished

	tables map[File]*table
	// began is the position from which this Set itself has seen every record.
	began wal.LSN
	// loaded is the position of the journal that it came from. setAside has the flags for the visibility map that RollBack has taken away.
	loaded   wal.LSN
	setAside map[place]bound
	trims    [len(logDirs)]trim
	inFlight
	changes
}

// Server is what a Set must know of PostgreSQL.
type Server struct {
	// Version is the major one.
	Version      int
	HasChecksums bool
	// DatesVisible says that a table's page gets a new position when it becomes all visible.
	DatesVisible bool
	// Alone says that no other member has the data.
	Alone bool
}

// New returns a Set that knows nothing, and takes records from a position on.
func New(server Server, from wal.LSN) *Set {
	return &Set{Server: server, tables: map[File]*table{}, began: from, inFlight: newInFlight(), changes: newChanges()}
}

// relationOf returns the key of the table that covers a relation's file or its map.
func relationOf(f File) File { return File{database: f.database, relation: f.relation} }

// keyOf fails for a relation in a tablespace, since those are not replicated.
func keyOf(name wal.Relation) (_ File, ok bool) {
	return File{database: name.Database, relation: name.Number}, name.Space == defaultSpace || name.Space == globalSpace
}

func (s *Set) table(file File) *table {
	t := s.tables[file]
	if t == nil {
		t = &table{file: file, chunks: map[int]*chunk{}}
		s.tables[file] = t
	}
	return t
}

func (s *Set) put(t *table, index int, word uint64) {
	number, i := index/chunkWords, index%chunkWords
	c := t.chunks[number]
	if c == nil && word != 0 {
		c = new(chunk)
		t.chunks[number] = c
	}
	if c == nil || c.words[i] == word {
		return
	}
	if c.unsaved == 0 {
		s.unsavedChunks[place{t.file, number}] = struct{}{}
	}
	c.words[i], c.unsaved, t.reach = word, c.unsaved|1<<i, max(t.reach, index+1)
}

func (s *Set) lengthen(t *table, pages int) {
	if pages > t.length {
		t.length = pages
		s.noteResized(t.file, keepsAll)
	}
}

// truncate forgets all but a table's first words.
func (s *Set) truncate(t *table, kept int) {
	if kept >= t.reach {
		return
	}
	// Vacuum takes a few pages off a large table, and reads wait meanwhile.
	if first, end := (kept+chunkWords-1)/chunkWords, (t.reach+chunkWords-1)/chunkWords; end-first < len(t.chunks) {
		for number := first; number < end; number++ {
			delete(t.chunks, number)
		}
	} else {
		maps.DeleteFunc(t.chunks, func(number int, _ *chunk) bool { return number >= first })
	}
	if c := t.chunks[kept/chunkWords]; c != nil {
		clear(c.words[kept%chunkWords:])
	}
	t.reach, t.length = kept, min(t.length, kept)
	s.noteResized(t.file, kept)
}

// Gone takes one of the Files that does not exist, and need not. A log's file may only be made by the next checkpoint.
func (s *Set) Gone(f File, redo wal.LSN) {
	t := s.tables[f]
	for page := 0; f.kind.isLog() && page < logPages; page++ {
		if s.lastChange(f, page) > redo {
			return
		}
	}
	if t != nil && t.cut < redo {
		s.truncate(t, 0)
		t.markBuilt()
	}
	if !f.IsLog() {
		s.forgetAsides(f)
	}
}

func (s *Set) cut(key File, kept int, at wal.LSN) {
	t := s.table(key)
	t.cut = max(t.cut, at)
	delete(s.links, key)
	t.markBuilt()
	s.truncate(t, kept)
}

func (s *Set) drop(key File, at wal.LSN) {
	s.cut(key, 0, at)
	s.forgetAsides(key)
	s.tables[key].dropped = max(s.tables[key].dropped, at)
}

// Files returns each relation's first file, and each log's files, of which anything is remembered.
func (s *Set) Files() []File {
	files := make([]File, 0, len(s.tables))
	for f := range s.tables {
		if f.kind != visibilityMap {
			files = append(files, f)
		}
	}
	return files
}

// Tidy frees the tables that have been empty since before a checkpoint.
func (s *Set) Tidy(redo wal.LSN) {
	// A relation that was shortened to nothing stays among the Files, so that its end is noticed.
	maps.DeleteFunc(s.tables, func(f File, t *table) bool {
		shortening := s.tables[shorteningOf(f)]
		return t.reach == 0 && t.grown == 0 && t.cut < redo && (f.IsLog() || shortening == nil || shortening.reach == 0)
	})
	s.began = max(s.began, redo) // since their cuts are forgotten
}

// RollBack makes a loaded Set fit to take the records from a finished checkpoint's redo point on. A crash may
// have taken back any later write. The logs' later entries stay, since Foresee or Abandon can tell which they are.
func (s *Set) RollBack(redo wal.LSN) {
	s.began, s.setAside = redo, map[place]bound{}
	for _, t := range s.tables {
		if t.file.kind == parentLog {
			s.truncate(t, 0) // PostgreSQL clears that at each start
		}
		if t.file.kind.isLog() {
			continue
		}
		settled := 0
		t.each(func(block int, word uint64) {
			if bound(word).isSettled(redo) {
				settled = max(settled, block+1)
				return
			}
			if cleared := bound(word) & (hidden | thawed); cleared != 0 {
				s.setAside[place{t.file, block}] = cleared
			}
			s.put(t, block, 0)
		})
		s.truncate(t, settled)
	}
}

// Inherit makes another member's Set fit for a copy of that member, or one that was rewound onto it.
func (s *Set) Inherit() {
	for _, t := range s.tables {
		if t.file == drawsOf(t.file) { // a former primary's page has values left that a standby's has not
			s.truncate(t, 0)
		}
		t.each(func(block int, word uint64) {
			if b := bound(word); !t.file.kind.isLog() && b&grades == learned {
				s.put(t, block, uint64(b&^grades|written))
			}
		})
	}
}
