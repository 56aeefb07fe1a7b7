package execute

import (
	"fmt"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/sluicedb/sluice/internal/gateway/plan"
	"github.com/sluicedb/sluice/internal/gateway/plan/physical"
	"github.com/sluicedb/sluice/internal/shardwire"
	"github.com/sluicedb/sluice/internal/sqlerr"
)

func TestGatherPassesRowsOnInTheOrderOfShards(t *testing.T) {
	list, use := step("list", allShards), step("use", firstShard, 0)
	f := &fakeShards{answer: func(c call) []string {
		if c.sql == "list" {
			return []string{strconv.Itoa(c.shard)}
		}
		return c.args[0]
	}}
	got := f.run(t, "SELECT", gatherAnd(list, use, &physical.Return{Step: use}))
	expect(t, "result", got, "0", "1", "2", "3", "SELECT 4")
	expect(t, "batches", f.sent, "list@0 list@1 list@2 list@3", "use@0")
	if first, last := f.batches[0], f.batches[1]; !first.More || first.Commit || !last.Statements[0].Joined || !last.Commit {
		t.Errorf("the steps are not one statement, with the commit behind it: %+v", f.batches)
	}
}

func gatherAnd(first, last *physical.Step, end physical.Ending) *physical.Program {
	return &physical.Program{Stages: []physical.Stage{&physical.Gather{Step: first}}, Ending: end, Steps: []*physical.Step{first, last}}
}

var mebibyte = strings.Repeat("x", 1<<20)

func TestRowsThatCannotSpillHaveALimit(t *testing.T) {
	list, use := step("list", firstShard), step("use", firstShard, 0)
	f := &fakeShards{answer: func(call) []string { return slices.Repeat([]string{mebibyte}, MaxGather>>20) }}
	q := &plan.Query{Command: "UPDATE", Effect: shardwire.Writes}
	expect(t, "result", readResult(f.start(t, planned(q, gatherAnd(list, use, &physical.Return{Step: use})))), sqlerr.CodeLimit)
	expect(t, "batches", f.sent, "list@0")
}

func claimOfTwo() *physical.Program {
	c := &physical.Claim{List: step("list", allShards), Sort: step("sort", firstShard), Limit: &physical.Value{Text: "2"}, Skips: true}
	c.Deal = &physical.Deal{Step: 1, Column: 2, Type: keyColumn}
	c.Lock = writing(step("lock", allShards, 1), c.Deal)
	last := step("last", firstShard, 2)
	return &physical.Program{Stages: []physical.Stage{c}, Ending: &physical.Return{Step: last}, Steps: []*physical.Step{c.List, c.Sort, c.Lock, last}}
}

func TestClaimLocksNoMoreRowsThanItNeeds(t *testing.T) {
	var tried []string
	f := &fakeShards{answer: func(c call) []string {
		switch c.sql {
		case "list":
			return nil
		case "sort":
			return []string{"a - " + keyOn(1, 0), "held - " + keyOn(2, 0), "c - " + keyOn(3, 0), "d - " + keyOn(0, 0)}
		case "lock":
			tried = append(tried, c.args[0]...)
		}
		return slices.DeleteFunc(c.args[0], func(name string) bool { return name == "held" })
	}}
	expect(t, "result", f.run(t, "SELECT", claimOfTwo()), "a", "c", "SELECT 2")
	expect(t, "rows tried", tried, "a", "held", "c")
}

func TestWhichProgramsACursorMayUse(t *testing.T) {
	scan, finish := step("scan", allShards), step("finish", firstShard, 0)
	only := func(s *physical.Step, out physical.Output) *physical.Program {
		return &physical.Program{Ending: &physical.Return{Step: s, Output: out}}
	}
	keyed := step("keyed", physical.Route{Keys: []physical.Key{{}}})
	for name, c := range map[string]struct {
		program               *physical.Program
		repeatable, committed bool
	}{
		"one key":           {only(keyed, physical.Output{}), true, true},
		"all shards":        {only(scan, physical.Output{}), true, false},
		"merge":             {only(scan, physical.Output{Order: []physical.SortKey{{}}}), false, false},
		"limit":             {only(scan, physical.Output{Limit: new(physical.Value)}), false, false},
		"copies":            {only(writing(step("lock", allShards), new(physical.Copies)), physical.Output{}), false, false},
		"gather for one":    {gatherAnd(scan, finish, &physical.Return{Step: finish}), true, true},
		"gather for all":    {gatherAnd(finish, scan, &physical.Return{Step: scan}), false, false},
		"gather that locks": {gatherAnd(writing(step("lock", allShards), nil), finish, &physical.Return{Step: finish}), false, false},
		"fold":              {gatherAnd(scan, finish, &physical.Fold{Step: finish}), false, false},
		"claim":             {claimOfTwo(), false, false},
	} {
		for committed, want := range map[bool]bool{false: c.repeatable, true: c.committed} {
			r := &Run{env: Env{txn: &fakeShards{readsCommitted: committed}}}
			if got := r.newExecution(nil, nil, c.program).cursorStep() != nil; got != want {
				t.Errorf("%s, READ COMMITTED %t: a cursor may use it: %t", name, committed, got)
			}
		}
	}
}

func TestEveryOperationExplainsEachOfItsSteps(t *testing.T) {
	deal := &physical.Deal{Type: keyColumn, AndRoute: true}
	scan, one, insert := step("scan", allShards), step("one", firstShard), writing(step("insert", firstShard, 0), deal)
	copied := writing(step("update", allShards), new(physical.Copies))
	claiming := claimOfTwo()
	claiming.Stages[0].(*physical.Claim).Deal.AndRoute = true // there is no cluster to pick a shard from
	const dealing = "Deal out the rows of step 1 by key: insert [0]"
	for _, c := range []struct {
		program *physical.Program
		want    []string
	}{
		{claiming, []string{"Gather: list [0 1 2 3]", "Gather: sort [0]", "Deal out the rows of step 2 by key: lock [0 1 2 3]", "Run: last [0]"}},
		{&physical.Program{Ending: &physical.Return{Step: scan, Output: physical.Output{Order: []physical.SortKey{{}}, Limit: new(physical.Value)}}},
			[]string{"Merge and limit: scan [0 1 2 3]"}},
		{&physical.Program{Ending: &physical.Return{Step: copied}}, []string{"Write every copy: update [0 1 2 3]"}},
		{&physical.Program{Ending: &physical.Pour{Source: scan, Insert: insert}}, []string{"Gather: scan [0 1 2 3]", dealing}},
		{gatherAnd(one, insert, &physical.InsertRuns{Insert: insert, Deal: deal}), []string{"Gather: one [0]", dealing}},
		{gatherAnd(scan, one, &physical.Fold{Step: one}), []string{"Gather: scan [0 1 2 3]", "Combine in the gateway, or else: one [0]"}},
	} {
		f := &fakeShards{answer: func(call) []string { return []string{"Result"} }}
		j := &job{statement: &Statement{Plan: &plan.Plan{Statement: new(plan.Explain)}}}
		r := &Run{x: New(nil, 0), session: new(Env), env: Env{txn: f, Catalog: testCatalog}}
		steps, err := r.newExecution(j, new(plan.Query), c.program).explain(&plan.Explain{Prefix: "EXPLAIN "})
		if err != nil {
			t.Fatal(err)
		}
		var got []string
		for _, s := range steps {
			got = append(got, fmt.Sprint(s.Action, ": ", s.SQL, " ", s.Shards))
		}
		expect(t, "steps", got, c.want...)
		batches := slices.Repeat([]string{"EXPLAIN@0"}, len(c.want))
		if end, ok := c.program.Ending.(*physical.Return); ok && end.Step == scan { // the shards' estimates add up
			batches[len(batches)-1] = "EXPLAIN@0 EXPLAIN@1 EXPLAIN@2 EXPLAIN@3"
		}
		expect(t, "batches", f.sent, batches...)
	}
}
