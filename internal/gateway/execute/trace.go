package execute

import (
	"fmt"

	"github.com/sluicedb/sluice/internal/gateway/plan/physical"
	"github.com/sluicedb/sluice/internal/pgwire"
)

// maxLevels is how many round trips a trace takes before it gives up. Each may scan its table, if that has no fitting index.
const maxLevels = 100

// trace runs a physical.Trace.
type trace struct{ *physical.Trace }

func (t trace) run(e *execution) error {
	if err := e.checkDateStyle(t.Level); err != nil {
		return err
	}
	start, size := e.tables[t.Start], e.run.gathered
	found, err := t.follow(e, start)
	e.tables[t.Start] = start
	switch e.tables = append(e.tables, new(table)); {
	case err != nil:
		return err
	case found != nil:
		e.tables = append(e.tables, found)
		return nil
	}
	e.run.release(size)
	return gather{t.Whole}.run(e)
}

// follow returns all rows that can be reached from the start, or nil if they are too many or too far away.
func (t trace) follow(e *execution, start *table) (*table, error) {
	if start.spilled != nil {
		return nil, nil
	}
	found, sought, size := new(table), frontier{column: t.Column, seen: map[string]bool{}}, int64(0)
	sought.addAll(start.column(t.Column))
	for level := 0; sought.values != nil; level++ {
		if level == maxLevels {
			return nil, nil
		}
		e.tables[t.Start], sought.values = sought.values, nil
		c := collector{execution: e, step: t.Level, table: new(table), size: size, guessed: true}
		if fits, err := c.collectAside(); !fits || err != nil {
			return nil, err
		}
		for _, row := range rowsOf(c.table) {
			found.add(row)
		}
		sought.addAll(c.table.column(t.Next))
		size = c.size
	}
	return found, nil
}

// frontier has the values that are still to be looked for, in one column of a table. Each is so only once, so that no row comes twice.
type frontier struct {
	column int
	values *table
	seen   map[string]bool
}

func (f *frontier) addAll(values *array) {
	for rest := values.elements(); len(rest) > 0; {
		var value []byte
		if value, rest, _ = pgwire.CutValue(rest); value == nil || f.seen[string(value)] {
			continue
		}
		if f.values == nil {
			f.values = new(table)
		}
		f.seen[string(value)] = true
		f.values.column(f.column).add(value)
		f.values.rows++
	}
}

func (t trace) explain(x *explainer) error {
	at := len(x.shown)
	if err := x.show(t.Level, actionOf(t.Level, "Repeat, level by level"), false); err != nil {
		return err
	}
	if !x.options.Analyze {
		x.tables = append(x.tables, new(table), new(table))
	} else if err := t.run(x.execution); err != nil {
		return err
	} else {
		x.shown[at].Actual = fmt.Sprintf("rows=%d", x.tables[at+1].rows)
		x.joined = x.joined && !x.run.env.txn.ReadsCommitted() // the step that is shown next has not been announced
	}
	return x.show(t.Whole.Step, actionOf(t.Whole.Step, "Gather, if that goes too far"), false)
}

func (trace) allowsCursor() bool { return true }
