package txn

import (
	"math/bits"
	"sync"
)

// buffer holds one message of rows from a link. A nil buffer is empty.
type buffer struct {
	bytes []byte
	next  *buffer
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

func (q *inbox) push(payload []byte) {
	if len(payload) == 0 {
		return
	}
	b := newBuffer(len(payload))
	copy(b.bytes, payload)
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
