package core

import (
	"slices"

	"github.com/sluicedb/sluice/internal/shard/commit"
	"github.com/sluicedb/sluice/internal/shardwire"
	"github.com/sluicedb/sluice/internal/sqltext"
)

// maxRereads bounds how often a read is run again for a locker. A queue of lockers would never let it end.
const maxRereads = 2

// lockState is a branch's part in the rule for table locks.
type lockState struct {
	// nominal has the strong locks that it claims, and that make nobody wait.
	nominal []shardwire.TableLock
	// cleared says that its commit has been through clearReads, and unlocked that it lacks real locks on what it has read.
	cleared, unlocked bool
	// missed has the reads that others have committed without real locks while its code ran.
	missed []shardwire.TableLock
}

func mayLockTables(s shardwire.Statement) bool { return s.MayLockTables() }

// listsLocks is false once the commit has begun, when it is too late for the gateway to know.
func listsLocks(r *shardwire.Request) bool {
	return r.Flags.Has(shardwire.ListsLocks) && r.Then <= shardwire.Release
}

// datesLocks reports whether the gateway needs Done.HeldAt: for a branch that may be left out of the commit, or for reads at READ COMMITTED.
func (b *Branch) datesLocks() bool {
	mode := b.Request.View.Mode
	return b.Request.Then == shardwire.Keep && (b.txn.work.Xid == 0 || mode == shardwire.Latest || mode == shardwire.Given)
}

func (b *Branch) noteNominalLocks() {
	if r := b.Request; r.Then == shardwire.Keep && (r.TableLocks != nil || r.Rewinds()) {
		b.locks.nominal = r.TableLocks
	}
}

func (c *Core) beginAnnouncement(b *Branch) {
	if r := b.Request; c.missesShard(r) {
		c.fail(b, splitSince())
	} else {
		c.Ledger.Announce(&b.sight, r.Attempt.Session, r.TableLocks)
		c.enter(b, announcing)
	}
}

// announce waits for the holders that had begun to commit before the announcement, as the locks themselves would have.
func (c *Core) announce(b *Branch) bool {
	if b.canceled {
		return c.fail(b, Cancellation())
	}
	last, pending := c.Ledger.Holders(&b.sight, b.Request.TableLocks)
	if pending != nil {
		return c.outwait(b, pending)
	}
	b.Done.Floor = last
	return c.conclude(b)
}

// outwait is follow for an entry that has to end, whatever its timestamp. It is no use to ask its home for a later one.
func (c *Core) outwait(b *Branch, e *commit.Entry) bool {
	deadline := b.since + commitPatience
	if c.now >= deadline {
		return c.fail(b, inDoubt())
	}
	if b.hold != nil && e.State == commit.Decided && b.hold.Stops(e) {
		c.openGate(b) // or each would wait for the other
	}
	if c.join(b, entryResource(e)) {
		b.search = search{blockers: []*Branch{c.committing[e]}, next: c.now + firstSearch}
	}
	c.search(b) // its home may have statements that wait for b's locks
	c.recall(b, firstSearch, slowestSearch, deadline)
	return false
}

// clearReads comes once before a prepare or commit. It finds out what passed cannot wait for.
func (c *Core) clearReads(b *Branch) bool {
	r := b.Request
	if _, undecided := c.Ledger.Passed(r.Attempt.Session, r.TableLocks); undecided != nil {
		return c.follow(b, undecided)
	}
	if f := c.passed(b); f != nil {
		return c.fail(b, f)
	}
	b.locks.cleared = true
	return c.relock(b)
}

// passed comes in the same step as a vote or decision, so that an announcement finds either its entry or no commit.
func (c *Core) passed(b *Branch) *Failure {
	r := b.Request
	if r.TableLocks == nil {
		return nil
	}
	var turn shardwire.Row
	for other := range c.excluding {
		for _, l := range other.locks.nominal {
			if other != b && other.entry == nil && slices.ContainsFunc(r.TableLocks, l.KeepsOut) {
				turn = max(turn, l.Turn())
			}
		}
	}
	if passed, _ := c.Ledger.Passed(r.Attempt.Session, r.TableLocks); !passed && turn == 0 {
		return nil
	}
	return conflict("a table that the transaction has used may have been locked by another since", turn)
}

// outdated reports whether the Job has only read, under a snapshot from before a lock on its tables, and can still be
// given a later one. On one PostgreSQL it would have taken its snapshot after the wait. A native branch's own is such,
// unless only a function names the table.
func (c *Core) outdated(b *Branch, ended bool) bool {
	r := b.Request
	if b.sentRows || !c.Ledger.MissedLocker(&b.sight, b.Result.Settled) || r.Changes() {
		return false
	}
	if r.View.Mode == shardwire.Latest {
		return (b.sight.Way != commit.Native || ended && b.mayAskAgain()) && b.undone < maxRereads
	}
	// Stopping a statement would fail its branch.
	return r.Flags.Has(shardwire.Renewable) && (r.Then == shardwire.Release || r.Then == shardwire.Keep && ended && b.Result.Failure == nil)
}

// mayAskAgain reports whether b's Request is a lone query with code that has ended well, and has left nothing to undo.
func (b *Branch) mayAskAgain() bool {
	r := b.Request
	if len(r.Statements) != 1 || r.Changes() || b.Result.Failure != nil || r.View.Mode != shardwire.Latest {
		return false
	}
	s := &r.Statements[0]
	first := sqltext.Scan(s.SQL, 0)
	return !s.Access.NoCode() && s.Nesting == nil && (first.Is(s.SQL, "select") || first.Is(s.SQL, "with"))
}
