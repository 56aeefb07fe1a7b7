package pool

import (
	"io"
	"runtime"
	"slices"

	"github.com/sluicedb/sluice/internal/pgwire"
)

// LargeMessage is the size beyond which a Gate has a say.
const LargeMessage = 1 << 20

// Gate accounts for the memory that large messages take. Next calls it.
type Gate interface {
	// Enter comes before one is read, and may wait. One that is not wanted is skipped.
	Enter(kind byte, size int) (wanted bool)
	// AwaitEnd comes before a wait for its last bytes, which PostgreSQL holds back until it has more to say.
	AwaitEnd()
	// Leave follows once the Backend has let go of it.
	Leave()
}

// SetGate takes nil for none.
func (b *Backend) SetGate(g Gate) { b.gate = g }

// Yields reports whether m is a large message from Next. That has memory of its own, which never changes.
func (b *Backend) Yields(m pgwire.Message) bool { return len(m) > LargeMessage && &m[0] == &b.in[0] }

// passGate comes before the buffer is replaced by one of the given size.
func (b *Backend) passGate(unread []byte, size int) (wanted bool) {
	if b.gate != nil && len(b.in) > LargeMessage {
		b.gate.Leave()
	}
	return b.gate == nil || size <= LargeMessage || b.gate.Enter(unread[0], size)
}

// nearsEnd reports whether what is missing of a large message fits PostgreSQL's own buffer.
func (b *Backend) nearsEnd(read int) bool { return len(b.in) > LargeMessage && len(b.in)-read <= 8<<10 }

// skip drops what is unread, and so many bytes more.
func (b *Backend) skip(rest int) error {
	b.start, b.end = 0, 0
	_, err := io.CopyN(io.Discard, b.conn, int64(rest))
	return err
}

// copyAtOnce bounds one copy. Go cannot interrupt that, and a node may have no other thread for its leases and links.
const copyAtOnce = 1 << 20

// appendPolitely is append for a part of any size.
func appendPolitely(out, part []byte) []byte {
	if len(part) <= copyAtOnce {
		return append(out, part...)
	}
	// The room at the end keeps the next messages from moving it all again.
	grown := make([]byte, 0, len(out)+len(part)+copyAtOnce)
	for _, whole := range [][]byte{out, part} {
		for piece := range slices.Chunk(whole, copyAtOnce) {
			grown = append(grown, piece...)
			runtime.Gosched()
		}
	}
	return grown
}
