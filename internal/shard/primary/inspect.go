package primary

import (
	"log/slog"
	"maps"
	"slices"

	"github.com/jackc/pgx/v5"

	"github.com/sluicedb/sluice/internal/shard/core"
	"github.com/sluicedb/sluice/internal/timestamp"
)

// inspector asks PostgreSQL about running Jobs, many in one query. It needs t.mu.
type inspector struct {
	t       *term
	wanted  map[int]inspection // by process id
	looking bool
}

type inspection struct {
	core.Inspection
	branch *branch
	job    int
	pids   []int
	// helpers are the backend's parallel workers.
	helpers []int
	awaited tableWait
}

// slow and inspect need t.mu.
func (b *branch) slow() {
	if b.lane != nil {
		b.t.rescue(b)
	} else if b.job.executing != nil {
		b.job.executing.Roam() // a long statement gains nothing from being near the node
	}
}

func (b *branch) inspect() {
	t, backend := b.t, b.job.executing
	if backend == nil || b.credit <= 0 {
		return
	}
	i := &t.inspector
	if i.wanted == nil {
		i.wanted = map[int]inspection{}
	}
	i.wanted[backend.PID()] = inspection{branch: b, job: b.job.serial, Inspection: core.Inspection{WasBound: b.job.bound}}
	if !i.looking {
		i.looking = true
		t.workers.ready = append(t.workers.ready, i)
	}
}

// work implements task.
func (i *inspector) work() {
	t := i.t
	t.mu.Lock()
	for len(i.wanted) > 0 {
		batch := i.wanted
		i.wanted = nil
		t.unlock()
		if err := t.askAbout(batch); err != nil && t.ctx.Err() == nil {
			slog.Warn("PostgreSQL did not say what its backends wait for", "error", err)
		}
		t.mu.Lock()
		for _, seen := range batch {
			t.inspected(&seen)
		}
	}
	i.looking = false
}

// lockWait is what PostgreSQL says of one backend.
type lockWait struct {
	PID         int
	HasSnapshot bool
	// Event is the kind of lock that it waits for, if it has Blockers.
	Event    string
	Blockers []int
	// Leader is zero unless it is a parallel worker.
	Leader int
	Table  *tableWait
}

func (t *term) askAbout(batch map[int]inspection) error {
	// Whoever extends a table or holds a page lets go without waiting for any transaction, so such a wait is in no cycle.
	rows, _ := t.db.Query(t.ctx, `
		WITH queued AS MATERIALIZED (SELECT pid, relation::int8, mode FROM pg_lock_status() WHERE NOT granted)
		SELECT pid, backend_xmin IS NOT NULL, coalesce(wait_event, ''),
			CASE WHEN wait_event_type = 'Lock' AND wait_event NOT IN ('extend', 'page') THEN pg_sluice.backend_blocking_pids(pid) END, coalesce(leader_pid, 0),
			CASE WHEN wait_event = 'relation' THEN (SELECT to_json(q) FROM queued q WHERE q.pid = a.pid LIMIT 1) END
		FROM pg_stat_get_activity(NULL) a WHERE coalesce(leader_pid, pid) = ANY ($1) OR wait_event IN ('transactionid', 'tuple')`, slices.Collect(maps.Keys(batch)))
	found, err := pgx.CollectRows(rows, pgx.RowToStructByPos[lockWait])
	byPID := map[int]lockWait{}
	for _, w := range found {
		byPID[w.PID] = w
		if seen, wanted := batch[w.Leader]; wanted {
			seen.helpers = append(seen.helpers, w.PID)
			batch[w.Leader] = seen
		}
	}
	for _, w := range found {
		seen, wanted := batch[w.PID]
		if !wanted {
			continue
		}
		seen.HasSnapshot, seen.Blocked = w.HasSnapshot, len(w.Blockers) > 0
		if seen.OnTable = w.Event == "relation"; w.Table != nil {
			seen.awaited = *w.Table
		}
		if seen.pids = w.Blockers; w.Event == "tuple" {
			seen.pids = rowHolders(w, byPID, map[int]bool{})
		}
		batch[w.PID] = seen
	}
	return err
}

// rowHolders follows a row's queue to those that hold the row. The queue forms anew with
// each version, so two looks at it could show a cycle that never was. Only the holders last.
func rowHolders(w lockWait, byPID map[int]lockWait, passed map[int]bool) (holders []int) {
	for _, pid := range w.Blockers {
		if passed[pid] {
			continue
		}
		switch passed[pid] = true; byPID[pid].Event {
		case "transactionid":
			holders = append(holders, byPID[pid].Blockers...)
		case "tuple":
			holders = append(holders, rowHolders(byPID[pid], byPID, passed)...)
		}
	}
	return holders
}

// inspected needs t.mu.
func (t *term) inspected(seen *inspection) {
	b := seen.branch
	if b.job.serial != seen.job || b.job.executing == nil {
		return
	}
	// A step is never bound, but one that waits for a row has its snapshot.
	seen.WasBound = seen.WasBound || b.job.isStep && seen.Blocked && !seen.OnTable
	if seen.Blocked {
		b.awaited = seen.awaited
	}
	if seen.helpers != nil {
		b.job.helpers = seen.helpers
	}
	for _, pid := range seen.pids {
		if other := t.byPID[pid]; other != nil {
			seen.Blockers = append(seen.Blockers, &other.Branch)
		} else {
			keepers, below := t.keepers(pid) // a concurrent build waits for old snapshots
			seen.Blockers, seen.SnapshotsBelow = append(seen.Blockers, keepers...), timestamp.Max(seen.SnapshotsBelow, below)
		}
		seen.ByPrepared = seen.ByPrepared || pid == 0
	}
	t.step(&core.Event{Kind: core.Inspected, Branch: &b.Branch, Inspection: &seen.Inspection})
}
