package primary

import (
	"context"
	"errors"
	"time"

	"github.com/sluicedb/sluice/internal/alarm"
	"github.com/sluicedb/sluice/internal/crashpoint"
	"github.com/sluicedb/sluice/internal/shard/core"
	"github.com/sluicedb/sluice/internal/split"
)

const (
	// sealGrace is how long transactions that have begun to write may go on under a seal.
	sealGrace = 100 * time.Millisecond
	// drainLimit also covers those that are prepared, whose homes may be down.
	drainLimit = 700 * time.Millisecond
	sealPoll   = time.Millisecond
)

var errSealed = errors.New("the shard is being split")

// seal stops all writes but those of a split's own transaction, until that ends.
func (t *term) seal(_ context.Context, q split.Seal) (none struct{}, err error) {
	next, err := t.readLayout()
	if err != nil {
		return none, err
	}
	next.Shards, next.Strays = q.Child+1, true
	sealer, err := t.beginSeal(q, next)
	if err != nil {
		return none, err
	}
	lapse := func() { t.report(core.Event{Kind: core.HungUp, Branch: &sealer.Branch}) }
	time.AfterFunc(split.SealLimit, lapse)
	for began := time.Now(); t.endWriters(sealer, time.Since(began) > sealGrace) > 0; {
		if time.Since(began) > drainLimit || !alarm.Sleep(t.ctx, sealPoll) {
			lapse()
			return none, errors.New("its open transactions did not end in time")
		}
	}
	crashpoint.Reach("split-sealed")
	return none, nil
}

func (t *term) beginSeal(q split.Seal, next core.Layout) (*branch, error) {
	t.mu.Lock()
	defer t.unlock()
	for b := t.first; b != nil; b = b.next {
		if b.MaySeal() && b.Request.Attempt.Key == q.Transaction {
			t.step(&core.Event{Kind: core.Sealed, Branch: &b.Branch, Split: &core.Split{Layout: next}})
			return b, nil
		}
	}
	return nil, errors.New("the split's transaction has ended")
}

// endWriters counts the other branches that write. With force it hangs up on them, so that their gateways begin again.
func (t *term) endWriters(sealer *branch, force bool) int {
	t.mu.Lock()
	defer t.unlock()
	var writers []*branch
	for b := t.first; b != nil; b = b.next {
		if b != sealer && b.Writes() {
			writers = append(writers, b)
		}
	}
	for _, b := range writers {
		if force && !b.evicted {
			b.evicted = true
			t.step(&core.Event{Kind: core.HungUp, Branch: &b.Branch})
		}
	}
	return len(writers)
}

func (t *term) layout() (layout core.Layout, sealed bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.core.Layout()
}

// SplitState waits for any seal to end, and says how the shard then stands.
func (s *Service) SplitState(ctx context.Context) (split.State, error) {
	t := s.serving.Load()
	if t == nil {
		return split.State{}, errNotPrimary
	}
	layout, sealed := t.layout()
	for ; sealed; layout, sealed = t.layout() {
		if !alarm.Sleep(t.ctx, sealPoll) {
			return split.State{}, errNotPrimary
		}
	}
	state := split.State{Shards: layout.Shards, Strays: layout.Strays}
	state.Swept, state.Pages = t.sweep.Progress()
	t.mu.Lock()
	state.Stalled = t.core.Stalled()
	t.mu.Unlock()
	if err := t.db.QueryRow(t.ctx, "SELECT pg_database_size(current_database())").Scan(&state.Bytes); err != nil {
		return state, err
	}
	if err := t.Log.Sync(ctx); err != nil {
		return state, err
	}
	if !t.confirm(ctx, t.Rounds.Ask()) {
		return state, errNotPrimary
	}
	return state, nil
}
