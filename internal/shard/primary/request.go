package primary

import (
	"math/rand/v2"
	"slices"
	"time"

	"github.com/sluicedb/sluice/internal/shard/pool"
	"github.com/sluicedb/sluice/internal/shardwire"
	"github.com/sluicedb/sluice/internal/sqlerr"
)

const (
	// Work that holds backends elsewhere gives up sooner, which breaks cycles of waits for backends.
	begunPatience    = 2 * time.Second
	startingPatience = 5 * time.Second
	// gridlockPatience is for work that holds an awaited turn, or backends elsewhere, when this shard has
	// none left. Those who have them may be waiting for it, and no probe follows such a cycle.
	gridlockPatience = 50 * time.Millisecond
	// maxCommitting refuses new writers well before PostgreSQL runs out of prepared transactions.
	maxCommitting = 768
	// maxBranches bounds the node's memory. Only new transactions are refused.
	maxBranches = 100_000
)

// handle does what a request asks, up to its Done.
func (b *branch) handle(r *shardwire.Request) *failure {
	if r.Flags&shardwire.Hold != 0 {
		b.closeGate(r)
		return nil
	}
	if b.spanning {
		if b.continueHold(r); len(r.Statements) == 0 && r.Then == shardwire.Keep {
			return nil
		}
		if r.Then != shardwire.Keep && !b.holding {
			b.dropHold() // it would hold back the branch's own commit
		}
	}
	b.changesSchema = b.changesSchema || r.Flags&shardwire.ChangesSchema != 0
	taken, f := b.admit(r)
	if b.holding {
		defer b.dropHold()
	}
	if f == nil && len(r.Statements) > 0 && b.backend == nil {
		f = b.getBackend(r)
	}
	if f == nil && b.backend != nil {
		f = b.run(r, taken)
	}
	switch {
	case f != nil:
		return f
	case r.Then == shardwire.Prepare:
		return b.prepare(r)
	case r.Then == shardwire.Commit && (b.work.Xid != 0 || r.Flags&shardwire.Record != 0):
		return b.commit(r)
	}
	return nil
}

// admit makes all the waits that need no backend. It returns the turns newly taken for single statements.
func (b *branch) admit(r *shardwire.Request) (taken []uint64, f *failure) {
	t := b.t
	t.mu.Lock()
	defer t.mu.Unlock()
	b.waits = waits{since: time.Now()}
	if f := b.stopped(); f != nil {
		return nil, f
	}
	if b.backend == nil && r.Flags&shardwire.Starting != 0 {
		if len(t.branches) > maxBranches {
			return nil, overloaded("too many transactions on one shard")
		}
		if len(t.committing) > maxCommitting && !readsOnly(r) {
			return nil, overloaded("too many commits in flight on one shard")
		}
	}
	// A branch that holds commits back must not wait for their turns.
	if b.hold.state == notHolding {
		if taken, f = b.takeTurns(r); f != nil {
			return nil, f
		}
	}
	if len(r.Statements) == 0 {
		return nil, nil
	}
	if f := b.awaitCommits(r); f != nil {
		return nil, f
	}
	return taken, b.awaitSchema(r)
}

// awaitSchema checks the request's schema version, after any change under way has landed.
func (b *branch) awaitSchema(r *shardwire.Request) *failure {
	t := b.t
	for !t.plannedFor(r) {
		pending := t.ledger.Pending()
		i := slices.IndexFunc(pending, t.changesSchema)
		if i < 0 {
			return fail(shardwire.StaleSchema, "the schema has changed")
		}
		if f := b.follow(pending[i]); f != nil {
			return f
		}
	}
	return nil
}

// readsOnly reports whether r's statements leave nothing behind.
func readsOnly(r *shardwire.Request) bool {
	return !slices.ContainsFunc(r.Statements, func(s shardwire.Statement) bool {
		return s.Effect != shardwire.Reads && s.Options&shardwire.Describe == 0
	})
}

func keysOf(r *shardwire.Request) shardwire.Keys {
	if len(r.Statements) == 1 {
		return r.Statements[0].Keys
	}
	var keys shardwire.Keys
	for i := range r.Statements {
		keys.Add(r.Statements[i].Keys)
	}
	return keys
}

// getBackend waits for a backend with the request's role and settings.
func (b *branch) getBackend(r *shardwire.Request) *failure {
	t, role := b.t, r.Role
	class, patience := pool.Begun, begunPatience
	switch {
	case role == "":
		patience = startingPatience
	case b.flags&shardwire.Bulk != 0:
		class, patience = pool.Bulk, startingPatience
	case b.flags&shardwire.Starting != 0 && !b.queued: // else others wait for its turn
		class, patience = pool.Starting, startingPatience
	}
	if b.pool = t.clients; role == "" {
		b.pool = t.internal
	}
	demand := pool.Demand{Profile: b.profileOf(r), Schema: r.Schema, Session: r.Attempt.Session, Class: class, Fresh: b.changesSchema}
	backend := b.pool.Take(demand)
	if backend == nil {
		deadline := time.Now().Add(patience)
		var err error
		ready := make(chan struct{})
		ticket := b.pool.Request(demand, func(granted *pool.Backend, failure error) {
			backend, err = granted, failure
			close(ready)
		})
		f := b.awaitTicket(r, ready, class, deadline)
		if !b.pool.Withdraw(ticket) {
			<-ready
		}
		if err != nil {
			return classify(err)
		}
		switch {
		case backend != nil:
		case f != nil:
			return f
		case b.flags&shardwire.Starting != 0 && time.Now().After(deadline): // one that gave way sooner is retried
			return overloaded("no backend came free on a shard")
		default:
			return fail(shardwire.Unavailable, "no backend came free on a shard")
		}
	}
	if err := backend.Adopt(demand); err != nil {
		b.pool.Put(backend)
		return classify(err)
	}
	b.backend = backend
	return nil
}

// awaitTicket returns nil when the ticket is ready, or when waiting is no use.
func (b *branch) awaitTicket(r *shardwire.Request, ready <-chan struct{}, class pool.Class, deadline time.Time) *failure {
	// Random, so that those in a cycle do not all give up together.
	checks := time.NewTicker(gridlockPatience + rand.N(4*gridlockPatience))
	defer checks.Stop()
	for {
		due := false
		select {
		case <-ready:
			return nil
		case <-checks.C:
			due = true
		case <-b.wake:
		}
		b.t.mu.Lock()
		f, awaited := b.stopped(), slices.ContainsFunc(b.turns, b.t.turns.Awaited)
		b.t.mu.Unlock()
		holdsElsewhere := r.Then == shardwire.Keep && r.Role != "" && (class == pool.Begun || b.flags&shardwire.NoWait != 0)
		if f != nil || time.Now().After(deadline) || due && (awaited || holdsElsewhere) && b.pool.Exhausted(class) {
			return f
		}
	}
}

// protocolError reports a request that no gateway should send.
func protocolError(what string) *failure {
	return &failure{kind: shardwire.Failed, err: sqlerr.New(sqlerr.CodeInternal, "shard protocol: %s", what)}
}
