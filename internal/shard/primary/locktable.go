package primary

import (
	"errors"
	"log/slog"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/sluicedb/sluice/internal/alarm"
	"github.com/sluicedb/sluice/internal/shard/core"
	"github.com/sluicedb/sluice/internal/sqlerr"
)

// All backends share PostgreSQL's lock table, and whoever needs an entry of a full one fails. Advisory locks are
// taken too quickly for anyone to watch, so sluice.tell_lock limits those. This is for relations and savepoints.

const lockTablePoll = time.Second

// selectHog gives the backend with the most locks, if the table is nine tenths full. It has room for two holders of each object, whatever their modes.
const selectHog = `
	WITH locks AS MATERIALIZED (SELECT DISTINCT pid, virtualtransaction, relation, transactionid::text, classid, objid, objsubid FROM pg_lock_status() WHERE NOT fastpath)
	SELECT pid FROM locks WHERE pid IS NOT NULL AND (SELECT greatest(count(*) / 2, count(*) - count(relation) + count(DISTINCT relation)) FROM locks) > sluice.lock_table_size() * 0.9
	GROUP BY pid ORDER BY count(*) DESC LIMIT 1`

func errLockTable() *sqlerr.Error {
	e := sqlerr.New("53200", "out of shared memory")
	e.Detail, e.Hint = "This transaction would leave too little of the shard's lock table for others.", "You might need to increase max_locks_per_transaction."
	return e
}

// watchLockTable asks only while some transaction lasts from one look to the next.
func (t *term) watchLockTable() {
	for alarm.Sleep(t.ctx, lockTablePoll) {
		if !t.hasLastingBranch() {
			continue
		}
		var pid int
		if err := t.db.QueryRow(t.ctx, selectHog).Scan(&pid); err == nil {
			t.stopHog(pid)
		} else if !errors.Is(err, pgx.ErrNoRows) && t.ctx.Err() == nil {
			slog.Warn("PostgreSQL did not say how full its lock table is", "error", err)
		}
	}
}

func (t *term) hasLastingBranch() (found bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	for _, b := range t.byPID {
		found, b.lasts = found || b.lasts, true
	}
	return found
}

// stopHog fails its running or its next statement. That frees nothing which an earlier savepoint holds, and
// it may send none. So if it is still there at the next look, its transaction ends.
func (t *term) stopHog(pid int) {
	t.mu.Lock()
	defer t.unlock()
	switch b := t.byPID[pid]; {
	case b == nil || b.evicted || t.core.Standing(&b.Branch).Keeper:
	case !b.hogged:
		b.hogged = true
		b.owesLocks.Store(true)
		if b.job.executing != nil && b.Job.Statements != nil {
			b.job.crowdedOut = true
			b.job.executing.Interrupt()
		}
	default:
		slog.Warn("ending the transaction with the most locks, since the lock table is nearly full")
		b.evicted = true
		t.step(&core.Event{Kind: core.HungUp, Branch: &b.Branch})
	}
}
