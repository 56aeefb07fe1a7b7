package calls

import (
	"cmp"
	"math"
	"slices"

	"github.com/sluicedb/sluice/internal/shardwire"
)

// AllRows is a Reply's Passes for a part that need not wait for that Cue again.
const AllRows = -1

// Order says which of a statement's parts goes on next. One runs at a time, from a Cue to the next.
// So the BEFORE triggers run in the order of their rows, and then the AFTER triggers, which see all rows written.
type Order struct {
	// before and after have the places in the statement of each part's rows that come to those cues, or nothing if they have no order.
	before, after [][]int
	// passed counts the rows of after that each part has been let through.
	passed []int
	// watched says that after is made as the rows are written. Written counts them.
	watched bool
	written int
	// round, if set, has the parts in the order in which they go through each row. Turn counts their turns, and idle those since a call.
	round      []int
	turn, idle int
}

// maxIdleRows is for how many rows without a call the copies stay in step.
const maxIdleRows = 128

// KeepInStep has the copies of a reference table go through its rows together, since each cascades to its own shard's children.
// The part whose triggers call comes last for each row, unless they fire before the cascades.
func (o *Order) KeepInStep(caller int, firesFirst bool) {
	for i := range o.passed {
		o.round = append(o.round, (caller+1+i)%len(o.passed))
	}
	if firesFirst {
		slices.Reverse(o.round)
	}
}

// nextInStep returns -1 if no copy waits for its next row.
func (o *Order) nextInStep(stops []*shardwire.Callback) (part int, passes int64) {
	passes = 1
	if o.idle >= maxIdleRows*len(o.round) {
		o.turn, passes = 0, AllRows
	}
	for range o.round {
		part = o.round[o.turn%len(o.round)]
		o.turn, o.idle = o.turn+1, o.idle+1
		if !stops[part].Ended && stops[part].Cue == shardwire.CueAfter {
			return part, passes
		}
	}
	return -1, 0
}

// NewOrder takes the shard of each part and, if they have an order, of each row.
// Watched says that those must be written in that order too, since a BEFORE trigger could tell, or some may be skipped.
func NewOrder(shards, owners []int, watched bool) *Order {
	o := &Order{before: make([][]int, len(shards)), after: make([][]int, len(shards)), passed: make([]int, len(shards)), watched: watched && owners != nil}
	rows := o.after
	if o.watched {
		rows = o.before
	}
	for row, shard := range owners {
		if part := slices.Index(shards, shard); part >= 0 {
			rows[part] = append(rows[part], row)
		}
	}
	return o
}

// Next takes where each part has stopped, and which ran last. It returns -1 once all have ended.
func (o *Order) Next(stops []*shardwire.Callback, last int) (part int, passes int64) {
	for ; o.watched && len(o.after[last]) < stops[last].Queued; o.written++ {
		o.after[last] = append(o.after[last], o.written)
	}
	calling := func(c *shardwire.Callback) bool { return !c.Ended && c.Cue == "" }
	if calling(stops[last]) {
		o.idle = 0
		return last, 0
	}
	if part = slices.IndexFunc(stops, calling); part >= 0 {
		return part, 0
	}
	if part = slices.IndexFunc(stops, func(c *shardwire.Callback) bool { return c.Cue == shardwire.CueStart }); part >= 0 {
		return part, 0
	}
	if part, passes = earliestRow(stops, shardwire.CueBefore, o.before, func(i int) int { return stops[i].Row }); part >= 0 {
		return part, passes
	}
	if part, passes = o.nextInStep(stops); part >= 0 {
		return part, passes
	}
	if part, passes = earliestRow(stops, shardwire.CueAfter, o.after, func(i int) int { return o.passed[i] }); part >= 0 {
		o.passed[part] += max(0, int(passes))
		return part, passes
	}
	return earliestDeferred(stops)
}

// earliestDeferred picks the part whose next trigger was queued first, and lets it go on until another has an earlier one.
func earliestDeferred(stops []*shardwire.Callback) (part int, lastBatch int64) {
	var waiting []int
	for i, stop := range stops {
		if !stop.Ended && stop.Cue == shardwire.CueDeferred {
			waiting = append(waiting, i)
		}
	}
	slices.SortStableFunc(waiting, func(a, b int) int { return cmp.Compare(stops[a].Batch, stops[b].Batch) })
	switch len(waiting) {
	case 0:
		return -1, AllRows
	case 1:
		return waiting[0], AllRows
	}
	return waiting[0], stops[waiting[1]].Batch
}

// earliestRow picks the part with the first row among those that wait, and lets it through until another has an earlier one.
// Passed tells how many of its rows a part has behind it.
func earliestRow(stops []*shardwire.Callback, cue shardwire.Cue, rows [][]int, passed func(part int) int) (part int, passes int64) {
	part, first, second := -1, math.MaxInt, math.MaxInt
	for i, stop := range stops {
		row := math.MaxInt
		if passed(i) < len(rows[i]) {
			row = rows[i][passed(i)]
		}
		switch {
		case stop.Ended || stop.Cue != cue:
		case part < 0 || row < first:
			part, first, second = i, row, first
		default:
			second = min(second, row)
		}
	}
	if second == math.MaxInt {
		return part, AllRows
	}
	n, _ := slices.BinarySearch(rows[part][passed(part):], second)
	return part, int64(n)
}
