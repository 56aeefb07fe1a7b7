package core

import (
	"github.com/sluicedb/sluice/internal/shard/commit"
	"github.com/sluicedb/sluice/internal/shardwire"
)

// This is the shard's part in a SERIALIZABLE commit. See "Certifying" in package shardwire.

// propose answers Propose, once the branch has settled.
func (c *Core) propose(b *Branch) bool {
	b.intent, b.entered = c.Ledger.Intend(b.work()), c.now
	c.committing[b.intent] = b
	return c.conclude(b)
}

// push stands for the question to a home, which is this shard.
func (c *Core) push(b *Branch) {
	c.Ledger.Push(b.intent)
	c.wakeAll(entryResource(b.intent))
}

func (c *Core) withdraw(b *Branch) {
	if e := b.intent; e != nil {
		b.intent = nil
		c.Ledger.Abort(e)
		delete(c.committing, e)
		c.wakeAll(entryResource(e))
	}
}

// certify comes in the same step as the decision. Unless it passes, b has failed, in which case it has moved, or waits.
func (c *Core) certify(b *Branch) (passes, moved bool) {
	r, at := b.Request, c.Ledger.Clock().Next()
	if b.intent != nil {
		if at = r.View.Floor; at.Less(b.intent.At) {
			return false, c.fail(b, Restart(shardwire.Behind, "readers have passed the commit's timestamp"))
		}
	}
	switch s := (&commit.Sight{View: r.View}); c.Ledger.Certify(s, r.Attempt, at) {
	case commit.Wait:
		return false, c.follow(b, s.Awaited)
	case commit.Conflict:
		return false, c.fail(b, conflict(s.Reason, 0))
	}
	return true, false
}

// enterDecision gives the home's commit its timestamp.
func (c *Core) enterDecision(b *Branch, work commit.Work) (*commit.Entry, error) {
	if b.intent == nil {
		return c.Ledger.Decide(work)
	}
	e := b.intent
	if err := c.Ledger.DecideAt(e, work, b.Request.View.Floor); err != nil {
		return nil, err
	}
	b.intent = nil
	c.wakeAll(entryResource(e))
	return e, nil
}
