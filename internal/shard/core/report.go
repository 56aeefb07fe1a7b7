package core

import (
	"cmp"
	"slices"
	"time"

	"github.com/sluicedb/sluice/internal/shard/commit"
	"github.com/sluicedb/sluice/internal/shard/waits"
	"github.com/sluicedb/sluice/internal/shardwire"
	"github.com/sluicedb/sluice/internal/timestamp"
	"github.com/sluicedb/sluice/internal/txid"
)

// Counts says how often things have happened in the term.
type Counts struct {
	Imports, Reruns, CommitWaits, TurnWaits, Probes uint64
	Commits, Prepares, Questions, Failures, Epochs  uint64
	// Examinations counts the lock rule's doubts that PostgreSQL was asked about, and Cleared those that were unfounded.
	Examinations, Cleared uint64
	// TurnWaited sums the waits for turns that ended in getting them.
	TurnWaited time.Duration
}

// Load is what a Core is doing now.
type Load struct {
	Branches, AwaitingBackend, AwaitingTurn int
	// Prepared counts prepared transactions, and InDoubt those prepared for over a second.
	Prepared, InDoubt int
}

// Load sums up the branches.
func (c *Core) Load(now time.Duration) Load {
	load := Load{Branches: c.branches}
	for _, w := range c.waits.Alarmed() {
		switch w.On.Kind {
		case waits.Backend:
			load.AwaitingBackend++
		case waits.Row:
			load.AwaitingTurn++
		}
	}
	for e, b := range c.committing {
		if e.Participant {
			load.Prepared++
		}
		if e.Participant && now-b.entered > time.Second {
			load.InDoubt++
		}
	}
	return load
}

// Waits lists who is held up by whom.
func (c *Core) Waits(now time.Duration) (list []shardwire.Wait) {
	for _, w := range c.waits.Alarmed() {
		b := w.Owner
		add := func(kind string, holder txid.ID, since time.Duration) {
			list = append(list, shardwire.Wait{Waiter: b.Request.Attempt.ID, Holder: holder, Kind: kind, Waited: now - since, SQL: b.shown()})
		}
		switch {
		case b.Request == nil:
		case w.On.Kind == waits.Row:
			add("turn", c.blockers(b)[0].txn.work.Attempt.ID, w.Since)
		case w.On.Kind == waits.Commit && b.state == looking:
			for _, e := range c.Ledger.Pending() {
				if e.Serial == w.On.ID {
					add("commit", e.Attempt.ID, b.since)
				}
			}
		default:
			for _, holder := range c.blockers(b) {
				add("lock", holder.attempt().ID, cmp.Or(b.parking.since, b.since))
			}
		}
	}
	return list
}

// Standing is a branch as the views of locks need it.
type Standing struct {
	Attempt txid.Attempt
	Xid     uint64
	// Keeper says that it holds a session's advisory locks, and Ending that its fate is settled.
	Keeper, Ending bool
	// Behind are those that it waits for in the node, from Since on. If it is Parked, that is for a lock in PostgreSQL.
	Behind []*Branch
	Since  time.Duration
	Parked bool
	// Turn is the one that it queues for, or zero.
	Turn shardwire.Row
}

// Standing describes a branch.
func (c *Core) Standing(b *Branch) Standing {
	s := Standing{Attempt: b.attempt(), Xid: b.txn.work.Xid, Ending: b.hungUp, Since: b.wait.Since}
	if b.entry != nil {
		s.Xid, s.Ending = b.entry.Xid, b.entry.State != commit.Proposed
	}
	s.Keeper = c.keepers[s.Attempt.Key] == b
	switch {
	case b.wait.On.Kind == waits.Row:
		s.Behind, s.Turn = c.blockers(b), shardwire.Row(b.wait.On.ID)
	case b.state == parked || b.parking.wanted:
		s.Behind, s.Since, s.Parked = slices.Clone(b.parking.blockers), b.parking.since, true
	case b.state == reserving || b.state == announcing:
		s.Behind = slices.Clone(b.search.blockers)
	}
	return s
}

func (b *Branch) attempt() txid.Attempt {
	if b.entry != nil {
		return b.entry.Attempt
	}
	return b.txn.work.Attempt
}

func (b *Branch) shown() string {
	r := b.Request
	if s := r.StatementFor(shardwire.Row(b.wait.On.ID)); s != nil && b.wait.On.Kind == waits.Row {
		return s.Shown()
	}
	if b.next < len(r.Statements) {
		return r.Statements[b.next].Shown()
	}
	return ""
}

// Oldest returns the lower of horizon and the snapshots that waiting Requests have yet to import.
func (c *Core) Oldest(horizon timestamp.Timestamp) timestamp.Timestamp {
	for _, w := range c.waits.Alarmed() {
		b := w.Owner
		if b.state != queuing && b.state != looking && b.Job.Begin != BeginShared || b.way() == commit.Native || b.txn.base != nil {
			continue
		}
		at := b.Request.View.At
		if b.looked {
			at = b.sight.At
		}
		if !at.IsZero() && at.Less(horizon) {
			horizon = at
		}
	}
	return horizon
}
