package primary

import (
	"log/slog"
	"time"

	"github.com/sluicedb/sluice/internal/alarm"
)

const (
	// purgesPerRetention bounds the outcome table to that fraction above what retention needs.
	purgesPerRetention = 24
	// An id is announced some time before its transaction runs, so it lasts a little longer than promised.
	retentionSlack = 16
	// unpackedFor is how long a commit keeps a row of its own, where it is quickest to find.
	unpackedFor = 10 * time.Minute
)

// expireOutcomes raises this shard's watermark and purges below the lowest of all.
func (t *term) expireOutcomes() {
	interval := max(t.config.Retention/purgesPerRetention, time.Second)
	for pause := min(interval, time.Minute); alarm.Sleep(t.ctx, pause); pause = interval {
		if err := t.expire(); err != nil && t.ctx.Err() == nil {
			slog.Warn("outcomes were not purged", "error", err)
		}
	}
}

func (t *term) expire() error {
	// A later attempt at the split may begin with a lower watermark.
	if t.config.Topology.Current().Record(t.config.Shard).Origin.Forming() {
		return nil
	}
	now, err := t.config.Oracle.Tick(t.ctx)
	if err != nil {
		return err
	}
	lowest, err := t.raiseWatermark(now.Elapsed() - t.config.Retention - t.config.Retention/retentionSlack)
	if err != nil {
		return err
	}
	return t.outcomes.Tidy(lowest, now.Earlier(min(unpackedFor, t.config.Retention/2)))
}

// raiseWatermark returns the lowest of all shards'.
func (t *term) raiseWatermark(before time.Duration) (lowest uint32, err error) {
	if before < time.Second {
		return 0, nil
	}
	t.mu.Lock()
	watermark := t.core.Ledger.RaiseWatermark(uint32(before / time.Second))
	t.mu.Unlock()
	if err := t.outcomes.SetWatermark(watermark); err != nil {
		return 0, err
	}
	if err := t.Log.Sync(t.ctx); err != nil {
		return 0, err
	}
	return t.config.Topology.PublishWatermark(t.ctx, t.config.Shard, watermark)
}
