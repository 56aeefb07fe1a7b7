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
	// copies, if set, counts the turns that each part has had as a copy: one to get in step, and one for each trigger. Caller is the part whose triggers call.
	copies []int
	caller int
}

// inStep is a Reply's Passes for a part that is to wait at each CueCopy, and at no other cue of a reference table.
const inStep = -2

// KeepInStep has the copies of a reference table meet at each of its triggers that calls, since each cascades to its own shard's children.
func (o *Order) KeepInStep(caller int) { o.copies, o.caller = make([]int, len(o.passed)), caller }

// laggingCopy returns a part that is not yet in step, or that waits at a trigger which the caller has left. It returns -1 for none.
func (o *Order) laggingCopy(stops []*shardwire.Callback) int {
	for i, turns := range o.copies {
		if stop := stops[i]; !stop.Ended && (stop.Cue == shardwire.CueAfter && turns == 0 || stop.Cue == shardwire.CueCopy && turns < o.copies[o.caller]) {
			return i
		}
	}
	return -1
}

// waitingCopy returns the caller if that waits at such a trigger, or else another that does, or -1.
func (o *Order) waitingCopy(stops []*shardwire.Callback) int {
	waits := func(c *shardwire.Callback) bool { return !c.Ended && c.Cue == shardwire.CueCopy }
	if waits(stops[o.caller]) {
		return o.caller
	}
	return slices.IndexFunc(stops, waits)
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
		return last, 0
	}
	if part = slices.IndexFunc(stops, calling); part >= 0 {
		return part, 0
	}
	if part = slices.IndexFunc(stops, needNotWait); part >= 0 {
		return part, 0
	}
	if part = slices.IndexFunc(stops, func(c *shardwire.Callback) bool { return c.Cue == shardwire.CueStart }); part >= 0 {
		return part, 0
	}
	if part, passes = earliestRow(stops, shardwire.CueBefore, o.before, func(i int) int { return stops[i].Row }); part >= 0 {
		return part, passes
	}
	if part = o.laggingCopy(stops); part >= 0 {
		o.copies[part]++
		return part, inStep
	}
	if part, passes = earliestRow(stops, shardwire.CueAfter, o.after, func(i int) int { return o.passed[i] }); part >= 0 {
		o.passed[part] += max(0, int(passes))
		return part, passes
	}
	if part = o.waitingCopy(stops); part >= 0 {
		o.copies[part]++
		return part, inStep
	}
	if part = slices.IndexFunc(stops, isAtStatement); part >= 0 {
		return part, 0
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
