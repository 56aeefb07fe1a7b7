package execute

import (
	"cmp"
	"errors"
	"slices"

	"github.com/sluicedb/sluice/internal/gateway/globalkey"
	"github.com/sluicedb/sluice/internal/gateway/plan/physical"
	"github.com/sluicedb/sluice/internal/gateway/txn"
	"github.com/sluicedb/sluice/internal/pgwire"
	"github.com/sluicedb/sluice/internal/sqlerr"
)

// A role that may not insert into a serial column cannot be sent its values. So the shards draw them, and take turns.

var errUnnumbered = sqlerr.Unsupported("Grant INSERT on the column that has the sequence, or insert the rows of one shard key at a time.",
	"this role's rows cannot be numbered in their order across shards")

// insertRuns runs a physical.InsertRuns.
type insertRuns struct{ *physical.InsertRuns }

func (n insertRuns) start(e *execution) (result, error) {
	insertEarlier := n.insertByShard
	if n.Deal.Upsert != nil {
		insertEarlier = n.insertRepeats
	}
	inserted, err := insertEarlier(e)
	if err != nil {
		return nil, err
	}
	return e.startLast(n.Insert, new(physical.Output), inserted)
}

func (n insertRuns) explain(x *explainer) error { return x.showLast(n.Insert, actionOf(n.Insert, "")) }

func (insertRuns) cursorStep(*execution) *physical.Step { return nil }

// insertByShard is insertEarlier for the runs of rows that have one shard.
func (n insertRuns) insertByShard(e *execution) (inserted int64, err error) {
	owners, _, err := dealt{n.Deal}.owners(e)
	if err != nil {
		return 0, err
	}
	runOf, last := make([]int, len(owners)), 0
	for i := 1; i < len(owners); i++ {
		if owners[i] != owners[i-1] {
			last++
		}
		runOf[i] = last
	}
	return n.insertEarlier(e, e.tables[n.Deal.Step].divide(runOf, last+1))
}

// insertRepeats is insertEarlier for runs in which no value of a global key comes twice. A row that repeats one is sent to meet
// the first, and is misplaced if that is skipped. Since that is rare and runs are slow, it first tries all rows at once.
func (n insertRuns) insertRepeats(e *execution) (inserted int64, err error) {
	r, rows := e.run, e.tables[n.Deal.Step]
	runOf, last, seen := make([]int, rows.rows), 0, map[globalkey.Value]bool{}
	for i, values := range e.watchedValues(n.Deal.Upsert, rows) {
		if slices.ContainsFunc(values, func(v globalkey.Value) bool { return seen[v] }) {
			last, seen = last+1, map[globalkey.Value]bool{}
		}
		for _, v := range values {
			seen[v] = true
		}
		runOf[i] = last
	}
	if last == 0 {
		return 0, nil
	}
	// A rollback must not take back the entries of earlier steps.
	if last > maxUntriedRuns && e.query.Access.NoCode() && r.env.caller == nil && len(r.keyWrites.shards) == 0 {
		if inserted, done, err := n.tryAll(e); done || err != nil {
			return inserted, err
		}
	}
	return n.insertEarlier(e, rows.divide(runOf, last+1))
}

// maxUntriedRuns is how many runs take no longer than such a try.
const maxUntriedRuns = 1

// tryAll inserts all rows, or none if one of them would be misplaced.
func (n insertRuns) tryAll(e *execution) (inserted int64, done bool, err error) {
	const savepoint = "\x00all rows"
	t, rows, returned := e.run.env.txn, e.tables[n.Deal.Step], len(e.notices)
	if err := t.Savepoint(savepoint); err != nil {
		return 0, false, err
	}
	inserted, err = n.insertEarlier(e, []table{*rows, {}})
	if err == nil {
		return inserted, true, t.Release(savepoint)
	}
	if txn.IsRestart(err) {
		return 0, false, err
	}
	_ = e.run.endBatch() // its error is the one in hand
	e.notices = e.notices[:returned]
	undoing := cmp.Or(t.RollbackTo(savepoint), t.Release(savepoint))
	if errors.Is(err, errChained) {
		return 0, false, undoing
	}
	return 0, false, err
}

// insertEarlier inserts each run but for the last, which it leaves as the step's source.
// It returns how many rows that took. What they return waits for the client among the notices.
func (n insertRuns) insertEarlier(e *execution, runs []table) (inserted int64, err error) {
	last := len(runs) - 1
	for i := range last {
		e.tables[n.Deal.Step], e.job.changed = &runs[i], true
		parts, err := e.addStep(n.Insert, e.run.params.resultFormats)
		if err != nil {
			return 0, err
		}
		e.fixOIDs(parts)
		if err := e.drain(parts, func(row [][]byte) { e.notices = pgwire.AppendRow(e.notices, row...) }); err != nil {
			return 0, e.run.explainUpsert(err)
		}
		inserted += parts.count
	}
	e.tables[n.Deal.Step] = &runs[last]
	return inserted, nil
}
