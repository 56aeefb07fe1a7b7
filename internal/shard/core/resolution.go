package core

import (
	"errors"
	"time"

	"github.com/sluicedb/sluice/internal/shard/commit"
	"github.com/sluicedb/sluice/internal/shardwire"
	"github.com/sluicedb/sluice/internal/timestamp"
)

const (
	// decisionPatience is how long a participant leaves the decision to a gateway that seems alive.
	decisionPatience = 5 * time.Second
	askRetry         = 20 * time.Millisecond
	// maxAbandoned bounds the attempts remembered as given up. A new term forgets them safely.
	maxAbandoned = 1 << 22
)

// asking is a participant's question to its home.
type asking struct {
	underWay bool
	// notBefore follows a question that got no answer.
	notBefore time.Duration
}

// recover enters a branch that an earlier term left prepared. One that has expired never voted, so nobody can have committed it.
func (c *Core) recover(b *Branch, gid *commit.GID, xid uint64) {
	c.count(b)
	b.gid, b.hungUp = gid, true
	c.prepared.take(b, gid.Home)
	c.exclude(b, true)
	b.txn.work.ChangesSchema = gid.ChangesSchema
	if gid.ChangesSchema {
		c.changing++
	}
	if entry, err := c.Ledger.Recover(*gid, xid); err == nil {
		c.track(b, entry)
		c.setUnlocked(b, true)
	}
	c.enter(b, prepared)
	c.wake(b)
}

// awaitDecision finishes a prepared branch, and asks the home if the gateway is gone or slow.
func (c *Core) awaitDecision(b *Branch) bool {
	switch {
	case b.entry == nil || b.entry.State == commit.Aborted:
		c.run(b, forEnding, Job{Begin: BeginOwn, End: RollbackPrepared, GID: b.gid})
	case b.entry.State == commit.Decided:
		return c.enter(b, landing)
	case b.hungUp || c.now >= b.entered+decisionPatience:
		c.ask(b, true)
		c.waits.SetAlarm(&b.wait, c.now+askRetry)
	default:
		c.waits.SetAlarm(&b.wait, b.entered+decisionPatience)
	}
	return false
}

// ask asks b's home, unless a question is under way. With force, the home aborts an attempt that is not yet committing.
func (c *Core) ask(b *Branch, force bool) {
	if b.intent != nil {
		c.push(b)
		return
	}
	if b.asking.underWay || c.now < b.asking.notBefore {
		return
	}
	b.asking.underWay = true
	b.Home = b.gid.Home
	b.Question = shardwire.Resolve{Attempt: b.gid.Attempt, Term: b.gid.HomeTerm, Clock: c.Ledger.Clock(), Force: force}
	c.Counts.Questions++
	c.emit(Ask, b)
}

func (c *Core) answered(b *Branch, r *shardwire.Resolution) {
	b.asking.underWay = false
	if r == nil {
		b.asking.notBefore = c.now + askRetry
		return
	}
	c.learn(b, *r, b.Question.Clock)
}

func (c *Core) decided(b *Branch, d shardwire.Decision) {
	c.coverage.Hear(d.Beat)
	switch {
	case b.entry != nil && d.Committed:
		c.learn(b, shardwire.Resolution{Fate: shardwire.Committed, At: d.At}, timestamp.Timestamp{})
	case b.entry != nil:
		c.learn(b, shardwire.Resolution{Fate: shardwire.Aborted}, timestamp.Timestamp{})
	case !d.Committed:
		c.stop(b, true) // it has overtaken the vote
	}
}

func (c *Core) learn(b *Branch, r shardwire.Resolution, asked timestamp.Timestamp) {
	e := b.entry
	if e.State != commit.Proposed {
		return
	}
	c.Ledger.Learn(e, r, asked)
	if e.State == commit.Aborted {
		c.untrack(b)
	} else {
		c.wakeAll(entryResource(e))
	}
	c.wake(b)
}

// query begins the home's answer to a participant or a gateway.
func (c *Core) query(b *Branch, q *shardwire.Resolve) {
	c.count(b)
	b.Question = *q
	c.enter(b, resolving)
	c.wake(b)
}

func (c *Core) resolve(b *Branch) bool {
	if b.hungUp || c.config.Term < b.Question.Term {
		c.end(b)
		return false
	}
	b.inquiry = c.Ledger.Ask(b.Question, c.config.Term)
	switch {
	case c.Ledger.Abandoned() > maxAbandoned:
		c.endTerm(errors.New("too many abandoned attempts to remember"))
	case b.inquiry.Wait != nil:
		c.join(b, entryResource(b.inquiry.Wait))
	default:
		c.run(b, forResolving, Job{Begin: BeginOwn, End: ReadOutcome})
	}
	return false
}

func (c *Core) readOutcome(b *Branch) {
	if b.Result.Failure != nil {
		c.end(b)
		return
	}
	b.Resolution = b.inquiry.Answer(b.Result.Outcome)
	b.outbox = outbox{since: c.now, last: true}
	if b.Result.Outcome != nil {
		c.expose(b, nil)
	}
	c.enter(b, answering)
}
