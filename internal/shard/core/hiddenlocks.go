package core

import (
	"slices"
	"time"

	"github.com/sluicedb/sluice/internal/shardwire"
)

// votePoll is how often code looks whether a commit that has no entry yet has got one.
const votePoll = time.Millisecond

// hiddenLocks covers the time in which code may have a table's lock that has not been announced, and may read under it.
// Commits then take real locks on what they have read. The code first waits for those that have set out without.
type hiddenLocks struct {
	// hiders are the branches whose code is about to run, is running, or has locked a table against readers.
	hiders []*Branch
	// unlocked counts the branches that have the flag of that name.
	unlocked int
}

func (c *Core) setHiding(b *Branch, to bool) {
	c.hidden.hiders = slices.DeleteFunc(c.hidden.hiders, func(other *Branch) bool { return other == b })
	if to {
		c.hidden.hiders = append(c.hidden.hiders, b)
	}
}

func (c *Core) setUnlocked(b *Branch, to bool) {
	if b.locks.unlocked {
		c.hidden.unlocked--
	}
	if b.locks.unlocked = to; to {
		c.hidden.unlocked++
	}
}

func (t *transaction) keepsReadersOut() bool {
	return slices.ContainsFunc(t.tableLocks, func(l shardwire.TableLock) bool { return l.Mode == shardwire.AccessExclusive })
}

func (t *transaction) noteUndone(had map[shardwire.TableLock]bool) {
	for l := range had {
		if !slices.Contains(t.tableLocks, l) && !slices.Contains(t.undone, l) {
			t.undone = append(t.undone, l)
		}
	}
}

// awaitUnlocked comes before statements run. If they may lock tables, it makes them wait for the
// commits that no real lock would make them wait for, and reports whether they do. It may fail b instead.
func (c *Core) awaitUnlocked(b *Branch) (waits, moved bool) {
	if !slices.ContainsFunc(b.Request.Statements[b.next:b.end], mayLockTables) {
		return false, false
	}
	if c.setHiding(b, true); c.hidden.unlocked == 0 {
		b.locks.missed = nil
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

// relock takes the real locks that a commit needs, if any, and then finishes.
func (c *Core) relock(b *Branch) bool {
	lapsed := func(l shardwire.TableLock) bool { return l.Mode == shardwire.AccessShare && !l.At.IsZero() }
	if !b.txn.open || !slices.ContainsFunc(b.Request.TableLocks, lapsed) {
		return c.enter(b, finishing) // code on this shard can miss nothing
	}
	if !slices.ContainsFunc(c.hidden.hiders, func(other *Branch) bool { return other != b }) {
		c.setUnlocked(b, true)
		return c.enter(b, finishing)
	}
	ddlRunsCode := slices.ContainsFunc(c.hidden.hiders, func(other *Branch) bool { return other.txn.work.ChangesSchema })
	job := Job{PassesDDL: c.changing > 0 && !ddlRunsCode}
	for _, l := range b.Request.TableLocks {
		if lapsed(l) {
			job.Relock = append(job.Relock, l.Table)
		}
	}
	c.run(b, forFinishing, job)
	return false
}

// relocked follows that Job. DDL's locks do not count unless they are announced, so it has left those tables out.
// Code that gets one of them next may miss the commit, and then has to restart. Only the readers from before the DDL can cause that.
func (c *Core) relocked(b *Branch) {
	for _, l := range b.Result.TableLocks {
		c.setUnlocked(b, true)
		for _, other := range c.hidden.hiders {
			if !slices.Contains(other.locks.missed, l) {
				other.locks.missed = append(other.locks.missed, l)
			}
			if other.missedReader() { // its code has ended already
				b.failure = conflict("a table that the transaction has read is locked by another", 0)
			}
		}
	}
}

func (b *Branch) missedReader() bool { return shardwire.AnyKeptOut(b.txn.tableLocks, b.locks.missed) }
