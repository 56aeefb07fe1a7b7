package core

import (
	"slices"
	"time"

	"github.com/sluicedb/sluice/internal/shard/commit"
	"github.com/sluicedb/sluice/internal/shardwire"
)

const (
	// maxRereads bounds how often a read is run again for a locker. A queue of lockers would never let it end.
	maxRereads = 2
	// votePoll is how often code looks whether a commit that has no entry yet has got one.
	votePoll = time.Millisecond
)

// hiddenLocks covers the time in which code may have a table's lock that has not been announced, and may read under it.
// Commits then take real locks on what they have read. The code first waits for those that have set out without.
type hiddenLocks struct {
	// hiding and unlocked count the branches that have the flags of these names.
	hiding, unlocked int
}

// lockState is a branch's part in the rule for table locks.
type lockState struct {
	// nominal has the strong locks that it claims, and that make nobody wait.
	nominal []shardwire.TableLock
	// hiding says that its code is about to run, is running, or has locked a table against readers.
	hiding bool
	// cleared says that its commit has been through clearReads, and unlocked that it took no real locks there.
	cleared, unlocked bool
}

func setCounted(flag *bool, count *int, to bool) {
	if *flag {
		*count--
	}
	if *flag = to; to {
		*count++
	}
}

func (c *Core) setHiding(b *Branch, to bool) { setCounted(&b.locks.hiding, &c.hidden.hiding, to) }

func (c *Core) setUnlocked(b *Branch, to bool) { setCounted(&b.locks.unlocked, &c.hidden.unlocked, to) }

func mayLockTables(s shardwire.Statement) bool { return s.MayLockTables() }

// listsLocks is false once the commit has begun, when it is too late for the gateway to know.
func listsLocks(r *shardwire.Request) bool {
	return r.Flags.Has(shardwire.ListsLocks) && r.Then <= shardwire.Release
}

func (t *transaction) keepsReadersOut() bool {
	return slices.ContainsFunc(t.tableLocks, func(l shardwire.TableLock) bool { return l.Mode == shardwire.AccessExclusive })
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
	c.join(b, entryResource(e))
	c.waits.SetAlarm(&b.wait, deadline)
	return false
}

// clearReads comes once before a prepare or commit. It finds out what passed cannot wait for.
func (c *Core) clearReads(b *Branch) bool {
	r := b.Request
	switch passed, undecided := c.Ledger.Passed(r.Attempt.Session, r.TableLocks); {
	case undecided != nil:
		return c.follow(b, undecided)
	case passed:
		return c.fail(b, lockPassed())
	}
	b.locks.cleared = true
	if !b.txn.open || !slices.ContainsFunc(r.TableLocks, lapsedRead) {
		return c.enter(b, finishing) // code on this shard can miss nothing
	}
	if others := c.hidden.hiding > 1 || c.hidden.hiding == 1 && !b.locks.hiding; !others {
		c.setUnlocked(b, true)
		return c.enter(b, finishing)
	}
	var job Job
	for _, l := range r.TableLocks {
		if lapsedRead(l) {
			job.Relock = append(job.Relock, l.Table)
		}
	}
	c.run(b, forFinishing, job)
	return false
}

func lapsedRead(l shardwire.TableLock) bool { return l.Mode == shardwire.AccessShare && !l.At.IsZero() }

// passed comes in the same step as a vote or decision, so that an announcement finds either its entry or no commit.
func (c *Core) passed(b *Branch) bool {
	passed, _ := c.Ledger.Passed(b.Request.Attempt.Session, b.Request.TableLocks)
	for other := range c.excluding {
		passed = passed || other != b && other.entry == nil && shardwire.AnyKeptOut(other.locks.nominal, b.Request.TableLocks)
	}
	return passed
}

func lockPassed() *Failure {
	return conflict("a table that the transaction has used may have been locked by another since", 0)
}

// awaitUnlocked comes before statements run. If they may lock tables, it makes them wait for the
// commits that no real lock would make them wait for, and reports whether they do. It may fail b instead.
func (c *Core) awaitUnlocked(b *Branch) (waits, moved bool) {
	if !slices.ContainsFunc(b.Request.Statements[b.next:b.end], mayLockTables) {
		return false, false
	}
	if c.setHiding(b, true); c.hidden.unlocked == 0 {
		return false, false
	}
	for _, e := range c.Ledger.Pending() {
		if c.committing[e].locks.unlocked {
			return true, c.outwait(b, e)
		}
	}
	if c.now >= b.since+commitPatience {
		return true, c.fail(b, inDoubt())
	}
	c.recall(b, votePoll, pushAfter, 0)
	return true, false
}

// outdated reports whether the Job has only read, under a snapshot from before a lock on its tables, and can still be
// given a later one. On one PostgreSQL it would have taken its snapshot after the wait. A native branch's own is such.
func (c *Core) outdated(b *Branch, ended bool) bool {
	r := b.Request
	if b.sentRows || !c.Ledger.MissedLocker(&b.sight, b.Result.Settled) || r.Changes() {
		return false
	}
	if r.View.Mode == shardwire.Latest {
		return b.sight.Way != commit.Native && b.undone < maxRereads
	}
	// Stopping a statement would fail its branch.
	return r.Flags.Has(shardwire.Renewable) && (r.Then == shardwire.Release || r.Then == shardwire.Keep && ended && b.Result.Failure == nil)
}
