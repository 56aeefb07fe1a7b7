package physical

// Value is a constant or one of the client's parameters.
type Value struct {
	// Param counts from 1. If it is 0, the value is NULL or the constant Text.
	Param int
	Null  bool
	Text  string
	// Type is the constant's type. It is 0 for a quoted literal without a cast.
	Type uint32
	// Cast, if not 0, is the type to which the parameter is cast. The value is known
	// only if the parameter has that type already, or both are integers.
	Cast uint32
}

// Source says where an Arg's value comes from.
type Source byte

const (
	// FromClient is the client's parameter number Index+1, with the type that describing Plan.SQL gave it.
	FromClient Source = iota
	// FromStep is column Index of step Step's rows, as a text[]. Such statements are best planned for each run.
	FromStep
	// FromView is the rows of the gateway's view named View, as a JSON array of objects.
	FromView
	// TransactionTime is when the transaction began, as a timestamptz.
	TransactionTime
	// StatementTime is when the statement arrived, as a timestamptz.
	StatementTime
	// TransactionID is the transaction's id as text. Using it makes the commit recorded.
	TransactionID
	// BackendPID is the process id that the client was given, as an integer.
	BackendPID
	// Setting is the value, as text, of the setting that View names, which backends are not given.
	Setting
	// Candidates is how many rows a Claim looks at, or how many more a JoinLock does, as a bigint.
	Candidates
	// Sample is a NULL of Type.
	Sample
	// FirstInputs is as in exchange.Statement.
	FirstInputs
	// Token is left to the shard's node, as shardwire.Privileged says. It comes last.
	Token
)

// Arg is one parameter of a Step. All but FromClient and Sample are cast in the SQL, so their types can be left open.
type Arg struct {
	Source Source
	Index  int
	Step   int
	View   string
	Type   uint32 `json:",omitempty"`
}
