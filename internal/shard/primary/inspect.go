package primary

import (
	"log/slog"

	"github.com/sluicedb/sluice/internal/shard/core"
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
}

// inspect needs t.mu.
func (b *branch) inspect() {
	t, backend := b.t, b.job.executing
	if b.lane != nil {
		t.rescue(b)
	}
	if backend == nil || b.credit <= 0 {
		return
	}
	backend.Roam() // a long statement gains nothing from being near the node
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

func (t *term) askAbout(batch map[int]inspection) error {
	pids := make([]int, 0, len(batch))
	for pid := range batch {
		pids = append(pids, pid)
	}
	// Whoever extends a table or holds a page lets go without waiting for any transaction, so such a wait is in no cycle.
	rows, _ := t.db.Query(t.ctx, `
		SELECT pid, backend_xmin IS NOT NULL,
			CASE WHEN wait_event_type = 'Lock' AND wait_event NOT IN ('extend', 'page') THEN pg_blocking_pids(pid) END
		FROM pg_stat_get_activity(NULL) WHERE pid = ANY ($1)`, pids)
	defer rows.Close()
	for rows.Next() {
		var pid int
		var hasSnapshot bool
		var blockers []int
		if err := rows.Scan(&pid, &hasSnapshot, &blockers); err != nil {
			return err
		}
		seen := batch[pid]
		seen.HasSnapshot, seen.pids = hasSnapshot, blockers
		batch[pid] = seen
	}
	return rows.Err()
}

// inspected needs t.mu.
func (t *term) inspected(seen *inspection) {
	b := seen.branch
	if b.job.serial != seen.job || b.job.executing == nil {
		return
	}
	seen.Blocked = len(seen.pids) > 0
	for _, pid := range seen.pids {
		if other := t.byPID[pid]; other != nil {
			seen.Blockers = append(seen.Blockers, &other.Branch)
		}
		seen.ByPrepared = seen.ByPrepared || pid == 0
	}
	t.step(&core.Event{Kind: core.Inspected, Branch: &b.Branch, Inspection: &seen.Inspection})
}
