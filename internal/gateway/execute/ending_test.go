package execute

import (
	"fmt"
	"slices"
	"strconv"
	"testing"

	"github.com/jackc/pgx/v5/pgtype"

	"github.com/sluicedb/sluice/internal/gateway/plan/physical"
	"github.com/sluicedb/sluice/internal/sqlerr"
)

func returnOf(s *physical.Step, out physical.Output) *physical.Program {
	return &physical.Program{Ending: &physical.Return{Step: s, Output: out}, Steps: []*physical.Step{s}}
}

func TestReturnMergesAndLimits(t *testing.T) {
	f := &fakeShards{answer: func(c call) []string { return []string{strconv.Itoa(3 - c.shard), "3", strconv.Itoa(10 + c.shard)} }}
	got := f.run(t, "SELECT", returnOf(step("scan", allShards), physical.Output{
		Order: []physical.SortKey{{Type: pgtype.Int8OID}}, Distinct: true, Offset: &physical.Value{Text: "2"}, Limit: &physical.Value{Text: "3"},
	}))
	expect(t, "result", got, "2", "3", "10", "SELECT 3")
}

func TestFoldAsksABackendOnlyIfItMust(t *testing.T) {
	for part, want := range map[string]string{"5": "20", "0.5": "backend", "9223372036854775807": "backend"} {
		scan, sum := step("scan", allShards), step("sum", firstShard, 0)
		f := &fakeShards{answer: func(c call) []string {
			if c.sql == "scan" {
				return []string{part}
			}
			return []string{"backend"}
		}}
		end := &physical.Fold{Step: sum, Columns: []physical.FoldColumn{{Op: physical.Sum, Type: pgtype.NumericOID}}}
		expect(t, "the sum of four times "+part, f.run(t, "SELECT", gatherAnd(scan, sum, end)), want, "SELECT 1")
	}
}

func TestPourInsertsMoreThanCanBeGathered(t *testing.T) {
	const rows = MaxGather>>20 + 3
	source, insert := step("source", firstShard), writing(step("insert", allShards, 0), &physical.Deal{Type: keyColumn})
	var want, got []string
	f := &fakeShards{answer: func(c call) (answer []string) {
		if c.sql == "insert" {
			for _, key := range c.args[0] {
				got = append(got, fmt.Sprint(key, "@", c.shard))
			}
			return c.args[0]
		}
		for i := range rows {
			answer, want = append(answer, keyOn(i%4, i)+" "+mebibyte), append(want, fmt.Sprint(keyOn(i%4, i), "@", i%4))
		}
		return answer
	}}
	result := f.run(t, "INSERT", &physical.Program{Ending: &physical.Pour{Source: source, Insert: insert}, Steps: []*physical.Step{source, insert}})
	expect(t, "tag", result[len(result)-1:], fmt.Sprint("INSERT 0 ", rows))
	slices.Sort(got)
	slices.Sort(want)
	expect(t, "rows inserted", got, want...)
}

// echo answers the step "values" with some keys, and any other with those that it is given.
func echo(keys []string) *fakeShards {
	return &fakeShards{answer: func(c call) []string {
		if c.sql == "values" {
			return keys
		}
		return c.args[0]
	}}
}

func TestInsertRunsTakesTheShardsInTheOrderOfTheRows(t *testing.T) {
	keys := []string{keyOn(2, 0), keyOn(2, 1), keyOn(1, 0), keyOn(2, 2)}
	deal := &physical.Deal{Type: keyColumn, Draws: true}
	values, insert := step("values", firstShard), writing(step("insert", allShards, 0), deal)
	f := echo(keys)
	expect(t, "result", f.run(t, "INSERT", gatherAnd(values, insert, &physical.InsertRuns{Insert: insert, Deal: deal})), append(keys, "INSERT 0 4")...)
	expect(t, "batches", f.sent, "values@0", "insert@2", "insert@1", "insert@2")
	expect(t, "without runs", echo(keys).run(t, "INSERT", gatherAnd(values, insert, &physical.Return{Step: insert})), sqlerr.CodeUnsupported)
}
