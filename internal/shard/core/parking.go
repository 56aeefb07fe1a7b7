package core

import (
	"slices"
	"time"

	"github.com/sluicedb/sluice/internal/shard/waits"
	"github.com/sluicedb/sluice/internal/shardwire"
	"github.com/sluicedb/sluice/internal/sqlerr"
)

// Everyone who uses a table queues behind an ALTER TABLE, and would soon have all the backends. So a Request that has begun
// its transaction and meets a lock on a table is undone, and waits here without one. While backends are short, so is one that waits long for rows.
const (
	// It tries again when a branch lets go of locks, and otherwise at growing intervals.
	firstUnpark   = 100 * time.Millisecond
	slowestUnpark = 2 * time.Second
)

var lockResource = waits.Resource{Kind: waits.Lock}

// parking is a Request's wait for a lock in PostgreSQL.
type parking struct {
	// wanted says that the Job is being interrupted for that.
	wanted bool
	// since is when the Request first met the lock, or zero, and blockers held it at the last look.
	since    time.Duration
	blockers []*Branch
	// patience is how long it now stays in PostgreSQL's queue. That doubles whenever one that it waited for
	// has ended, or lockers who take turns would always be ahead of it.
	patience time.Duration
	// forRows says that the lock is on no table. Such a Request is ready once a blocker has let go, and retrying until its next try has ended.
	forRows, ready, retrying bool
}

// mayPark reports whether b's statements can be undone unnoticed, and would lose nothing with their place in the lock's queue.
func (b *Branch) mayPark() bool {
	job := &b.Job
	keepsPlace := func(s shardwire.Statement) bool {
		a := &s.Access
		return s.Changes() && (!a.Proved() || a.LocksTables() || a.Draws()) || s.Options&shardwire.CopiesIn != 0
	}
	// Rows in the outbox will leave, whatever becomes of the Job.
	return b.purpose == forStatements && b.began && !b.sentRows && !b.outbox.rows && job.End != Prepare && job.Begin != BeginBare &&
		!b.Request.Flags.Has(shardwire.Postponed|shardwire.Impatient) && !slices.ContainsFunc(b.Request.Statements, keepsPlace)
}

// waitsLong reports whether b has waited long for rows, or will: others have been parked for its blockers, or for those that they wait for.
func (c *Core) waitsLong(b *Branch) bool {
	if c.now-b.since >= firstUnpark {
		return true
	}
	ahead := slices.Clone(b.search.blockers)
	for _, other := range b.search.blockers {
		ahead = append(ahead, other.search.blockers...)
	}
	return slices.ContainsFunc(c.waits.Queue(lockResource), func(w *waits.Waiter[*Branch]) bool {
		return slices.ContainsFunc(w.Owner.parking.blockers, func(other *Branch) bool { return other.state != ended && slices.Contains(ahead, other) })
	})
}

func (c *Core) beginParking(b *Branch, blockers []*Branch, forRows bool) {
	p := &b.parking
	if c.now-b.since < p.patience {
		return
	}
	p.wanted, p.blockers, p.forRows, p.ready = true, blockers, forRows, false
	if p.since == 0 {
		p.since = b.since
	}
	c.watch(b)
}

// interruptedToPark reports whether the Job that has just ended was stopped by beginParking, and for no other reason.
func (b *Branch) interruptedToPark() bool {
	f := b.Result.Failure
	b.parking.wanted = b.parking.wanted && !b.canceled && b.failure == nil && f != nil && f.Err.Code == sqlerr.CodeCanceled
	return b.parking.wanted
}

// park waits for the lock, once the Request has been undone.
func (c *Core) park(b *Branch) bool {
	p := &b.parking
	var deadline time.Duration
	if timeout := b.Request.LockTimeout; timeout > 0 {
		deadline = p.since + timeout
	}
	gone := !slices.ContainsFunc(p.blockers, func(other *Branch) bool { return other.state != ended })
	switch {
	case b.canceled:
		return c.fail(b, Cancellation())
	case deadline != 0 && c.now >= deadline:
		return c.fail(b, lockTimeout())
	case (!p.wanted || gone) && c.mayRetry(b):
		if slices.ContainsFunc(p.blockers, func(other *Branch) bool { return other.state == ended }) {
			p.patience = max(2*p.patience, firstUnpark)
		}
		if p.retrying = p.forRows; p.retrying {
			c.retrying++
		}
		p.wanted, b.search = false, search{}
		return c.beginRun(b)
	}
	p.wanted, p.ready = false, p.ready || gone // so that it tries again when it is woken
	if b.search.blockers = p.blockers; p.ready {
		b.search.blockers = nil
	}
	c.join(b, lockResource)
	retry := c.now + min(max((c.now-p.since)/2, firstUnpark), slowestUnpark)
	if deadline != 0 {
		retry = min(retry, deadline)
	}
	c.waits.SetAlarm(&b.wait, retry)
	return false
}

// mayRetry keeps a crowd that waits for rows to a quarter of the backends, while those are short. The rest stay parked, and so are never refused.
func (c *Core) mayRetry(b *Branch) bool {
	return !b.parking.forRows || c.retrying < max(c.shares.size/4, 1) || !c.shares.short()
}

// endRetry passes b's place in that quarter on, if it has one.
func (c *Core) endRetry(b *Branch) {
	if !b.parking.retrying {
		return
	}
	b.parking.retrying = false
	c.retrying--
	queue := c.waits.Queue(lockResource)
	if i := slices.IndexFunc(queue, func(w *waits.Waiter[*Branch]) bool { return w.Owner.parking.ready }); i >= 0 {
		c.wake(queue[i].Owner)
	}
}

// unpark is for when b may have let go of locks, or of its place in their queues.
func (c *Core) unpark(b *Branch) {
	for _, w := range c.waits.Queue(lockResource) {
		if slices.Contains(w.Owner.parking.blockers, b) {
			w.Owner.parking.ready = true
			c.wake(w.Owner)
		}
	}
}
