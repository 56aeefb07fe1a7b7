package physical

// Stage is a *Gather, a *Trace, a *Claim, a *JoinLock or a *Write. Its steps' rows are kept in text format.
type Stage interface{ stage() }

func (*Gather) stage()   {}
func (*Trace) stage()    {}
func (*Claim) stage()    {}
func (*JoinLock) stage() {}
func (*Write) stage()    {}

// SpareCandidates is how many rows are listed beyond those that are to be locked, since others may hold some.
const SpareCandidates = 32

// Write runs steps that must not see each other's writes, nor fire triggers before the last has ended. A shard gets all
// of its own as one SQL statement, which stops between them; see package exchange. No later step uses a table.
type Write struct{ Steps []*Step }

// Gather runs a step to its end.
type Gather struct {
	Step *Step
	// Guess says that the Program is a good one only if the step gives few rows.
	Guess bool
	// Groups, if set, says that another Program can go on from here, and repartition many rows by these columns.
	Groups []KeyColumn
}

// Trace gathers those of a table's rows that a recursive query can reach. It has two steps, and keeps the rows as the second's.
type Trace struct {
	// Level finds the rows for the values in a Column of an earlier step, Start. It is repeated with the values that it gives in column Next.
	Level               *Step
	Start, Column, Next int
	// Whole gives all rows, and runs only if the levels turn out too many or too large.
	Whole *Gather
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
	// Rivals, unless empty, is shared by Claims that skip the same rows, and those that each other have locked.
	Rivals string `json:"-"`
	// InOrder says that no row may be locked while an earlier one is waited for. Those who lock in one order rely on that not to deadlock.
	InOrder bool
	// NoWait, with InOrder, is the SQL of Lock with NOWAIT. Held is that SQL without its locks, for the rows that seem to be another's.
	// Its last three columns are a candidate's, with the holder for the second.
	NoWait, Held string `json:"-"`
	// OneList says that the rows must all come from one list: the order decides which are returned, or a later list could have a locked row under a new name.
	OneList bool
}

// JoinLock locks the rows of a query that has run without its locks, table by table.
// If a row has changed, or too few can be locked, the List runs again, and so do the earlier steps that only read.
type JoinLock struct {
	// Inputs are the Program's first steps, whose rows the rest of the statement may read too.
	Inputs []*Step
	// Again has the Gather of each step before the List, or nil for one that runs only once and keeps its rows.
	Again []*Gather `json:"-"`
	// List gives the query's rows in order, with further columns. Under a Limit it gives SpareCandidates and Candidates more than are needed.
	List   *Step
	Tables []TableLock
	// Position is a column of the List in which the executor numbers the rows that it hands to a TableLock.
	Position int

	Limit, Offset *Value
	// Counts, unless nil, is the position of the step whose one row has those two in their place.
	Counts *int `json:",omitempty"`
	// InOrder is as in a Claim.
	InOrder bool
}

// TableLock locks one table's part of some listed rows.
type TableLock struct {
	// Step returns the Position of each row that it has locked, and whether that has the listed version.
	Step *Step
	// Deal is its Dispatch, or nil if shard 0 has the table.
	Deal *Deal
	// Name and Version are columns of the List, which together tell a version of a row from all others.
	Name, Version []int
	// Skips says that locked rows are skipped, and SharesKey that the lock is FOR KEY SHARE.
	Skips, SharesKey bool
}
