package pool

import (
	"context"
	"slices"
	"sync"
	"time"
)

const (
	// idleLimit outlasts the calm between two bursts of a peak, such as audits and checkpoints cause.
	idleLimit = 15 * time.Minute
	// One in warmShare of a pool's backends outlasts that, since starting them takes a burst's processor time just when it is short.
	warmShare = 8
)

// Pool shares a bounded number of backends among all sessions. Only Wait blocks.
type Pool struct {
	ctx      context.Context
	server   *Server
	settings map[string]string
	size     int

	mu         sync.Mutex
	idle       []*Backend // by their loans, and then most recently used last
	private    int        // how many of those are private
	waiting    []*Ticket
	answered   []*Ticket // to be told once mu is released
	busy       int
	open       int // including those still connecting
	connecting int
	growth     *time.Timer // nil unless set
	startTook  time.Duration
	lastStart  time.Time
	lastPut    time.Time
	epoch      uint64
	// usual is the mean of busy over the last few thousand loans.
	usual float64
	// misled has the sessions whose next demand is Fresh, because their last backend had misleading code.
	misled map[uint64]bool
}

// Demand asks for a backend.
type Demand struct {
	Profile *Profile
	// Schema is the version that the statements were planned for, or zero.
	Schema uint64
	// Session is zero for work that is no one session's.
	Session uint64
	// Fresh asks for a backend on which no other session has run stored code. A change
	// of schema needs that: functions that are compiled already would keep the old types.
	Fresh bool
	// Brief says that the backend will soon come back. It goes ahead of others, which may each need one started and keep it.
	Brief bool
}

// Ticket is a place in the queue for a backend.
type Ticket struct {
	Demand
	granted func(*Backend, error)
	since   time.Time
	covered bool      // a connection is being made for it
	outbid  time.Time // when a backend that suits it last came free, so that another may
	backend *Backend
	err     error
}

// New returns a pool of at most size backends, each started with settings. It lasts as long as ctx.
func New(ctx context.Context, server *Server, size int, settings map[string]string) *Pool {
	p := &Pool{ctx: ctx, server: server, size: size, settings: settings, misled: map[uint64]bool{}}
	context.AfterFunc(ctx, p.Retire)
	return p
}

// Take returns an idle backend that may serve d, or nil. The caller must Adopt it.
func (p *Pool) Take(d Demand) *Backend {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.takeIdle(d)
}

// Request queues d. Unless it is withdrawn, granted is called once: from
// another goroutine or from within a Put, and never with the pool locked.
func (p *Pool) Request(d Demand, granted func(*Backend, error)) *Ticket {
	t := &Ticket{Demand: d, granted: granted, since: time.Now()}
	p.mu.Lock()
	defer p.mu.Unlock()
	if b := p.takeIdle(d); b != nil {
		go granted(b, nil)
		return t
	}
	place := len(p.waiting)
	if d.Brief {
		place = p.briefs()
	}
	p.waiting = slices.Insert(p.waiting, place, t)
	p.grow()
	return t
}

// Withdraw ends a ticket's wait. If it returns false, that was too late, and granted is or was called.
func (p *Pool) Withdraw(t *Ticket) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.dequeue(t)
}

// Wait returns a backend for d, and waits as long as the pool lasts.
func (p *Pool) Wait(d Demand) (*Backend, error) {
	if b := p.Take(d); b != nil {
		return b, nil
	}
	var backend *Backend
	failed := make(chan error, 1)
	t := p.Request(d, func(b *Backend, err error) {
		backend = b
		failed <- err
	})
	defer context.AfterFunc(p.ctx, func() {
		if p.Withdraw(t) {
			failed <- p.ctx.Err()
		}
	})()
	err := <-failed
	return backend, err
}

// Put returns a backend, all of whose replies have been read. If it needs Finish, that runs in the background.
func (p *Pool) Put(b *Backend) {
	if b.unfinished() {
		go func() {
			b.Finish()
			p.Put(b)
		}()
		return
	}
	p.mu.Lock()
	defer p.unlock()
	p.busy--
	p.lastPut = time.Now()
	p.offer(b)
}

// unlock releases mu, and tells the tickets that were answered meanwhile.
func (p *Pool) unlock() {
	answered := p.answered
	p.answered = nil
	p.mu.Unlock()
	for _, t := range answered {
		t.granted(t.backend, t.err)
	}
}

// Retire replaces every backend, each as soon as it is idle.
func (p *Pool) Retire() {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.epoch++
	for len(p.idle) > 0 {
		p.closeIdle(0)
	}
}

// Shrink closes the backends that have long been idle, except for a few.
func (p *Pool) Shrink() {
	p.mu.Lock()
	defer p.mu.Unlock()
	for len(p.idle) > max(1, p.size/warmShare) && time.Since(p.idle[p.idlest()].idleSince) > idleLimit {
		p.closeIdle(p.idlest())
	}
}

// Usage returns the number of open backends, of those in use, and of waiting demands.
func (p *Pool) Usage() (open, busy, waiting int) {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.open, p.busy, len(p.waiting)
}

// Usual returns how many backends were in use, on average, when one was lent lately.
func (p *Pool) Usual() float64 {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.usual
}

// Queued returns how long the oldest demand has been waiting, among the Brief or among the others.
func (p *Pool) Queued(brief bool) time.Duration {
	p.mu.Lock()
	defer p.mu.Unlock()
	first := 0
	if !brief {
		first = p.briefs()
	}
	if first == len(p.waiting) || p.waiting[first].Brief != brief {
		return 0
	}
	return time.Since(p.waiting[first].since)
}

// briefs returns how many Brief demands lead the queue.
func (p *Pool) briefs() (n int) {
	for n < len(p.waiting) && p.waiting[n].Brief {
		n++
	}
	return n
}

func (p *Pool) dequeue(t *Ticket) (found bool) {
	i := slices.Index(p.waiting, t)
	if i >= 0 {
		p.waiting = slices.Delete(p.waiting, i, i+1)
	}
	return i >= 0
}
