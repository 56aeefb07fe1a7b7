package attempt

import (
	"time"

	"github.com/sluicedb/sluice/internal/gateway/txn/debt"
	"github.com/sluicedb/sluice/internal/shardwire"
	"github.com/sluicedb/sluice/internal/timestamp"
)

// Call is one Request and its answer. Its exported fields do not change once it has Finished.
type Call struct {
	// Run is nil for an errand, which has none of a Batch's statements.
	Run *Run
	// First and Last are the indexes of its first and last statement in the Run.
	First, Last int
	// Prefix counts the savepoint statements that come before those.
	Prefix int
	// SentAt is when its Request last left.
	SentAt time.Duration
	// Err is its failure.
	Err error
	// Stored has the rows that were stored with a commit whose answer was lost.
	Stored shardwire.Rows
	// Completed is for the caller to count the statements that the shard has ended, up to Prefix at least.
	Completed int

	request      shardwire.Request
	oneStatement [1]shardwire.Statement
	stream       *Stream
	shard        int
	state        callState
	failure      shardwire.Failure
	// changes and sees sum up the statements. apart says that they must stay off the branch.
	changes, sees, apart bool
	heard                bool
	// trial says that its last statement is an addition which is rolled back. pays, unless nil, makes it a payment under those terms.
	trial bool
	pays  *debt.Terms
	// victim says why a deadlock has had it cancelled.
	victim error
	// missed says that a statement found no row at the snapshot at. While behind, at is where it has to move.
	missed bool
	at     timestamp.Timestamp
	// began says that its statements were the first of their stream.
	began bool
	// metHolder says that it took a lock whose last holder committed after the snapshot or, with none, after it was sent.
	metHolder bool
	// recent is its Done's Recent.
	recent bool
	// savepoints are the branch's once the Prefix has run.
	savepoints []uint64
	// rewinds, unless zero, is the one that it rolls back to.
	rewinds uint64
}

type callState byte

const (
	planned callState = iota
	sent
	// behind has run nothing, and waits for the snapshot to move.
	behind
	finished
)

// Finished reports whether the call has ended, well or not.
func (c *Call) Finished() bool { return c.state == finished }

// Commits reports whether the call prepares or commits its branch.
func (c *Call) Commits() bool { return c.request.Then >= shardwire.Prepare }

// Matters reports whether the transaction needs the call's end even if nobody wants its rows.
func (c *Call) Matters() bool {
	return c.request.Then != shardwire.Release || c.request.View.Mode == shardwire.Movable || c.trial
}

// OnlyReads reports whether the call leaves nothing on its shard.
func (c *Call) OnlyReads() bool { return c.request.Then == shardwire.Release && !c.changes }

// Brief reports whether the call's statements each use one row, named by its key, and run no code.
func (c *Call) Brief() bool {
	for i := range c.request.Statements {
		if a := &c.request.Statements[i].Access; !a.Pointed() || !a.NoCode() {
			return false
		}
	}
	return true
}

// Large reports whether the call was expected to have a large result.
func (c *Call) Large() bool { return c.request.Flags.Has(shardwire.Bulk | shardwire.Large) }

// Port returns where the call's credit and COPY data go.
func (c *Call) Port() Port { return c.stream.port }

// dropped reports whether a call that an operation has left running is of no more use. An errand that changes anything spreads locks.
func (c *Call) dropped() bool {
	if c.Run == nil {
		return c.changes || c.request.Flags.Has(shardwire.Orders)
	}
	return c.Run.dropped
}

func (c *Call) copiesIn() bool { return c.Run.Statements[c.Last].copiesIn() }
