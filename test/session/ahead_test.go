package session

import (
	"fmt"
	"slices"
	"testing"
)

// reads returns a batch for each key, of the prepared statement r.
func reads(keys ...any) (lines []string) {
	for _, k := range keys {
		lines = append(lines, fmt.Sprint("B - r ", k), "DP -", "E -", "S")
	}
	return lines
}

func TestPipelinedReadsMatchPostgres(t *testing.T) {
	plain := besidePostgres(t)
	const query = "select k, v, 12 / (k - 3), repeat(v, 30000 * (k / 6)) from t where k = $1"
	var unnamed []string
	for k := range 6 {
		unnamed = append(unnamed, "P - "+query, fmt.Sprint("b - - ", k), "E -", "S")
	}
	for name, lines := range map[string][]string{
		"all well":        reads(1, 2, 4, 5, 9, 1, 2),
		"first fails":     reads(3, 1, 2, 4, 5),
		"some fail":       reads(1, 2, 4, 3, 5, 3, 1, 2, 4, 5),
		"a large result":  reads(1, 2, 6, 4, 5),
		"a bad Bind":      slices.Concat(reads(1, 2, 4, "1 1", "1 1"), []string{"Q update t set v = 'new'"}, reads(1, 2)),
		"writes between":  slices.Concat(reads(1, 2, 4, 5), []string{"X update t set v = 'new'", "S"}, reads(1, 2, 4, 5)),
		"in a block":      slices.Concat([]string{"Q begin; delete from t where k = 2"}, reads(1, 2, 4, 5, 3, 1)),
		"parsed each one": unnamed,
	} {
		t.Run(name, func(t *testing.T) { compare(t, plain, append([]string{"P r " + query, "S", "< Z"}, lines...)) })
	}
}

// A read that waits must not hold back the results before it, and can be cancelled alone.
func TestPipelinedReadDoesNotHoldUpEarlierOnes(t *testing.T) {
	c, w := connect(t, 0), dial(t, cluster.DSNs()[0])
	c.Run("create table ahead (k int); select create_distributed_table('ahead', 'k'); insert into ahead values (1), (2), (3), (4)")
	t.Cleanup(func() { c.Run("drop table ahead") })
	w.send("P r select k from ahead where k = $1 and pg_sleep(600 * (k / 4)) is not null", "S")
	w.until("Z")
	w.send(reads(1, 2, 3, 4, 1)...)
	for _, want := range []string{"D 1", "D 2", "D 3"} {
		if got := w.until("Z"); !slices.Contains(got, want) {
			t.Fatalf("got %q, want %q", got, want)
		}
	}
	c.Await("active", "select state from sluice.sessions where pid = %d", w.pid)
	c.Run("select pg_cancel_backend(%d)", w.pid)
	w.until("E 57014")
	w.until("D 1")
}
