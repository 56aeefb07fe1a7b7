package bounds

import (
	"bufio"
	"bytes"
	"encoding/binary"
	"errors"
	"hash/crc32"
	"io"
	"math"
	"math/bits"

	"github.com/sluicedb/sluice/internal/wal"
)

// A Set is stored as a journal of its changes, so saving costs no more than what has changed. The journal is a
// sequence of frames, each with a length and a checksum that also covers all frames before. A frame holds operations,
// which are varints. The state is whole only at the end of a frame that has a mark, and any such prefix of a journal is one.

const (
	// opResize has a file, the words that it keeps, and its length.
	opResize = iota + 1
	// opSet has a file, a chunk's number, a mask and those words.
	opSet
	// opMark has a position and the unfinished transactions.
	opMark
)

const (
	// firstSum stands for the format. A journal of another fails its first checksum.
	firstSum = 0x534c4202
	// frameHeader is a frame's length, whether it has a mark, and the checksum.
	frameHeader = 9
	// frameChunks keep a frame to about 300 kB, and so its making to under a millisecond.
	frameChunks = 512
	// largestFrame allows for a million resized files and 2^31 unfinished transactions.
	largestFrame = 1 << 30
	keepsAll     = math.MaxUint32
)

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

type place struct {
	file   File
	number int
}

// changes are those that are not in the journal yet.
type changes struct {
	unsavedChunks map[place]struct{}
	// resized has the fewest words that each table has had, where that or its length has changed.
	resized map[File]int
	// unwritten has, while a new journal is made, how many of each table's first chunks it still lacks.
	unwritten []place
	// sum is the last frame's checksum.
	sum uint32
}

func newChanges() changes {
	return changes{unsavedChunks: map[place]struct{}{}, resized: map[File]int{}, sum: firstSum}
}

func (c *changes) noteResized(file File, kept int) {
	if before, ok := c.resized[file]; !ok || kept < before {
		c.resized[file] = kept
	}
}

// Size returns about how many bytes a new journal would take.
func (s *Set) Size() (size int64) {
	for _, t := range s.tables {
		size += 32 + 8*int64(min(t.reach, len(t.chunks)*chunkWords))
	}
	return size
}

// BeginJournal makes the next frames begin a new journal, which holds everything.
func (s *Set) BeginJournal() {
	s.changes = newChanges()
	for file, t := range s.tables {
		s.noteResized(file, keepsAll)
		s.unwritten = append(s.unwritten, place{file, (t.reach + chunkWords - 1) / chunkWords})
	}
}

// AppendFrame appends the journal's next frame. The Set may change between two calls. Whole says that the
// journal then holds all of it, as of the given position.
func (s *Set) AppendFrame(out []byte, at Marks) (_ []byte, whole bool) {
	start := len(out)
	e := encoder(append(out, make([]byte, frameHeader)...))
	for file, kept := range s.resized {
		length := 0
		if t := s.tables[file]; t != nil {
			length = t.length
		}
		e.put(opResize)
		e.putFile(file)
		e.put(uint64(kept), uint64(length))
	}
	clear(s.resized)
	room := frameChunks
	for ; room > 0 && len(s.unwritten) > 0; room-- {
		last := &s.unwritten[len(s.unwritten)-1]
		if last.number--; last.number < 0 {
			s.unwritten = s.unwritten[:len(s.unwritten)-1]
		} else {
			s.putChunk(&e, *last, true)
		}
	}
	for at := range s.unsavedChunks {
		if room--; room < 0 {
			break
		}
		s.putChunk(&e, at, false)
		delete(s.unsavedChunks, at)
	}
	if whole = len(s.unwritten) == 0 && len(s.unsavedChunks) == 0; whole {
		e.put(opMark, at.Noted.System, at.Noted.Timeline, uint64(at.Noted.LSN), at.Horizon.Timeline, uint64(at.Horizon.LSN), uint64(s.Unfinished.Checkpoint))
		e.putXids(s.Unfinished.Now)
		e.putXids(s.Unfinished.AtCheckpoint)
		e[start+4] = 1
		// A map never shrinks, and going through one that has held every chunk of 500 GB holds reads up for 10 ms.
		s.unsavedChunks = map[place]struct{}{}
	}
	frame := e[start:]
	binary.LittleEndian.PutUint32(frame, uint32(len(frame)-frameHeader))
	s.sum = crc32.Update(crc32.Update(s.sum, castagnoli, frame[:5]), castagnoli, frame[frameHeader:])
	binary.LittleEndian.PutUint32(frame[5:], s.sum)
	return e, whole
}

// Marks say which records a stored Set has taken.
type Marks struct {
	// Noted is the end of the last. Horizon, if it is later, is where Noted was before a RollBack.
	Noted, Horizon wal.Position
}

func (s *Set) putChunk(e *encoder, at place, wholly bool) {
	t := s.tables[at.file]
	if t == nil || t.chunks[at.number] == nil {
		return
	}
	c := t.chunks[at.number]
	for i, word := range c.words {
		if wholly && word != 0 {
			c.unsaved |= 1 << i
		}
	}
	e.put(opSet)
	e.putFile(at.file)
	e.put(uint64(at.number), c.unsaved)
	for ; c.unsaved != 0; c.unsaved &= c.unsaved - 1 {
		e.put(c.words[bits.TrailingZeros64(c.unsaved)])
	}
}

type encoder []byte

func (e *encoder) put(numbers ...uint64) {
	for _, n := range numbers {
		*e = binary.AppendUvarint(*e, n)
	}
}

func (e *encoder) putFile(f File) {
	e.put(uint64(f.kind), uint64(f.database), uint64(f.relation), uint64(f.segment))
}

func (e *encoder) putXids(xids wal.Xids) {
	e.put(uint64(len(xids)))
	for word, mask := range xids {
		e.put(uint64(word), mask)
	}
}

// ErrNotWhole means that a journal holds no whole state.
var ErrNotWhole = errors.New("the stored bounds are not whole")

// Load reads a journal up to its last whole state, and returns that prefix's size. The Set's next frame follows it.
func Load(server Server, journal io.ReaderAt) (_ *Set, at Marks, size int64, err error) {
	s := New(server, 0)
	if size, s.sum, err = readFrames(io.NewSectionReader(journal, 0, math.MaxInt64), func([]byte) {}); err != nil {
		return nil, at, 0, err
	}
	var d decoder
	again, _, err := readFrames(io.NewSectionReader(journal, 0, size), func(frame []byte) {
		for d.rest = frame; len(d.rest) > 0; {
			s.apply(&d, &at)
		}
	})
	if err == nil && (size == 0 || again != size || d.failed) {
		err = ErrNotWhole
	}
	clear(s.resized)
	s.loaded = at.Noted.LSN
	return s, at, size, err
}

// readFrames visits the frames before the first bad one. It returns the end of the last with a mark, and its checksum.
func readFrames(journal io.Reader, visit func(frame []byte)) (marked int64, markedSum uint32, err error) {
	r, end, sum := bufio.NewReaderSize(journal, 1<<20), int64(0), uint32(firstSum)
	var header [frameHeader]byte
	var frame bytes.Buffer
	for {
		if _, err = io.ReadFull(r, header[:]); err != nil {
			break
		}
		// The length is not believed before the checksum is, so the buffer grows only with what is there.
		frame.Reset()
		if _, err = io.CopyN(&frame, r, min(int64(binary.LittleEndian.Uint32(header[:])), largestFrame)); err != nil {
			break
		}
		if sum = crc32.Update(crc32.Update(sum, castagnoli, header[:5]), castagnoli, frame.Bytes()); sum != binary.LittleEndian.Uint32(header[5:]) {
			break
		}
		visit(frame.Bytes())
		if end += int64(frameHeader + frame.Len()); header[4] != 0 {
			marked, markedSum = end, sum
		}
	}
	if errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
		err = nil
	}
	return marked, markedSum, err
}

func (s *Set) apply(d *decoder, at *Marks) {
	switch d.next(opMark) {
	case opResize:
		t := s.table(d.file())
		s.truncate(t, int(d.next(keepsAll)))
		t.length = int(d.next(1 << 32))
		t.reach = max(t.reach, t.length)
	case opSet:
		t, number := s.table(d.file()), int(d.next(math.MaxUint32/chunkWords))
		if t.chunks[number] == nil {
			t.chunks[number] = new(chunk)
		}
		for c, mask := t.chunks[number], d.next(1<<chunkWords-1); mask != 0; mask &= mask - 1 {
			i := bits.TrailingZeros64(mask)
			if c.words[i] = d.next(math.MaxUint64); c.words[i] != 0 {
				t.reach = max(t.reach, number*chunkWords+i+1)
			}
		}
	case opMark:
		system := d.next(math.MaxUint64)
		at.Noted = wal.Position{System: system, Timeline: d.next(math.MaxUint32), LSN: d.position()}
		at.Horizon = wal.Position{System: system, Timeline: d.next(math.MaxUint32), LSN: d.position()}
		s.Unfinished = Unfinished{Checkpoint: d.position(), Now: d.xids(), AtCheckpoint: d.xids()}
	default:
		d.fail()
	}
}

// decoder gives zeros once it has failed.
type decoder struct {
	rest   []byte
	failed bool
}

func (d *decoder) fail() { d.rest, d.failed = nil, true }

func (d *decoder) next(largest uint64) uint64 {
	number, size := binary.Uvarint(d.rest)
	if size <= 0 || number > largest {
		d.fail()
		return 0
	}
	d.rest = d.rest[size:]
	return number
}

func (d *decoder) word() uint32 { return uint32(d.next(math.MaxUint32)) }

func (d *decoder) position() wal.LSN { return wal.LSN(d.next(math.MaxUint64)) }

func (d *decoder) file() File {
	f := File{kind(d.next(uint64(parentLog))), d.word(), d.word(), d.word()}
	if isKey := f == relationOf(f) || f == shorteningOf(f) || f == drawsOf(f) || f.kind.isLog() && f == (File{kind: f.kind, segment: f.segment}); !isKey {
		d.fail()
	}
	return f
}

func (d *decoder) xids() wal.Xids {
	xids := wal.Xids{}
	for count := d.word(); count > 0 && !d.failed; count-- {
		word := d.word()
		xids[word] = d.next(math.MaxUint64)
	}
	return xids
}
