package execute

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/sluicedb/sluice/internal/gateway/execute/operator"
	"github.com/sluicedb/sluice/internal/gateway/plan"
	"github.com/sluicedb/sluice/internal/gateway/plan/physical"
	"github.com/sluicedb/sluice/internal/gateway/txn"
	"github.com/sluicedb/sluice/internal/pgwire"
	"github.com/sluicedb/sluice/internal/shardwire"
	"github.com/sluicedb/sluice/internal/sqlerr"
)

func (r *Run) addExplain(j *job, explain *plan.Explain) error {
	query, ok := explain.Plan.Statement.(*plan.Query)
	if !ok {
		return sqlerr.Unsupported("Explain a query, INSERT, UPDATE, DELETE or MERGE.", "this statement cannot be explained")
	}
	if _, err := r.bind(j, true); err != nil {
		return err
	}
	if _, err := r.needShape(j, true); err != nil {
		return err
	}
	if err := r.checkUnchanged(query.Reached...); err != nil {
		return err
	}
	inner, err := r.x.shape(&r.env, explain.Plan, j.shape.ParamTypes)
	if err != nil {
		return err
	}
	outer := j.shape
	j.shape = inner
	if query, err = r.settle(j, explain.Plan, query, true); err != nil {
		return err
	}
	e, err := r.choose(j, explain.Plan, query, true)
	if far := query.FarPlan(err); err != nil && far != nil {
		_, err = r.addInstead(j, j.statement.Plan.Explaining(far), true)
		return err
	} else if err != nil {
		return err
	}
	if query.Access.Code == shardwire.Folds && query.Modifies && !explain.Analyze {
		return sqlerr.Unsupported("Declare the function STABLE or VOLATILE.", "a writing statement cannot be explained if it calls a function that is falsely declared IMMUTABLE")
	}
	var notices []byte
	if explain.Analyze {
		r.record(query)
		if notices, err = r.actFirst(j, e); err != nil {
			return err
		}
	} else if explain.Stores() {
		r.env.txn.Record()
	}
	r.params.resultFormats = nil
	var steps []explained
	err = e.adapting(explain.Plan, func(adapted *execution) (err error) {
		e = adapted
		steps, err = e.explain(explain)
		return err
	})
	if err == nil {
		err = r.checkGlobalKeys()
	}
	if err != nil {
		return err
	}
	steps[len(steps)-1].Sequel = query.Sequel()
	lines, err := render(steps, explain.Format, r.env.Catalog.Shards)
	result := &fixed{messages: append(notices, e.notices...), tag: "EXPLAIN"}
	for _, line := range lines {
		result.messages = pgwire.AppendRow(result.messages, []byte(line))
	}
	j.shape, j.result, j.continues = outer, result, true
	return err
}

// explainer collects what EXPLAIN shows of an execution's steps, in their order.
type explainer struct {
	*execution
	options *plan.Explain
	shown   []explained
	// window is set for a step whose shards' rows together are the result. Its top estimate is then that of the result.
	window *operator.Limit
}

func (e *execution) explain(options *plan.Explain) ([]explained, error) {
	x := &explainer{execution: e, options: options}
	if err := e.prepare(); err != nil {
		return nil, err
	}
	if err := x.showStages(); err != nil {
		return nil, err
	}
	err := e.ending.explain(x)
	return x.shown, err
}

func (x *explainer) showStages() error {
	x.shown = nil
	for i := 0; i < len(x.stages); i++ {
		if err := x.stages[i].explain(x); err != nil {
			return err
		}
	}
	return nil
}

// actionOf names a step by its dispatch, if that has a name.
func actionOf(step *physical.Step, otherwise string) string {
	return cmp.Or(dispatchOf(step).action(), otherwise)
}

// showGathered shows a step that runs by itself, to its end.
func (x *explainer) showGathered(step *physical.Step) error {
	return x.showEarlier(step, func() error { return gather{&physical.Gather{Step: step}}.run(x.execution) })
}

// showEarlier shows a step whose rows are needed, and under ANALYZE calls run to get them.
// So the step has an actual plan only if it can run twice.
func (x *explainer) showEarlier(step *physical.Step, run func() error) error {
	at := len(x.shown)
	executes := x.options.Analyze && step.Effect == shardwire.Reads && !step.Afresh
	if executes {
		x.run.later = x.announce(x.steps[at:])
	}
	err := x.show(step, actionOf(step, "Gather"), executes)
	if x.run.later = nil; err != nil || !x.options.Analyze {
		x.tables = append(x.tables, new(table))
		return err
	}
	start := time.Now()
	if err := run(); err != nil {
		return err
	}
	x.shown[at].Actual = fmt.Sprintf("rows=%d time=%.3f ms", x.tables[at].rows, time.Since(start).Seconds()*1000)
	return nil
}

// showLast shows the last step, which ANALYZE runs under EXPLAIN on all its shards. But copies that have to be compared must run plainly.
func (x *explainer) showLast(step *physical.Step, action string) error {
	if d, ok := dispatchOf(step).(everyCopy); ok && d.mayDiffer(x.execution, step) {
		return x.showGathered(step)
	}
	return x.show(step, action, x.options.Analyze)
}

func (x *explainer) show(step *physical.Step, action string, executes bool) error {
	x.prefix, x.onlyPlans = x.options.Prefix, !executes
	if x.options.Analyze && !executes {
		x.prefix = "EXPLAIN (FORMAT " + x.options.Format + ") "
	}
	defer func() { x.prefix = "" }()
	parts, err := x.addStep(step, nil)
	if err != nil {
		return err
	}
	if parts.copies != nil {
		x.run.queue(parts.copies.rest...)
	}
	shown := explained{Action: action}
	if !step.Verbatim {
		shown.SQL = step.SQL
	}
	return x.askPlans(shown, executes)
}

// askPlans sends the queued parts, or only the first unless they execute or their estimates add up, and keeps one plan.
func (x *explainer) askPlans(shown explained, executes bool) error {
	r := x.run
	for _, part := range r.parts {
		shown.Shards = append(shown.Shards, part.Shard)
	}
	shown.Shards = slices.Compact(slices.Sorted(slices.Values(shown.Shards)))
	if !executes && x.window == nil {
		r.parts = r.parts[:1]
	}
	for i := 0; i < len(r.parts) && !executes; i++ {
		part := &r.parts[i]
		if !x.query.StoresEarly {
			part.Effect = min(part.Effect, shardwire.Writes)
		}
		part.Access.Row, part.Access.Steady, part.Access.Sight = 0, "", shardwire.Blind
		part.Access.Care |= shardwire.Sifted
	}
	err := r.send(txn.Batch{More: true})
	plans := make([]shardPlan, len(r.parts))
	for i := 0; i < len(r.parts) && err == nil; i++ {
		plans[i].shard = r.parts[i].Shard
		err = x.each((&partSet{run: r, from: i, to: i + 1}).rows(true), func(row [][]byte) { plans[i].lines = append(plans[i].lines, string(row[0])) })
	}
	if err != nil {
		return err
	}
	if x.window != nil && len(plans) > 1 {
		addEstimates(plans, x.options.Format, x.window)
	}
	shown.keep(plans)
	x.shown = append(x.shown, shown)
	return r.endBatch()
}
