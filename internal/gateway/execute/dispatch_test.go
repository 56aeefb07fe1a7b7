package execute

import (
	"testing"

	"github.com/sluicedb/sluice/internal/gateway/plan/physical"
	"github.com/sluicedb/sluice/internal/sqlerr"
)

func TestDealReturnsRowsInTheOrderThatTheyWereDealt(t *testing.T) {
	keys := []string{keyOn(3, 0), keyOn(1, 0), keyOn(3, 1), keyOn(1, 1)}
	deal := &physical.Deal{Type: keyColumn}
	values, insert := step("values", firstShard), writing(step("insert", allShards, 0), deal)
	program, f := gatherAnd(values, insert, &physical.Return{Step: insert}), echo(keys)
	expect(t, "result", f.run(t, "INSERT", program), append(keys, "INSERT 0 4")...)
	expect(t, "batches", f.sent, "values@0", "insert@1 insert@3")

	deal.Numbered = true
	f.answer = func(c call) []string {
		return map[int][]string{0: keys, 1: {keys[1] + " 1", keys[3] + " 2"}, 3: {keys[2] + " 2"}}[c.shard]
	}
	expect(t, "with the first row skipped", f.run(t, "INSERT", program), keys[1], keys[2], keys[3], "INSERT 0 3")
}

func TestNarrowAsksOnlyTheShardsOfGatheredKeys(t *testing.T) {
	values, find := step("values", firstShard), step("find", allShards, 0)
	find.Dispatch = &physical.Narrow{Within: &physical.Within{Columns: []physical.GatheredKeys{{Type: keyColumn}}}}
	f := echo([]string{keyOn(2, 0), keyOn(2, 1)})
	f.run(t, "SELECT", gatherAnd(values, find, &physical.Return{Step: find}))
	expect(t, "batches", f.sent, "values@0", "find@2")
}

func TestCopiesAreWrittenAndCompared(t *testing.T) {
	update := writing(step("update", allShards), &physical.Copies{Compared: &physical.Comparison{Hashes: true}})
	lastCopyGives := func(rows ...string) *fakeShards {
		return &fakeShards{answer: func(c call) []string {
			if c.shard == 3 {
				return rows
			}
			return []string{"7 hash"}
		}}
	}
	program, f := returnOf(update, physical.Output{}), lastCopyGives("7 hash")
	expect(t, "result", f.run(t, "UPDATE", program), "7", "UPDATE 1")
	expect(t, "batches", f.sent, "update@0", "update@1 update@2 update@3")

	f.readsCommitted, f.sent = true, nil
	expect(t, "result at READ COMMITTED", f.run(t, "UPDATE", program), "7", "UPDATE 1")
	expect(t, "batches at READ COMMITTED", f.sent, "update@0 update@1 update@2 update@3")

	expect(t, "other values", lastCopyGives("7 other").run(t, "UPDATE", program), "7", sqlerr.CodeUnsupported)
	expect(t, "other rows", lastCopyGives().run(t, "UPDATE", program), "7", "40001")
}
