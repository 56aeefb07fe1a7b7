package core

import (
	"slices"
	"time"

	"github.com/sluicedb/sluice/internal/shard/commit"
	"github.com/sluicedb/sluice/internal/shard/waits"
	"github.com/sluicedb/sluice/internal/shardwire"
)

// A write that names no row has no turn. If others keep its row locked, each attempt waits for one of them and then finds the row changed.
// So one that keeps losing first reserves its tables and shard keys: new writers wait, and it takes its snapshot once the present ones have ended.

const (
	// drainPatience bounds its wait for those, and leaves out any that have been writing for longer.
	drainPatience = time.Second
	// reservationLease is the longest that a reservation keeps others waiting.
	reservationLease = drainPatience + drainPatience/2
	reservationPoll  = time.Millisecond
)

var reservationResource = waits.Resource{Kind: waits.Lock, ID: 1<<64 - 1}

// reservations has the branches that have one, oldest first, and all that have locked or written.
type reservations struct{ owners, writers []*Branch }

// reserver is a branch's part in them.
type reserver struct {
	writes []shardwire.Access
	since  time.Duration
	// place is one more than its position among the writers, and wrote when it joined them.
	place int
	wrote time.Duration
}

func (c *Core) noteWriter(b *Branch) {
	if all := &c.reservations; b.reserver.place == 0 {
		all.writers = append(all.writers, b)
		b.reserver.place, b.reserver.wrote = len(all.writers), c.now
	}
}

func (c *Core) forgetWriter(b *Branch) {
	if all, place := &c.reservations, b.reserver.place; place != 0 {
		last := len(all.writers) - 1
		all.writers[place-1] = all.writers[last]
		all.writers[place-1].reserver.place = place
		all.writers[last], all.writers, b.reserver.place = nil, all.writers[:last], 0
	}
	c.unreserve(b)
}

func (c *Core) beginReservation(b *Branch) bool {
	c.unreserve(b)
	b.reserver.writes, b.reserver.since = b.Request.View.Seen, c.now
	c.reservations.owners = append(c.reservations.owners, b)
	return c.enter(b, reserving)
}

func (c *Core) unreserve(b *Branch) {
	if b.reserver.writes != nil {
		b.reserver.writes = nil
		c.reservations.owners = slices.DeleteFunc(c.reservations.owners, func(other *Branch) bool { return other == b })
		c.wakeAll(reservationResource)
	}
}

// noteReserved follows statements that have ended well. A reservation ends once it has served all its writes.
func (c *Core) noteReserved(b *Branch) {
	own := &b.reserver
	for i := 0; i < len(b.Job.Statements) && own.writes != nil; i++ {
		a := &b.Job.Statements[i].Access
		served := slices.IndexFunc(own.writes, func(w shardwire.Access) bool {
			return w.Writes == a.Writes && w.Locks == a.Locks && commit.Contends(a, []shardwire.Access{w})
		})
		if served >= 0 && len(own.writes) == 1 {
			c.unreserve(b)
		} else if served >= 0 {
			own.writes = slices.Delete(slices.Clone(own.writes), served, served+1)
		}
	}
}

// reserve waits for the earlier reservations and the writers that are in b's way.
func (c *Core) reserve(b *Branch) bool {
	if b.canceled {
		return c.fail(b, Cancellation())
	}
	own, all := &b.reserver, &c.reservations
	earlier := all.owners[:slices.Index(all.owners, b)]
	isAhead := func(other *Branch) bool {
		return slices.ContainsFunc(other.reserver.writes, func(a shardwire.Access) bool { return commit.Contends(&a, own.writes) })
	}
	b.search.blockers = nil
	for _, other := range all.writers {
		if other != b && own.since-other.reserver.wrote < drainPatience && other.txn.work.MayHoldAny(own.writes) {
			b.search.blockers = append(b.search.blockers, other)
		}
	}
	deadline := own.since + drainPatience
	if c.now < deadline && !b.awaitedByOthers && (b.search.blockers != nil || slices.ContainsFunc(earlier, isAhead)) {
		c.join(b, reservationResource)
		c.search(b)
		c.recall(b, reservationPoll, 10*reservationPoll, deadline)
		return false
	}
	b.search = search{}
	return c.beginRun(b)
}

// awaitReserver comes before statements run, and reports whether they wait. Those that the reserver waits for go on.
func (c *Core) awaitReserver(b *Branch) bool {
	for _, other := range c.reservations.owners {
		if other == b {
			break
		}
		its := &other.reserver
		contends := func(s shardwire.Statement) bool { return s.Changes() && commit.Contends(&s.Access, its.writes) }
		deadline := its.since + reservationLease
		mayWait := !b.looked && !b.awaitedByOthers && b.hold == nil && b.Request.LockTimeout == 0 && !b.Request.Flags.Has(shardwire.Holding)
		if mayWait && c.now < deadline && slices.ContainsFunc(b.Request.Statements[b.next:b.end], contends) && !b.txn.work.MayHoldAny(its.writes) {
			c.join(b, reservationResource)
			c.waits.SetAlarm(&b.wait, deadline)
			return true
		}
	}
	return false
}
