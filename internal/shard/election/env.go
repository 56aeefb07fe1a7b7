package election

import (
	"time"

	"github.com/sluicedb/sluice/internal/wal"
)

// Env is all that a Member can do to the world. No method may block or call the Member.
type Env interface {
	// Send may lose, delay or repeat the message.
	Send(to int, m Message)
	// Lease sets the time until which this member may answer clients. It takes effect before it returns.
	Lease(until time.Duration)
	// TakeTerm moves the meta nodes' term from `from` to the next, and leads to TookTerm.
	TakeTerm(from uint64)
	// Admit removes the replication slots of the peer's earlier incarnations,
	// makes its own for the term, and leads to Admitted.
	Admit(term uint64, peer ID, join Join)
	// Start begins a task, which leads to Finished. One runs at a time.
	Start(Task)
	// Cancel asks the running task to finish. If gently, a primary first sends its standbys all its log.
	Cancel(gently bool)
}

// TaskKind is something to do with the local PostgreSQL.
type TaskKind byte

// The tasks.
const (
	// Fence leaves PostgreSQL as a standby that receives nothing and has replayed all that it holds.
	Fence TaskKind = iota + 1
	// Found creates the shard's first data directory.
	Found
	// Lead promotes (Promoted), commits the barrier and serves (Serving). It finishes with PostgreSQL stopped.
	Lead
	// Follow streams from the leader, and tells when it has replayed Target (CaughtUp).
	Follow
	// Rejoin gives up the data, and rewinds or copies it from the leader.
	Rejoin
	// Copy takes a new copy from the leader, and keeps the old data until that is complete.
	Copy
	// Fetch lengthens a fenced standby's log to Target, from the member that Leader names. That one does not lead.
	Fetch
)

func (k TaskKind) String() string {
	return [...]string{"waiting", "fencing", "founding", "leading", "following", "rejoining", "copying", "fetching"}[k]
}

// Task is one piece of work on the local PostgreSQL.
type Task struct {
	Kind TaskKind
	Term uint64
	// Position is where the last Fence left PostgreSQL.
	Position wal.Position
	Leader   ID
	// History is the leader's.
	History *wal.History
	Target  wal.LSN
	// Diverged means that the data is sound but lies off the leader's history, so a rewind may do.
	Diverged bool
	// Covered means that both other members hold all that this one has acknowledged. A Rejoin notes that on the disk.
	Covered bool
	// Fork is where that history left the timeline of Position, or zero. Data that has diverged shares it up to there.
	Fork wal.LSN
}

// Event is something that happened to a Member.
type Event interface{ apply(*Member) }

type (
	// Tick says that the time of Wake has come.
	Tick struct{}
	// Connected says that a link to a member has opened.
	Connected struct{ Index int }
	// Unreachable says that the link to a member broke.
	Unreachable struct{ Index int }
	// Gone says that a member's machine refuses connections at its address, as when its process has ended.
	Gone ID
	// TookTerm ends Env.TakeTerm. Record is zero if the meta nodes did not answer.
	TookTerm struct {
		Won    bool
		Record Record
	}
	// Admitted ends Env.Admit. Admission is zero if that failed.
	Admitted struct {
		Term      uint64
		Peer      ID
		Admission Admission
	}
	// Finished ends a task. Position is the result of a Fence.
	Finished struct {
		Position wal.Position
		Failed   bool
		// Stale means that the data is damaged or too far behind, and only a new copy helps.
		Stale bool
		// Renew asks for a new copy too, but the data may be sound and so does not count as lost.
		Renew bool
		// Cleared means that the member has acknowledged nothing, or nothing since a Rejoin that was Covered.
		Cleared bool
		// Unread means that the member must read its files before it leads or follows.
		Unread bool
		// LastCommit is that of State, after a Fence that was Stale.
		LastCommit wal.Position
	}
	// Promoted says that a Lead task's PostgreSQL can take standbys.
	Promoted struct{ History wal.History }
	// Serving says that a Lead task serves clients.
	Serving struct{}
	// CaughtUp says that a Follow task has replayed its Target.
	CaughtUp struct{}
	// DiskFull says whether the disk is nearly full.
	DiskFull bool
	// Yield asks a leader to hand over to a member. It is ignored unless CanYield.
	Yield struct{ To int }
	// StepDown says that a leader is of no use, and that another member would be. It is ignored unless MayStepDown.
	StepDown struct {
		To int
		// Stalled means that its PostgreSQL commits nothing, and may not even stop.
		Stalled bool
	}
	// AcceptLoss is the operator's answer to the Loss in a Status. It counts for that election only, and never for NoData.
	AcceptLoss Loss
	// Leave says that the node is about to stop. A leader resigns, and no new task starts.
	Leave struct{}
)
