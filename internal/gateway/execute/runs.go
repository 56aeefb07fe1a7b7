package execute

import (
	"github.com/sluicedb/sluice/internal/gateway/plan/physical"
	"github.com/sluicedb/sluice/internal/pgwire"
	"github.com/sluicedb/sluice/internal/sqlerr"
)

// A role that may not insert into a serial column cannot be sent its values. So the shards draw them, and take turns.

var errUnnumbered = sqlerr.Unsupported("Grant INSERT on the column that has the sequence, or insert the rows of one shard key at a time.",
	"this role's rows cannot be numbered in their order across shards")

// insertRuns runs a physical.InsertRuns.
type insertRuns struct{ *physical.InsertRuns }

func (n insertRuns) start(e *execution) (result, error) {
	inserted, err := n.insertEarlier(e)
	if err != nil {
		return nil, err
	}
	return e.startLast(n.Insert, new(physical.Output), inserted)
}

func (n insertRuns) explain(x *explainer) error { return x.showLast(n.Insert, actionOf(n.Insert, "")) }

func (insertRuns) cursorStep(*execution) *physical.Step { return nil }

// insertEarlier inserts each run of rows that have one shard, but for the last, which it leaves as the step's source.
// It returns how many rows that took. What they return waits for the client among the notices.
func (n insertRuns) insertEarlier(e *execution) (inserted int64, err error) {
	source := e.tables[n.Deal.Step]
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
	runs := source.divide(runOf, last+1)
	for i := range last {
		e.tables[n.Deal.Step], e.job.changed = &runs[i], true
		parts, err := e.addStep(n.Insert, e.run.params.resultFormats)
		if err != nil {
			return 0, err
		}
		e.fixOIDs(parts)
		if err := e.drain(parts, func(row [][]byte) { e.notices = pgwire.AppendRow(e.notices, row...) }); err != nil {
			return 0, err
		}
		inserted += parts.count
	}
	e.tables[n.Deal.Step] = &runs[last]
	return inserted, nil
}
