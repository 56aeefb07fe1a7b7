package postgres

import (
	"bytes"
	"encoding/binary"
	"math"
	"os"
	"path"
	"path/filepath"

	"golang.org/x/sys/unix"

	"github.com/sluicedb/sluice/internal/wal"
)

// A page of zeros, or an older copy of a page, passes PostgreSQL's checksum. But while a server runs, the
// position in a page's header only ever rises on the disk, unless its file is truncated. A restart can take
// back only what came after the last checkpoint's redo point. So the node remembers what it has seen.

// chunkPages are remembered together, in 48 bytes.
const chunkPages = 64

// unknown stands for the position of a page that could not be read, or has contents and none.
const unknown = wal.LSN(math.MaxUint64)

func pagePosition(page []byte) wal.LSN {
	return wal.LSN(binary.NativeEndian.Uint32(page))<<32 | wal.LSN(binary.NativeEndian.Uint32(page[4:]))
}

// trustedPosition returns unknown for a page that tells nothing. Block is its number in its relation.
func trustedPosition(page []byte, block int, hasChecksum bool) (at wal.LSN, readable bool) {
	at, readable = pagePosition(page), isReadable(page, uint32(block), hasChecksum)
	// No WAL lies that low: an index logs its pages at the end of its build, or not one that it sets up for reuse.
	if !readable || at < wal.SegmentSize && !bytes.Equal(page, zeroPage[:]) {
		at = unknown
	}
	return at, readable
}

// holdsRows reports whether a readable page, if it is a table's, has a line pointer that only vacuum can free.
func holdsRows(page []byte) bool {
	const lowerAt, first, size, normal, flagsAt, heapOnly = 12, 24, 4, 1, 18, 0x8000
	order := binary.NativeEndian
	if order.Uint16([]byte{1, 0}) != 1 {
		return false // the bits lie otherwise
	}
	for at := first; at+size <= int(order.Uint16(page[lowerAt:])); at += size {
		pointer := order.Uint32(page[at:])
		state, flags := pointer>>15&3, int(pointer&0x7fff)+flagsAt
		if state > normal || state == normal && flags+2 <= pageSize && order.Uint16(page[flags:])&heapOnly == 0 {
			return true
		}
	}
	return false
}

// noWitness takes the place of one that is beyond the end of its file.
const noWitness = chunkPages

// sight is what is known of one chunk's pages.
type sight struct {
	// Written has a bit for each that has had a position.
	Written uint64
	// Newest is the highest position, and Witness the page that had it. Any older copy of the file differs there.
	Newest  wal.LSN
	Witness int
}

// note adds the pages whose positions lie before limit.
func (s *sight) note(positions []wal.LSN, limit wal.LSN) {
	for i, at := range positions {
		if at == unknown {
			s.Written &^= 1 << i // or a checkpoint would settle a page whose position was never seen
		}
		if at == 0 || at >= limit {
			continue
		}
		if s.Written |= 1 << i; at > s.Newest {
			s.Newest, s.Witness = at, i
		}
	}
}

// lost returns a page that has gone back, if one has. One that is not zeros comes first, since no truncation explains it.
func (s sight) lost(positions []wal.LSN) (page int, ok bool) {
	if s.Witness < len(positions) && positions[s.Witness] != 0 && positions[s.Witness] < s.Newest {
		return s.Witness, true
	}
	for i, at := range positions {
		if at == 0 && s.Written&(1<<i) != 0 {
			return i, true
		}
	}
	return 0, false
}

// keep forgets all but the first pages.
func (s *sight) keep(pages int) {
	if s.Written &= 1<<pages - 1; s.Witness >= pages {
		s.Witness = noWitness
	}
}

type chunk struct {
	// seen holds while this run of PostgreSQL lasts, and Settled for good.
	seen    sight
	Settled sight
}

// pageFile is what is known of one file of a relation.
type pageFile struct {
	Chunks []chunk
	// Since is a position after which PostgreSQL has logged any truncation that the chunks do not allow for.
	Since wal.LSN
	// Changed and Pages are the file's before it was last read.
	Changed unix.StatxTimestamp
	Pages   uint64
}

// resize allows for a file that has this many pages now. Whether it may have shrunk is for shrunk.go to judge.
func (f *pageFile) resize(pages uint64) {
	count := int(pages+chunkPages-1) / chunkPages
	f.Chunks = append(f.Chunks, make([]chunk, max(count-len(f.Chunks), 0))...)[:count]
	if rest := int(pages % chunkPages); rest > 0 {
		f.Chunks[count-1].seen.keep(rest)
		f.Chunks[count-1].Settled.keep(rest)
	}
	f.Pages = pages
}

// restart forgets what a restart of PostgreSQL may take back.
func (f *pageFile) restart() {
	for i := range f.Chunks {
		f.Chunks[i].seen = f.Chunks[i].Settled
	}
}

// settle takes a checkpoint's redo point, and reports whether that has settled anything.
func (f *pageFile) settle(redo wal.LSN) (changed bool) {
	for i := range f.Chunks {
		if c := &f.Chunks[i]; c.seen.Newest < redo && c.Settled != c.seen {
			c.Settled, changed = c.seen, true
		}
	}
	return changed
}

func decodePages(saved []byte) map[string]*pageFile {
	files := map[string]*pageFile{}
	if !unseal(saved, &files) {
		clear(files)
	}
	return files
}

// SettledPages returns, by file, the pages that a node which starts on PostgreSQL's data in dir knows to have been written.
func SettledPages(dir string) map[string][]int {
	saved, _ := os.ReadFile(filepath.Join(dir, path.Base(pagesFile)))
	pages := map[string][]int{}
	for name, f := range decodePages(saved) {
		for page := range len(f.Chunks) * chunkPages {
			if f.Chunks[page/chunkPages].Settled.Written&(1<<(page%chunkPages)) != 0 {
				pages[name] = append(pages[name], page)
			}
		}
	}
	return pages
}
