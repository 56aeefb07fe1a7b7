package boundary

import (
	"io"
	"sort"

	sockets "github.com/sluicedb/sluice/internal/socket"
)

// Queue holds bytes, first in and first out, in memory while its Budget has some and else on
// disk. An empty Queue holds nothing. It is not safe for concurrent use.
type Queue struct {
	budget   *Budget
	segments []segment
	// head and tail are the positions of the first byte and past the last.
	head, tail int64
	// lasting says that a client decides how long it holds its bytes.
	lasting bool
}

// segment is a chunk of memory or, if chunk is nil, a block of the spill file.
type segment struct {
	chunk    []byte
	block    int64
	from, to int64 // positions in the queue
}

// NewQueue returns an empty Queue.
func (b *Budget) NewQueue() Queue { return Queue{budget: b} }

// NewLastingQueue returns one whose bytes stay for as long as a client likes, as a cursor's rows do. It takes little
// memory, and only as much disk as leaves the Budget Ample for others, so no new transaction ever waits for it.
func (b *Budget) NewLastingQueue() Queue { return Queue{budget: b, lasting: true} }

// Budget returns the one that q draws on.
func (q *Queue) Budget() *Budget { return q.budget }

// Len returns how many bytes q holds.
func (q *Queue) Len() int64 { return q.tail - q.head }

// Append adds all of p or, if the disk is full or broken, none of it.
func (q *Queue) Append(p []byte) error {
	before := q.Len()
	for len(p) > 0 {
		n, err := q.appendSome(p)
		if err != nil {
			q.Truncate(before)
			return err
		}
		p = p[n:]
	}
	return nil
}

func (q *Queue) appendSome(p []byte) (int, error) {
	if n := len(q.segments); n == 0 || q.segments[n-1].room() == 0 {
		if err := q.grow(n == 0 && len(p) <= smallChunk); err != nil {
			return 0, err
		}
	}
	s := &q.segments[len(q.segments)-1]
	p = p[:min(len(p), s.room())]
	if s.chunk != nil {
		copy(s.chunk[s.to-s.from:cap(s.chunk)], p)
	} else {
		if _, err := q.budget.file.WriteAt(p, s.block+s.to-s.from); err != nil {
			return 0, diskError(err)
		}
		q.budget.everSpilled.Add(int64(len(p)))
	}
	s.to += int64(len(p))
	q.tail = s.to
	return len(p), nil
}

func (q *Queue) grow(small bool) (err error) {
	b, s := q.budget, segment{from: q.tail, to: q.tail}
	if !q.lasting || q.Len() < b.Size()/lastingShare {
		s.chunk = b.chunk(small)
	}
	switch {
	case s.chunk != nil:
	case q.lasting && !b.spares(q.Len()):
		err = errNoRoomToKeep
	default:
		s.block, err = b.block()
	}
	if err == nil {
		q.segments = append(q.segments, s)
	}
	return err
}

func (s *segment) room() int {
	if s.chunk == nil {
		return largeChunk - int(s.to-s.from)
	}
	return cap(s.chunk) - int(s.to-s.from)
}

// ReadAt copies bytes without removing them, as io.ReaderAt does.
func (q *Queue) ReadAt(p []byte, offset int64) (n int, err error) {
	at := q.head + offset
	first := sort.Search(len(q.segments), func(i int) bool { return q.segments[i].to > at })
	for _, s := range q.segments[first:] {
		part := p[n:min(len(p), n+int(s.to-at))]
		if s.chunk != nil {
			copy(part, s.chunk[at-s.from:s.to-s.from])
		} else if _, err := q.budget.file.ReadAt(part, s.block+at-s.from); err != nil {
			return n, diskError(err)
		}
		if n, at = n+len(part), s.to; n == len(p) {
			break
		}
	}
	if n < len(p) {
		return n, io.EOF
	}
	return n, nil
}

// Discard removes the first n bytes.
func (q *Queue) Discard(n int64) {
	if q.head += n; q.head == q.tail {
		q.Truncate(0)
		return
	}
	for q.segments[0].to <= q.head {
		q.free(&q.segments[0])
		q.segments = q.segments[1:]
	}
}

// Truncate keeps only the first n bytes.
func (q *Queue) Truncate(n int64) {
	q.tail = q.head + n
	for i := len(q.segments) - 1; i >= 0; i-- {
		if s := &q.segments[i]; n > 0 && s.from < q.tail {
			s.to = q.tail
			return
		}
		q.free(&q.segments[i])
		q.segments = q.segments[:i]
	}
	if cap(q.segments) > 4 {
		q.segments = nil
	}
}

func (q *Queue) free(s *segment) {
	if s.chunk != nil {
		q.budget.freeChunk(s.chunk)
	} else {
		q.budget.freeBlock(s.block)
	}
	*s = segment{}
}

// sendSome writes bytes from the front to w and removes them.
func (q *Queue) sendSome(w io.Writer) error {
	if q.startsOnDisk() {
		return q.sendSpilled(w)
	}
	first := &q.segments[0]
	front := first.chunk[q.head-first.from : first.to-first.from]
	var space [8][]byte
	buffers, n := append(space[:0], front), int64(len(front))
	for _, s := range q.segments[1:] {
		if s.chunk == nil {
			break
		}
		buffers, n = append(buffers, s.chunk[:s.to-s.from]), n+s.to-s.from
	}
	err := sockets.WriteAll(w, buffers...)
	q.Discard(n)
	return err
}

// spilledPiece is what a socket that has room takes without blocking.
const spilledPiece = 16 << 10

// startsOnDisk must not be asked of an empty Queue.
func (q *Queue) startsOnDisk() bool { return q.segments[0].chunk == nil }

// sendSpilled borrows memory outside the budget, so w should have room.
func (q *Queue) sendSpilled(w io.Writer) error {
	buffer := largeChunks.Get().(*[largeChunk]byte)
	defer largeChunks.Put(buffer)
	piece := buffer[:min(q.Len(), spilledPiece)]
	if _, err := q.ReadAt(piece, 0); err != nil {
		return err
	}
	_, err := w.Write(piece)
	q.Discard(int64(len(piece)))
	return err
}
