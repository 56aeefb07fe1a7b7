package oracle

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/sluicedb/sluice/internal/alarm"
	"github.com/sluicedb/sluice/internal/link"
	"github.com/sluicedb/sluice/internal/timestamp"
)

const (
	// beat is how often a gateway reports, and how long an ask waits before it goes to every meta node.
	beat = 100 * time.Millisecond
	// refreshBeats is how often a client that does not report refreshes Last.
	refreshBeats = 5
)

// Client gets ticks. It has one ask on the way at a time; all callers who come
// meanwhile share the next. It needs Run or Follow.
type Client struct {
	dialer *link.Dialer
	last   atomic.Uint64
	oldest atomic.Pointer[func() timestamp.Timestamp]
	// silent counts the beats for which the ask on the way has gone unanswered.
	silent atomic.Int64

	mu      sync.Mutex
	nodes   []*node
	holder  *node   // answered last; nil if its stream has ended since
	ask     ask     // the latest sent
	sent    *Ticket // waits for the answer to ask
	waiting *Ticket // goes out when sent is answered
	// metas, if set, knows of meta nodes that have moved.
	metas func() []string
	// following counts the calls of Follow.
	following int
}

// NewClient returns a client of the meta nodes at the given link addresses.
func NewClient(metaAddrs []string, dialer *link.Dialer) *Client {
	c := &Client{dialer: dialer}
	c.learn(metaAddrs)
	return c
}

// FollowMoves has the client also ask the meta nodes that metas lists by then, whenever it looks for the holder.
// Those that it knows tell of moves only when asked, and by then they may all be gone.
func (c *Client) FollowMoves(metas func() []string) *Client {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.metas = metas
	return c
}

// Ticket is a tick that has been asked for. It may be dropped, shared or waited for repeatedly.
type Ticket struct {
	done          chan struct{}
	tick, horizon uint64
	waiters       []waiter
}

// Listener takes the ticks that Notify asked for. It runs on a link's goroutine, and must not block.
type Listener interface {
	Ticked(serial uint64, tick timestamp.Timestamp)
}

type waiter struct {
	listener Listener
	serial   uint64
}

// Done is closed once Wait would not block.
func (t *Ticket) Done() <-chan struct{} { return t.done }

// Wait returns the tick, waiting through any failover until ctx ends.
func (t *Ticket) Wait(ctx context.Context) (timestamp.Timestamp, error) {
	select {
	case <-t.done:
		return timestamp.Timestamp{Tick: t.tick}, nil
	case <-ctx.Done():
		return timestamp.Timestamp{}, fmt.Errorf("wait for the timestamp oracle: %w", ctx.Err())
	}
}

// Ask asks for a tick greater than every tick that anyone had received before the call. It does not block.
func (c *Client) Ask() *Ticket {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.next()
}

// Notify is Ask for a caller that has no goroutine to wait with. The listener gets serial back with the tick.
func (c *Client) Notify(listener Listener, serial uint64) {
	c.mu.Lock()
	defer c.mu.Unlock()
	ticket := c.next()
	ticket.waiters = append(ticket.waiters, waiter{listener, serial})
}

// Silence returns for how long the oracle has not answered. It needs Run.
func (c *Client) Silence() time.Duration { return time.Duration(c.silent.Load()) * beat }

// Tick is Ask and Wait.
func (c *Client) Tick(ctx context.Context) (timestamp.Timestamp, error) { return c.Ask().Wait(ctx) }

// Last returns the highest tick seen, which Run keeps under a second old while
// the oracle serves. It is zero before the first.
func (c *Client) Last() timestamp.Timestamp { return timestamp.Timestamp{Tick: c.last.Load()} }

// ReportOldest makes this client hold back Horizon. Run calls oldest ten times
// a second for the oldest snapshot that may still reach a shard, zero for none.
// Ticks received within the last 100 ms are covered whatever it returns.
func (c *Client) ReportOldest(oldest func() timestamp.Timestamp) { c.oldest.Store(&oldest) }

// Horizon returns the oldest snapshot that a live gateway may still bring to a
// shard; with none open, a tick about 200 ms old. A gateway that was silent for
// some seconds is not counted, so a shard must still refuse older snapshots.
// It costs as much as Tick, and blocks for a moment after a failover.
func (c *Client) Horizon(ctx context.Context) (timestamp.Timestamp, error) {
	for {
		ticket := c.Ask()
		if _, err := ticket.Wait(ctx); err != nil {
			return timestamp.Timestamp{}, err
		}
		if ticket.horizon != 0 {
			return timestamp.Timestamp{Tick: ticket.horizon}, nil
		}
		time.Sleep(beat)
	}
}

// Run finds the holder after a failover, reports and refreshes until ctx ends, and returns nil.
func (c *Client) Run(ctx context.Context) error {
	ticker := time.NewTicker(beat)
	defer ticker.Stop()
	var earlier uint64 // Last, a beat ago
	var pending *Ticket
	for beats := 0; ctx.Err() == nil; beats++ {
		var floor uint64
		if oldest := c.oldest.Load(); oldest != nil {
			floor = max(earlier, 1)
			if t := (*oldest)(); !t.IsZero() {
				floor = min(floor, t.Tick)
			}
		}
		earlier = c.last.Load()

		c.mu.Lock()
		c.ask.oldest = floor
		if c.sent != nil && c.sent == pending {
			c.silent.Add(1)
			c.askAll()
		}
		c.mu.Unlock()
		if floor != 0 || beats%refreshBeats == 0 {
			c.Ask()
		}
		c.mu.Lock()
		pending = c.sent
		c.mu.Unlock()
		select {
		case <-ticker.C:
		case <-ctx.Done():
		}
	}
	return nil
}

// Follow is Run for a client that does not report and seldom asks. It wakes a fifth
// as often, and so may take a second to find a new holder. Several calls may run at once.
func (c *Client) Follow(ctx context.Context) {
	c.mu.Lock()
	c.following++
	c.mu.Unlock()
	for ctx.Err() == nil {
		ticket := c.Ask()
		select {
		case <-alarm.Pulse():
		case <-ctx.Done():
			continue
		}
		c.mu.Lock()
		if c.sent == ticket || c.waiting == ticket {
			c.askAll()
		}
		c.mu.Unlock()
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.following--; c.following == 0 {
		c.keepOnly(nil)
	}
}

// next returns the ticket of the next ask. It and the methods below need c.mu.
func (c *Client) next() *Ticket {
	if c.waiting == nil {
		c.waiting = &Ticket{done: make(chan struct{})}
	}
	ticket := c.waiting
	if c.sent == nil {
		c.sendWaiting()
	}
	return ticket
}

func (c *Client) sendWaiting() {
	c.sent, c.waiting = c.waiting, nil
	c.ask.round++
	if c.holder != nil {
		c.holder.stream.Send(&c.ask)
	} else {
		c.askAll()
	}
}

// learn forgets no address: one that was replaced only costs a dial at each failover.
func (c *Client) learn(addrs []string) {
	for _, addr := range addrs {
		if !slices.ContainsFunc(c.nodes, func(n *node) bool { return n.addr == addr }) {
			c.nodes = append(c.nodes, &node{client: c, addr: addr})
		}
	}
}

func (c *Client) askAll() {
	if c.metas != nil {
		c.learn(c.metas())
	}
	for _, n := range c.nodes {
		if n.stream != nil {
			n.stream.Send(&c.ask)
		} else if !n.dialing {
			n.dialing = true
			go n.dial()
		}
	}
}

// keepOnly closes the streams to all but holder, since an open stream costs pings.
func (c *Client) keepOnly(holder *node) {
	c.holder = holder
	for _, n := range c.nodes {
		if n != holder && n.stream != nil {
			n.stream.Close()
			n.stream = nil
		}
	}
}

// answered returns the ticket that a has filled, or nil.
func (c *Client) answered(from *node, a *answer) *Ticket {
	ticket := c.sent
	if ticket == nil || a.round != c.ask.round || from.stream == nil || a.tick <= c.last.Load() {
		return nil
	}
	c.keepOnly(from)
	c.last.Store(a.tick)
	c.silent.Store(0)
	ticket.tick, ticket.horizon = a.tick, a.horizon
	close(ticket.done)
	if c.sent = nil; c.waiting != nil {
		c.sendWaiting()
	}
	return ticket
}

// node is one meta node as a client sees it. The client's lock guards it.
type node struct {
	client  *Client
	addr    string
	dialing bool
	stream  *link.Stream
}

func (n *node) dial() {
	c := n.client
	conn, err := c.dialer.Conn(context.Background(), n.addr) // the handshake has its own limit
	c.mu.Lock()
	defer c.mu.Unlock()
	if n.dialing = false; err != nil || c.sent == nil {
		return
	}
	h := &answers{node: n}
	if h.stream, err = conn.Open(h); err == nil {
		n.stream = h.stream
		n.stream.Send(&c.ask)
	}
}

// answers handles one stream, which may have been replaced since.
type answers struct {
	*node
	stream *link.Stream
}

func (h *answers) Receive(kind link.Kind, payload []byte) {
	c := h.client
	var a answer
	var filled *Ticket
	c.mu.Lock()
	if kind == kindAnswer && a.decode(payload) {
		filled = c.answered(h.node, &a)
	} else if kind == kindNodes {
		c.learn(strings.Split(string(payload), ","))
	}
	c.mu.Unlock()
	if filled == nil {
		return
	}
	// Listeners take locks of their own, under which they may ask again.
	for _, w := range filled.waiters {
		w.listener.Ticked(w.serial, timestamp.Timestamp{Tick: filled.tick})
	}
}

func (h *answers) Closed(error) {
	c := h.client
	c.mu.Lock()
	defer c.mu.Unlock()
	if h.node.stream != h.stream {
		return
	}
	if h.node.stream = nil; c.holder == h.node {
		if c.holder = nil; c.sent != nil {
			c.askAll()
		}
	}
}
