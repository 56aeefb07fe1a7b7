// Package notify delivers notifications to a gateway's listening sessions.
//
// A notification is a row of sluice.notifications on the shard that sent it. While anybody listens, such a commit has the Hub
// read all shards in a round, on one snapshot of the cluster, and take the rows that its last round could
// not see. So a listener gets each notification once, in the order of commits, and only when it can read all
// that the sender wrote. One that cannot be given all of them is told so, and gets no more.
//
// What waits for listeners is kept once for each channel, within the gateway's budget, and each listener has its place in it.
//
// Run's goroutine owns the reading. Hub.mu guards the listeners.
package notify

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/sluicedb/sluice/internal/gateway/boundary"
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
	budget *boundary.Budget

	mu sync.Mutex
	// wake starts the next round at once.
	wake context.CancelFunc
	// channels are those that have listeners.
	channels map[string]*channel
	// count numbers the notifications, in the order of their delivery.
	count uint64
	// stuck says that the last round has failed. Only Run's goroutine sets it.
	stuck bool
	// waiting are the calls that the next round answers.
	waiting []*request
}

// request is a call of Listener.Catch.
type request struct {
	listener *Listener
	channels []string
	// impatient says that it gives up when a round fails.
	impatient bool
	done      chan struct{}
}

// NewHub returns a Hub, which does nothing until it is Run.
func NewHub(txns *txn.Manager, cluster *shards.Cluster, budget *boundary.Budget) *Hub {
	return &Hub{
		reader: reader{txns: txns, shards: cluster.Count()}, pacer: survey.Pacer{Shards: cluster, Gather: gather},
		budget: budget, wake: func() {}, channels: map[string]*channel{},
	}
}

// Run reads notifications until ctx ends.
func (h *Hub) Run(ctx context.Context) {
	for ctx.Err() == nil {
		idle, wake := context.WithCancel(ctx)
		h.mu.Lock()
		channels, requests := slices.Collect(maps.Keys(h.channels)), slices.Clone(h.waiting)
		h.wake = wake
		h.mu.Unlock()
		if len(channels) == 0 {
			h.reader.seen = nil
		}
		if len(channels)+len(requests) == 0 {
			<-idle.Done()
		} else {
			news, err := h.reader.read(ctx, channels, h.stuck)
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
		for _, c := range h.channels {
			c.fail(errMissed)
		}
	}
	for _, name := range n.flooded {
		if c := h.channels[name]; c != nil {
			c.fail(errBacklog)
		}
	}
	h.publish(n.found, h.stuck)
	h.stuck = err != nil
	h.waiting = slices.DeleteFunc(h.waiting, func(r *request) bool {
		answered := err == nil && slices.Contains(requests, r)
		if answered {
			r.listener.subscribe(r.channels)
		}
		if answered = answered || h.stuck && r.impatient; answered {
			close(r.done)
		}
		return answered
	})
}

// publish stores a round's notifications, and wakes their listeners. Those that are late count against nobody's backlog.
func (h *Hub) publish(found []Notification, late bool) {
	grown := map[*channel]int64{}
	var record []byte
	for _, n := range found {
		c := h.channels[n.Channel]
		if c == nil {
			continue
		}
		h.count++
		if record = appendRecord(record[:0], h.count, n); grown[c] == 0 {
			c.trim()
			c.expect(h.count)
		}
		if err := c.log.Append(record); err != nil {
			c.fail(sqlerr.New(sqlerr.From(err).Code, "terminating connection because the gateway has no room for its notifications"))
		}
		grown[c] += int64(len(record))
	}
	for c, size := range grown {
		for l := range c.places {
			l.grow(size, late)
		}
	}
}
