package oracle

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/sluicedb/sluice/internal/alarm"
	"github.com/sluicedb/sluice/internal/link"
	"github.com/sluicedb/sluice/internal/meta/oracle/beat"
	"github.com/sluicedb/sluice/internal/timestamp"
)

const (
	// reportPeriod is how often a gateway reports.
	reportPeriod = 100 * time.Millisecond
	// refreshPeriods is how often a client that does not report refreshes Last.
	refreshPeriods = 5
)

// Client runs beats. All callers who come while none can begin share the next. It needs Run or Follow to keep Last fresh.
type Client struct {
	dialer  *link.Dialer
	born    time.Time
	last    atomic.Uint64
	oldest  atomic.Pointer[func() timestamp.Timestamp]
	watcher atomic.Pointer[Watcher]
	gaps    atomic.Pointer[Gaps]
	// silent counts the periods for which a beat has gone unanswered.
	silent atomic.Int64

	mu    sync.Mutex
	asker beat.Asker
	// question is the last that was sent, and report the Oldest of the next.
	question beat.Question
	report   uint64
	// hurried says that the next beat waits only for Gaps.Hurried.
	hurried bool
	// tickets wait for beats, in order.
	tickets []*ticket
	timer   *time.Timer
	// ringsAt is zero unless the timer is set.
	ringsAt time.Duration
	// detourAt is zero unless a beat is late.
	detourAt time.Duration
	nodes    []*node
	// metas, if set, knows of meta nodes that have moved.
	metas func() []string
	// users counts the calls that need the meta nodes to be asked again and again.
	users int
}

// NewClient returns a client of the meta nodes at the given link addresses.
func NewClient(metaAddrs []string, dialer *link.Dialer) *Client {
	c := &Client{dialer: dialer, born: time.Now().Add(-time.Second)}
	c.gaps.Store(new(Gaps))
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

// Listener takes the ticks that Notify asked for. It runs on a link's goroutine, and must not block.
type Listener interface {
	Ticked(serial uint64, tick timestamp.Timestamp)
}

// Watcher hears of every beat before anyone has its tick. It must not block, and may hear of two out of order.
type Watcher interface {
	// Beaten says that all beats up to serial have come back.
	Beaten(serial uint64, b timestamp.Beat)
	// Late says that a beat is overdue.
	Late(serial uint64)
}

// ticket is for those who wait for one beat's tick.
type ticket struct {
	serial  uint64
	waiters []waiter
	few     [8]waiter
	// done, if anyone waits for it, is closed once answer is set.
	done   chan struct{}
	answer beat.Answer
}

type waiter struct {
	listener Listener
	serial   uint64
}

// Watch sets the client's one Watcher.
func (c *Client) Watch(w Watcher) { c.watcher.Store(&w) }

// Gaps are the least times between two beats, without and with a call of Hurry.
type Gaps struct{ Patient, Hurried time.Duration }

// Pace sets the gaps, which the caller must not change afterwards.
func (c *Client) Pace(gaps *Gaps) {
	if c.gaps.Load() != gaps {
		c.gaps.Store(gaps)
	}
}

// Hurry lets the next beat that is asked for begin after the shorter gap.
func (c *Client) Hurry() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.hurried = true
}

// AskBeat returns the serial of the first beat that begins after the call, and sees to it that it does. It does not block.
func (c *Client) AskBeat() uint64 {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.want(false)
}

// NextBeat is AskBeat for a caller that is unlikely to wait for the beat, and calls AskBeat if it does.
func (c *Client) NextBeat() uint64 {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.asker.Next()
}

// Notify is Tick for a caller that has no goroutine to wait with. The listener gets serial back with the tick.
func (c *Client) Notify(listener Listener, serial uint64) {
	c.mu.Lock()
	defer c.mu.Unlock()
	t := c.ticket(false)
	if t.waiters == nil {
		t.waiters = t.few[:0]
	}
	t.waiters = append(t.waiters, waiter{listener, serial})
}

// Tick returns a tick greater than every tick that anyone had received before the call. It waits through any failover until ctx ends.
func (c *Client) Tick(ctx context.Context) (timestamp.Timestamp, error) {
	answer, err := c.await(ctx, false)
	return timestamp.Timestamp{Tick: answer.Beat.Tick}, err
}

// Start is Tick for a shard's primary that has been elected, and has yet to serve. Later beats tell of its term.
func (c *Client) Start(ctx context.Context) (timestamp.Timestamp, error) {
	answer, err := c.await(ctx, true)
	return timestamp.Timestamp{Tick: answer.Beat.Tick}, err
}

func (c *Client) await(ctx context.Context, starts bool) (beat.Answer, error) {
	defer c.use()()
	c.mu.Lock()
	t := c.ticket(starts)
	if t.done == nil {
		t.done = make(chan struct{})
	}
	c.mu.Unlock()
	select {
	case <-t.done:
		return t.answer, nil
	case <-ctx.Done():
		return beat.Answer{}, fmt.Errorf("wait for the timestamp oracle: %w", ctx.Err())
	}
}

// Silence returns for how long the oracle has not answered. It needs Run.
func (c *Client) Silence() time.Duration { return time.Duration(c.silent.Load()) * reportPeriod }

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
		answer, err := c.await(ctx, false)
		if err != nil || answer.Horizon != 0 {
			return timestamp.Timestamp{Tick: answer.Horizon}, err
		}
		time.Sleep(reportPeriod)
	}
}

// Run reports and refreshes until ctx ends, and returns nil.
func (c *Client) Run(ctx context.Context) error {
	defer c.use()()
	ticker := time.NewTicker(reportPeriod)
	defer ticker.Stop()
	var earlier, asked uint64 // Last a period ago, and the last beat that this loop has asked for
	for periods := 0; ctx.Err() == nil; periods++ {
		var floor uint64
		if oldest := c.oldest.Load(); oldest != nil {
			floor = max(earlier, 1)
			if t := (*oldest)(); !t.IsZero() {
				floor = min(floor, t.Tick)
			}
		}
		earlier = c.last.Load()

		c.mu.Lock()
		if c.report = floor; c.asker.Confirmed() < asked {
			c.silent.Add(1)
		}
		if floor != 0 || periods%refreshPeriods == 0 {
			asked = c.want(false)
		}
		c.mu.Unlock()
		select {
		case <-ticker.C:
		case <-ctx.Done():
		}
	}
	return nil
}

// Follow is Run for a client that does not report and seldom asks. It wakes a fifth as often. Several calls may run at once.
func (c *Client) Follow(ctx context.Context) {
	defer c.use()()
	for ctx.Err() == nil {
		c.AskBeat()
		select {
		case <-alarm.Pulse():
		case <-ctx.Done():
		}
	}
}

// use keeps the client's streams and timer going until done is called.
func (c *Client) use() (done func()) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.users++
	return func() {
		c.mu.Lock()
		defer c.mu.Unlock()
		if c.users--; c.users == 0 {
			c.hangUp()
		}
	}
}

// want and the methods below need c.mu, unless they take it.
func (c *Client) want(starts bool) uint64 {
	serial := c.asker.Want(starts)
	c.poll()
	return serial
}

func (c *Client) ticket(starts bool) *ticket {
	serial := c.want(starts)
	if n := len(c.tickets); n == 0 || c.tickets[n-1].serial != serial {
		c.tickets = append(c.tickets, &ticket{serial: serial})
	}
	return c.tickets[len(c.tickets)-1]
}

func (c *Client) nextGap() time.Duration {
	if c.hurried {
		return c.gaps.Load().Hurried
	}
	return c.gaps.Load().Patient
}

func (c *Client) poll() {
	now := time.Since(c.born)
	m := c.asker.Poll(now, c.nextGap())
	if m.Question.Serial != 0 {
		c.hurried = c.hurried && m.Question.Serial == c.question.Serial
		c.question = m.Question
		c.question.Oldest = c.report
		c.ask(m.Everyone)
	}
	if m.Late != 0 {
		c.detourAt = now + detourAfter
	} else if c.detourAt != 0 && now >= c.detourAt {
		c.detourAt = now + detourAfter
		c.seekDetours()
	}
	if w := c.watcher.Load(); m.Late != 0 && w != nil {
		go (*w).Late(m.Late)
	}
	// A timer that rings too early costs less than setting it for every beat.
	at, due := c.asker.Deadline(c.nextGap())
	if !due || c.users == 0 || c.ringsAt != 0 && c.ringsAt <= at {
		return
	}
	if c.ringsAt = at; c.timer == nil {
		c.timer = time.AfterFunc(at-now, c.ring)
	} else {
		c.timer.Reset(at - now)
	}
}

func (c *Client) ring() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.ringsAt = 0
	c.poll()
}

// hear takes an answer. It gives up c.mu, since those whom it tells take locks of their own, under which they may ask again.
func (c *Client) hear(answer *beat.Answer) {
	if !c.asker.Hear(time.Since(c.born), answer) {
		c.mu.Unlock()
		return
	}
	serial, latest := c.asker.Confirmed(), *c.asker.Latest()
	var room [4]*ticket
	filled := room[:0]
	for len(filled) < len(c.tickets) && c.tickets[len(filled)].serial <= serial {
		filled = append(filled, c.tickets[len(filled)])
	}
	c.tickets = append(c.tickets[:0], c.tickets[len(filled):]...)
	c.silent.Store(0)
	c.detourAt = 0
	c.poll()
	c.mu.Unlock()

	if w := c.watcher.Load(); w != nil {
		(*w).Beaten(serial, latest.Beat)
	}
	for last := c.last.Load(); last < latest.Beat.Tick && !c.last.CompareAndSwap(last, latest.Beat.Tick); {
		last = c.last.Load()
	}
	for _, t := range filled {
		if t.answer = latest; t.done != nil {
			close(t.done)
		}
		for _, w := range t.waiters {
			w.listener.Ticked(w.serial, timestamp.Timestamp{Tick: latest.Beat.Tick})
		}
	}
}
