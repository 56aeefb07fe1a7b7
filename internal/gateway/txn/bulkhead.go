package txn

import (
	"context"
	"slices"
	"time"

	"github.com/sluicedb/sluice/internal/alarm"
	"github.com/sluicedb/sluice/internal/gateway/shards"
	"github.com/sluicedb/sluice/internal/gateway/straggler"
	"github.com/sluicedb/sluice/internal/gateway/txn/attempt"
)

// Transactions that wait for one bad shard must not use up what the others have. See journal/bulkhead.md.

const (
	// slowPause is how long one that has made way for others waits for a shard that is slow, and not silent.
	slowPause = 500 * time.Millisecond
	// recoveryPoll is how often it looks.
	recoveryPoll = straggler.Period / 4
)

// makeWay comes before a wait for the running calls, and for the shards named. If any of those straggles, the attempt stops
// counting in another shard's window. And it fails if it keeps a backend that another shard is short of.
func (t *Txn) makeWay(named ...int) error {
	cluster := t.manager.config.Shards
	if !cluster.HasStragglers() {
		return nil
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	for _, shard := range slices.Concat(named, t.core.WaitsOn()) {
		if !cluster.Straggles(shard) {
			continue
		}
		t.place.WaitsFor(shard)
		// Those who queue behind a table's lock are what makes backends short.
		insists := t.core.Precedes() && cluster.Conduct(shard).State() == straggler.Slow
		// Load is no fault, and so no reason for a 40001.
		if cluster.Conduct(shard).Overloaded() {
			t.configure() // results may have left since the last step
			insists = insists || !t.core.MayRetrySoon()
		}
		if insists || t.returnPass != nil || !t.core.CrowdsOutside(shard) {
			continue
		}
		if t.returnPass = cluster.TakePass(shard); t.returnPass == nil {
			return attempt.MadeWay(shard)
		}
	}
	return nil
}

// makeWayFor spares a straggler the work of an attempt that would then have to make way.
func (t *Txn) makeWayFor(b *Batch) error {
	cluster := t.manager.config.Shards
	draws := b.Draws()
	if draws { // so that its silence is noticed
		cluster.Conduct(attempt.SequenceShard).Asked(shards.Now())
	}
	if t.place.Held() { // a window would fill before the verdict
		for i, now := 0, shards.Now(); i < len(b.Statements); i++ {
			if shard := b.Statements[i].Shard; cluster.Conduct(shard).MayStraggle(now) {
				t.place.WaitsFor(shard)
			}
		}
	}
	if !cluster.HasStragglers() {
		return nil
	}
	named := make([]int, len(b.Statements))
	for i := range b.Statements {
		named[i] = b.Statements[i].Shard
	}
	if draws {
		named = append(named, attempt.SequenceShard)
	}
	return t.makeWay(named...)
}

// endPass follows the end of an attempt.
func (t *Txn) endPass() {
	if t.returnPass != nil {
		t.returnPass()
		t.returnPass = nil
	}
}

// awaitRecovery follows an attempt that has made way, and holds nothing now. It comes before a 40001 too,
// so that the client's rerun does not at once take the backend again.
func (t *Txn) awaitRecovery(ctx context.Context, shard int) bool {
	conduct := t.manager.config.Shards.Conduct(shard)
	conduct.Asked(shards.Now()) // only another shard may have seen its silence
	for began := time.Now(); alarm.Sleep(ctx, recoveryPoll); {
		if state := conduct.State(); state == straggler.Sound || state == straggler.Slow && time.Since(began) >= slowPause {
			return true
		}
	}
	return false
}
