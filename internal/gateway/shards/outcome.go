package shards

import (
	"context"
	"sync"
	"time"

	"github.com/sluicedb/sluice/internal/shardwire"
	"github.com/sluicedb/sluice/internal/sqlerr"
	"github.com/sluicedb/sluice/internal/txid"
)

const (
	// LookupLimit is how long a lookup waits for shards that do not answer.
	LookupLimit = 30 * time.Second
	// A batch of lookups makes every shard work, and a dead gateway's clients all ask at once. So a batch
	// waits up to lookupOverlap for the last to end, and if several lookups had to, gathers for lookupGather more.
	lookupOverlap, lookupGather = 250 * time.Millisecond, 100 * time.Millisecond
)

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
}

// Add counts one shard's finding.
func (t *Tally) Add(f shardwire.Finding) {
	t.answered++
	switch f {
	case shardwire.FoundCommit:
		t.committed = true
	case shardwire.FoundExpired:
		t.expired = true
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
func UnknownOutcome(id txid.ID, why string) *sqlerr.Error {
	e := sqlerr.New(sqlerr.CodeUnknown, "transaction outcome unknown: %s", why)
	e.Detail = "Transaction id: " + id.String()
	e.Hint = "Ask with SELECT sluice.transaction_outcome('" + id.String() + "')."
	return e
}

type question struct {
	id     txid.ID
	answer chan Outcome
	tally  Tally
}

// Outcome looks a transaction up, and stops it from committing if it has not. It fails with 08007 after 30 s.
func (c *Cluster) Outcome(ctx context.Context, id txid.ID) (Outcome, error) {
	q := &question{id: id, answer: make(chan Outcome, 1)}
	limit := time.After(LookupLimit)
	for ask := c.lookups; ; ask = nil {
		select {
		case ask <- q:
		case outcome := <-q.answer:
			return outcome, nil
		case <-limit:
			return "", UnknownOutcome(id, "a shard has not answered")
		case <-ctx.Done():
			return "", context.Cause(ctx)
		}
	}
}

func (c *Cluster) serveLookups(ctx context.Context) {
	for {
		var batch []*question
		select {
		case q := <-c.lookups:
			batch = append(batch, q)
		case <-ctx.Done():
			return
		}
		for len(batch) < shardwire.MaxLookup && len(c.lookups) > 0 {
			batch = append(batch, <-c.lookups)
		}
		asking, ended := context.WithTimeout(ctx, LookupLimit)
		go func() {
			defer ended()
			// Looking is a read, while a fence is a durable write on every shard.
			if open := c.ask(asking, batch, false); len(open) > 0 {
				c.ask(asking, open, true)
			}
		}()
		select {
		case <-asking.Done():
		case <-time.After(lookupOverlap):
		}
		if len(c.lookups) > 1 {
			time.Sleep(lookupGather)
		}
	}
}

// ask puts the questions to every shard, answers each as soon as it can, and returns the rest.
func (c *Cluster) ask(ctx context.Context, questions []*question, fence bool) (open []*question) {
	lookup := shardwire.Lookup{Fence: fence}
	for _, q := range questions {
		q.tally = Tally{}
		lookup.IDs = append(lookup.IDs, q.id)
	}
	var mu sync.Mutex
	var asking sync.WaitGroup
	for shard := range c.Count() {
		asking.Go(func() {
			var findings shardwire.Findings
			err := c.persist(ctx, shard, func(l *Link) error { return l.Call(ctx, shardwire.MethodLookup, lookup, &findings) })
			if err != nil || len(findings) != len(questions) {
				return
			}
			mu.Lock()
			defer mu.Unlock()
			for i, q := range questions {
				if q.tally.Outcome(c.Count()) != "" {
					continue
				}
				q.tally.Add(findings[i])
				if outcome := q.tally.Outcome(c.Count()); outcome != "" {
					q.answer <- outcome
				}
			}
		})
	}
	asking.Wait()
	for _, q := range questions {
		if q.tally.Outcome(c.Count()) == "" {
			open = append(open, q)
		}
	}
	return open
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
