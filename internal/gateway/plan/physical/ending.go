package physical

// Ending is a *Return, a *FirstRows, a *Fold, a *Pour, an *InsertRuns or a *Count.
type Ending interface{ ending() }

func (*Return) ending()     {}
func (*FirstRows) ending()  {}
func (*Fold) ending()       {}
func (*Pour) ending()       {}
func (*InsertRuns) ending() {}
func (*Count) ending()      {}

// Count tells the client how many rows an earlier step has written.
type Count struct{ Step int }

// Return streams a step's rows to the client.
type Return struct {
	Step *Step
	Output
}

// FirstRows is a query with a LIMIT, for which the stages gather only the first Candidates rows of one table. Its
// result is the client's if that has Limit rows, or the table had no more. Otherwise they run again for more.
type FirstRows struct {
	Step *Step
	// Leading is the step that gives those rows.
	Leading       int
	Limit, Offset *Value
}

// Pour is an INSERT ... SELECT whose rows need not fit in memory: Insert deals out
// one piece of the rows of Source after another. It has no RETURNING.
type Pour struct {
	Source, Insert *Step
}

// InsertRuns is an INSERT whose rows the shards must number, or notify for, in their order. It
// takes a statement for each run of consecutive rows that have one shard.
// With an Upsert, which may skip rows, a run ends only before a row that repeats a value of it.
type InsertRuns struct {
	Insert *Step
	// Deal is the Dispatch of Insert.
	Deal *Deal
}
