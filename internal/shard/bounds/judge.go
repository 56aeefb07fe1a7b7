package bounds

import (
	"fmt"
	"math"

	"github.com/sluicedb/sluice/internal/wal"
)

// Loss is a page that fails its bound. It is damage if it stays once Foresee has taken the rest of the WAL.
type Loss struct {
	File File
	Page int
	// RestsOn, if not zero, is a position that the rest of the WAL must reach for that.
	RestsOn wal.LSN
	// Doubtful says that it lacks only entries that running transactions need not have. NoteParents can tell.
	Doubtful bool
	how      string
}

func (l *Loss) String() string { return fmt.Sprintf("page %d of %s, which %s", l.Page, l.File, l.how) }

func (l *Loss) is(b *wal.Block) bool {
	file, page := FileOf(b.Relation, b.Number)
	return l != nil && l.File == file && l.Page == page
}

// Checkpoint is the latest that PostgreSQL has finished, or on a standby its latest restartpoint.
type Checkpoint struct {
	Redo                               wal.LSN
	NextXid, NextMultiXact, NextMember uint32
}

// JudgeRead takes a page that PostgreSQL is reading into its shared memory, and so has written since its last record.
// Content is shorter than a page if the file ends there.
func (s *Set) JudgeRead(f File, page int, content []byte, redo wal.LSN) *Loss {
	if len(content) < PageSize {
		if f.kind == relationData {
			return s.JudgeLength(f, page)
		}
		content = zeroPage[:]
	}
	switch f.kind {
	case relationData:
		return s.judgeData(f, page, content)
	case visibilityMap:
		return s.judgeMap(f, page, content)
	default:
		return s.judgeEntries(f, page, content, redo)
	}
}

// judgeData does not leave an unreadable page to PostgreSQL, whose error stored code could catch, unless there is no better copy.
func (s *Set) judgeData(f File, page int, content Page) *Loss {
	switch known := s.tables[relationOf(f)].bound(f.Block(page)); {
	case known&grades == 0:
		return s.judgeRemoved(f, page, content, math.MaxUint64)
	case !content.IsReadable(f.Block(page), s.HasChecksums):
		if s.Alone {
			return nil
		}
		return &Loss{File: f, Page: page, how: "is unreadable"}
	}
	return s.judgeReadable(f, page, content)
}

func (s *Set) judgeReadable(f File, page int, content Page) *Loss {
	known := s.tables[relationOf(f)].bound(f.Block(page))
	switch {
	case known&grades != 0 && s.lacksHalf(content):
		return &Loss{File: f, Page: page, how: "ends in zeros"}
	case known.allows(content):
		return s.judgeDraws(f, page, content)
	case content.isNew():
		return &Loss{File: f, Page: page, how: "is zeros"}
	}
	return &Loss{File: f, Page: page, how: fmt.Sprintf("is from %s and was changed at %s", content.Position(), known.position())}
}

// lacksHalf stands in for a checksum where there is none, for the one loss of a sector that PostgreSQL would then accept.
func (s *Set) lacksHalf(content Page) bool { return !s.HasChecksums && content.pointsIntoZeros() }

// judgeMap looks for a bit that a record has cleared. Zeros are always right there, and PostgreSQL takes an unreadable page for those.
func (s *Set) judgeMap(f File, page int, content Page) *Loss {
	t, first := s.tables[relationOf(f)], f.Block(page)*MappedPages
	if t == nil {
		return nil
	}
	end := min(first+MappedPages, t.reach)
	for number := first / chunkWords; number*chunkWords < end; number++ {
		c := t.chunks[number]
		for block := max(first, number*chunkWords); c != nil && block < min(end, (number+1)*chunkWords); block++ {
			known := bound(c.words[block%chunkWords])
			visible, frozen := content.MapSays(block)
			if outdated := visible && known&hidden != 0 || frozen && known&thawed != 0; !outdated {
				continue
			}
			if !content.IsReadable(f.Block(page), s.HasChecksums) {
				return nil
			}
			return &Loss{File: f, Page: page, how: fmt.Sprint("is outdated for block ", block)}
		}
	}
	return nil
}

// LeastPages returns how long a relation's file must be. It is zero for any other file.
func (s *Set) LeastPages(f File) int {
	t := s.tables[relationOf(f)]
	if t == nil || f.kind != relationData {
		return 0
	}
	return min(max(max(t.length, t.grown)-f.Block(0), 0), filePages)
}

// JudgeLength takes how many pages a file had after the last record that was noted.
func (s *Set) JudgeLength(f File, pages int) *Loss {
	if pages < s.LeastPages(f) {
		return &Loss{File: f, Page: pages, how: "has been cut off"}
	}
	return nil
}

// LearnLength takes the same. From then on the file must keep the pages that were logged before they were written, and those of a build.
func (s *Set) LearnLength(f File, pages int) {
	if t := s.tables[relationOf(f)]; t != nil && f.kind == relationData && pages > 0 {
		if s.lengthen(t, min(t.reach, f.Block(pages))); t.unbuilt {
			t.grown = max(t.grown, f.Block(pages))
		}
	}
}

// JudgeStored takes a readable page that was read beside PostgreSQL, after a checkpoint had finished and after the last record that was noted.
// Its later changes may be in shared memory only.
func (s *Set) JudgeStored(f File, page int, content []byte, redo wal.LSN) *Loss {
	var isStored bool
	switch f.kind {
	case relationData:
		known := s.tables[relationOf(f)].bound(f.Block(page))
		isStored = known.isSettled(redo) || known&seen != 0
	case commitLog, multiOffsets, multiMembers:
		isStored = s.lastChange(f, page) <= redo
	default:
	}
	if !isStored {
		return nil
	}
	if f.kind == relationData && len(content) == PageSize {
		if s.tables[relationOf(f)].bound(f.Block(page))&grades == 0 {
			return s.judgeRemoved(f, page, content, redo)
		}
		return s.judgeReadable(f, page, content)
	}
	return s.JudgeRead(f, page, content, redo)
}

// Learn takes a page that has passed JudgeStored, and is not an unlogged relation's. That gives bounds to what is older than the WAL that was noted.
func (s *Set) Learn(f File, page int, content Page, c Checkpoint) {
	if s.began > c.Redo || f.kind == visibilityMap || f.kind == parentLog {
		return
	}
	if f.kind.isLog() {
		if s.lastChange(f, page) <= c.Redo {
			s.learnEntries(f, page, content, c)
		}
		return
	}
	t, block := s.table(relationOf(f)), f.Block(page)
	if block == 0 {
		s.LearnDraws(f, content)
	}
	// PostgreSQL logs a truncation before it does that, and only a checkpoint shows that it is done.
	isSettled := content.HasPosition() && content.Position() <= c.Redo && t.cut < c.Redo
	switch known := t.bound(block); {
	case !known.isSettled(c.Redo):
		if content.Position() >= known.position() && !s.lacksHalf(content) {
			s.put(t, block, uint64(known|seen))
		}
	case isSettled && (known == 0 || known&grades == written):
		if content.holdsRows() {
			known |= inUse
		}
		s.put(t, block, uint64(boundAt(content.Position(), learned)|known&flags))
		s.lengthen(t, block+1)
	}
}

// SettledPages returns, by file, the relations' pages that a checkpoint with this redo point has put on the disk.
func (s *Set) SettledPages(redo wal.LSN) map[File][]int {
	pages := map[File][]int{}
	for key, t := range s.tables {
		for block := 0; !key.kind.isLog() && block < t.length; block++ {
			if b := t.bound(block); b&grades != 0 && b.isSettled(redo) {
				key.segment = uint32(block / filePages)
				pages[key] = append(pages[key], block%filePages)
			}
		}
	}
	return pages
}

// Reaches reports whether a relation has had pages logged in a file or after it.
func (s *Set) Reaches(f File) bool {
	t := s.tables[relationOf(f)]
	return t != nil && f.HasLength() && t.reach > f.Block(0)
}
