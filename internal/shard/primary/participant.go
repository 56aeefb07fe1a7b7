package primary

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"time"

	"github.com/sluicedb/sluice/internal/crashpoint"
	"github.com/sluicedb/sluice/internal/notable"
	"github.com/sluicedb/sluice/internal/shard/commit"
	"github.com/sluicedb/sluice/internal/shard/snapshot"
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

var forcedResolution = notable.New(slog.LevelInfo, "a prepared transaction was resolved without its gateway")

// prepare makes the branch durable without deciding it. Once b.gid is set, conclude must follow.
func (b *branch) prepare(r *shardwire.Request) *failure {
	if b.work.Xid == 0 || !b.backend.CanCommit() {
		return protocolError("the branch has nothing to prepare")
	}
	gid := commit.GID{Attempt: b.work.Attempt, Home: r.Home, HomeTerm: r.HomeTerm, ChangesSchema: b.changesSchema}
	crashpoint.Reach("participant-before-prepare")
	b.backend.QueueOwn("SET LOCAL synchronous_commit = on") // whatever users' code has set
	_, f := b.runOwn("PREPARE TRANSACTION '" + gid.String() + "'")
	switch {
	case b.backend.Broken():
		return b.t.unknown(f.err)
	case f != nil && f.err.Code == "53200":
		return fail(shardwire.Unavailable, "too many prepared transactions on one shard")
	case f != nil:
		return f
	}
	b.backend.QueueOwn(selectFlushed)
	reply, _ := b.backend.Run()
	if err := b.t.replicate(reply.Value); err != nil {
		return b.t.unknown(err)
	}
	crashpoint.Reach("participant-after-prepare")
	prepares.Inc()
	b.gid = gid
	b.work.Keys.All = b.work.Keys.All || b.changesSchema

	b.t.mu.Lock()
	defer b.t.mu.Unlock()
	b.t.durable++
	if b.closed {
		return canceled()
	}
	entry, err := b.t.ledger.Propose(b.work)
	if err != nil {
		return classify(err)
	}
	b.enter(entry)
	return nil
}

// vote answers a Prepare, and frees the backend.
func (b *branch) vote(f *failure) {
	b.answer(f, false)
	b.putBackend()
	crashpoint.Reach("participant-after-vote")
}

// conclude finishes a prepared branch. One without an entry never voted, so nobody can have committed it.
func (b *branch) conclude() {
	t := b.t
	committed := b.entry != nil && b.awaitDecision()
	if t.ctx.Err() != nil {
		return
	}
	crashpoint.Reach("participant-before-finish")
	backend, err := t.finishing.Wait(asSuperuser)
	if err != nil {
		t.end(fmt.Errorf("finish a prepared transaction: %w", err))
		return
	}
	defer t.finishing.Put(backend)
	backend.QueueOnce(pick(committed, "COMMIT", "ROLLBACK") + " PREPARED '" + b.gid.String() + "'")
	var mark *snapshot.Mark
	var f *failure
	b.whileLanding(func() { mark, f = t.land(backend, 1, false) })
	crashpoint.Reach("participant-after-finish")
	switch {
	case f != nil:
		t.end(fmt.Errorf("finish a prepared transaction: %w", f.err))
	case committed:
		b.leave(mark)
	case b.entry != nil:
		b.leave(nil)
	}
}

// awaitDecision reports whether to commit, once the commit may become visible.
func (b *branch) awaitDecision() bool {
	t := b.t
	t.mu.Lock()
	defer t.mu.Unlock()
	b.deadline = b.entered.Add(decisionPatience)
	for b.entry.State == commit.Proposed && t.ctx.Err() == nil {
		if !b.closed && time.Now().Before(b.deadline) {
			b.pause()
			continue
		}
		t.mu.Unlock()
		if !b.ask(true) {
			t.sleep(askRetry)
		}
		t.mu.Lock()
	}
	b.deadline = time.Time{}
	return b.entry.State == commit.Decided && b.awaitRelease()
}

// ask asks the home about the branch once, and reports whether it answered.
func (b *branch) ask(force bool) bool {
	t := b.t
	t.mu.Lock()
	q := shardwire.Resolve{Attempt: b.gid.Attempt, Term: b.gid.HomeTerm, Clock: t.ledger.Clock(), Force: force}
	t.mu.Unlock()
	changed := t.config.Topology.Changed()
	addr, _, ok := t.config.Topology.Primary(int(b.gid.Home))
	if !ok {
		return false
	}
	// A paused home never answers, so a change of primary ends the call.
	ctx, cancel := context.WithCancel(t.ctx)
	defer cancel()
	go func() {
		select {
		case <-changed:
			cancel()
		case <-ctx.Done():
		}
	}()
	resolutions.Inc()
	var r shardwire.Resolution
	if err := t.config.Dialer.Call(ctx, addr, shardwire.MethodResolve, q, &r); err != nil {
		slog.Debug("the home did not answer", "transaction", b.gid.Attempt.ID.String(), "home", b.gid.Home, "error", err)
		return false
	}
	if force {
		forcedResolution.Log(q.Attempt.ID, "attempt", q.Attempt.N, "home", b.gid.Home, "committed", r.Fate == shardwire.Committed)
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	b.learn(r, q.Clock)
	return true
}

// push asks the home on behalf of the statements that wait for the branch. It needs t.mu.
func (b *branch) push() {
	b.asking = true
	go func() {
		if !b.ask(false) {
			b.t.sleep(askRetry)
		}
		b.t.mu.Lock()
		defer b.t.mu.Unlock()
		b.asking = false
	}()
}

// learn needs t.mu.
func (b *branch) learn(r shardwire.Resolution, asked timestamp.Timestamp) {
	b.t.ledger.Learn(b.entry, r, asked)
	b.signal()
	b.changed()
}

// resolve is the home's answer to a participant or a gateway.
func (t *term) resolve(_ context.Context, q shardwire.Resolve) (shardwire.Resolution, error) {
	if t.Number < q.Term {
		return shardwire.Resolution{}, errNotPrimary
	}
	t.mu.Lock()
	inquiry := t.ledger.Ask(q, t.Number)
	for inquiry.Wait != nil && t.awaitChange(inquiry.Wait) {
		inquiry = t.ledger.Ask(q, t.Number)
	}
	if t.ledger.Abandoned() > maxAbandoned {
		t.end(errors.New("too many abandoned attempts to remember"))
	}
	t.mu.Unlock()
	crashpoint.Reach("home-resolving")
	row, err := t.outcomes.Read(q.Attempt.ID)
	return inquiry.Answer(row), err
}
