package shards

import (
	"context"
	"time"

	"github.com/sluicedb/sluice/internal/shardwire"
	"github.com/sluicedb/sluice/internal/sqlerr"
	"github.com/sluicedb/sluice/internal/txid"
)

// LookupLimit is how long a lookup waits for shards that do not answer.
const LookupLimit = 30 * time.Second

// Outcome is the answer of sluice.transaction_outcome.
type Outcome string

// The outcomes.
const (
	Committed Outcome = "committed"
	Aborted   Outcome = "aborted"
	Expired   Outcome = "expired"
)

// Tally gathers the shards' findings for one id, at most one from each.
type Tally struct {
	answered, fenced   int
	committed, expired bool
	// old says that the id has committed, but too long ago to be told.
	old bool
}

// Add counts one shard's finding.
func (t *Tally) Add(f shardwire.Finding) {
	t.answered++
	switch f {
	case shardwire.FoundCommit:
		t.committed = true
	case shardwire.FoundExpired:
		t.expired = true
	case shardwire.FoundOldCommit:
		t.expired, t.old = true, true
	case shardwire.FoundFence:
		t.fenced++
	}
}

// Outcome returns what the findings prove in a cluster of that many shards, or nothing.
// A committed row settles it at once, so a dead shard elsewhere does not hold up the answer.
func (t Tally) Outcome(shards int) Outcome {
	switch {
	case t.committed:
		return Committed
	case t.answered == shards && t.expired:
		return Expired
	case t.fenced == shards:
		return Aborted
	}
	return ""
}

// UnknownOutcome is the error for a transaction whose outcome cannot be told yet.
func UnknownOutcome(id, why string) *sqlerr.Error {
	e := sqlerr.New(sqlerr.CodeUnknown, "transaction outcome unknown: %s", why)
	e.Detail = "Transaction id: " + id
	e.Hint = "Ask with SELECT sluice.transaction_outcome('" + id + "')."
	return e
}

// IDs spells and reads the ids that clients see.
func (c *Cluster) IDs() txid.Cluster { return c.topology.Current().Cluster }

// Outcome looks a transaction up, and stops it from committing if it has not. It fails with 08007 after 30 s.
func (c *Cluster) Outcome(ctx context.Context, id txid.ID) (Outcome, error) {
	ctx, cancel := context.WithTimeoutCause(ctx, LookupLimit, UnknownOutcome(c.IDs().Format(id), "a shard has not answered"))
	defer cancel()
	// Looking is a read, while a fence is a durable write on every shard.
	outcome, _, err := c.poll(ctx, id, false)
	if outcome == Committed || err != nil {
		return outcome, err
	}
	outcome, tally, err := c.poll(ctx, id, true)
	if outcome == "" && err == nil {
		return "", UnknownOutcome(c.IDs().Format(id), "a shard has not fenced it")
	}
	renewal, renewable := id.Renewal()
	if outcome != Expired || tally.old || !renewable {
		return outcome, err
	}
	// A commit is as young as the renewal before it. So if that is still kept, no purge can have taken the commit.
	if renewed, _, err := c.poll(ctx, renewal, false); renewed != Committed {
		return Expired, err
	}
	return Aborted, nil
}

// poll asks every shard, and returns as soon as their findings prove an outcome, or all have answered.
func (c *Cluster) poll(ctx context.Context, id txid.ID, fence bool) (outcome Outcome, tally Tally, err error) {
	peers := *c.peers.Load()
	q := &question{ctx: ctx, id: id, fence: fence, shards: len(peers), findings: make(chan shardwire.Finding, len(peers))}
	for _, p := range peers {
		p.lookups.add(q)
	}
	for outcome == "" && tally.answered < len(peers) {
		select {
		case finding := <-q.findings:
			if finding == shardwire.FoundSplit {
				c.Grow(len(peers) + 1)
				return c.poll(ctx, id, fence)
			}
			tally.Add(finding)
		case <-ctx.Done():
			return "", tally, context.Cause(ctx)
		}
		outcome = tally.Outcome(len(peers))
	}
	return outcome, tally, nil
}

// lookUp sends one batch to a shard's primary.
func (c *Cluster) lookUp(shard int, batch shardwire.Lookup) (findings shardwire.Findings, err error) {
	linking, cancel := context.WithTimeout(context.Background(), time.Second)
	defer cancel()
	l, err := c.Link(linking, shard, Short)
	if err != nil {
		return nil, err
	}
	asking, cancel := context.WithTimeout(context.Background(), LookupLimit)
	defer cancel()
	err = l.Call(asking, shardwire.MethodLookup, batch, &findings)
	return findings, err
}

// Settle asks a home what became of an attempt whose commit went unanswered, and has it
// aborted unless it committed. The fate is Undecided only if no primary answered before ctx ended.
func (c *Cluster) Settle(ctx context.Context, home int, term uint64, attempt txid.Attempt) shardwire.Resolution {
	var r shardwire.Resolution
	ask := shardwire.Resolve{Attempt: attempt, Term: term, Clock: c.Clock(), Force: true}
	if c.persist(ctx, home, func(l *Link) error { return l.Call(ctx, shardwire.MethodResolve, ask, &r) }) != nil {
		return shardwire.Resolution{}
	}
	c.Observe(r.At)
	return r
}
