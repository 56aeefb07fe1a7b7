package core

import (
	"cmp"
	"slices"
	"time"

	"github.com/sluicedb/sluice/internal/shard/snapshot"
	"github.com/sluicedb/sluice/internal/shard/waits"
	"github.com/sluicedb/sluice/internal/shardwire"
	"github.com/sluicedb/sluice/internal/timestamp"
)

var splitResource = waits.Resource{Kind: waits.Split}

// Layout is a shard's place among the others.
type Layout struct {
	// Shards is their number at the term's start, or after this shard's own last split.
	Shards int
	// Strays says that its tables still have rows that a split gave to another shard.
	Strays bool
}

// Split is for the events Sealed and Swept.
type Split struct {
	// Layout is the shard's once the Sealed branch has committed.
	Layout Layout
	// Mark shows that the strays have been Swept.
	Mark *snapshot.Mark
}

// splitting is how far a split of this shard has come.
type splitting struct {
	Layout
	// sealer is the branch that changes the ranges to give next. No other may begin to write while it lasts.
	sealer *Branch
	next   Layout
	// sweptAt is the last timestamp whose snapshot may show strays, which are deleted outside the ledger.
	sweptAt timestamp.Timestamp
	// stalled is the longest that a write has waited for that deletion.
	stalled time.Duration
}

// Stalled returns the longest that a write waited for the end of the last deletion of strays.
func (c *Core) Stalled() time.Duration { return c.split.stalled }

// Layout returns the shard's layout, and whether a sealed branch may be about to change it.
func (c *Core) Layout() (layout Layout, sealed bool) { return c.split.Layout, c.split.sealer != nil }

// MaySeal reports whether b changes the schema, and waits for its next Request.
func (b *Branch) MaySeal() bool {
	return b.state == idle && !b.hungUp && b.txn.open && b.txn.work.ChangesSchema
}

// Writes reports whether b may hold rows or tables, or commit any. A seal is tight once no other branch does.
func (b *Branch) Writes() bool {
	return b.gid != nil || b.txn.changed && !b.Request.Flags.Has(shardwire.SessionLocks)
}

func (c *Core) seal(b *Branch, next Layout) { c.split.sealer, c.split.next = b, next }

// splitLanded follows a commit, which may be that of a split.
func (c *Core) splitLanded(b *Branch) {
	if b == c.split.sealer {
		c.split.Layout = c.split.next
		c.emit(Sweep, nil)
	}
}

// unseal follows the end of a branch.
func (c *Core) unseal(b *Branch) {
	if b == c.split.sealer {
		c.split.sealer = nil
		c.wakeAll(splitResource)
	}
}

func (c *Core) swept(mark *snapshot.Mark) {
	c.split.Strays, c.split.sweptAt = false, c.Ledger.AddMark(mark)
	c.Ledger.Observe(c.split.sweptAt.Next())
	c.split.stalled = 0
	for _, w := range c.waits.Queue(splitResource) {
		if w.Owner.swept = true; w.Owner.Request.Changes() {
			c.split.stalled = max(c.split.stalled, c.now-w.Since)
		}
	}
	c.wakeAll(splitResource)
}

// awaitSplit makes b's statements wait for a split, and reports whether they do. It may give a Failure instead.
func (c *Core) awaitSplit(b *Branch) (held bool, f *Failure) {
	r, s := b.Request, &c.split
	switch {
	case c.missesShard(r):
		return false, splitSince()
	case s.sealer != nil && !b.txn.changed && r.Changes() && !r.Flags.Has(shardwire.SessionLocks):
	case !s.Strays || !c.plannedFor(r) || !meetsStrays(r):
		return false, nil
	case b.txn.work.LocksTables():
		return false, conflict("the transaction's locks are in the way of a split", 0)
	}
	c.openSightGate(b)
	c.openGate(b)
	b.looked, b.awaited = false, false
	c.join(b, splitResource)
	if r.LockTimeout == 0 {
		c.waits.ClearAlarm(&b.wait)
		return true, nil
	}
	deadline := b.wait.Since + r.LockTimeout
	if c.now >= deadline {
		return false, lockTimeout()
	}
	c.waits.SetAlarm(&b.wait, deadline)
	return true, nil
}

// sweepBlockers returns the DDL whose locks may hold up the deletion, and so all that wait for it.
// Such a wait starts no search: any cycle through it has a wait of that DDL too.
func (c *Core) sweepBlockers() (blockers []*Branch) {
	for b := range c.excluding {
		if b.txn.work.ChangesSchema && b.wait.On != splitResource {
			blockers = append(blockers, b)
		}
	}
	slices.SortFunc(blockers, func(a, b *Branch) int { return cmp.Compare(a.age, b.age) })
	return blockers
}

// missesShard reports whether r is meant for every shard, by a gateway that does not know of this one's last split.
func (c *Core) missesShard(r *shardwire.Request) bool {
	return r.Shards != 0 && r.Shards < c.split.Shards
}

func splitSince() *Failure { return Restart(shardwire.SchemaChanged, "a shard has been split") }

// showsStrays reports whether r's statements could meet strays in an imported snapshot, although they have been swept since.
func (c *Core) showsStrays(r *shardwire.Request, at timestamp.Timestamp) bool {
	return !c.split.sweptAt.IsZero() && !c.split.sweptAt.Less(at) && meetsStrays(r)
}

func (b *Branch) sweptSince() *Failure {
	b.swept = true
	return Restart(shardwire.SnapshotGone, "the transaction's snapshot is older than the end of a split")
}

// meetsStrays is false only for statements that are Sifted, or that search no table. No other claim says where rows are.
func meetsStrays(r *shardwire.Request) bool {
	// The gateway's own reads are of Sluice's tables.
	if r.Role == "" && !r.Changes() || r.Flags.Has(shardwire.SessionLocks) {
		return false
	}
	return slices.ContainsFunc(r.Statements, func(s shardwire.Statement) bool {
		a := &s.Access
		searches := !a.Proved() || a.LocksTables() || !shardwire.Catalogs.Covers(a.Reads.With(a.Locks))
		return searches && !a.Care.Has(shardwire.Sifted) && s.Options&shardwire.Describe == 0
	})
}
