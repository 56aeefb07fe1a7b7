package core

import (
	"time"

	"github.com/sluicedb/sluice/internal/shard/commit"
	"github.com/sluicedb/sluice/internal/shard/waits"
	"github.com/sluicedb/sluice/internal/shardwire"
)

const (
	// holdLimit is the longest that a gate keeps a commit waiting.
	holdLimit = time.Second
	// snapshotPoll is how often PostgreSQL is asked whether a statement that keeps a commit waiting has its snapshot.
	snapshotPoll = 2 * time.Millisecond
)

var gateResource = waits.Resource{Kind: waits.Gate}

func heldBack(row shardwire.Row) *Failure {
	return conflict("the statement holds back the commit of a transaction that it waits for", row)
}

func (c *Core) closeGate(b *Branch) {
	c.openGate(b)
	b.hold = c.Ledger.Hold(b, b.Request.Statements)
}

// continueHold lets the commits through that belong in the Request's snapshot.
func (c *Core) continueHold(b *Branch) {
	r := b.Request
	switch {
	case b.hold == nil:
	case len(r.Statements) == 0 && !r.Flags.Has(shardwire.KeepsHold):
		c.openGate(b)
	case !r.View.At.IsZero():
		b.hold.Admit(r.View.At)
		c.wakeAll(gateResource)
	}
}

func (c *Core) openGate(b *Branch) {
	if b.hold != nil {
		c.Ledger.Open(b.hold)
		b.hold = nil
		c.wakeAll(gateResource)
	}
}

// openSightGate is for when b's statements have their snapshot, or will not run.
func (c *Core) openSightGate(b *Branch) {
	if b.sight.Gate != nil {
		c.Ledger.Open(b.sight.Gate)
		b.sight.Gate = nil
		c.wakeAll(gateResource)
	}
}

// lapse opens a gate before its time. The ledger then finds out whether that did harm.
func (c *Core) lapse(g *commit.Gate) {
	b := g.Owner.(*Branch)
	if g == b.hold {
		c.openGate(b)
		return
	}
	b.sight.Lapsed = true
	c.openSightGate(b)
}

// awaitGate makes b's commit wait for a gate, and has the gate opened as soon as it can be.
func (c *Core) awaitGate(b *Branch, g *commit.Gate) {
	c.join(b, gateResource)
	waited := c.now - b.wait.Since
	if waited >= holdLimit {
		c.lapse(g)
		return
	}
	if owner := g.Owner.(*Branch); waited >= snapshotPoll && owner.state == running && g == owner.sight.Gate {
		c.emit(Inspect, owner)
	}
	c.recall(b, snapshotPoll, 20*snapshotPoll, b.wait.Since+holdLimit)
}

// bound notes that the gated statement has its plan. A query has its snapshot by then, and a write takes it next.
func (c *Core) bound(b *Branch) {
	b.bound = true
	if s := &b.Job.Statements[b.Job.Watched]; s.Effect != shardwire.RunsCode && commit.TouchOf(s).Writes == 0 {
		c.openSightGate(b)
	}
}

// inspectGate opens the gate of a running statement, if PostgreSQL's word allows it or waiting is no use.
func (c *Core) inspectGate(b *Branch, seen *Inspection) {
	if seen.Blocked && !b.Request.Flags.Has(shardwire.KeepsHold) {
		c.openGate(b) // it is there for the Request's later statements, and may stop the commit that this one waits for
	}
	// Code takes a snapshot for each of its statements, and at REPEATABLE READ all must be the same.
	rereads := b.sight.Gate != nil && b.Job.Statements[0].Effect == shardwire.RunsCode && b.sight.Mode >= shardwire.Exact
	switch {
	case b.sight.Gate == nil:
	case seen.WasBound && seen.HasSnapshot && (seen.Blocked || !rereads):
		c.openSightGate(b)
	case seen.Blocked && !b.bound:
		c.lapse(b.sight.Gate) // the lock's holder may be what the gate keeps waiting
	}
}
