package top

import (
	"cmp"
	"fmt"
	"io"
	"slices"
	"strings"
	"text/tabwriter"
	"time"
	"unicode"

	"github.com/dustin/go-humanize"

	"github.com/sluicedb/sluice/internal/shardwire"
	"github.com/sluicedb/sluice/internal/tools/health"
)

const shownHotRows = 5

// frame returns the lines that show what happened between two samples. What matters most comes first.
func frame(before, now sample) []string {
	var text strings.Builder
	w := tabwriter.NewWriter(&text, 0, 0, 2, ' ', 0)
	var all rates
	for name, g := range now.gateways {
		all.add(before.gateways[name], g)
	}
	fmt.Fprintf(w, "%s   %s statements/s   %s transactions/s\n", now.at.Format(time.TimeOnly), number(all.statements), number(all.transactions))
	fmt.Fprintf(w, "latency p50 %s   p99 %s   p99.9 %s\n", all.quantile(.5), all.quantile(.99), all.quantile(.999))
	fmt.Fprintf(w, "in doubt %d   refused %s/s   unknown commits %s/s\n", now.report.InDoubt, number(all.refused), number(all.unknown))
	if now.err != nil {
		fmt.Fprintln(w, printable(now.err.Error()))
	}
	writeTrouble(w, now)
	if len(all.causes) > 0 {
		fmt.Fprintf(w, "\nCAUSE\t%s\nsilent retries/s\t%s\nrestarts sent/s\t%s\n", strings.Join(all.causes, "\t"), numbers(all.silent), numbers(all.sent))
	}
	writeHotRows(w, now)
	writeGateways(w, before, now)
	writeShards(w, now)
	_ = w.Flush() // a Builder cannot fail
	return strings.Split(strings.TrimSuffix(text.String(), "\n"), "\n")
}

func writeTrouble(w io.Writer, now sample) {
	var names []string
	for _, n := range now.report.Nodes {
		if !n.Healthy {
			names = append(names, n.Name)
		}
	}
	if names != nil {
		fmt.Fprintf(w, "NOT HEALTHY (%d): %s\n", len(names), printable(strings.Join(names, ", ")))
	}
}

func writeHotRows(w io.Writer, now sample) {
	type row struct {
		shard int
		shardwire.HotRow
	}
	var rows []row
	for _, n := range now.report.Nodes {
		for _, hot := range now.primaries[n.Name].HotRows {
			rows = append(rows, row{n.Shard, hot})
		}
	}
	if rows == nil {
		return
	}
	slices.SortStableFunc(rows, func(a, b row) int { return cmp.Compare(b.Collisions, a.Collisions) })
	fmt.Fprintln(w, "\nSHARD\tCOLLISIONS/S\tHOT KEY\tSTATEMENT")
	for _, r := range rows[:min(len(rows), shownHotRows)] {
		fmt.Fprintf(w, "%d\t%s\t%.40s\t%s\n", r.shard, number(r.Collisions), printable(strings.Join(r.Params, ", ")), printable(r.SQL))
	}
}

func writeGateways(w io.Writer, before, now sample) {
	fmt.Fprintln(w, "\nGATEWAY\tSESSIONS\tSTMTS/S\tP99\tRETRIES/S\tWAITING\tBUFFER\tSPILLED")
	var silent []string
	for _, n := range now.report.Nodes {
		g := now.gateways[n.Name]
		switch {
		case n.Role != health.Gateway:
		case g.err != nil:
			silent = append(silent, n.Name+": "+g.err.Error())
		case g.stats == nil:
			silent = append(silent, n.Name+": "+n.State)
		default:
			var r rates
			r.add(before.gateways[n.Name], g)
			fmt.Fprintf(w, "%s\t%d\t%s\t%s\t%s\t%d\t%s\t%s\n", n.Name, g.stats["sessions"], number(r.statements), r.quantile(.99), number(sum(r.silent)),
				g.stats["admission_waiting"], humanize.IBytes(uint64(g.stats["buffer_bytes"])), humanize.IBytes(uint64(g.stats["spilled_bytes"])))
		}
	}
	for _, line := range silent {
		fmt.Fprintln(w, printable(line))
	}
}

func writeShards(w io.Writer, now sample) {
	var shards [][]health.Node
	for _, n := range now.report.Nodes {
		if n.Member != nil {
			shards = append(shards, make([][]health.Node, max(n.Shard+1-len(shards), 0))...)
			shards[n.Shard] = append(shards[n.Shard], n)
		}
	}
	fmt.Fprintln(w, "\nSHARD\tTERM\tBACKENDS\tWAITS\tIN DOUBT\tMEMBERS (* primary)")
	for shard, members := range shards {
		figures := "-\t-\t-\t-"
		var names []string
		for _, n := range members {
			switch {
			case n.Primary:
				names = append(names, n.Name+"*")
			case n.Healthy:
				names = append(names, n.Name)
			default:
				names = append(names, n.Name+" ("+n.State+")")
			}
			if a, ok := now.primaries[n.Name]; ok {
				figures = fmt.Sprintf("%d\t%d/%d\t%d\t%d", n.Term, a.BusyBackends, a.Backends, len(a.Waits)+a.AwaitingBackend, n.InDoubt)
			}
		}
		fmt.Fprintf(w, "%d\t%s\t%s\n", shard, figures, printable(strings.Join(names, ", ")))
	}
}

func number(v float64) string {
	if v > 0 && v < 10 {
		return fmt.Sprintf("%.1f", v)
	}
	return humanize.Comma(int64(v + .5))
}

func numbers(values []float64) string {
	var cells []string
	for _, v := range values {
		cells = append(cells, number(v))
	}
	return strings.Join(cells, "\t")
}

// printable keeps clients' text on one line, and from steering the terminal.
func printable(text string) string {
	return strings.Join(strings.FieldsFunc(strings.ToValidUTF8(text, "?"), func(r rune) bool { return r == ' ' || !unicode.IsPrint(r) }), " ")
}
