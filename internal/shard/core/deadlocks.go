package core

import (
	"slices"
	"time"

	"github.com/sluicedb/sluice/internal/shard/commit"
	"github.com/sluicedb/sluice/internal/shard/waits"
	"github.com/sluicedb/sluice/internal/shardwire"
	"github.com/sluicedb/sluice/internal/timestamp"
)

// Only a new wait can close a cycle, so each starts one search, and repeats it ever less often in case a
// probe met a wait that was not known yet. A search skips those ahead in a queue: it costs one message for each holder.
const (
	firstSearch   = 10 * time.Millisecond
	slowestSearch = 500 * time.Millisecond
	// Hundreds may queue for one hot row. Those behind the first repeat theirs this much less often. See journal/far-machines.md.
	queuedSlower = 4
	// slowestInspection bounds how long a statement may have waited for a lock before that is known.
	slowestInspection = 100 * time.Millisecond
)

// search is what is known of a wait for other branches.
type search struct {
	// blockers hold the locks that the backend waited for at the last look.
	blockers []*Branch
	// snapshotsBelow is that of the last Inspection.
	snapshotsBelow timestamp.Timestamp
	// next is when to search again, and nextQueued when to do so if others are ahead in a row's queue.
	next, nextQueued time.Duration
	last             shardwire.Probe
}

// watch looks after a running Job, at its alarm or when it is cancelled.
func (c *Core) watch(b *Branch) {
	switch {
	case b.purpose > forFinishing || b.wait.On == epochResource:
	case b.canceled || b.failure != nil || b.parking.wanted:
		c.emit(Interrupt, b) // PostgreSQL ignores a signal that comes between two messages
		c.waits.SetAlarm(&b.wait, c.now+firstSearch)
	default:
		c.emit(Slow, b)
		if c.now-b.since >= slowestInspection || len(c.excluding)+c.changing > 0 || b.Job.Settle || slices.ContainsFunc(b.Job.Statements, likelyToWait) {
			c.emit(Inspect, b)
		}
		c.recall(b, firstSearch, slowestInspection, 0)
	}
}

// likelyToWait reports whether a slow run of s is likely to be a wait for a lock. On a
// busy shard most are waits for a processor, and asking PostgreSQL would only add to those.
func likelyToWait(s shardwire.Statement) bool {
	return s.Changes() && (!s.Access.Proved() || s.Access.LocksTables() || !s.Pins() && !s.Access.Blind() && !s.Access.Waits.Has(shardwire.Skips))
}

func (c *Core) inspected(b *Branch, seen *Inspection) {
	if b.state != running || b.purpose > forFinishing {
		return
	}
	c.inspectGate(b, seen)
	blockers := slices.DeleteFunc(seen.Blockers, func(other *Branch) bool { return other == b })
	if seen.ByPrepared {
		blockers = append(blockers, c.preparedBlockers(b)...)
	}
	if slices.ContainsFunc(blockers, func(other *Branch) bool { return !slices.Contains(b.search.blockers, other) }) {
		b.search.next = c.now
	}
	b.search.blockers, b.search.snapshotsBelow = blockers, seen.SnapshotsBelow
	if i := slices.IndexFunc(blockers, b.keepsFromTurn); i >= 0 {
		c.wake(blockers[i]) // it goes on without the turn, and until then a search would find a cycle
		return
	}
	committing := func(other *Branch) bool { return other.entry != nil && other.entry.State < commit.Landing }
	if b.Request.Flags.Has(shardwire.Holding) && b.failure == nil && slices.ContainsFunc(blockers, committing) {
		b.failure = heldBack(0)
		c.watch(b)
	} else if len(blockers) > 0 && b.failure == nil && c.outOfPatience(b) {
		b.failure = stillLocked()
		c.watch(b)
	} else if len(blockers) > 0 {
		c.search(b)
		if (seen.OnTable || c.shares.short() && c.waitsLong(b)) && !b.parking.wanted && b.mayPark() {
			c.beginParking(b, blockers, !seen.OnTable)
		}
	}
}

// preparedBlockers returns the prepared branches that b may be waiting for, since PostgreSQL does not say which.
func (c *Core) preparedBlockers(b *Branch) (blockers []*Branch) {
	touches := []commit.Touch{commit.Everything} // a deferred trigger may touch anything
	if !b.Job.Settle {
		touches = touches[:0]
		for i := range b.Job.Statements {
			touches = append(touches, commit.TouchOf(&b.Job.Statements[i]))
		}
	}
	for _, e := range c.Ledger.Pending() {
		if e.Participant && (e.LocksTables() || slices.ContainsFunc(touches, func(t commit.Touch) bool { return e.MayBlock(&t) })) {
			blockers = append(blockers, c.committing[e])
		}
	}
	return blockers
}

// search starts a search for a cycle through b's wait, if one is due.
func (c *Core) search(b *Branch) {
	behind := b.wait.On.Kind == waits.Row && c.waits.Queue(b.wait.On)[0] != &b.wait
	if c.now < b.search.next || behind && c.now < b.search.nextQueued {
		return
	}
	pause := min(max((c.now-b.since)/2, firstSearch), slowestSearch)
	b.search.next, b.search.nextQueued = c.now+pause, c.now+queuedSlower*pause
	r := b.Request
	alone := r.Flags.Has(shardwire.Starting) && (r.Then == shardwire.Commit || len(r.Statements) == 0)
	// One that holds nothing closes no cycle. If it is next, its probe still urges the holder on.
	if alone && b.state == queuing && !b.txn.open && len(b.turns.held) == 0 && c.waits.Queue(b.wait.On)[0] != &b.wait {
		return
	}
	c.searches++
	// The time tells this search from those of the same attempt on other shards.
	c.forward(b, shardwire.Probe{Origin: r.Attempt, Age: r.Age, Round: c.searches<<32 + uint64(c.now)})
}

// forward passes a probe to the gateways of the branches that b waits for.
func (c *Core) forward(b *Branch, p shardwire.Probe) {
	// A wait for order alone ends by itself, and may be for a stranger.
	if b.search.last == p || b.Request != nil && b.Request.Flags.Has(shardwire.Orders) {
		return
	}
	b.search.last = p
	if p.Kept != 0 && (timestamp.Timestamp{Tick: p.Kept}).Less(b.search.snapshotsBelow) {
		// One of those that wait for b keeps a snapshot that b waits for. It has no branch here to tell, so b gives way.
		c.sendProbe(b, shardwire.Probe{Origin: b.Request.Attempt})
		return
	}
	if r := b.Request; r != nil {
		if kept := r.View.Kept().Tick; kept != 0 && (p.Kept == 0 || kept < p.Kept) {
			p.Kept = kept
		}
	}
	blockers := c.blockers(b)
	if i := slices.IndexFunc(blockers, func(other *Branch) bool { return other.txn.work.Attempt == p.Origin }); i >= 0 {
		blockers = blockers[i : i+1] // the search ends there
	}
	for _, other := range blockers {
		c.sendProbe(other, p)
	}
}

// probed takes a probe from b's gateway.
func (c *Core) probed(b *Branch, p shardwire.Probe, via *Branch) {
	if p.Via == 0 && b.wait.On == reservationResource {
		b.awaitedByOthers = true // its wait is for fairness alone, so it gives way and closes no cycle
		c.wake(b)
	} else if p.Via == 0 {
		c.urge(b)
		c.forward(b, p)
		if p.Age == shardwire.Youngest {
			c.clearWay(b)
		}
	} else if p.Via = 0; via != nil {
		c.sendProbe(via, p)
	}
}

func (c *Core) sendProbe(to *Branch, p shardwire.Probe) {
	// One that has its decision waits for no lock.
	if !to.hungUp && to.state != ended && (to.entry == nil || to.entry.State == commit.Proposed) {
		c.Counts.Probes++
		*c.out = append(*c.out, Effect{Kind: SendProbe, Branch: to, Probe: p})
	}
}

// blockers returns the branches that b waits for, without those that wait for another of them.
func (c *Core) blockers(b *Branch) []*Branch {
	if b.wait.On.Kind == waits.Row {
		return []*Branch{c.turns[shardwire.Row(b.wait.On.ID)].holder}
	} else if b.wait.On == splitResource && c.split.Strays {
		return c.sweepBlockers()
	}
	all := b.search.blockers
	if len(all) < 2 {
		return all
	}
	among := make(map[*Branch]bool, len(all))
	for _, other := range all {
		among[other] = true
	}
	return slices.DeleteFunc(slices.Clone(all), func(other *Branch) bool {
		return slices.ContainsFunc(other.search.blockers, func(ahead *Branch) bool { return among[ahead] })
	})
}
