package core

import (
	"cmp"
	"time"

	"github.com/sluicedb/sluice/internal/shard/commit"
	"github.com/sluicedb/sluice/internal/shard/waits"
	"github.com/sluicedb/sluice/internal/shardwire"
	"github.com/sluicedb/sluice/internal/sqltext"
)

const (
	// holdLimit is the longest that a gate keeps a commit waiting, but see anchorLimit.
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

// narrowHold lets the commits through that only the Request's own statements had to be kept from. One may hold a row that they wait for.
func (c *Core) narrowHold(b *Branch) {
	if r := b.Request; b.hold != nil && r.View.Mode == shardwire.Given && len(r.View.Seen) > 0 {
		b.hold.Narrow(r.View.Seen)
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

// easeSightGate is for when b's statements have their first snapshot, and go on running.
func (c *Core) easeSightGate(b *Branch) {
	switch g := b.sight.Gate; {
	case g == nil || g.Ajar():
	case b.sight.Roves():
		g.SetAjar()
		c.wakeAll(gateResource)
	default:
		c.openSightGate(b)
	}
}

// lapse gives a gate up before its time. The ledger then finds out whether that did harm.
func (c *Core) lapse(g *commit.Gate) {
	switch b := g.Owner.(*Branch); {
	case g == b.hold:
		c.openGate(b)
	case g.Ajar():
		b.sight.Disordered = true
		c.openSightGate(b)
	default:
		b.sight.Lapsed = true
		c.easeSightGate(b)
	}
}

// awaitGate makes b's commit wait for a gate, and has the gate opened as soon as it can be.
func (c *Core) awaitGate(b *Branch, g *commit.Gate) {
	if g.Ajar() {
		c.awaitOrder(b, g)
		return
	}
	c.join(b, gateResource)
	waited := c.now - b.wait.Since
	owner, limit := g.Owner.(*Branch), holdLimit
	if owner.txn.anchor == behindGate {
		limit = anchorLimit
	}
	if waited >= limit {
		c.lapse(g)
		return
	}
	if waited >= snapshotPoll && owner.state == running && g == owner.sight.Gate {
		c.emit(Inspect, owner)
	}
	c.recall(b, snapshotPoll, 20*snapshotPoll, b.wait.Since+limit)
}

// awaitOrder makes b's commit wait for those that may be earlier. A home that is slow to decide is asked to commit later.
func (c *Core) awaitOrder(b *Branch, g *commit.Gate) {
	b.inFile = cmp.Or(b.inFile, c.now)
	if c.now-b.inFile >= holdLimit {
		c.lapse(g)
		c.wake(b)
		return
	}
	var last *commit.Entry
	for e := range c.Ledger.Ahead(g, b.entry) {
		if owner := c.committing[e]; e.State == commit.Proposed && c.now >= owner.entered+pushAfter {
			c.ask(owner, false)
		}
		if last == nil || last.At.Less(e.At) {
			last = e
		}
	}
	c.join(b, entryResource(last))
	c.recall(b, snapshotPoll, askRetry, b.inFile+holdLimit)
}

// bound notes that the gated statement has its plan. A query has its snapshot by then, and a write takes it next.
func (c *Core) bound(b *Branch) {
	b.bound = true
	s := &b.Job.Statements[b.Job.Watched]
	// It holds its tables' locks, so later DDL cannot affect it.
	if !locksLate(s) && c.plannedFor(b.Request) {
		b.checked = max(b.checked, b.Job.Watched+1)
	}
	if !s.Rereads() && commit.TouchOf(s).Writes == "" && !isUtility(s.SQL) {
		c.openSightGate(b)
	}
}

// isUtility reports whether a query is inside a statement that takes its snapshot only when it is run.
func isUtility(sql string) bool {
	first := sqltext.Scan(sql, 0)
	return first.Is(sql, "copy") || first.Is(sql, "explain") || first.Is(sql, "declare")
}

// inspectGate opens the gate of a running statement, if PostgreSQL's word allows it or waiting is no use.
func (c *Core) inspectGate(b *Branch, seen *Inspection) {
	if seen.Blocked && !b.Request.Flags.Has(shardwire.KeepsHold) {
		c.openGate(b) // it is there for the Request's later statements, and may stop the commit that this one waits for
	}
	// Code takes a snapshot for each of its statements, and at REPEATABLE READ, or on the copies of a table, all must be the same.
	rereads := b.sight.Gate != nil && b.Job.Statements[0].Rereads() && (b.sight.Mode >= shardwire.Exact || b.Job.Statements[0].Access.Steady != "")
	switch {
	case b.sight.Gate == nil || b.sight.Gate.Ajar():
	case seen.WasBound && seen.HasSnapshot && (seen.Blocked || !rereads):
		c.easeSightGate(b)
	case seen.Blocked && seen.OnTable && !b.bound:
		// The lock's holder may be what the gate keeps waiting. Whoever waits for a row is past planning, though Bound may not have been read yet.
		c.lapse(b.sight.Gate)
	}
}
