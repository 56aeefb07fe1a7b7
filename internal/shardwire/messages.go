package shardwire

import (
	"time"

	"github.com/sluicedb/sluice/internal/link"
	"github.com/sluicedb/sluice/internal/strain"
	"github.com/sluicedb/sluice/internal/timestamp"
	"github.com/sluicedb/sluice/internal/txid"
)

// The kinds of message on a stream.
const (
	KindRequest link.Kind = 16 + iota
	KindRows
	KindDone
	KindCredit
	KindCopyData
	KindCancel
	KindDecision
	KindProbe
	KindReceipt
	KindRollback
)

const (
	// Window is how many bytes of Rows the node may send for a Request before it needs Credit.
	// It sends while any credit is left, so it can overshoot by one Rows message.
	Window = 32 << 10
	// CopyWindow is the same for the gateway's CopyData.
	CopyWindow = 256 << 10
	// NotificationsKept is the least time for which a shard keeps a committed notification.
	NotificationsKept = 5 * time.Minute
	// MaxStoredRows is the most bytes of Rows that are stored with a commit's outcome.
	MaxStoredRows = 128
)

// Isolation says which snapshot a stream's statements see.
type Isolation byte

const (
	// Latest gives each statement the shard's current state, once the commits on its keys have landed.
	Latest Isolation = iota
	// AtSnapshot gives every statement the state at Request.Snapshot.
	AtSnapshot
	// FromSnapshot is AtSnapshot for an attempt that has read nothing and sends to this shard
	// alone: the node may move the snapshot up, after any wait for turns, and says where in Done.At.
	FromSnapshot
	// Bare runs one statement outside a transaction block, such as VACUUM.
	Bare
	// Postponed begins a REPEATABLE READ transaction that imports nothing. Its Requests say
	// OnlyLocks until one after a Hold, with whose statement PostgreSQL takes its own snapshot.
	Postponed
)

// Then says what follows a Request's statements if they all succeed.
type Then byte

const (
	// Keep leaves the branch open.
	Keep Then = iota
	// Release rolls back and ends the stream.
	Release
	// Settle runs whatever commit would otherwise run that may block or fail, and keeps the branch.
	Settle
	// Prepare settles and prepares the branch, which must have an xid.
	Prepare
	// Commit settles, and commits with an outcome row if the branch has an xid or the Request has Record.
	Commit
)

// Flags qualify a Request. Those marked "first" are read from a stream's first Request only.
type Flags uint16

const (
	// ReadOnly (first) begins the backend's transaction READ ONLY.
	ReadOnly Flags = 1 << iota
	// Starting (first) marks an attempt that holds nothing yet and has shown the client
	// nothing. It yields to work already begun, and may be refused as Overloaded.
	Starting
	// Bulk (first) marks a long transfer, which gets a capped share of backends.
	Bulk
	// Record makes Commit write an outcome row even without an xid.
	Record
	// NoWait fails with Conflict in place of waiting for a turn.
	NoWait
	// Hold holds back commits on the Keys of the Request's statements, which are not run.
	Hold
	// Deferrable says that the schema has deferrable constraints, so a branch that writes must settle.
	Deferrable
	// ChangesSchema marks the branch as one that raises the schema version.
	ChangesSchema
	// Whole says that no later Request of this branch has statements, so
	// its snapshot need not wait for commits on other keys.
	Whole
	// Prompt has each statement's end reported as it comes, not with the next one's output.
	Prompt
	// OnlyLocks says that the statements write nothing, and that no query
	// of the node's own may follow them, since it would take a snapshot.
	OnlyLocks
	// Lasting makes a Hold outlive the Requests that follow, until one says EndsHold. On any other Request it
	// says that commits are held back for a later step, so that a wait for a lock must fail with Conflict.
	Lasting
	// EndsHold marks the last Request under a Lasting hold.
	EndsHold
	// Large marks a result that is likely to be large. Gateways admit those apart, and shards ignore it.
	Large
	// Guessed says that no statement may follow for the Request's Turns. The Request waits only 100 ms for them,
	// and those that no statement has named 100 ms later are given up.
	Guessed
)

// Request asks a shard to take turns, run statements and perhaps finish.
type Request struct {
	// Term is the primary's term as the gateway knows it.
	Term uint64
	// Schema is the version that the statements were planned for. Zero skips the check.
	Schema uint64
	// Clock is the highest timestamp that the gateway has seen.
	Clock   timestamp.Timestamp
	Attempt txid.Attempt
	// Age is the tick, or any earlier one, at which the transaction's first attempt began.
	// Lower is older; Attempt.Key breaks ties.
	Age uint64
	// Role is the PostgreSQL role that logged in. Empty is the node's own superuser.
	Role string
	// Settings are the session's settings that differ from the server's defaults.
	Settings Settings
	// Times, unless zero, is what the statements' code gets when it asks for the time.
	Times Times
	// Isolation and Snapshot are read with the stream's first statements, so a branch
	// may take its turns first. Snapshot is also read from the Request after a Hold.
	Isolation Isolation
	Snapshot  timestamp.Timestamp
	Flags     Flags
	// Turns are taken, in ascending order together with the statements' own, before anything runs.
	Turns      []uint64
	Statements []Statement
	Then       Then
	// Home and HomeTerm name the deciding shard, for Prepare.
	Home     uint32
	HomeTerm uint64
}

// Times says when the transaction began and when the statement arrived, in Unix microseconds.
type Times struct{ Transaction, Statement uint64 }

// Effect is what a statement may do besides returning rows.
type Effect byte

const (
	// Reads changes nothing and runs no user code, so the node may run it twice.
	Reads Effect = iota
	// Writes may write or lock rows on its Keys, or hold anything else until the transaction ends.
	Writes
	// RunsCode is Writes that may also run users' functions or change the backend's
	// session state. The branch must settle, and its backend is reset afterwards.
	RunsCode
)

// Options qualify a Statement.
type Options byte

const (
	// Describe answers with ParameterDescription and RowDescription or NoData, and runs nothing.
	Describe Options = 1 << iota
	// WithRowDescription sends RowDescription or NoData before the statement's rows.
	WithRowDescription
	// Once keeps the statement out of the backend's cache of prepared statements.
	Once
	// Privileged has the node add its token as one more parameter, of type bytea, after those in
	// Bind. Functions that change Sluice's own tables pass it to sluice.authorize.
	Privileged
	// Rewinds marks ROLLBACK TO SAVEPOINT. It must be the first statement of its Request.
	Rewinds
	// CopiesIn marks COPY FROM STDIN, which must be the last statement of its Request.
	// The gateway may send CopyData right behind the Request.
	CopiesIn
	// Moves marks a DELETE whose rows will be inserted again under other keys.
	Moves
	// Literal says that the parameters were constants in the client's text, for which PostgreSQL would plan each time.
	Literal
)

// Statement is one SQL statement with its parameters.
type Statement struct {
	SQL string
	// ParamTypes are type OIDs as this shard knows them; zero leaves a type to PostgreSQL.
	ParamTypes []uint32
	// Bind is the body of a Bind message after its two names: parameter formats,
	// values and result formats. Empty means no parameters and text results.
	Bind    []byte
	Effect  Effect
	Options Options
	Access  Access
	// Keys are the shard keys whose rows the statement may read or write.
	Keys Keys
	// Turn names the one row that the statement locks, or is zero. Branches queue for a
	// turn in the node, oldest first, and keep it until they end or the statement matches no row.
	Turn uint64
	// Locks has the distributed tables in which the statement may search for rows to lock or change.
	Locks Tables
}

// Settings is a list of settings as name, NUL, value, NUL, with lower-case names in ascending order.
type Settings string

// Rows holds whole PostgreSQL messages: DataRow, NoticeResponse, CopyOutResponse,
// CopyData, CopyDone, those that Options ask for, and after each statement
// that ran, CommandComplete or EmptyQueryResponse.
type Rows []byte

// Failure says why a Request did not succeed. Except after Unknown, nothing was committed.
type Failure byte

const (
	// None is success.
	None Failure = iota
	// Failed is PostgreSQL's own error, or a cancellation. A branch lives on, and takes only Rewinds.
	Failed
	// StaleSchema means that the schema version differs and that nothing ran. A branch is unharmed.
	StaleSchema
	// SchemaChanged means that the version changed while a statement was starting.
	SchemaChanged
	// Conflict is a serialization failure, a local deadlock or a busy turn.
	Conflict
	// SnapshotGone means that the shard can no longer build the snapshot.
	SnapshotGone
	// NotPrimary means that this node does not serve the Request's term.
	NotPrimary
	// Unavailable means that the backend was lost, or that none came free in time.
	Unavailable
	// Overloaded refuses a Starting attempt.
	Overloaded
	// Abandoned means that a participant's Resolve aborted this attempt. Another may follow.
	Abandoned
	// Fenced means that a lookup answered "aborted" for this id, or that it has expired.
	Fenced
	// Unknown means that the commit or prepare may have happened.
	Unknown
)

// Done ends the answer to a Request.
type Done struct {
	// Rows are the last of the Request's rows. They need no credit.
	Rows    Rows
	Failure Failure
	// Error is the body of an ErrorResponse that explains Failure.
	Error []byte
	// Turn is the turn fought over: a Conflict's or, on success, the most wanted that the branch had to wait for.
	Turn uint64
	// Clock is the shard's clock, and Schema its schema version, or zero while that is changing.
	Clock  timestamp.Timestamp
	Schema uint64
	// At is the proposal after Prepare, the commit timestamp after Commit, and else the snapshot.
	At timestamp.Timestamp
	// HasXid says that the branch wrote or locked rows, and so takes part in the commit.
	HasXid bool
	// Unsettled says that the branch has work for Settle.
	Unsettled bool
	// Queued is how long the oldest demand for a backend has been waiting, or the first read
	// in this one's lane. Waits for turns and locks do not count: they are no sign of overload.
	Queued time.Duration
	// Strain says how short of processor time the node is.
	Strain strain.Level
}

// Credit lets the peer send that many more bytes for the running Request.
type Credit uint32

// CopyData is input for a statement with CopiesIn. An empty one ends the input.
type CopyData []byte

// Cancel fails the running Request with SQLSTATE 57014, unless it has begun to prepare or commit.
type Cancel struct{}

// Receipt from the node asks the gateway to send one back at once, which shows that it has all earlier Rows.
type Receipt struct{}

// Rollback does what closing the stream would, but leaves that to the node, which does it once the locks are gone.
type Rollback struct{}

// Decision tells a prepared branch its fate. Nothing but Rollback may follow it.
type Decision struct {
	Committed bool
	At        timestamp.Timestamp
}

// Probe looks for a cycle of waits that leads back to Origin.
type Probe struct {
	Origin txid.Attempt
	Age    uint64
	// Round is random for each search, so that none is passed on twice.
	Round uint64
}

// Older reports whether the transaction with age a and key k is older than that with age b and key l.
func Older(a uint64, k txid.Key, b uint64, l txid.Key) bool {
	if a != b {
		return a < b
	}
	return k.Session < l.Session || k.Session == l.Session && k.Seq < l.Seq
}
