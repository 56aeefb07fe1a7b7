// Package txn runs one session's transactions across shards. Package attempt makes the
// decisions; this one gives it links, ticks, time and admission, and holds the rows.
//
// A transaction is a series of attempts with one id and one age. An attempt sends batches
// of statements, reads their results as a Run, and commits. These rules hold:
//
//   - A result ends well only with its Request's Done.
//   - Every error but 08007 means that nothing was committed. If a commit's answer is lost,
//     the home is asked before the caller hears anything.
//   - Retry begins another attempt only after a definite abort, and only if the
//     session's Output agrees to rewind.
//
// Whichever goroutine has an event steps the attempt, under Txn.mu. So a commit goes from shard
// to shard on the links' goroutines. The session's waits in Txn.wait alone, and wakes after every step.
package txn

import (
	"cmp"
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/sluicedb/sluice/internal/gateway/admit"
	"github.com/sluicedb/sluice/internal/gateway/boundary"
	"github.com/sluicedb/sluice/internal/gateway/txn/attempt"
	"github.com/sluicedb/sluice/internal/gateway/txn/intent"
	"github.com/sluicedb/sluice/internal/shardwire"
	"github.com/sluicedb/sluice/internal/timestamp"
	"github.com/sluicedb/sluice/internal/trace"
	"github.com/sluicedb/sluice/internal/txid"
)

// Callers describe their work in package attempt's terms.
type (
	// Options describe a transaction.
	Options = attempt.Options
	// Level is a transaction's isolation.
	Level = attempt.Level
	// Batch is consecutive statements of one transaction.
	Batch = attempt.Batch
	// Statement is one statement for one shard.
	Statement = attempt.Statement
)

// The levels, and the limits.
const (
	RepeatableRead = attempt.RepeatableRead
	ReadCommitted  = attempt.ReadCommitted
	Autocommit     = attempt.Autocommit
	Bare           = attempt.Bare

	DefaultRetryTimeout = attempt.DefaultRetryTimeout
	MaxSavepoints       = attempt.MaxSavepoints
	CleanupSavepoint    = attempt.CleanupSavepoint
)

// Txn is a session's current transaction. Only Interrupt is safe for concurrent use.
// Every error holds a *sqlerr.Error for the client (see sqlerr.From).
type Txn struct {
	manager *Manager
	out     *boundary.Output
	in      *boundary.Input
	wake    chan struct{}
	timer   *time.Timer

	// begun is what each attempt starts with, and options what the next statement runs with.
	begun, options Options
	startedAt      time.Time
	chain          chain
	place          admit.Place
	// These are the records of transactions that open as this one did, or nil.
	habit, unseeing *habit
	// lockers is that of the last statement, if it locks several keys' rows.
	lockers *tangle
	// active has the Runs with results still on shards or unsent.
	active []*Run
	reuse  reuse
	// streamed says that the transaction has had a large result, whether or not that was expected.
	streamed bool
	// resume is set from Idle until Resume.
	resume func()
	// returnPass is set while the attempt may wait for a straggler, whatever it keeps.
	returnPass func()
	// tenure is nil unless the attempt has intents.
	tenure *intent.Tenure
	// copies has the shards of NoteCopyWrite.
	copies map[int]bool

	interrupt atomic.Pointer[error]
	// troubled says that a call of this attempt may have failed.
	troubled atomic.Bool
	*notice

	mu   sync.Mutex
	core attempt.Attempt
	// replayable is as of the session's last step, since only its goroutine may ask the Output.
	replayable bool
	onProbe    func(shardwire.Probe)
	stopWait   context.CancelCauseFunc
	deputy     *Txn
	// path is where the transaction's time has gone, unless it is large. askedAt is when it last asked the oracle.
	path    trace.Path
	large   bool
	askedAt time.Duration
}

// Begin starts a transaction, with no I/O. Admission and the snapshot come with the first Send.
func (t *Txn) Begin(o Options) {
	_ = t.Rollback() // the caller has ended the last one, and dealt with this error
	t.begun, t.options = o, o
	t.habit, t.lockers, t.reuse = nil, nil, reuse{}
	clear(t.copies)
	t.troubled.Store(false)
	t.mu.Lock()
	defer t.unlockOwn()
	t.core.Begin(&o)
	t.resetPath()
}

// Forget frees the last transaction's memory, for a session that has none and will be idle for long. Only Begin or Close may follow.
func (t *Txn) Forget() {
	_ = t.Rollback() // as in Begin
	t.reuse = reuse{}
	t.mu.Lock()
	defer t.unlock()
	t.core.Forget()
	t.path = trace.Path{}
}

// Attempt returns the id of the current or last attempt.
func (t *Txn) Attempt() txid.Attempt { return t.core.ID() }

// HasSnapshot reports whether the attempt has taken a snapshot that later statements may use.
func (t *Txn) HasSnapshot() bool { return t.pinned.Load() != 0 }

// TookSnapshot reports whether a REPEATABLE READ attempt has taken its snapshot, even one that it expects to need no more.
func (t *Txn) TookSnapshot() bool { return t.holds(t.core.TookSnapshot) }

// Undoes reports whether a retry would undo anything that has been sent.
func (t *Txn) Undoes() bool { return t.core.Undoes() }

// Started reports whether a statement has been sent, after which the level cannot change.
func (t *Txn) Started() bool { return t.core.Started() }

// Rename makes the transaction commit under another id. Call it before Commit, and before any Batch that says Commit.
func (t *Txn) Rename(id txid.ID) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.begun.ID, t.options.ID = id, id
	t.core.Rename(id)
}

// Reached reports whether the transaction has a branch on a shard.
func (t *Txn) Reached(shard int) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.core.Reached(shard)
}

// Serializable reports whether the transaction's reads will be certified.
func (t *Txn) Serializable() bool { return t.options.Serializable }

// ReadsCommitted reports whether each statement has a snapshot of its own, or may come to have.
func (t *Txn) ReadsCommitted() bool {
	if t.Started() {
		return t.core.Level() == ReadCommitted
	}
	return t.options.Level == ReadCommitted || t.options.Level == Autocommit && t.options.PrefersReadCommitted
}

// SetMode changes the level and read-only mode. It does nothing once Started.
func (t *Txn) SetMode(level Level, serializable, readOnly bool) {
	if !t.Started() {
		t.options.Level, t.options.Serializable, t.options.ReadOnly = level, serializable, readOnly
	}
}

// SetSnapshot changes Options.Snapshot, before the transaction has Started.
func (t *Txn) SetSnapshot(at timestamp.Timestamp) { t.options.Snapshot = at }

// Snapshot returns the one that a REPEATABLE READ attempt has taken. It shows exactly the commits with timestamps up to it.
func (t *Txn) Snapshot() timestamp.Timestamp {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.core.Pinned()
}

// Horizon returns the timestamp up to which later statements are sure to see all commits, or zero if they will see all so far.
// It is not for a transaction with Options.Snapshot.
func (t *Txn) Horizon() (at timestamp.Timestamp, err error) {
	err = t.start(func() { at = t.core.Horizon() }) // an earlier statement may be about to take the snapshot
	return at, err
}

// SetRole changes the role that later statements run as.
func (t *Txn) SetRole(name string) { t.begun.Role, t.options.Role = name, name }

// SetSettings changes the settings that later statements run with.
func (t *Txn) SetSettings(s shardwire.Settings) { t.options.Settings = s }

// SetRetryTimeout changes Options.RetryTimeout for the rest of the attempt.
func (t *Txn) SetRetryTimeout(d time.Duration) { t.options.RetryTimeout = max(d, 1) }

// SetLockTimeout changes Options.LockTimeout for the rest of the attempt.
func (t *Txn) SetLockTimeout(d time.Duration) { t.options.LockTimeout = d }

// SetPrompt says whether shards report each later statement as it ends, in place of a whole Request's at once.
func (t *Txn) SetPrompt(on bool) {
	t.options.Flags &^= shardwire.Prompt
	if on {
		t.options.Flags |= shardwire.Prompt
	}
}

// Record makes Commit write an outcome row even if no row was written. Call it before the Send of
// any INSERT, UPDATE, DELETE, COPY FROM or DDL, and for sluice.transaction_id().
func (t *Txn) Record() { t.options.Flags |= shardwire.Record }

// BeginWrite says that the next batches prepare a write, although they may only read. Earlier rows then wait as for the write itself.
func (t *Txn) BeginWrite() {
	t.mu.Lock()
	defer t.unlockOwn()
	t.core.BeginWrite()
}

// Precede keeps the transaction from losing a deadlock to, or making way for, any that has not called it.
func (t *Txn) Precede() {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.core.Precede()
}

// Resend makes the commit count for the id so many before the transaction's own too, whose transaction must have been aborted.
func (t *Txn) Resend(ids uint8) { t.options.Resent = ids }

// SeeCommitted follows a lock that the session took outside the transaction. Later
// statements see the commits up to that of its last holder, or the transaction restarts.
func (t *Txn) SeeCommitted(holder timestamp.Timestamp) {
	t.mu.Lock()
	defer t.unlock()
	t.core.SeeCommitted(holder)
}

// LastHolder returns that timestamp, in the transaction that has taken the lock.
func (t *Txn) LastHolder() timestamp.Timestamp {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.core.LastHolder()
}

// Crowded reports whether a shard's last answer said that it has few backends left.
func (t *Txn) Crowded() bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.core.Crowded()
}

// Savepoint sets a savepoint, with no I/O.
func (t *Txn) Savepoint(name string) error {
	return t.do(func() error { return t.core.Savepoint(name) })
}

// ReadOnlySavepoint is Savepoint, with the mode read-only inside it. A branch cannot commit until a statement has followed its release.
func (t *Txn) ReadOnlySavepoint(name string) error {
	return t.do(func() error { return t.core.ReadOnlySavepoint(name) })
}

// Release forgets a savepoint and all later ones.
func (t *Txn) Release(name string) error {
	return t.do(func() error { return t.core.Release(name) })
}

// RollbackTo undoes the work since a savepoint, and the failure if there was one.
func (t *Txn) RollbackTo(name string) error {
	t.endTenure()
	if err := t.do(func() error { return t.core.RollbackTo(name) }); err != nil {
		return err
	}
	if err := attempt.Unrestored(t.result()); err != nil {
		return t.fail(err)
	}
	return nil
}

// UndoFailed frees the locks that were taken since the innermost savepoint, after an error. A slow shard goes on by itself.
// RollbackTo or Rollback must follow.
func (t *Txn) UndoFailed(name string) {
	t.mu.Lock()
	t.configure()
	patience := t.core.UndoFailed(name)
	t.unlockOwn()
	for end := time.Now().Add(patience); time.Now().Before(end) && !t.holds(t.isFree); {
		if progress, _ := t.drain(); !progress { // their rows are discarded
			t.nap(time.Until(end))
		}
	}
}

// do is start for a step that may fail the transaction.
func (t *Txn) do(step func() error) error {
	var refused error
	err := t.start(func() { refused = step() })
	if err = cmp.Or(err, refused); err != nil {
		return t.fail(err)
	}
	return nil
}

// result waits for the end of an operation that has no Run.
func (t *Txn) result() (result error) {
	err := t.await(func() bool {
		result = t.core.Result()
		return !t.core.Busy()
	})
	return cmp.Or(err, result)
}

// Close rolls back and frees the Txn.
func (t *Txn) Close() {
	_ = t.Rollback() // nobody is left to tell
	t.mu.Lock()
	defer t.mu.Unlock()
	t.manager.board.remove(t.notice)
	t.notice = new(notice) // late events must not write on another session's
}

// Manager returns the one that made t.
func (t *Txn) Manager() *Manager { return t.manager }
