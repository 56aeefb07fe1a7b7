package link

import (
	"sync/atomic"
	"time"

	"github.com/sluicedb/sluice/internal/socket"
)

// fullWrite gains nothing by waiting for more.
const fullWrite = 16 << 10

// Spacing is the time between some links' writes. They then write at the same moments, and each
// packet carries more. It is safe for concurrent use. With the zero value they write at once.
type Spacing struct{ every atomic.Int64 }

// Set changes it.
func (s *Spacing) Set(every time.Duration) {
	if s.every.Load() != int64(every) { // all senders read it
		s.every.Store(int64(every))
	}
}

// SpaceBy has the link follow s.
func (c *Conn) SpaceBy(s *Spacing) { c.spacing.Store(s) }

// Distance returns the shortest round trip to the peer's machine, or zero if that is this one.
func (c *Conn) Distance() time.Duration { return socket.Distance(c.socket) }

// UntilTurn goes by the wall clock, so that a node hears from all its peers at once, as far as their clocks agree.
func UntilTurn(every time.Duration) time.Duration {
	return every - time.Duration(uint64(time.Now().UnixNano())%uint64(every))
}

func (c *Conn) awaitTurn() {
	s := c.spacing.Load()
	if s == nil {
		return
	}
	if every := time.Duration(s.every.Load()); every > 0 && c.backlog() < fullWrite {
		time.Sleep(UntilTurn(every))
	}
}

// backlog returns how many bytes wait to be written.
func (c *Conn) backlog() int {
	c.mu.Lock()
	defer c.mu.Unlock()
	return len(c.unsent) + c.bulk.unsent()
}
