package physical

// Stage is a *Gather or a *Claim. Its steps' rows are kept in text format.
type Stage interface{ stage() }

func (*Gather) stage() {}
func (*Claim) stage()  {}

// Gather runs a step to its end.
type Gather struct {
	Step *Step
	// Guess says that the Program is a good one only if the step gives few rows.
	Guess bool
	// Groups, if set, says that another Program can go on from here, and repartition many rows by these columns.
	Groups []KeyColumn
}

// Claim locks the rows of a query with LIMIT or ORDER BY, and no others. It is a Program's first stage.
// Lock is repeated on further rows until there are enough, and the other steps when those run out.
type Claim struct {
	// Inputs gather rows for the other steps.
	Inputs []*Step
	// List has each shard give its first Candidates rows, without locks.
	List *Step
	// Sort has one backend put those in order. A row's columns are a name for it, a value to look it up by and its key.
	Sort *Step
	// Lock gets some of them by Deal, which is its Dispatch. It locks and returns those that still qualify.
	Lock *Step
	Deal *Deal

	Limit, Offset *Value
	// Skips says that locked rows are skipped.
	Skips bool
	// InOrder says that no row may be locked while an earlier one is waited for. Those who lock in one order rely on that not to deadlock.
	InOrder bool
	// OneList says that the rows must all come from one list: the order decides which are returned, or a later list could have a locked row under a new name.
	OneList bool
}
