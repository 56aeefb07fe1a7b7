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

func (c *Core) beginParking(b *Branch, blockers []*Branch) {
	p := &b.parking
	if c.now-b.since < p.patience {
		return
	}
	p.wanted, p.blockers = true, blockers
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
	case !p.wanted || gone:
		if slices.ContainsFunc(p.blockers, func(other *Branch) bool { return other.state == ended }) {
			p.patience = max(2*p.patience, firstUnpark)
		}
		p.wanted, b.search = false, search{}
		return c.beginRun(b)
	}
	p.wanted = false // so that it tries again when it is woken
	b.search.blockers = p.blockers
	c.join(b, lockResource)
	retry := c.now + min(max((c.now-p.since)/2, firstUnpark), slowestUnpark)
	if deadline != 0 {
		retry = min(retry, deadline)
	}
	c.waits.SetAlarm(&b.wait, retry)
	return false
}

// unpark is for when b may have let go of locks, or of its place in their queues.
func (c *Core) unpark(b *Branch) {
	for _, w := range c.waits.Queue(lockResource) {
		if slices.Contains(w.Owner.parking.blockers, b) {
			c.wake(w.Owner)
		}
	}
}
