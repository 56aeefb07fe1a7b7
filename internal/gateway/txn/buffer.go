package txn

import (
	"math/bits"
	"sync"

	"github.com/sluicedb/sluice/internal/link"
	"github.com/sluicedb/sluice/internal/pgwire"
)

// buffer holds one message of rows from a link. A nil buffer is empty.
type buffer struct {
	bytes []byte
	next  *buffer
	// onlyRows says that bytes are whole rows, and so end no statement.
	onlyRows bool
}

// buffers pools by size: class n has a capacity of 2ⁿ.
var buffers [19]sync.Pool

func newBuffer(size int) *buffer {
	class := bits.Len(uint(max(size, 256) - 1))
	if class >= len(buffers) {
		return &buffer{bytes: make([]byte, size)}
	}
	if b, ok := buffers[class].Get().(*buffer); ok {
		b.bytes = b.bytes[:size]
		return b
	}
	return &buffer{bytes: make([]byte, size, 1<<class)}
}

func (b *buffer) free() {
	if b == nil {
		return
	}
	if class := bits.Len(uint(cap(b.bytes) - 1)); class < len(buffers) {
		b.next = nil
		buffers[class].Put(b)
	}
}

// inbox is a queue of buffers.
type inbox struct{ first, last *buffer }

// copyRows returns a buffer of messages. It looks through them now, while they are in this core's cache,
// and spares the session's goroutine, through which all shards' rows must pass.
func copyRows(messages []byte) *buffer {
	if len(messages) == 0 {
		return nil
	}
	var b *buffer
	if link.IsOwn(messages) {
		b = &buffer{bytes: messages}
	} else {
		b = newBuffer(len(messages))
		copy(b.bytes, messages)
	}
	for m, rest := pgwire.Cut(messages); m != nil && (m.Type() == 'D' || m.Type() == 'd'); m, rest = pgwire.Cut(rest) {
		messages = rest
	}
	b.onlyRows = len(messages) == 0
	return b
}

func (q *inbox) push(b *buffer) {
	if b == nil {
		return
	}
	if q.first == nil {
		q.first = b
	} else {
		q.last.next = b
	}
	q.last = b
}

func (q *inbox) pop() *buffer {
	b := q.first
	if b != nil {
		if q.first, b.next = b.next, nil; q.first == nil {
			q.last = nil
		}
	}
	return b
}
