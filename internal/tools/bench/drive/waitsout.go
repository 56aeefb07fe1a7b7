package drive

import (
	"cmp"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"text/tabwriter"

	"github.com/sluicedb/sluice/internal/trace"
)

// The text names this many waits, shards or gateways on a line.
const worstNames = 4

// printTrace starts each line with "waits", "late" or "event", for grep.
func (r *Report) printTrace(out io.Writer) {
	t := &r.Trace
	if t.Waits != nil {
		t.printTable(out)
	}
	if late := blame(t.Waits, gatewayOf); late != "" {
		fmt.Fprintf(out, "late by gateway: %s\nlate by shard: %s\n", late, blame(t.Waits, shardOf))
	}
	r.printStalls(out)
	for _, e := range t.Events {
		fmt.Fprintf(out, "event at %.3f s: %s\n", e.At, e.What)
	}
	if t.Waits != nil || t.Events != nil {
		fmt.Fprintln(out)
	}
}

// printTable gives each wait's mean in all transactions and in the late ones, and of how many of those it was the longest.
func (t *Trace) printTable(out io.Writer) {
	w := tabwriter.NewWriter(out, 0, 0, 2, ' ', 0)
	fmt.Fprint(w, "waits, mean ms\tsingle\tlate\tcount\tmulti\tlate\tcount\n")
	line := func(name string, matches func(Wait) bool) {
		if sum(t.Waits, matches).Millis == 0 {
			return
		}
		fmt.Fprint(w, "waits: ", name)
		for _, multi := range []bool{false, true} {
			all := sum(t.Waits, func(w Wait) bool { return w.MultiShard == multi })
			part := sum(t.Waits, func(w Wait) bool { return w.MultiShard == multi && matches(w) })
			fmt.Fprintf(w, "\t%.2f\t%.1f\t%d", part.Millis/float64(max(all.Transactions, 1)), part.LateMillis/float64(max(all.LateTransactions, 1)), part.LateTransactions)
		}
		fmt.Fprintln(w)
	}
	for wait := range trace.Waits {
		line(wait.String(), func(w Wait) bool { return w.Name == wait.String() })
	}
	line("all", func(Wait) bool { return true })
	_ = w.Flush()
}

func sum(waits []Wait, matches func(Wait) bool) (total Wait) {
	for _, w := range waits {
		if matches(w) {
			total = total.plus(w, 1)
		}
	}
	return total
}

func gatewayOf(w Wait) string { return w.Gateway }

func shardOf(w Wait) string {
	if w.Shard == "" {
		return "no shard"
	}
	return "shard " + w.Shard
}

// blame lists the names with the most late transactions, and how many each has.
func blame(waits []Wait, name func(Wait) string) string {
	counts := map[string]int64{}
	for _, w := range waits {
		if w.LateTransactions > 0 {
			counts[name(w)] += w.LateTransactions
		}
	}
	names := slices.SortedFunc(maps.Keys(counts), func(a, b string) int { return cmp.Or(cmp.Compare(counts[b], counts[a]), cmp.Compare(a, b)) })
	names = names[:min(len(names), worstNames)]
	for i, name := range names {
		names[i] = fmt.Sprintf("%s (%d)", name, counts[name])
	}
	return strings.Join(names, ", ")
}
