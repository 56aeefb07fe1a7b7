package execute

import (
	"github.com/sluicedb/sluice/internal/gateway/copyout"
	"github.com/sluicedb/sluice/internal/gateway/execute/operator"
	"github.com/sluicedb/sluice/internal/gateway/plan/physical"
	"github.com/sluicedb/sluice/internal/pgwire"
	"github.com/sluicedb/sluice/internal/shardwire"
)

// returning runs a physical.Return.
type returning struct{ *physical.Return }

func (t returning) start(e *execution) (result, error) { return e.startLast(t.Step, &t.Output, 0) }

func (t returning) explain(x *explainer) error {
	action := "Run"
	if len(t.Order) > 0 {
		action = "Merge"
	}
	if action = actionOf(t.Step, action); t.limits() {
		action += " and limit"
	}
	if !x.options.Analyze && t.Step.Effect == shardwire.Reads && !t.Distinct {
		x.window, _ = newWindow(nil, &x.run.params, t.Offset, t.Limit) // only a run fails for a bad limit
		defer func() { x.window = nil }()
	}
	return x.showLast(t.Step, action)
}

func (t returning) limits() bool { return t.Limit != nil || t.Offset != nil }

// A cursor takes the rows of one shard after another, and at any later time.
func (t returning) cursorStep(e *execution) *physical.Step {
	route := &t.Step.Route
	oneBackend := !route.All && route.Keys == nil
	oneKey := oneBackend || !route.All && len(route.Keys) == 1 && !route.Keys[0].Array
	switch {
	case t.Order != nil, t.limits(), !dispatchOf(t.Step).allowsCursor():
		return nil
	case len(e.stages) > 0 && !oneBackend: // stages may only gather rows for one shard to finish
		return nil
	case !oneKey && e.run.env.txn.ReadsCommitted(): // the shards share no snapshot, and would pass over a row that moves to another key
		return nil
	}
	return t.Step
}

// startLast queues the step that gives the client's rows. Done is how many rows its earlier shares have counted.
func (e *execution) startLast(step *physical.Step, out *physical.Output, done int64) (result, error) {
	parts, err := e.addStep(step, e.resultFormats(out))
	if err != nil {
		return nil, err
	}
	parts.count, e.job.continues = done, parts.copies != nil && parts.copies.continues()
	return e.finish(out, parts)
}

// resultFormats returns the formats to ask of the last step.
func (e *execution) resultFormats(out *physical.Output) pgwire.Formats {
	asked := e.run.params.resultFormats
	if out.Encode != nil {
		asked = pgwire.AppendFormat(nil, out.Encode.Binary)
	}
	if out.Hidden == 0 {
		return asked
	}
	var all pgwire.Formats
	visible := e.visibleColumns(out)
	for i := range visible + out.Hidden {
		all = pgwire.AppendFormat(all, i >= visible || asked.Binary(i))
	}
	return all
}

func (e *execution) visibleColumns(out *physical.Output) int {
	if out.Encode != nil {
		return len(out.Encode.Names)
	}
	return len(e.job.shape.Columns)
}

// finish puts together what turns the parts' rows into the client's.
func (e *execution) finish(out *physical.Output, parts *partSet) (_ *combined, err error) {
	r, c := e.run, &combined{parts: parts, command: e.query.Command, notices: e.notices}
	e.fixOIDs(parts)
	switch {
	case out.CopyOut != nil:
		c.rows = copyout.NewJoin(parts.any, parts.from, parts.to-parts.from, out.CopyOut)
	case len(out.Order) > 0:
		c.rows, err = operator.NewMerge(parts.read, parts.from, parts.to, out, e.resultFormats(out), e.visibleColumns(out))
	default:
		// Pages of an unordered result should at least not overlap while nothing changes.
		c.rows = parts.rows(out.Offset != nil || parts.ordered)
	}
	// A window also counts the rows, where the shards' counts do not add up to them.
	if err == nil && (out.Limit != nil || out.Offset != nil || out.Distinct) {
		c.window, err = newWindow(c.rows, &r.params, out.Offset, out.Limit)
		c.rows = c.window
	}
	if out.Encode != nil {
		c.rows = copyout.NewEncoder(c.rows.Next, out.Encode)
	}
	return c, err
}

// fixOIDs prepares parts whose rows go to the client.
func (e *execution) fixOIDs(parts *partSet) {
	if r, shape := e.run, e.job.shape; shape.embedsOIDs && len(r.params.resultFormats) > 0 {
		parts.oids = &oidFixer{catalog: r.env.Catalog, columns: shape.Columns, formats: r.params.resultFormats}
	}
}
