package execute

import (
	"cmp"
	"encoding/json"
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/sluicedb/sluice/internal/gateway/execute/operator"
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
	// Sequel, in the last step, is what the statement's writes set off across shards.
	Sequel []string `json:"Then,omitempty"`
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

// topEstimate first matches in a plan's top node, in each format. The name of a table or alias may hold the text format's words.
var topEstimate = map[string]*regexp.Regexp{
	"text": regexp.MustCompile(`rows=(\d+) width=\d+\)$`),
	"json": regexp.MustCompile(`(?m)^ *"Plan Rows": (\d+)`),
	"yaml": regexp.MustCompile(`(?m)^ *Plan Rows: (\d+)`),
	"xml":  regexp.MustCompile(`<Plan-Rows>(\d+)`),
}

// addEstimates gives the first plan's top node the rows that a window would leave of all the plans'. Programs show that number as a total.
func addEstimates(plans []shardPlan, format string, window *operator.Limit) {
	estimate, isKnown := topEstimate[format]
	if !isKnown {
		return
	}
	var total float64
	var at []int
	for _, p := range slices.Backward(plans) {
		if at = estimate.FindStringSubmatchIndex(p.lines[0]); at == nil {
			return // COSTS OFF
		}
		rows, _ := strconv.ParseFloat(p.lines[0][at[2]:at[3]], 64) // these are digits
		total += rows
	}
	total = max(min(total-float64(window.Skip), float64(window.Max)), 1)
	top := &plans[0].lines[0]
	*top = (*top)[:at[2]] + strconv.FormatFloat(total, 'f', 0, 64) + (*top)[at[3]:]
}

// keep chooses among the shards' plans.
func (e *explained) keep(plans []shardPlan) {
	slices.SortStableFunc(plans, func(a, b shardPlan) int { return cmp.Compare(b.took(), a.took()) })
	slowest, fastest := plans[0], plans[len(plans)-1]
	if e.lines = slowest.lines; len(plans) > 1 && fastest.took() >= 0 {
		e.Spread = &spread{slowest.shard, slowest.took(), plans[len(plans)/2].took(), fastest.took()}
	}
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
		for _, line := range step.Sequel {
			lines = append(lines, "Sluice then: "+line)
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
