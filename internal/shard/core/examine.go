package core

import (
	"slices"
	"time"

	"github.com/sluicedb/sluice/internal/shard/commit"
	"github.com/sluicedb/sluice/internal/shard/snapshot"
	"github.com/sluicedb/sluice/internal/shardwire"
	"github.com/sluicedb/sluice/internal/wal"
)

// Examination asks whether a Job's statements have taken over a row's lock or a key from a commit that View lacks.
// The ledger goes by what statements may do, and so can only doubt it.
type Examination struct {
	View snapshot.View
	// Since is a position in the WAL from before the Job.
	Since wal.LSN
	// Xid is the transaction's, if that is known. Nests says that the Job may have run subtransactions that have not signed.
	Xid   uint64
	Nests bool
}

// doubts returns what the ledger is to do about possible holders of the locks that b's Job has taken.
func (b *Branch) doubts(ended bool) commit.Doubts {
	r, result := b.Request, &b.Result
	goesOn := b.end < len(r.Statements) || r.Then == shardwire.Keep && !r.Flags.Has(shardwire.Whole|shardwire.Unseeing)
	switch {
	case !ended:
		return commit.Premature
	case result.Failure == nil && b.Job.WantsXid && b.txn.work.Xid == 0: // it has locked no row
		return commit.Cleared
	case goesOn && (result.Failure == nil || b.txn.nests):
		return commit.Costly
	}
	return commit.Cheap
}

// examine follows a Doubt, and reports whether b has to wait for Examined.
func (c *Core) examine(b *Branch) bool {
	view, _, ok := c.Ledger.Snapshot(b.sight.LacksFrom())
	if !ok {
		return false
	}
	b.Examination = &Examination{View: view, Since: b.logged, Xid: b.txn.work.Xid, Nests: slices.ContainsFunc(b.Job.Statements, mayNest)}
	c.Counts.Examinations++
	c.emit(Examine, b)
	return true
}

// signingSpan is for how long all transactions sign, once a statement that mayNest has begun.
const signingSpan = time.Minute

// signs returns a Job's Signs. One that is never examined signs too while others' exception handlers might be blamed for its savepoints.
func (c *Core) signs(b *Branch, job *Job) bool {
	s, t := &b.sight, &b.txn
	examinable := s.Repeatable() || !s.CodeSaw.IsZero()
	if examinable && slices.ContainsFunc(job.Statements, mayNest) {
		c.signUntil = c.now + signingSpan
	}
	// A signature takes a snapshot and an xid, which a branch that has put its snapshot off, or that holds session locks, must do without.
	committed := (s.Mode == shardwire.Latest || s.Mode == shardwire.Given) && !b.Request.Flags.Has(shardwire.Postponed|shardwire.SessionLocks)
	forOthers := committed && c.now < c.signUntil
	return (examinable || forOthers) && (t.nests || t.savepoints > 0) && !t.readOnly
}

// mayNest reports whether s may begin subtransactions, which cannot be told from those that others have ended meanwhile.
func mayNest(s shardwire.Statement) bool {
	a := &s.Access
	flat := a.NoCode() || a.Proved() && a.Care.Has(shardwire.Flat)
	return s.Changes() && (!flat || a.Waits.Has(shardwire.Settles|shardwire.Nests))
}

// examined goes on where a Doubt has stopped: after the Job, or with rows that it wants to send.
func (c *Core) examined(b *Branch, cleared bool) {
	b.Examination = nil
	doubts := commit.Upheld
	if cleared {
		doubts = commit.Cleared
		c.Counts.Cleared++
	}
	if f := c.applyLockRule(b, doubts); b.failure == nil {
		b.failure = f
	}
	if b.state == examining {
		c.judged(b, false)
	}
	c.wake(b)
}

// applyLockRule returns nil if the statements keep the rule, or if that is being examined.
func (c *Core) applyLockRule(b *Branch, doubts commit.Doubts) *Failure {
	verdict := c.Ledger.ApplyLockRule(&b.sight, b.Result.Findings, doubts)
	if verdict == commit.Doubt && !c.examine(b) {
		return c.applyLockRule(b, commit.Upheld)
	}
	if verdict == commit.Conflict {
		return conflict(b.sight.Reason, b.fought())
	}
	return nil
}
