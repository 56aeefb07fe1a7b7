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
	// rows has the places in the statement of each part's rows, or nothing if they have no order.
	rows [][]int
	// passed counts, for each Cue, the rows that each part has been let through.
	passed map[shardwire.Cue][]int
}

// NewOrder takes the shard of each part and, if they have an order, of each row.
func NewOrder(shards, owners []int) *Order {
	o := &Order{rows: make([][]int, len(shards)), passed: map[shardwire.Cue][]int{}}
	for _, cue := range []shardwire.Cue{shardwire.CueBefore, shardwire.CueAfter} {
		o.passed[cue] = make([]int, len(shards))
	}
	for row, shard := range owners {
		if part := slices.Index(shards, shard); part >= 0 {
			o.rows[part] = append(o.rows[part], row)
		}
	}
	return o
}

// Next takes where each part has stopped, and which ran last. It returns -1 once all have ended.
func (o *Order) Next(stops []*shardwire.Callback, last int) (part int, passes int64) {
	calling := func(c *shardwire.Callback) bool { return !c.Ended && c.Cue == "" }
	if calling(stops[last]) {
		return last, 0
	}
	if part = slices.IndexFunc(stops, calling); part >= 0 {
		return part, 0
	}
	if part = slices.IndexFunc(stops, func(c *shardwire.Callback) bool { return c.Cue == shardwire.CueStart }); part >= 0 {
		return part, 0
	}
	if part, passes = o.cue(stops, shardwire.CueBefore); part >= 0 {
		return part, passes
	}
	if part, passes = o.cue(stops, shardwire.CueAfter); part >= 0 {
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

// cue picks the part with the first row among those that wait, and lets it through until another has an earlier one.
func (o *Order) cue(stops []*shardwire.Callback, cue shardwire.Cue) (part int, passes int64) {
	part, first, second := -1, math.MaxInt, math.MaxInt
	passed := o.passed[cue]
	for i, stop := range stops {
		row := math.MaxInt
		if passed[i] < len(o.rows[i]) {
			row = o.rows[i][passed[i]]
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
	n, _ := slices.BinarySearch(o.rows[part][passed[part]:], second)
	passed[part] += n
	return part, int64(n)
}
