package execute

import (
	"cmp"
	"encoding/json"
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/sluicedb/sluice/internal/gateway/plan"
	"github.com/sluicedb/sluice/internal/gateway/plan/physical"
	"github.com/sluicedb/sluice/internal/gateway/txn"
	"github.com/sluicedb/sluice/internal/pgwire"
	"github.com/sluicedb/sluice/internal/shardwire"
	"github.com/sluicedb/sluice/internal/sqlerr"
)

// explained is one step, as EXPLAIN shows it.
type explained struct {
	Action string `json:"Action"`
	Shards []int  `json:"Shards"`
	SQL    string `json:"SQL,omitempty"`
	Actual string `json:"Actual,omitempty"`
	// Spread is set if the step was timed on several shards.
	Spread *spread `json:"Execution Times,omitempty"`
	// lines are the plan on the slowest of the shards, or else on the first.
	lines []string
}

// spread compares the shards' times for a step, in milliseconds.
type spread struct {
	SlowestShard int `json:"Slowest Shard"`
	Slowest      float64
	Median       float64
	Fastest      float64
}

// shardPlan is one shard's answer to EXPLAIN.
type shardPlan struct {
	shard int
	lines []string
}

// executionTime matches in all of EXPLAIN's formats. It ends the plan, so the last match is not from a string in it.
var executionTime = regexp.MustCompile(`Execution[ -]Time"?[:>] ?([0-9.]+)`)

// took returns the plan's execution time, or -1 if it has none.
func (p shardPlan) took() float64 {
	matches := executionTime.FindAllStringSubmatch(strings.Join(p.lines[max(len(p.lines)-1, 0):], ""), -1)
	if matches == nil {
		return -1
	}
	ms, _ := strconv.ParseFloat(matches[len(matches)-1][1], 64) // PostgreSQL wrote it
	return ms
}

// keep chooses among the shards' plans.
func (e *explained) keep(plans []shardPlan) {
	slices.SortStableFunc(plans, func(a, b shardPlan) int { return cmp.Compare(b.took(), a.took()) })
	slowest, fastest := plans[0], plans[len(plans)-1]
	if e.lines = slowest.lines; len(plans) > 1 && fastest.took() >= 0 {
		e.Spread = &spread{slowest.shard, slowest.took(), plans[len(plans)/2].took(), fastest.took()}
	}
}

// fixed is a result that is known whole.
type fixed struct {
	messages []byte
	tag      string
}

func (f *fixed) Next() (messages []byte, _ error) {
	messages, f.messages = f.messages, nil
	return messages, nil
}

func (f *fixed) appendTag(b []byte) []byte {
	return pgwire.Append(b, commandComplete, pgwire.AppendString(nil, f.tag))
}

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
	if err != nil {
		return err
	}
	if query.Access.Folds && query.Modifies && !explain.Analyze {
		return sqlerr.Unsupported("Declare the function STABLE or VOLATILE.", "a writing statement cannot be explained if it calls a function that is falsely declared IMMUTABLE")
	}
	if explain.Analyze {
		r.record(query)
	} else if explain.Stores() {
		r.env.Txn.Record()
	}
	r.params.resultFormats = nil
	steps, err := e.explain(explain)
	if err != nil {
		return err
	}
	lines, err := render(steps, explain.Format, r.env.Catalog.Shards)
	result := &fixed{messages: e.notices, tag: "EXPLAIN"}
	for _, line := range lines {
		result.messages = pgwire.AppendRow(result.messages, []byte(line))
	}
	j.shape, j.result, j.continues = outer, result, true
	return err
}

// explain asks for each step's plan. With ANALYZE the last runs under EXPLAIN on all its shards. The earlier
// ones must run plainly, since their rows are needed, so they have actual plans only if they can run twice.
// The same goes for a write whose copies have to be compared.
func (e *execution) explain(explain *plan.Explain) ([]explained, error) {
	if e.hashes != nil {
		e.prefix = explain.Prefix
		parts, err := e.addSplit()
		shown, err := e.show(explained{Action: "Split rows"}, parts, explain.Analyze, err)
		return []explained{shown}, err
	}
	var steps []explained
	for i, step := range e.steps {
		last := i == len(e.steps)-1
		needsRows := !last || e.copiesMayDiffer(step)
		executes := explain.Analyze && (!needsRows || step.Effect == shardwire.Reads && !step.Afresh)
		if e.prefix, e.onlyPlans = explain.Prefix, !executes; explain.Analyze && !executes {
			e.prefix = "EXPLAIN (FORMAT " + explain.Format + ") "
		}
		shown := explained{Action: action(step, last)}
		if !step.Verbatim {
			shown.SQL = step.SQL
		}
		if executes && !last {
			e.run.later = e.announce(e.steps[i:])
		}
		parts, err := e.addStep(step, nil)
		shown, err = e.show(shown, parts, executes, err)
		if e.run.later = nil; err != nil {
			return nil, err
		}
		if e.prefix = ""; !explain.Analyze || !needsRows {
			e.tables = append(e.tables, new(table))
		} else {
			start := time.Now()
			if err := e.runEarlier(i); err != nil {
				return nil, err
			}
			// The steps that a claim has run are shown next, and it has not announced them.
			e.joined = e.joined && (step.Claim == nil || !e.run.env.Txn.ReadsCommitted())
			shown.Actual = fmt.Sprintf("rows=%d time=%.3f ms", e.tables[i].rows, time.Since(start).Seconds()*1000)
		}
		steps = append(steps, shown)
	}
	return steps, nil
}

// copiesMayDiffer reports whether the rows or counts of a step's copies could differ. ON CONFLICT sees past any snapshot.
func (e *execution) copiesMayDiffer(step *physical.Step) bool {
	upserts := e.query.Command == "INSERT" && !step.Blind
	return step.Copies && e.run.env.Catalog.Shards > 1 && (step.Compared != nil || upserts || e.run.env.Txn.ReadsCommitted())
}

// show sends the parts that were just added, or only the first unless they execute, and keeps one plan.
func (e *execution) show(shown explained, parts *partSet, executes bool, err error) (explained, error) {
	if err != nil {
		return shown, err
	}
	r := e.run
	r.parts, parts.rest = append(r.parts, parts.rest...), nil
	for _, part := range r.parts {
		shown.Shards = append(shown.Shards, part.Shard)
	}
	shown.Shards = slices.Compact(slices.Sorted(slices.Values(shown.Shards)))
	if !executes {
		r.parts = r.parts[:1]
		part := &r.parts[0]
		if !e.query.StoresEarly {
			part.Effect = min(part.Effect, shardwire.Writes)
		}
		part.Access.Row, part.Access.Steady, part.Access.Blind, part.Access.Sifted = 0, 0, true, true
	}
	err = r.send(txn.Batch{More: true})
	plans := make([]shardPlan, len(r.parts))
	for i := 0; i < len(r.parts) && err == nil; i++ {
		plans[i].shard = r.parts[i].Shard
		err = e.each((&partSet{run: r, from: i, to: i + 1}).rows(true), func(row [][]byte) { plans[i].lines = append(plans[i].lines, string(row[0])) })
	}
	if err != nil {
		return shown, err
	}
	shown.keep(plans)
	return shown, r.endBatch()
}

func action(step *physical.Step, last bool) string {
	name := "Run"
	switch {
	case step.Copies:
		name = "Write every copy"
	case step.Deal != nil:
		name = fmt.Sprintf("Deal out the rows of step %d by key", step.Deal.Step+1)
	case !last:
		name = "Gather"
	case len(step.Order) > 0:
		name = "Merge"
	case step.Fold != nil:
		name = "Combine in the gateway, or else"
	}
	if step.Limit != nil || step.Offset != nil {
		name += " and limit"
	}
	return name
}

// render returns the rows of the result.
func render(steps []explained, format string, shards int) ([]string, error) {
	switch {
	case format == "json":
		return renderJSON(steps)
	case format != "text" && len(steps) == 1:
		return steps[0].lines, nil
	case format != "text":
		return nil, sqlerr.Unsupported("Use FORMAT TEXT or JSON.", "a statement with several steps cannot be explained as %s", format)
	}
	var lines []string
	for i, step := range steps {
		title := "Sluice: "
		if len(steps) > 1 {
			title = fmt.Sprintf("Sluice step %d: ", i+1)
		}
		if title += step.Action + " on " + shardList(step.Shards, shards); step.Actual != "" {
			title += " (actual " + step.Actual + ")"
		}
		if lines = append(lines, title); step.SQL != "" {
			lines = append(lines, "  SQL: "+step.SQL)
		}
		if s := step.Spread; s != nil {
			lines = append(lines, fmt.Sprintf("  Slowest: shard %d in %.3f ms (median %.3f ms, fastest %.3f ms), with this plan:", s.SlowestShard, s.Slowest, s.Median, s.Fastest))
		}
		for _, line := range step.lines {
			lines = append(lines, "  "+line)
		}
	}
	return lines, nil
}

func shardList(list []int, shards int) string {
	switch len(list) {
	case 1:
		return fmt.Sprintf("shard %d", list[0])
	case shards:
		return fmt.Sprintf("all %d shards", shards)
	}
	return "shards " + strings.ReplaceAll(strings.Trim(fmt.Sprint(list), "[]"), " ", ", ")
}

// renderJSON keeps PostgreSQL's layout, which tools read: an object for each step, with one more key.
func renderJSON(steps []explained) ([]string, error) {
	var objects []string
	for _, step := range steps {
		own, err := json.Marshal(step)
		if err != nil {
			return nil, err
		}
		_, members, _ := strings.Cut(strings.TrimSuffix(strings.Join(step.lines, "\n"), "\n]"), "{")
		objects = append(objects, "  {\n    \"Sluice\": "+string(own)+","+members)
	}
	return []string{"[\n" + strings.Join(objects, ",\n") + "\n]"}, nil
}
