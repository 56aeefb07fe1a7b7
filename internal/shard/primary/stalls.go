package primary

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5"
	"github.com/prometheus/procfs"

	"github.com/sluicedb/sluice/internal/stall"
	"github.com/sluicedb/sluice/internal/trace"
)

// shownWaits is how many kinds of wait the sight of a stall has.
const shownWaits = 6

// answers counts a term's, for the record of stalls. It needs t.mu.
type answers struct {
	all int64
	// late goes by the longest wait.
	late [trace.Waits]int64
}

func (a *answers) count(stay *trace.Stay) {
	if a.all++; stay.Total() > trace.LateAfter {
		a.late[slices.Index(stay[:], slices.Max(stay[:]))]++
	}
}

func (t *term) watchForStalls() {
	stall.Watch(t.ctx, stall.Subject{Work: t.answered, Look: t.lookAtWaits, Dir: t.DataDir})
}

func (t *term) answered() stall.Work {
	t.mu.Lock()
	defer t.mu.Unlock()
	work := stall.Work{Answers: t.answers.all, Late: map[stall.Cause]int64{}}
	for wait, count := range t.answers.late {
		if count > 0 {
			work.Late[stall.Cause{Wait: trace.Wait(wait), Shard: trace.NoShard}] = count
		}
	}
	return work
}

// selectWaits leaves out the processes that wait for work.
const selectWaits = `SELECT pid, concat_ws(' ', backend_type, wait_event_type || ':' || wait_event) FROM pg_stat_activity
	WHERE pid <> pg_backend_pid() AND coalesce(wait_event_type, '') NOT IN ('Activity', 'Client')`

// lookAtWaits says what PostgreSQL's processes wait for. The kernel is asked first, since PostgreSQL may not answer.
func (t *term) lookAtWaits(ctx context.Context) string {
	pids, branches := t.workingBackends()
	if branches == 0 {
		return ""
	}
	inKernel := map[string]int64{}
	for _, pid := range pids {
		inKernel[kernelWait(pid)]++
	}
	inPostgres := map[string]int64{}
	var pid int
	var wait string
	rows, _ := t.db.Query(ctx, selectWaits)
	_, err := pgx.ForEachRow(rows, []any{&pid, &wait}, func() error {
		inPostgres[wait+" "+kernelWait(pid)]++
		return nil
	})
	if err != nil {
		return fmt.Sprintf("%d transactions; PostgreSQL does not answer; backends: %s", branches, stall.Commonest(inKernel, shownWaits))
	}
	return fmt.Sprintf("%d transactions; at work: %s", branches, stall.Commonest(inPostgres, shownWaits))
}

func (t *term) workingBackends() (pids []int, branches int) {
	t.mu.Lock()
	defer t.mu.Unlock()
	for b := t.first; b != nil; b = b.next {
		if branches++; b.job.pid != 0 {
			pids = append(pids, b.job.pid)
		}
	}
	return pids, branches
}

// kernelWait returns a process's state as ps shows it, and the function in which it sleeps.
func kernelWait(pid int) string {
	var stat procfs.ProcStat
	p, err := procfs.NewProc(pid)
	if err == nil {
		stat, err = p.Stat()
	}
	if err != nil {
		return "gone"
	}
	function, _ := p.Wchan() // it may be hidden
	return strings.TrimSuffix(stat.State+":"+function, ":")
}
