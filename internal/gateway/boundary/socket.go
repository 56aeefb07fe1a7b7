package boundary

import (
	"errors"
	"fmt"
	"net"
	"time"

	"golang.org/x/sys/unix"

	sockets "github.com/sluicedb/sluice/internal/socket"
)

const (
	// stallAfter is how long a write may block before the reader counts as stalled.
	stallAfter = 10 * time.Millisecond
	// StallLimit is how long one write may block before the connection is closed.
	StallLimit   = 10 * time.Minute
	kernelUnsent = 64 << 10
	// turnBytes is how much of a large result is sent before others get a turn.
	turnBytes = 256 << 10
)

// ErrClientGone is wrapped by every error of writing to the client. The session must end.
var ErrClientGone = errors.New("the client's connection is lost")

// socket writes to a client and notices when it has stopped reading.
type socket struct {
	Client
	err error
	// unwatched is set during a send for which the timer is not running yet.
	unwatched bool
	// streamed counts the bytes of large writes since the last turn.
	streamed int64
	onStall  func(resumed <-chan struct{})
	timer    *time.Timer
	limit    *time.Timer
	resumed  chan struct{}
	handed   chan struct{}
}

// OnStall has f called, on another goroutine, when a write blocks. The write does not return
// before f does, so f may use what the session's goroutine owns, apart from the Output.
// It must return soon after it has received from resumed, and saves a stack by returning earlier.
func (o *Output) OnStall(f func(resumed <-chan struct{})) { o.socket.onStall = f }

// init keeps the kernel from holding megabytes for each stalled reader, outside any
// budget. Bytes in flight are not limited, so a distant client is no slower for it.
func (s *socket) init(conn net.Conn) {
	s.Client = newClient(conn)
	s.control(func(fd int) { _ = unix.SetsockoptInt(fd, unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, kernelUnsent) })
	if s.bare != nil {
		s.bare.OnFull(s.watch)
	}
}

// awaitRoom waits until a write will not block, which it would do holding two buffers. It reports whether it had to.
func (s *socket) awaitRoom() (waited bool) {
	if s.bare != nil {
		raw, _ := s.bare.SyscallConn()        // cannot fail
		_ = raw.Write(func(fd uintptr) bool { // the write meets any error again
			ready, err := unix.Poll([]unix.PollFd{{Fd: int32(fd), Events: unix.POLLOUT}}, 0)
			full := ready == 0 && err == nil
			waited = waited || full
			return !full
		})
	}
	return waited
}

func (s *socket) sendAll(q *Queue) {
	if q.Len() < streamBytes {
		s.streamed = 0
	}
	for s.err == nil && q.Len() > 0 {
		if q.startsOnDisk() && s.awaitRoom() || s.streamed > turnBytes {
			sockets.Yield() // Go has no priorities
			s.streamed = 0
		}
		before := q.Len()
		if err := q.sendSome(s.conn); err != nil {
			s.err = fmt.Errorf("%w: %w", ErrClientGone, err)
		}
		s.streamed += before - q.Len()
	}
}

func (s *socket) send(q *Queue) error {
	if s.err == nil && q.Len() > 0 {
		// A small write nearly never blocks, and tells when it does.
		s.unwatched = true
		if s.bare == nil || q.Len() > smallChunk || len(q.segments) > 1 || q.startsOnDisk() {
			s.watch()
		}
		s.sendAll(q)
		watched := !s.unwatched
		s.unwatched = false
		if watched && !s.timer.Stop() {
			s.resumed <- struct{}{}
			<-s.handed
			s.limit.Stop()
			s.timer, s.limit, s.resumed, s.handed = nil, nil, nil, nil
		}
	}
	q.Truncate(0)
	return s.err
}

// watch starts the timer for a send that may block.
func (s *socket) watch() {
	if !s.unwatched {
		return
	}
	s.unwatched = false
	if s.timer != nil {
		s.timer.Reset(stallAfter)
		return
	}
	s.resumed, s.handed = make(chan struct{}, 1), make(chan struct{}, 1)
	s.timer = time.AfterFunc(stallAfter, s.stalled)
}

func (s *socket) stalled() {
	s.limit = time.AfterFunc(StallLimit, s.Close)
	if s.onStall != nil {
		s.onStall(s.resumed)
	}
	s.handed <- struct{}{}
}
