package plan

import "github.com/sluicedb/sluice/internal/gateway/plan/physical"

// Empty is a statement with no words in it.
type Empty struct{}

// Modes are the characteristics of a transaction. Zero values are those not given.
type Modes struct {
	// Isolation is "serializable", "repeatable read", "read committed" or "read uncommitted".
	Isolation            string
	ReadOnly, Deferrable *bool
}

// Begin is BEGIN or START TRANSACTION.
type Begin struct {
	Modes
	Tag string
}

// Commit is COMMIT or END.
type Commit struct{ Chain bool }

// Rollback is ROLLBACK or ABORT.
type Rollback struct{ Chain bool }

// Savepoint is SAVEPOINT.
type Savepoint struct{ Name string }

// Release is RELEASE SAVEPOINT.
type Release struct{ Name string }

// RollbackTo is ROLLBACK TO SAVEPOINT.
type RollbackTo struct{ Name string }

// SetTransaction is SET TRANSACTION or, with Session, SET SESSION CHARACTERISTICS AS TRANSACTION.
type SetTransaction struct {
	Modes
	Session bool
	// Snapshot, if set, takes the place of the Modes.
	Snapshot *string
}

// Set is SET or RESET of one setting. SET TIME ZONE, ROLE and the like come under their settings' names.
type Set struct {
	// Name is in lower case. Value is what set_config would take.
	Name, Value string
	// Interval, if set, is a query that spells the one in Value, whose fields say how it is read.
	Interval string `json:",omitempty"`
	Local    bool
	// Default is set for RESET and TO DEFAULT, and Current for FROM CURRENT.
	Default, Current bool
	// Tag is "SET" or "RESET".
	Tag string
}

// ResetAll is RESET ALL.
type ResetAll struct{}

// Show is SHOW. Name is in lower case, and may be "all".
type Show struct{ Name string }

// Discard is DISCARD. What is "ALL", "PLANS", "SEQUENCES" or "TEMP".
type Discard struct{ What string }

// Prepare is PREPARE.
type Prepare struct {
	Name, SQL string
	// Types are the declared types of the parameters, as SQL.
	Types []string
}

// Execute is EXECUTE.
type Execute struct {
	Name string
	Args []Expression
}

// Expression is an argument of EXECUTE.
type Expression struct {
	SQL string
	// Value is set if the expression is a constant or parameter, without a cast.
	Value *physical.Value
}

// Deallocate is DEALLOCATE. An empty Name means all.
type Deallocate struct{ Name string }

// Declare is DECLARE CURSOR. SQL is its query, which may use the statement's parameters.
type Declare struct {
	Name, SQL            string
	Binary, Hold, Scroll bool
}

// Direction says how FETCH counts.
type Direction byte

// The directions of FETCH. FIRST and LAST are Absolute 1 and -1.
const (
	Forward Direction = iota
	Backward
	Absolute
	Relative
)

// Fetch is FETCH or MOVE. Count is math.MaxInt64 for ALL.
type Fetch struct {
	Name      string
	Direction Direction
	Count     int64
	Move      bool
}

// Close is CLOSE. An empty Name means all.
type Close struct{ Name string }

// Listen is LISTEN.
type Listen struct{ Channel string }

// Unlisten is UNLISTEN. An empty Channel means all.
type Unlisten struct{ Channel string }

// Notify is NOTIFY.
type Notify struct{ Channel, Payload string }

// Call is a SELECT of nothing but one of the gateway's functions in schema sluice: transaction_id,
// transaction_outcome, cancel_session or terminate_session. It has as many Args as the function takes.
type Call struct {
	Function, Column string
	Args             []physical.Value
}

// View is SELECT * FROM one of the gateway's views, such as sluice.stats, and nothing else, so that
// it can be answered without a shard. Other queries of these views are Queries with Args FromView.
type View struct{ Name string }

func (*Empty) statement()          {}
func (*Begin) statement()          {}
func (*Commit) statement()         {}
func (*Rollback) statement()       {}
func (*Savepoint) statement()      {}
func (*Release) statement()        {}
func (*RollbackTo) statement()     {}
func (*SetTransaction) statement() {}
func (*Set) statement()            {}
func (*ResetAll) statement()       {}
func (*SetConfig) statement()      {}
func (*Show) statement()           {}
func (*Discard) statement()        {}
func (*Prepare) statement()        {}
func (*Execute) statement()        {}
func (*Deallocate) statement()     {}
func (*Declare) statement()        {}
func (*Fetch) statement()          {}
func (*Close) statement()          {}
func (*Listen) statement()         {}
func (*Unlisten) statement()       {}
func (*Notify) statement()         {}
func (*Call) statement()           {}
func (*View) statement()           {}
