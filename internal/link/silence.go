package link

import (
	"errors"
	"log/slog"
	"sync/atomic"
	"time"

	"github.com/sluicedb/sluice/internal/alarm"
)

// Each side of a link in use sends beats of its own accord, since a ping can wait long behind other frames, or for
// the reader's turn. Whoever beats also watches, so a link that is cut one way still ends. See journal/bugs/slow-peer-breaks-link.md.

const (
	// SilenceLimit is how long a peer may stay silent while streams are open.
	SilenceLimit = 3 * time.Second
	// deafLimit is how long this side may be kept from reading. A Handler that hangs must not keep the peer waiting for good.
	deafLimit = 15 * time.Second
	// pingAfter is for a peer that knows of no stream, and so does not beat.
	pingAfter = 2 * alarm.Period
	// readAtOnce bounds one read, which shows life only when it returns.
	readAtOnce = 1 << 20
)

var (
	errSilent = errors.New("the peer is silent")
	errDeaf   = errors.New("this node does not get to read")
)

// ear is what the reading goroutine tells the others.
type ear struct {
	// heard says that a read has returned since the last look, and listening that one is under way.
	heard, listening atomic.Bool
	// midFrame is set during a large frame, whose stream may not be open yet.
	midFrame atomic.Bool
}

// Read lets a frame that takes long to arrive count as a sign of life.
func (c *Conn) Read(p []byte) (int, error) {
	c.ear.listening.Store(true)
	n, err := c.socket.Read(p[:min(len(p), readAtOnce)])
	c.ear.heard.Store(true)
	c.ear.listening.Store(false)
	return n, err
}

// inUse needs c.mu.
func (c *Conn) inUse() bool { return len(c.streams) > 0 || c.ear.midFrame.Load() }

// scheduleBeat uses one of Go's timers, whose goroutine runs ahead of all that are ready.
// In a busy process the link's own may wait seconds for their turn. All links share one wake-up.
func (c *Conn) scheduleBeat() { time.AfterFunc(alarm.Period-alarm.Now()%alarm.Period, c.beat) }

// beat writes something, unless that was done in the last period.
func (c *Conn) beat() {
	if c.Err() != nil {
		return
	}
	c.scheduleBeat()
	if !c.writing.TryLock() {
		return
	}
	defer c.writing.Unlock()
	if !c.wrote {
		c.mu.Lock()
		if c.inUse() {
			c.appendFrame(nil, 0, nil)
		}
		c.mu.Unlock()
		c.flush()
	}
	c.wrote = false
}

// silence is the time since a link in use last heard its peer: that in which it listened, and the rest.
type silence struct{ listened, deaf time.Duration }

// pass adds a period in which nothing was heard, and returns an error if the link must end.
func (s *silence) pass(listening bool) error {
	if listening {
		s.listened += alarm.Period
	} else {
		s.deaf += alarm.Period
	}
	switch {
	case s.listened >= SilenceLimit:
		return errSilent
	case s.deaf >= deafLimit:
		return errDeaf
	}
	return nil
}

// watch counts silence in its own wake-ups, so a process that was paused does
// not blame its peers for the time it missed.
func (c *Conn) watch() {
	var quiet silence
	for {
		select {
		case <-alarm.Pulse():
		case <-c.done:
			return
		}
		c.mu.Lock()
		if c.ear.heard.Swap(false) || !c.inUse() {
			quiet = silence{}
		} else if err := quiet.pass(c.ear.listening.Load()); err != nil {
			c.failLocked(err)
			slog.Warn("closed a link", "peer", c.socket.RemoteAddr(), "cause", err)
		} else if quiet.listened >= pingAfter {
			c.appendFrame(nil, flagFirst, nil)
		}
		c.mu.Unlock()
	}
}
