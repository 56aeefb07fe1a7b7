// Package notify delivers notifications to a gateway's listening sessions.
//
// A notification is a row of sluice.notifications on the shard that sent it. While anybody listens, such a commit has the Hub
// read all shards in a round, on one snapshot of the cluster, and take the rows that its last round could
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

	"github.com/sluicedb/sluice/internal/gateway/shards"
	"github.com/sluicedb/sluice/internal/gateway/survey"
	"github.com/sluicedb/sluice/internal/gateway/txn"
	"github.com/sluicedb/sluice/internal/shardwire"
	"github.com/sluicedb/sluice/internal/sqlerr"
)

const (
	// gather is for how long a stream of notifications is left to gather between rounds.
	gather = 25 * time.Millisecond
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
	pacer  survey.Pacer

	mu sync.Mutex
	// wake starts the next round at once.
	wake context.CancelFunc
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
func NewHub(txns *txn.Manager, cluster *shards.Cluster) *Hub {
	return &Hub{
		reader: reader{txns: txns, shards: cluster.Count()}, pacer: survey.Pacer{Shards: cluster, Gather: gather},
		wake: func() {}, listeners: map[string]map[*Listener]struct{}{},
	}
}

// Run reads notifications until ctx ends.
func (h *Hub) Run(ctx context.Context) {
	for ctx.Err() == nil {
		idle, wake := context.WithCancel(ctx)
		h.mu.Lock()
		channels, requests := slices.Collect(maps.Keys(h.listeners)), slices.Clone(h.waiting)
		h.wake = wake
		h.mu.Unlock()
		if len(channels) == 0 {
			h.reader.seen = nil
		}
		if len(channels)+len(requests) == 0 {
			<-idle.Done()
		} else {
			news, err := h.reader.read(ctx, channels)
			h.finishRound(news, requests, err)
			h.pacer.Wait(idle, news.Round, shardwire.Notifications)
		}
		wake()
	}
}

func (h *Hub) finishRound(n news, requests []*request, err error) {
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
	for _, channel := range n.flooded {
		for l := range h.listeners[channel] {
			l.fail(errBacklog)
		}
	}
	for _, found := range n.found {
		for l := range h.listeners[found.Channel] {
			l.add(found)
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
