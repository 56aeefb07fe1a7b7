package pool

import (
	"context"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/sluicedb/sluice/internal/shardwire"
)

// Class ranks demands for a backend.
type Class byte

const (
	// Begun is work that holds something elsewhere. It goes first, and may use the whole pool.
	Begun Class = iota
	// Starting is a new transaction. It leaves a quarter of the pool to work already begun.
	Starting
	// Bulk is a long transfer. Those together get a quarter of the pool.
	Bulk
	classes
)

const idleLimit = time.Minute

// Pool shares a bounded number of backends among all roles.
type Pool struct {
	ctx      context.Context
	server   *Server
	settings map[string]string
	size     int

	mu         sync.Mutex
	idle       []*Backend // most recently used last
	waiting    [classes][]*Ticket
	busy       [classes]int
	open       int // including those still connecting
	connecting int
	growth     *time.Timer // nil unless set
	restUntil  time.Time
	lastPut    time.Time
	epoch      uint64
}

// Ticket is a place in the queue for a backend.
type Ticket struct {
	// Ready is closed when Claim has something to return.
	Ready chan struct{}

	role     string
	settings shardwire.Settings
	class    Class
	since    time.Time
	covered  bool // a connection is being made for it
	backend  *Backend
	err      error
}

// New returns a pool of at most size backends, each started with settings. It lasts as long as ctx.
func New(ctx context.Context, server *Server, size int, settings map[string]string) *Pool {
	p := &Pool{ctx: ctx, server: server, size: size, settings: settings}
	context.AfterFunc(ctx, p.Retire)
	return p
}

// Get returns an idle backend, preferably one with these settings, or else a ticket that the caller must Claim.
func (p *Pool) Get(role string, settings shardwire.Settings, class Class) (*Backend, *Ticket) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.admits(class) {
		if b := p.takeIdle(role, settings); b != nil {
			b.class = class
			p.busy[class]++
			return b, nil
		}
	}
	t := &Ticket{Ready: make(chan struct{}), role: strings.Clone(role), settings: settings, class: class, since: time.Now()}
	p.waiting[class] = append(p.waiting[class], t)
	p.grow()
	return nil, t
}

// Claim ends a ticket's wait. Before Ready it returns nil and nil.
func (p *Pool) Claim(t *Ticket) (*Backend, error) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.dequeue(t)
	return t.backend, t.err
}

// Wait is Get for callers that wait as long as the pool lasts.
func (p *Pool) Wait(role string, settings shardwire.Settings) (*Backend, error) {
	b, t := p.Get(role, settings, Begun)
	if b != nil {
		return b, nil
	}
	select {
	case <-t.Ready:
	case <-p.ctx.Done():
	}
	b, err := p.Claim(t)
	if b == nil && err == nil {
		err = p.ctx.Err()
	}
	return b, err
}

// Put rolls back and cleans a backend, and returns it to the pool. All its replies must have been read.
func (p *Pool) Put(b *Backend) {
	b.clean()
	p.mu.Lock()
	defer p.mu.Unlock()
	p.busy[b.class]--
	p.lastPut = time.Now()
	p.offer(b)
}

// Retire replaces every backend, each as soon as it is idle.
func (p *Pool) Retire() {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.epoch++
	for len(p.idle) > 0 {
		p.closeOldest()
	}
}

// Shrink closes the backends that have long been idle, except for one.
func (p *Pool) Shrink() {
	p.mu.Lock()
	defer p.mu.Unlock()
	for len(p.idle) > 1 && time.Since(p.idle[0].idleSince) > idleLimit {
		p.closeOldest()
	}
}

// Usage returns the number of open backends, of those in use, and of waiting demands.
func (p *Pool) Usage() (open, busy, waiting int) {
	p.mu.Lock()
	defer p.mu.Unlock()
	for class := range classes {
		busy, waiting = busy+p.busy[class], waiting+len(p.waiting[class])
	}
	return p.open, busy, waiting
}

// Queued returns how long the oldest demand, long transfers aside, has been waiting.
func (p *Pool) Queued() (longest time.Duration) {
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, queue := range p.waiting[:Bulk] {
		if len(queue) > 0 {
			longest = max(longest, time.Since(queue[0].since))
		}
	}
	return longest
}

// Exhausted reports whether a demand of this class can be met only by a backend coming free.
func (p *Pool) Exhausted(class Class) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	return !p.admits(class) || p.open == p.size && len(p.idle) == 0
}

func (p *Pool) admits(class Class) bool {
	reserve := p.size / 4
	inUse := p.busy[Begun] + p.busy[Starting] + p.busy[Bulk]
	switch class {
	case Starting:
		return inUse < p.size-reserve
	case Bulk:
		return p.busy[Bulk] < reserve
	}
	return true
}

func (p *Pool) takeIdle(role string, settings shardwire.Settings) *Backend {
	best := -1
	for i, b := range slices.Backward(p.idle) {
		if b.role != role || !b.session.suits(settings) {
			continue
		}
		if b.session.settings == settings {
			best = i
			break
		}
		if best < 0 {
			best = i
		}
	}
	if best < 0 {
		return nil
	}
	b := p.idle[best]
	p.idle = slices.Delete(p.idle, best, best+1)
	return b
}

func (p *Pool) dequeue(t *Ticket) {
	if i := slices.Index(p.waiting[t.class], t); i >= 0 {
		p.waiting[t.class] = slices.Delete(p.waiting[t.class], i, i+1)
	}
}

func (p *Pool) closeOldest() {
	p.idle[0].Close()
	p.idle = slices.Delete(p.idle, 0, 1)
	p.open--
}

// offer takes in a backend that nobody uses, and serves whoever can now be served.
func (p *Pool) offer(b *Backend) {
	if b.broken || b.epoch != p.epoch || p.ctx.Err() != nil {
		b.Close()
		p.open--
	} else {
		b.idleSince = time.Now()
		p.idle = append(p.idle, b)
	}
	for class := range classes {
		for len(p.waiting[class]) > 0 && p.admits(class) {
			t := p.waiting[class][0]
			if t.backend = p.takeIdle(t.role, t.settings); t.backend == nil {
				break
			}
			t.backend.class = class
			p.busy[class]++
			p.dequeue(t)
			close(t.Ready)
		}
	}
	p.grow()
}
