package shardwire

import (
	"math"
	"time"

	"github.com/sluicedb/sluice/internal/link"
	"github.com/sluicedb/sluice/internal/strain"
	"github.com/sluicedb/sluice/internal/timestamp"
	"github.com/sluicedb/sluice/internal/trace"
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
	// MaxStoredRows is the most bytes of Rows that are stored with a commit's outcome.
	MaxStoredRows = 128
	// MaxSessionBackends is the most backends that one session may use at once on one shard.
	MaxSessionBackends = 8
)

// Rows holds whole PostgreSQL messages: DataRow, NoticeResponse, CopyOutResponse,
// CopyData, CopyDone, those that Options ask for, and after each statement
// that ran, CommandComplete or EmptyQueryResponse.
type Rows []byte

// Failure says why a Request did not succeed. Except after Unknown, nothing was committed.
type Failure byte

const (
	// None is success.
	None Failure = iota
	// Failed is PostgreSQL's own error, a lock timeout or a cancellation. A branch lives on, and takes only Rewinds.
	Failed
	// Behind means that the View has to move up to Done.Floor, and that nothing ran.
	// A branch is unharmed, whatever Then said, and keeps its turns.
	Behind
	// Outdated means that a Renewable Request has read a table under a snapshot from before its last lock. No rows were sent, and a branch is unharmed.
	Outdated
	// StaleSchema means that the schema version differs, and that nothing ran or all was undone. A branch is unharmed, unless it was to prepare.
	StaleSchema
	// SchemaChanged means that the version changed while a statement was starting, and that it could not be undone.
	SchemaChanged
	// Conflict is a serialization failure, a local deadlock, a busy turn or a full queue.
	Conflict
	// SnapshotGone means that the shard can no longer build the snapshot.
	SnapshotGone
	// NotPrimary means that this node does not serve the Request's term, or cannot prove that it does.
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

// Ends reports whether a Done with this Failure is the last message on its stream, after a Request that
// said then. A Prepare that succeeds without Joins ends its stream too.
func (f Failure) Ends(then Then) bool {
	switch {
	case f > StaleSchema || then == Release:
		return true
	case then == Commit:
		return f != Behind && f != StaleSchema
	}
	return then == Prepare && f != Behind && f != None
}

// Done ends the answer to a Request.
type Done struct {
	// Rows are the last of the Request's rows. They need no credit.
	Rows    Rows
	Failure Failure
	// Error is the body of an ErrorResponse that explains Failure.
	Error []byte
	// Row is what was fought over: a Conflict's row, lock or place in a full queue or, on success, the most
	// wanted row that the branch had to wait for. A rerun can queue for it first.
	Row Row
	// Hottest is the row with the most Heat among those that the branch has taken, if any has some.
	Hottest Row
	Heat    Heat
	// Clock is the shard's clock, and Schema its schema version, or zero while that is changing.
	Clock  timestamp.Timestamp
	Schema uint64
	// Beat is the latest that the shard has heard.
	Beat timestamp.Beat
	// Stands says that the answer need wait for no beat: it shows no data, tells of a commit or vote that a standby has
	// acknowledged, or is that of the state at the Beat of a Dated Request.
	Stands bool
	// At is the snapshot that the statements saw, under Movable and Latest, and after a miss under Late.
	At timestamp.Timestamp
	// Floor is what the lock rule, or Behind, asks the snapshot to reach, or zero.
	Floor timestamp.Timestamp
	// Holder, unless zero, is the last commit after View.CodeSaw that held one of the Request's locks.
	Holder timestamp.Timestamp
	// HeldAt, unless zero, is a time at which the branch had its statements' weak locks. It follows those tables' earlier lockers.
	// After a trial it follows the row's earlier holders too.
	HeldAt timestamp.Timestamp
	// Unlocked, unless zero, is a time above the snapshot at which a table that the statements read was closed to readers, before they began.
	Unlocked timestamp.Timestamp
	// TableLocks has all those of the backend, without times, after ListsLocks or statements that MayLockTables.
	TableLocks []TableLock
	// Undone has the strong ones that their code has had, and a handler has rolled back.
	Undone []TableLock
	// Commit is the proposal after Prepare, and the commit timestamp after Commit.
	Commit timestamp.Timestamp
	// Completed is how many of a failed Request's statements had ended well. Their rows may have been dropped.
	Completed int
	// Joins says that the branch takes part in the commit: it has an xid, holds a lock, or Drew.
	Joins bool
	// HasXid says that it wrote or locked rows, and Drew that it may have advanced a sequence.
	HasXid, Drew bool
	// Unsettled says that the branch has work for Settle.
	Unsettled bool
	// Missed says that a statement which Pins found no row, and so is not exempt.
	Missed bool
	// Recent says that a statement under Late may have seen a commit later than View.Sure.
	// With a payment's Conflict it says that another has taken the row since the trial.
	Recent bool
	// MetHolder stands in for Floor in a Joint Request. A read, or an insert with no snapshot, may have waited for a commit after its Clock.
	MetHolder bool
	// Skimmed says that some of the Turns were left out.
	Skimmed bool
	// Swept says that a split's deletion has ended, which the Request has waited for or which its snapshot is older than.
	Swept bool
	// Short says that the branch keeps a backend or a session's locks, and that the shard has few left.
	Short bool
	// Queued is how long the oldest demand for a backend has been waiting, among those like this one.
	// Waits for turns and locks do not count: they are no sign of overload.
	Queued time.Duration
	// Stay says how long the Request was with the node, and why.
	Stay trace.Stay
	// Strain says how short of processor time the node is.
	Strain strain.Level
	// ReadBack has those of the Request's that could be read.
	ReadBack Settings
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

// Decision tells a prepared branch its fate. An aborting one may overtake the vote. Nothing but Rollback may follow it.
type Decision struct {
	Committed bool
	At        timestamp.Timestamp
	// Beat is the latest that the gateway has heard.
	Beat timestamp.Beat
}

// Probe looks for a cycle of waits that leads back to Origin.
type Probe struct {
	Origin txid.Attempt
	Age    uint64
	// Round differs for each search, so that none is passed on twice.
	Round uint64
	// Passed says that it has come through some wait other than the one that began the search.
	Passed bool
	// Via, unless zero, is a backend's process id. The node then sends the probe on that branch's stream.
	Via uint32
	// Kept is the tick of the oldest snapshot that the waiters on its way keep, or zero.
	Kept uint64
	// Leader, unless zero, is the last transaction with precedence that the search has left, and Shard is where that waits.
	Leader txid.Key
	Shard  int
}

// Youngest is the Age of an Origin that is in a Leader's way. No other waiter takes its place.
const Youngest = math.MaxUint64

// Through returns p as a waiting transaction passes it on. The youngest in a cycle
// is its victim, so the search goes on as the waiter's own unless that is the older.
func (p Probe) Through(waiter txid.Attempt, age uint64) Probe {
	if !Older(age, waiter.Key, p.Age, p.Origin.Key) {
		if p.Origin, p.Age = waiter, age; p.Leader != (txid.Key{}) {
			p.Age = Youngest
		}
	}
	p.Passed = true
	return p
}

// Older reports whether the transaction with age a and key k is older than that with age b and key l.
func Older(a uint64, k txid.Key, b uint64, l txid.Key) bool {
	if a != b {
		return a < b
	}
	return k.Session < l.Session || k.Session == l.Session && k.Seq < l.Seq
}
