package drive

import (
	"cmp"
	"fmt"
	"io"
	"slices"
)

const (
	// A second is part of a stall if over stalledShare of either class of its transactions were late.
	stalledShare = 0.05
	// The text names this many of the worst stalls.
	worstStalls = 10
)

// Lateness counts the transactions of one class that were due, and those of them that missed the LatencyLimit.
type Lateness struct {
	Due  int64 `json:"due"`
	Late int64 `json:"late"`
}

func (l Lateness) plus(o Lateness) Lateness { return Lateness{l.Due + o.Due, l.Late + o.Late} }

func (l Lateness) share() float64 { return float64(l.Late) / float64(max(l.Due, 1)) }

// stall is the seconds in a row from first up to end.
type stall struct {
	first, end int
	// worth is how many seconds' transactions were late, in the class that fared worse. A run may have a hundredth of its length.
	worth float64
}

// stalls returns them in the order of time, and the worth of all other seconds.
func stalls(seconds []Second) (found []stall, scattered float64) {
	for i, s := range seconds {
		switch share, last := max(s.SingleShard.share(), s.MultiShard.share()), len(found)-1; {
		case share <= stalledShare:
			scattered += share
		case last >= 0 && found[last].end == i:
			found[last].end++
			found[last].worth += share
		default:
			found = append(found, stall{i, i + 1, share})
		}
	}
	return found, scattered
}

func (r *Report) printStalls(out io.Writer) {
	var single, multi Lateness
	for _, s := range r.Seconds {
		single, multi = single.plus(s.SingleShard), multi.plus(s.MultiShard)
	}
	if single.Late+multi.Late == 0 {
		return
	}
	found, scattered := stalls(r.Seconds)
	var stalled float64
	for _, s := range found {
		stalled += s.worth
	}
	fmt.Fprintf(out, "late: %.2f%% of single-shard, %.2f%% of multi-shard; %.2f s worth in %d stalls, %.2f s outside\n",
		100*single.share(), 100*multi.share(), stalled, len(found), scattered)
	slices.SortStableFunc(found, func(a, b stall) int { return cmp.Compare(b.worth, a.worth) })
	found = found[:min(len(found), worstStalls)]
	slices.SortFunc(found, func(a, b stall) int { return a.first - b.first })
	for _, s := range found {
		fmt.Fprintf(out, "late from %d to %d s: %.2f s worth%s\n", s.first, s.end, s.worth, r.causes(s))
	}
}

// causes names a stall's longest waits and their shards. Gateways count a transaction when it ends, which may be in the next second.
func (t *Trace) causes(s stall) string {
	var waits []Wait
	for _, reading := range t.Late {
		if s.first < reading.Second && reading.Second <= s.end+1 {
			waits = append(waits, reading.Waits...)
		}
	}
	if waits == nil {
		return ""
	}
	return "; " + blame(waits, func(w Wait) string { return w.Name }) + "; " + blame(waits, shardOf)
}
