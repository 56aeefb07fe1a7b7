// Package frontend reads and decodes the messages that a client sends.
//
// A Reader belongs to one session. While it waits for a client it holds only
// a small buffer. Decoded messages point into the Reader's buffer and
// are valid until its next call.
package frontend

import (
	"bytes"
	"errors"
	"io"
	"sync"
	"sync/atomic"

	"github.com/sluicedb/sluice/internal/pgwire"
	"github.com/sluicedb/sluice/internal/sqlerr"
)

const (
	smallSize  = 2 << 10
	pooledSize = 64 << 10
	// growth is how many times as large as its bytes so far the buffer for a long message may be.
	growth = 8
)

var pool = sync.Pool{New: func() any { return new([pooledSize]byte) }}

// ErrFraming means that the stream can no longer be split into messages.
var ErrFraming = errors.New("invalid message length")

// Limits bound the memory that all of a gateway's Readers use for long messages.
type Limits struct {
	// Message is the size of the longest message.
	Message int
	// Total is the most that messages longer than a pooled buffer take together, while they are read or run.
	Total int64

	used atomic.Int64
}

// Charge counts more bytes toward the Total, unless they would pass it. A negative number gives some back.
func (l *Limits) Charge(bytes int64) *sqlerr.Error {
	if l.used.Add(bytes) > l.Total && bytes > 0 {
		l.used.Add(-bytes)
		return sqlerr.New("53200", "the gateway has no memory left for long messages")
	}
	return nil
}

// Refused reports a message that was read to its end and dropped. The stream can go on.
type Refused struct {
	Type   byte
	Reason *sqlerr.Error
}

func (r *Refused) Error() string { return r.Reason.Error() }

// Reader splits a client's stream into messages.
type Reader struct {
	source io.Reader
	limits *Limits
	buf    []byte // small, pooled or made for one long message
	r, w   int
	// charged is the size of a buffer made for one message. running is that of the last, whose statement may still need it.
	charged, running int64
	small            []byte
	// refused is the message being dropped, of which missing bytes have yet to come.
	refused *Refused
	missing int64
}

// Init makes r read from source.
func (r *Reader) Init(source io.Reader, limits *Limits) {
	r.source, r.limits = source, limits
}

// Rest gives up even the small buffer until the next call of Next, unless it holds input. It reports whether it did.
func (r *Reader) Rest() bool {
	if r.r < r.w {
		return false
	}
	r.small = nil
	r.Release()
	return true
}

// Next returns the next message. After a timeout of the source it may be called again.
func (r *Reader) Next() (pgwire.Message, error) {
	for r.refused == nil {
		unread := r.buf[r.r:r.w]
		size := pgwire.HeaderSize
		if len(unread) >= size {
			if size = pgwire.Size(unread); size < pgwire.HeaderSize || size > 1<<31 {
				return nil, ErrFraming
			}
			if size <= len(unread) {
				r.r += size
				return pgwire.Message(unread[:size:size]), nil
			}
		}
		if reason := r.makeRoom(size); reason != nil {
			r.refused, r.missing = &Refused{Type: r.buf[r.r], Reason: reason}, int64(size-len(unread))
			r.Release()
			break
		}
		n, err := r.source.Read(r.buf[r.w:])
		r.w += n
		if n == 0 && err != nil {
			return nil, err
		}
	}
	return nil, r.drop()
}

// Keep returns part of the last message in memory that the caller may keep.
func (r *Reader) Keep(part []byte) []byte {
	if r.charged > 0 && len(part) > len(r.buf)/2 { // that buffer is never pooled or written again, which a link that has borrowed from it relies on
		return part
	}
	return bytes.Clone(part)
}

// Settle says that the statements so far have ended, so that their long messages no longer count against the limit.
func (r *Reader) Settle() {
	if r.charged > 0 && r.r == r.w {
		r.Release()
	}
	r.dropRunning()
}

func (r *Reader) dropRunning() {
	if r.running > 0 {
		r.limits.used.Add(-r.running)
		r.running = 0
	}
}

// Unread returns the input that is at hand behind the last message. It is valid until the next call of Next.
func (r *Reader) Unread() []byte { return r.buf[r.r:r.w] }

// makeRoom moves the start of a message of the given size to the front of a buffer with space behind it.
func (r *Reader) makeRoom(size int) *sqlerr.Error {
	have, filled := r.w-r.r, r.w == len(r.buf)
	switch {
	case size > r.limits.Message:
		return sqlerr.New(sqlerr.CodeLimit, "message of %d bytes is over the limit of %d", size, r.limits.Message)
	case have == 0:
		if r.small == nil {
			r.small = make([]byte, smallSize)
		}
		r.Release()
	case size > pooledSize && have == len(r.buf) && have >= pooledSize:
		// The buffer grows with what has arrived, so a false length costs little.
		grown := int64(size)
		for grown > growth*int64(have) {
			grown = (grown + growth - 1) / growth
		}
		if err := r.limits.Charge(grown); err != nil {
			return err
		}
		r.moveTo(make([]byte, grown))
		r.dropRunning()
		r.charged = grown
	case len(r.buf) == smallSize && (filled || size > smallSize):
		r.moveTo(pool.Get().(*[pooledSize]byte)[:])
	case r.r > 0:
		r.r, r.w = 0, copy(r.buf, r.buf[r.r:r.w])
	}
	return nil
}

func (r *Reader) moveTo(buf []byte) {
	n := copy(buf, r.buf[r.r:r.w])
	r.Release()
	r.buf, r.w = buf, n
}

// drop reads past a refused message.
func (r *Reader) drop() error {
	n, err := io.CopyN(io.Discard, r.source, r.missing)
	if r.missing -= n; err != nil {
		return err
	}
	refused := r.refused
	r.refused = nil
	return refused
}

// Release forgets unread input and gives back any borrowed buffer.
func (r *Reader) Release() {
	if r.charged > 0 {
		r.dropRunning()
		r.charged, r.running = 0, r.charged
	} else if len(r.buf) == pooledSize {
		pool.Put((*[pooledSize]byte)(r.buf))
	}
	r.buf, r.r, r.w = r.small, 0, 0
}
