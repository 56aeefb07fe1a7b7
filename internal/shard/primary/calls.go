package primary

import (
	"context"
	"errors"
	"log/slog"
	"slices"
	"time"

	"github.com/sluicedb/sluice/internal/alarm"
	"github.com/sluicedb/sluice/internal/confirm"
	"github.com/sluicedb/sluice/internal/link"
	"github.com/sluicedb/sluice/internal/notable"
	"github.com/sluicedb/sluice/internal/shard/core"
	"github.com/sluicedb/sluice/internal/shardwire"
)

const (
	// maxCalls bounds the resolutions and lookups that pile up while replication stalls. Callers try again.
	maxCalls = 16384
	// callPatience bounds a call's wait for the lease, or for a standby.
	callPatience = 5 * time.Second
	leasePoll    = 2 * time.Millisecond
	// gatewayPatience is how long a gateway that has stalled can hold up the readers of its prepared branches.
	gatewayPatience = 150 * time.Millisecond
)

var (
	errNotPrimary    = errors.New("this node is not the shard's primary")
	forcedResolution = notable.New(slog.LevelInfo, "a prepared transaction was resolved without its gateway")
)

// handleCall answers a call from the serving term. An answer is current only if the term is confirmed, and the lease still holds after it was read.
func handleCall[Q, A any](s *Service, mux *link.Mux, method string, f func(*term, context.Context, Q) (A, error)) {
	link.HandleCall(mux, method, func(ctx context.Context, q Q) (A, error) {
		var none A
		t := s.serving.Load()
		if t == nil {
			return none, errNotPrimary
		}
		defer t.calls.Add(-1)
		if t.calls.Add(1) > maxCalls {
			return none, errors.New("too many calls are waiting on this shard")
		}
		round := t.Rounds.Ask()
		answer, err := f(t, ctx, q)
		if err == nil && !t.confirm(ctx, round) {
			return none, errNotPrimary
		}
		return answer, err
	})
}

// confirm waits for a round and for the lease, and reports whether it has both.
func (t *term) confirm(ctx context.Context, round confirm.Round) bool {
	ctx, cancel := context.WithTimeout(ctx, callPatience)
	defer cancel()
	if t.Rounds.Await(ctx, round) != nil {
		return false
	}
	for !t.Leased() {
		if ctx.Err() != nil || !alarm.Sleep(t.ctx, leasePoll) {
			return false
		}
	}
	return t.ctx.Err() == nil
}

// resolve is the home's answer to a participant or a gateway.
func (t *term) resolve(ctx context.Context, q shardwire.Resolve) (shardwire.Resolution, error) {
	if !t.Sound() {
		return shardwire.Resolution{}, errNotPrimary
	}
	t.mu.Lock()
	b := t.newBranch(&branch{ended: make(chan struct{})})
	t.step(&core.Event{Kind: core.Queried, Branch: &b.Branch, Resolve: &q})
	t.unlock()
	select {
	case <-b.ended:
		if b.resolved {
			return b.Resolution, nil
		}
	case <-ctx.Done():
		t.report(core.Event{Kind: core.HungUp, Branch: &b.Branch})
	case <-t.ctx.Done():
	}
	return shardwire.Resolution{}, errNotPrimary
}

// ask asks a branch's home about it, once.
func (t *term) ask(b *branch, home uint32, q shardwire.Resolve) {
	e := core.Event{Kind: core.Answered, Branch: &b.Branch}
	defer func() { t.report(e) }()
	r, err := t.askFor(b, int(home), q)
	if err != nil {
		slog.Debug("the home did not answer", "transaction", notable.Format(q.Attempt.ID), "home", home, "error", err)
		return
	}
	if q.Force {
		forcedResolution.Log(q.Attempt.ID, "attempt", q.Attempt.N, "home", home, "committed", r.Fate == shardwire.Committed)
	}
	e.Resolution = &r
}

// askFor asks through b's gateway if it can. That is linked to both shards, and links between shards would grow with the square of their number.
func (t *term) askFor(b *branch, home int, q shardwire.Resolve) (r shardwire.Resolution, err error) {
	if b.stream != nil && !q.Force {
		ctx, cancel := context.WithTimeout(t.ctx, gatewayPatience)
		defer cancel()
		if b.stream.Conn().Call(ctx, shardwire.MethodPassOn, shardwire.PassOn{Home: home, Question: q}, &r) == nil {
			t.passedOn.Add(1)
			return r, nil
		}
	}
	return t.askHome(home, q)
}

// lookup answers once the rows that it has found or written are durable. Lookups that wait for that together share one flush.
func (t *term) lookup(ctx context.Context, q shardwire.Lookup) (shardwire.Findings, error) {
	findings, err := t.outcomes.Lookup(q)
	// A child has the fences that were written before its parent was sealed, and must be asked for any other.
	switch layout, sealed := t.layout(); {
	case sealed:
		return nil, errSealed
	case q.Shards != 0 && q.Shards < layout.Shards:
		return slices.Repeat(shardwire.Findings{shardwire.FoundSplit}, len(q.IDs)), nil
	}
	if err != nil || !slices.ContainsFunc(findings, func(f shardwire.Finding) bool { return f != shardwire.FoundNothing }) {
		return findings, err
	}
	ctx, cancel := context.WithTimeout(ctx, callPatience)
	defer cancel()
	return findings, t.Log.Sync(ctx)
}

func (t *term) pin(_ context.Context, pins shardwire.Pins) (struct{}, error) {
	t.mu.Lock()
	defer t.mu.Unlock()
	for _, at := range pins {
		t.core.Ledger.Pin(at, t.now()+shardwire.PinLease)
	}
	return struct{}{}, nil
}
