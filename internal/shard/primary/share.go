package primary

import (
	"context"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/sluicedb/sluice/internal/link"
)

const (
	// largeBytes is the room for large messages, both of the node and of each link. A message that is larger takes all of it.
	largeBytes = 32 << 20
	// shareTime is how long a message may keep others out, but for those of its own link while it is being sent. EndTime is how long
	// while it lacks only its end. PostgreSQL holds that back until it has the next, which may wait for one of those others' locks.
	shareTime, endTime = time.Second, 50 * time.Millisecond
)

// largeRoom bounds the large messages that a node holds. Those for a slow link leave the node's room, and stay in their link's.
type largeRoom struct {
	node *semaphore.Weighted

	mu    sync.Mutex
	links map[*link.Conn]*linkRoom
}

type linkRoom struct {
	*semaphore.Weighted
	users int
}

func newLargeRoom() *largeRoom {
	return &largeRoom{node: semaphore.NewWeighted(largeBytes), links: map[*link.Conn]*linkRoom{}}
}

// use counts a user of a link's room in or out.
func (r *largeRoom) use(conn *link.Conn, users int) *linkRoom {
	r.mu.Lock()
	defer r.mu.Unlock()
	own := r.links[conn]
	if own == nil {
		own = &linkRoom{Weighted: semaphore.NewWeighted(largeBytes)}
		r.links[conn] = own
	}
	if own.users += users; own.users == 0 {
		delete(r.links, conn)
	}
	return own
}

// share is one message's part of the room.
type share struct {
	leaveNode, leaveLink func()
	lapse                *time.Timer
}

// take waits for room for a message. It returns nil if ctx ends first.
func (r *largeRoom) take(ctx context.Context, conn *link.Conn, size int64) *share {
	size = min(size, largeBytes)
	own := r.use(conn, 1)
	if own.Acquire(ctx, size) != nil {
		r.use(conn, -1)
		return nil
	}
	s := &share{leaveLink: sync.OnceFunc(func() { own.Release(size); r.use(conn, -1) })}
	if r.node.Acquire(ctx, size) != nil {
		s.leaveLink()
		return nil
	}
	s.leaveNode = sync.OnceFunc(func() { r.node.Release(size) })
	s.lapse = time.AfterFunc(shareTime, func() { s.leaveNode(); s.leaveLink() })
	return s
}

func (s *share) lapseIn(d time.Duration) {
	if s != nil {
		s.lapse.Reset(d)
	}
}

// beginSending keeps the link's room until the share is released.
func (s *share) beginSending() {
	s.lapse.Stop()
	s.lapse = time.AfterFunc(shareTime, s.leaveNode)
}

func (s *share) release() {
	if s != nil {
		s.lapse.Stop()
		s.leaveNode()
		s.leaveLink()
	}
}
