package notify

import (
	"cmp"
	"context"
	"slices"

	"github.com/sluicedb/sluice/internal/sqlerr"
)

// pieceSize is about how much a listener takes at once.
const pieceSize = 32 << 10

// Listener is one session's subscriptions.
type Listener struct {
	hub  *Hub
	poke func()

	places []*place
	// due are the places at which notifications wait, the earliest first.
	due []*place
	// backlog is the bytes that wait, and excused those that an outage has added since there were none.
	backlog, excused int64
	failure          *sqlerr.Error
}

// NewListener returns a Listener with no channels. poke is called when it has something to Take, and must not call the Hub.
func (h *Hub) NewListener(poke func()) *Listener { return &Listener{hub: h, poke: poke} }

// Listen returns once the listener has all that was committed before the call. From then on it also hears these channels.
func (l *Listener) Listen(ctx context.Context, channels []string) error {
	return l.await(ctx, &request{listener: l, channels: channels})
}

// CatchUp returns once the listener has all that was committed before the call, or some shard is found to hold that up.
func (l *Listener) CatchUp(ctx context.Context) {
	_ = l.await(ctx, &request{listener: l, impatient: true}) // they then come later
}

func (l *Listener) await(ctx context.Context, r *request) error {
	h := l.hub
	h.mu.Lock()
	if h.stuck && r.impatient {
		h.mu.Unlock()
		return nil
	}
	r.done, h.waiting = make(chan struct{}), append(h.waiting, r)
	h.wake()
	h.mu.Unlock()
	select {
	case <-r.done:
		return nil
	case <-ctx.Done():
	}
	h.mu.Lock()
	defer h.mu.Unlock()
	h.waiting = slices.DeleteFunc(h.waiting, func(other *request) bool { return other == r })
	return context.Cause(ctx)
}

// Keep drops all channels but these, and what waits on them. It returns a mark for Take, behind all that is left. l may be nil.
func (l *Listener) Keep(channels []string) (mark uint64) {
	if l == nil {
		return 0
	}
	l.hub.mu.Lock()
	defer l.hub.mu.Unlock()
	l.keep(channels)
	return l.hub.count + 1
}

// Take returns the next few notifications before the mark as messages, or none. After a failure there will be no more.
func (l *Listener) Take(mark uint64) (messages []byte, _ *sqlerr.Error) {
	l.hub.mu.Lock()
	defer l.hub.mu.Unlock()
	for len(l.due) > 0 && l.due[0].next < mark && len(messages) < pieceSize/2 {
		p, size, limit := l.due[0], pieceSize, mark
		if len(l.due) > 1 && l.due[1].next < mark { // the channels may alternate
			size, limit = 0, l.due[1].next
		}
		from := p.offset
		var err error
		if messages, err = p.read(messages, size, limit); err != nil {
			l.fail(sqlerr.From(err))
			break
		}
		l.backlog -= p.offset - from
		if l.due = l.due[1:]; p.next != 0 {
			at, _ := slices.BinarySearchFunc(l.due, p, func(a, b *place) int { return cmp.Compare(a.next, b.next) })
			l.due = slices.Insert(l.due, at, p)
		}
	}
	return messages, l.failure
}

func (l *Listener) subscribe(channels []string) {
	for _, name := range channels {
		c := l.hub.channels[name]
		if c == nil {
			c = &channel{name: name, log: l.hub.budget.NewLastingQueue(), places: map[*Listener]*place{}}
			l.hub.channels[name] = c
		}
		if c.places[l] == nil {
			c.places[l] = &place{channel: c, offset: c.end()}
			l.places = append(l.places, c.places[l])
		}
	}
}

func (l *Listener) keep(channels []string) {
	// This follows each of a session's batches, and holds up all listeners.
	if slices.EqualFunc(l.places, channels, func(p *place, name string) bool { return p.name == name }) {
		return
	}
	kept := make(map[string]bool, len(channels))
	for _, name := range channels {
		kept[name] = true
	}
	l.places = slices.DeleteFunc(l.places, func(p *place) bool {
		if kept[p.name] {
			return false
		}
		if delete(p.places, l); len(p.places) == 0 {
			delete(l.hub.channels, p.name)
		}
		if p.next != 0 {
			l.backlog -= p.end() - p.offset // or more, amid a round, but then it has failed
			p.arrive()
			p.trim()
		}
		return true
	})
	l.due = slices.DeleteFunc(l.due, func(p *place) bool { return p.next == 0 })
}

// grow follows a round that has added so many bytes to one of its channels.
func (l *Listener) grow(size int64, late bool) {
	if l.backlog == 0 {
		l.excused = 0
	}
	if l.backlog += size; late {
		l.excused += size
	}
	if l.backlog-l.excused > maxBacklog {
		l.fail(errBacklog)
	}
	l.poke()
}

func (l *Listener) fail(reason *sqlerr.Error) {
	l.failure = reason
	l.keep(nil)
	l.poke()
}
