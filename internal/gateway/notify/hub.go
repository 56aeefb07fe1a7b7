// Package notify delivers notifications to a gateway's listening sessions.
//
// A notification is a row of sluice.notifications on the shard that sent it. While anybody listens, the Hub
// reads all shards in rounds, each on one snapshot of the cluster, and takes the rows that its last round could
// not see. So a listener gets each notification once, in the order of commits, and only when it can read all
// that the sender wrote. One that cannot be given all of them is told so, and gets no more.
//
// Run's goroutine owns the reading. Hub.mu guards the listeners.
package notify

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/sluicedb/sluice/internal/gateway/txn"
	"github.com/sluicedb/sluice/internal/sqlerr"
)

const (
	// Rounds are minPause apart, or pausePerShard for each shard if that is longer.
	minPause, pausePerShard = 25 * time.Millisecond, 2 * time.Millisecond
	// maxBacklog is how many bytes of notifications may wait for one listener, and maxRead how many may be read from one shard at once.
	maxBacklog, maxRead = 32 << 20, 128 << 20
	// overhead is what a notification counts for besides its payload.
	overhead = 128
)

var (
	errBacklog = sqlerr.New(sqlerr.CodeLimit, "terminating connection because more than %d MiB of notifications are waiting for it", maxBacklog>>20)
	errMissed  = sqlerr.New("57P01", "terminating connection because notifications were purged before the gateway could read them")
)

// Notification is what a listener gets.
type Notification struct {
	// Session is that of the sender's transaction id.
	Session          uint64
	Channel, Payload string
}

// Hub serves all of a gateway's listeners.
type Hub struct {
	reader reader
	// wake starts the next round at once.
	wake chan struct{}

	mu sync.Mutex
	// listeners has the listeners of each channel.
	listeners map[string]map[*Listener]struct{}
	// waiting are the calls that the next round answers.
	waiting []*request
}

// request is a call of Listener.Catch.
type request struct {
	listener *Listener
	channels []string
	done     chan struct{}
}

// NewHub returns a Hub, which does nothing until it is Run.
func NewHub(txns *txn.Manager, shards int) *Hub {
	return &Hub{reader: reader{txns: txns, shards: shards}, wake: make(chan struct{}, 1), listeners: map[string]map[*Listener]struct{}{}}
}

// Run reads notifications until ctx ends.
func (h *Hub) Run(ctx context.Context) {
	for {
		h.mu.Lock()
		channels, requests := slices.Collect(maps.Keys(h.listeners)), slices.Clone(h.waiting)
		h.mu.Unlock()
		var pause <-chan time.Time
		if len(channels)+len(requests) > 0 {
			if len(channels) == 0 {
				h.reader.seen = nil
			}
			found, flooded, err := h.reader.read(ctx, channels)
			h.finishRound(found, flooded, requests, err)
			pause = time.After(max(minPause, pausePerShard*time.Duration(h.reader.shards)))
		}
		select {
		case <-ctx.Done():
			return
		case <-h.wake:
		case <-pause:
		}
	}
}

func (h *Hub) finishRound(found []Notification, flooded []string, requests []*request, err error) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if err == errMissed { //nolint:errorlint // it is not wrapped
		for _, listeners := range h.listeners {
			for l := range listeners {
				l.fail(errMissed)
			}
		}
	}
	if err != nil {
		return
	}
	for _, channel := range flooded {
		for l := range h.listeners[channel] {
			l.fail(errBacklog)
		}
	}
	for _, n := range found {
		for l := range h.listeners[n.Channel] {
			l.add(n)
		}
	}
	for _, r := range requests {
		if i := slices.Index(h.waiting, r); i >= 0 {
			h.waiting = slices.Delete(h.waiting, i, i+1)
			r.listener.subscribe(r.channels)
			close(r.done)
		}
	}
}

// Listener is one session's subscriptions, and the notifications that wait for it.
type Listener struct {
	hub  *Hub
	poke func()

	channels []string
	pending  []Notification
	size     int
	failure  *sqlerr.Error
}

// NewListener returns a Listener with no channels. poke is called when it has something to Take, and must not call the Hub.
func (h *Hub) NewListener(poke func()) *Listener { return &Listener{hub: h, poke: poke} }

// Catch returns once the listener has all that was committed before the call. From then on it also hears these channels.
func (l *Listener) Catch(ctx context.Context, channels []string) error {
	h, r := l.hub, &request{l, channels, make(chan struct{})}
	h.mu.Lock()
	h.waiting = append(h.waiting, r)
	h.mu.Unlock()
	select {
	case h.wake <- struct{}{}:
	default:
	}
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

// Keep drops all channels but these, and what waits on them. l may be nil.
func (l *Listener) Keep(channels []string) {
	if l != nil {
		l.hub.mu.Lock()
		defer l.hub.mu.Unlock()
		l.keep(channels)
	}
}

// Take returns the notifications that are waiting. After a failure there will be no more.
func (l *Listener) Take() ([]Notification, *sqlerr.Error) {
	l.hub.mu.Lock()
	defer l.hub.mu.Unlock()
	pending := l.pending
	l.pending, l.size = nil, 0
	return pending, l.failure
}

func (l *Listener) subscribe(channels []string) {
	for _, channel := range channels {
		if l.hub.listeners[channel] == nil {
			l.hub.listeners[channel] = map[*Listener]struct{}{}
		}
		if _, has := l.hub.listeners[channel][l]; !has {
			l.hub.listeners[channel][l], l.channels = struct{}{}, append(l.channels, channel)
		}
	}
}

func (l *Listener) keep(channels []string) {
	l.channels = slices.DeleteFunc(l.channels, func(channel string) bool {
		if slices.Contains(channels, channel) {
			return false
		}
		if delete(l.hub.listeners[channel], l); len(l.hub.listeners[channel]) == 0 {
			delete(l.hub.listeners, channel)
		}
		return true
	})
	l.pending = slices.DeleteFunc(l.pending, func(n Notification) bool { return !slices.Contains(channels, n.Channel) })
}

func (l *Listener) add(n Notification) {
	if l.size += len(n.Payload) + overhead; l.size > maxBacklog {
		l.fail(errBacklog)
	} else if l.pending = append(l.pending, n); len(l.pending) == 1 {
		l.poke()
	}
}

func (l *Listener) fail(reason *sqlerr.Error) {
	l.failure = reason
	l.keep(nil)
	l.poke()
}
