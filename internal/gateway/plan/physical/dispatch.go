package physical

import "github.com/sluicedb/sluice/internal/shardkey"

// Dispatch says what each shard gets of a Step. It is a *Narrow, a *Repartition, a *Deal or a *Copies.
type Dispatch interface{ dispatch() }

func (*Narrow) dispatch()      {}
func (*Repartition) dispatch() {}
func (*Deal) dispatch()        {}
func (*Copies) dispatch()      {}

// Narrow spares shards work that would find no rows.
type Narrow struct {
	// Within, if set, is a narrower Route that is known once the earlier steps have run.
	Within *Within
	// Divided, if set, is an array parameter of which each shard needs only the keys that it holds.
	Divided *Key
}

// Within is the shards of some keys, and of all values in some columns of earlier steps.
type Within struct {
	Keys    []Key
	Columns []GatheredKeys
}

// GatheredKeys is a column of a step's rows.
type GatheredKeys struct {
	Step, Column int
	Type         shardkey.Type
}

// Repartition runs a step on the shards of its Route, and gives each only its share of some earlier steps' rows.
type Repartition struct{ Inputs []Shares }

// Shares divides a step's rows by the sum of some columns' hashes. With one column, that is how shard keys are placed.
type Shares struct {
	Step int
	By   []KeyColumn
}

// KeyColumn is a column of a step's rows that can be hashed.
type KeyColumn struct {
	Column int
	Type   shardkey.Type
}

// Deal sends each row of an earlier step to the shard of its key: there, the Args from
// that step hold only that shard's rows. Shards without rows are left out, but one always runs.
// The rows of RETURNING are put back in the order of the dealt rows.
type Deal struct {
	Step, Column int
	// Type is the key's type. The column's values are exactly what is stored.
	Type shardkey.Type
	// Numbered says that RETURNING may skip rows, and so has one more column, of
	// type text: the row's position, from 1, among those dealt to its shard.
	Numbered bool
	// Draws says that shards number the rows from a sequence, so that only one shard at a time may get any.
	Draws bool
	// AndRoute says that the step's Route names the shards to run on, which cover those of the rows.
	AndRoute bool
	// Upsert, if set, sends a row to the shard of the one that it conflicts with in a global key.
	Upsert *Upsert `json:",omitempty"`
	// InRuns says that an InsertRuns divides the rows, which must so stay in memory.
	InRuns bool `json:"-"`
}

// Upsert describes ON CONFLICT on global keys.
type Upsert struct {
	Arbiters []Arbiter
	// Skips says that a row may be left out for another reason than a conflict in those, and
	// Frees that DO UPDATE may give up the value in conflict. Moves says that it sets the shard key.
	Skips, Frees, Moves bool
	// Bound names a trigger or check that cannot run on another shard than its row's own.
	// Policed is the table's name as SQL, if the same holds for one of its policies.
	Bound, Policed string `json:",omitempty"`
}

// Arbiter is a global key, or like ones of several partitions, by their IDs. The dealt rows' Column has
// the position in Keys of a row's own, or NULL if the row is in none. The spellings of its parts follow.
type Arbiter struct {
	Keys   []string
	Column int
}

// Copies has every shard do the same to its own copy. Shard 0 goes first, and only its rows and count are used.
type Copies struct {
	// Compared, if set, checks that they did.
	Compared *Comparison
}

// Comparison has each copy tell what it wrote.
type Comparison struct {
	// Hashes says that the step's last column is a hash of the row, which the client must not get, and Only that it has no other.
	Hashes, Only bool
	// Scan, if set, is a query to run afterwards, whose result must be the same on all shards. It takes the node's token, and needs no snapshot.
	Scan string
	// Races says that a concurrent commit can make the copies differ. Otherwise they would differ again in a rerun.
	Races bool
}
