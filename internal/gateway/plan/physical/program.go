// Package physical describes how a statement runs on shards. It is plain data, which the planner writes and the executor reads.
//
// A Step is one SQL statement, and its Dispatch says what each shard gets of it. A Stage is an operation
// that runs steps and keeps their rows for later ones. An Ending is one that gives the client's result.
// Each kind of the three is a type here, and has a counterpart in package execute that runs and explains it.
package physical

// Program runs a statement that spans shards. Its stages and its ending run in order, on one snapshot.
type Program struct {
	Stages []Stage
	Ending Ending
	// Steps are those of the stages and the ending, in order. An Arg names a step's rows by its position here.
	Steps []*Step
	// Values is set if the first of two steps evaluates the VALUES of an INSERT, and
	// neither reads a table. It is the Dispatch of the second.
	Values *Deal
	// Targets are the qualified names of the tables whose new rows are evaluated by an earlier step than stores them.
	Targets []string `json:",omitempty"`
	// Check, if set, must be run first, with the client's parameters. It fails if the caller may not run the statement, and has no other effect.
	Check string
	// CheckOnce, if set, is a statement without effect that must have succeeded once. It has the options of a COPY that no shard would see otherwise.
	CheckOnce string
	// Rights are what the steps need beyond that. A caller who lacks any must ask for the Restricted Program.
	Rights []Right
	// Restricted says that this is that one.
	Restricted bool `json:"-"`
}

// Personal reports whether the Program depends on the caller's rights, and so must be asked for at each run.
func (p *Program) Personal() bool { return p.Check != "" || p.Rights != nil }

// Right is a privilege as GRANT names it, on a whole relation unless Column is set. UPDATE is only for locking rows, so that of any column will do.
// ALL ROWS is that of a role to which the table's policies do not apply.
type Right struct {
	Schema, Relation, Privilege string
	Column                      string `json:",omitempty"`
}
