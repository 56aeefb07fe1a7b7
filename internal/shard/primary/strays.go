package primary

import (
	"context"
	"fmt"
	"log/slog"
	"time"

	"github.com/sluicedb/sluice/internal/alarm"
	"github.com/sluicedb/sluice/internal/crashpoint"
	"github.com/sluicedb/sluice/internal/shard/core"
	"github.com/sluicedb/sluice/internal/shard/sweep"
)

// assume makes a copy of the parent's data this shard's, and refuses any other shard's.
func (t *term) assume() error {
	var holder int
	if err := t.db.QueryRow(t.ctx, "SELECT shard FROM sluice.layout").Scan(&holder); err != nil || holder == t.config.Shard {
		return err
	}
	origin := t.config.Topology.Current().Record(t.config.Shard).Origin
	if origin.Stage == "" || origin.Parent != holder {
		return fmt.Errorf("it is that of shard %d", holder)
	}
	_, err := t.db.Exec(t.ctx, "SELECT sluice.become_shard($1, $2)", t.config.Shard, t.token)
	crashpoint.Reach("split-assumed")
	return err
}

func (t *term) readLayout() (layout core.Layout, err error) {
	err = t.db.QueryRow(t.ctx, "SELECT cardinality(starts), strays FROM sluice.layout").Scan(&layout.Shards, &layout.Strays)
	return layout, err
}

// sweepStrays deletes the rows that a split has given to the other half. A later term goes on with the tables that are left.
func (t *term) sweepStrays() {
	began := time.Now()
	for err := t.sweepOnce(); err != nil; err = t.sweepOnce() {
		if !alarm.Sleep(t.ctx, time.Second) {
			return
		}
		slog.Warn("cannot delete the rows of the split's other half", "error", err)
	}
	_, pages := t.sweep.Progress()
	slog.Info("deleted the rows of the split's other half", "pages", pages, "took", time.Since(began))
}

func (t *term) sweepOnce() error {
	if err := t.sweep.Run(t.ctx, sweep.Shard{DB: t.db, Throttle: t.Throttle, Sync: t.Log.Sync, CatchUp: t.examineAll, Vouch: t.Vouch}); err != nil {
		return err
	}
	mark, _, err := t.spareMark()
	if err == nil {
		t.report(core.Event{Kind: core.Swept, Split: &core.Split{Mark: mark}})
	}
	return err
}

// examineAll returns once the examiner has had all that was logged before the call.
func (t *term) examineAll(ctx context.Context) error {
	flushed, err := t.Log.Flush(ctx)
	if err != nil {
		return err
	}
	t.examiner.mu.Lock()
	defer t.examiner.mu.Unlock()
	return t.catchUp(flushed)
}
