package primary

import (
	"fmt"
	"log/slog"
	"math"
	"sync/atomic"
	"time"

	"github.com/jackc/pgx/v5"
	"golang.org/x/sync/errgroup"

	"github.com/sluicedb/sluice/internal/alarm"
	"github.com/sluicedb/sluice/internal/crashpoint"
	"github.com/sluicedb/sluice/internal/shard/core"
)

const (
	// sweepPages is how much of a table one DELETE covers, to keep its transaction short.
	sweepPages = 256
	// sweepers run at once, since scans wait for them. They leave most of the node's own connections free.
	sweepers = 3
)

// sweep is the progress of the deletion that follows a split.
type sweep struct{ swept, pages atomic.Int64 }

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

// sweepStrays deletes the rows that a split has given to the other half. A later term begins again.
func (t *term) sweepStrays() {
	began := time.Now()
	for err := t.sweepOnce(); err != nil; err = t.sweepOnce() {
		if !alarm.Sleep(t.ctx, time.Second) {
			return
		}
		slog.Warn("cannot delete the rows of the split's other half", "error", err)
	}
	slog.Info("deleted the rows of the split's other half", "pages", t.sweep.pages.Load(), "took", time.Since(began))
}

// strayTable is a row of sluice.stray_tables.
type strayTable struct {
	OID   uint32
	Pages int64
}

// truncateCopies empties the plain tables and materialized views that a child has copied from shard 0.
func (t *term) truncateCopies() error {
	rows, _ := t.db.Query(t.ctx, "SELECT target FROM sluice.stray_tables() WHERE sluice.stray_condition(target) = 'true'")
	copies, err := pgx.CollectRows(rows, pgx.RowTo[uint32])
	for i := 0; i < len(copies) && err == nil; i++ {
		_, err = t.db.Exec(t.ctx, "SELECT sluice.truncate_strays($1)", copies[i])
	}
	return err
}

func (t *term) sweepOnce() error {
	if err := t.truncateCopies(); err != nil {
		return err
	}
	rows, _ := t.db.Query(t.ctx, "SELECT * FROM sluice.stray_tables()")
	tables, err := pgx.CollectRows(rows, pgx.RowToStructByPos[strayTable])
	if err != nil {
		return err
	}
	var pages int64
	for _, table := range tables {
		pages += table.Pages
	}
	t.sweep.swept.Store(0)
	t.sweep.pages.Store(pages)

	if err := t.sweepPiecemeal(tables); err != nil {
		return err
	}
	if err := t.sweepWhole(tables); err != nil {
		return err
	}
	// Strays on a page that this disk has lost are still on the others.
	if err := t.Vouch(t.ctx); err != nil {
		return err
	}
	if _, err := t.db.Exec(t.ctx, "SELECT sluice.end_sweep()"); err != nil {
		return err
	}
	mark, _, err := t.spareMark()
	if err == nil {
		t.report(core.Event{Kind: core.Swept, Split: &core.Split{Mark: mark}})
	}
	return err
}

func (t *term) sweepPiecemeal(tables []strayTable) error {
	deleting, failed := errgroup.WithContext(t.ctx)
	deleting.SetLimit(sweepers)
	for _, table := range tables {
		for page := int64(0); page < table.Pages && failed.Err() == nil; page += sweepPages {
			deleting.Go(func() error {
				_, err := t.deleteStrays(table, page, page+sweepPages)
				t.sweep.swept.Add(min(sweepPages, table.Pages-page))
				crashpoint.Reach("split-half-swept")
				return err
			})
		}
	}
	return deleting.Wait()
}

// sweepWhole goes on until one snapshot of each table has no stray. A statement that was wrongly let through may have moved some.
func (t *term) sweepWhole(tables []strayTable) error {
	var deleting errgroup.Group
	deleting.SetLimit(sweepers)
	for _, table := range tables {
		deleting.Go(func() error {
			for {
				deleted, err := t.deleteStrays(table, 0, math.MaxUint32)
				if err != nil || deleted == 0 {
					return err
				}
				slog.Warn("rows of the split's other half have moved", "table", table.OID, "rows", deleted)
			}
		})
	}
	return deleting.Wait()
}

func (t *term) deleteStrays(table strayTable, first, beyond int64) (deleted int64, err error) {
	err = t.db.QueryRow(t.ctx, "SELECT sluice.delete_strays($1, $2, $3)", table.OID, first, beyond).Scan(&deleted)
	return deleted, err
}
