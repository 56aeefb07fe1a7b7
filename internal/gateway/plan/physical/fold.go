package physical

// Fold is an Ending that restates a step that only groups and adds up the rows of the step before, so
// that the gateway can spare the trip to a backend. It must run the step after all if a value to
// add is not an integer, or if a sum leaves the range of bigint.
type Fold struct {
	Step *Step
	// Groups are the input's columns to group by: integers, or text to be compared bytewise. With none, there is one row.
	Groups []int
	// Columns are the result's, and Order sorts by them.
	Columns []FoldColumn
	Order   []SortKey
}

// FoldColumn is one result of a Fold: an integer, a numeric or, for Grouped, also text.
type FoldColumn struct {
	Op    FoldOp
	Input int
	Type  uint32
}

// FoldOp says how a group's values become one.
type FoldOp byte

// Grouped is a value that the group's rows share. Total is a Sum that is 0 in place of NULL.
const (
	Grouped FoldOp = iota
	Sum
	Total
	Min
	Max
)
