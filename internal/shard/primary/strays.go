package primary

import (
	"fmt"
	"log/slog"
	"sync/atomic"
	"time"

	"github.com/jackc/pgx/v5"
	"golang.org/x/sync/errgroup"

	"github.com/sluicedb/sluice/internal/alarm"
	"github.com/sluicedb/sluice/internal/crashpoint"
	"github.com/sluicedb/sluice/internal/shard/core"
	"github.com/sluicedb/sluice/internal/shardwire"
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
	_, err := t.db.Exec(t.ctx, "SELECT sluice.become_shard($1)", t.config.Shard)
	crashpoint.Reach("split-assumed")
	return err
}

func (t *term) readLayout() (layout core.Layout, err error) {
	var oids []uint32
	err = t.db.QueryRow(t.ctx, `SELECT cardinality(starts), strays,
		ARRAY(SELECT (description ->> 'OID')::oid FROM sluice.objects WHERE key LIKE 'r%' AND description ->> 'Kind' = '1')
		FROM sluice.layout`).Scan(&layout.Shards, &layout.Strays, &oids)
	for _, oid := range oids {
		layout.Distributed |= shardwire.Table(oid)
	}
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

// sweepOnce needs one pass: nothing writes or moves a stray.
func (t *term) sweepOnce() error {
	type table struct {
		Name, Condition string
		Pages           int64
	}
	rows, _ := t.db.Query(t.ctx, "SELECT * FROM sluice.stray_tables()")
	tables, err := pgx.CollectRows(rows, pgx.RowToStructByPos[table])
	if err != nil {
		return err
	}
	var pages int64
	for _, table := range tables {
		pages += table.Pages
	}
	t.sweep.swept.Store(0)
	t.sweep.pages.Store(pages)

	deleting, failed := errgroup.WithContext(t.ctx)
	deleting.SetLimit(sweepers)
	for _, table := range tables {
		for page := int64(0); page < table.Pages && failed.Err() == nil; page += sweepPages {
			deleting.Go(func() error {
				// As a replica, it fires no trigger and checks no foreign key. The last commit flushes them all.
				_, err := t.db.Exec(t.ctx, fmt.Sprintf(`SET LOCAL session_replication_role = replica; SET LOCAL synchronous_commit = off;
					DELETE FROM ONLY %s WHERE ctid >= '(%d,0)' AND ctid < '(%d,0)' AND %s`, table.Name, page, page+sweepPages, table.Condition))
				t.sweep.swept.Add(min(sweepPages, table.Pages-page))
				crashpoint.Reach("split-half-swept")
				return err
			})
		}
	}
	if err := deleting.Wait(); err != nil {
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
