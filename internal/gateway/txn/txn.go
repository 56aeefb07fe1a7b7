// Package txn runs one session's transactions across shards: it is the gateway's half of
// package shardwire.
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
// The session's goroutine owns the Txn and does all the work. Links only queue what
// arrives, under Txn.mu, and wake it.
package txn

import (
	"cmp"
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/sluicedb/sluice/internal/gateway/admit"
	"github.com/sluicedb/sluice/internal/gateway/boundary"
	"github.com/sluicedb/sluice/internal/shardwire"
	"github.com/sluicedb/sluice/internal/timestamp"
	"github.com/sluicedb/sluice/internal/txid"
)

// DefaultRetryTimeout is the default of sluice.retry_timeout.
const DefaultRetryTimeout = 10 * time.Second

// Level is a transaction's isolation.
type Level byte

// The levels.
const (
	RepeatableRead Level = iota
	ReadCommitted
	// Autocommit is for a transaction known to be exactly one SQL statement.
	Autocommit
	// Bare runs statements outside any transaction block, such as VACUUM.
	Bare
)

// Options describe a transaction.
type Options struct {
	ID txid.ID
	// FirstAttempt is not zero if earlier transactions had this id, and did not use it up.
	FirstAttempt uint32
	Level        Level
	ReadOnly     bool
	// Role is empty for the gateway's own work, which runs as the node's superuser and skips admission.
	Role     string
	Settings shardwire.Settings
	// RetryTimeout bounds silent retries, and waits for a primary or the oracle. Zero means 10 s.
	RetryTimeout time.Duration
	// LockTimeout and PrefersReadCommitted are the session's. They are not heeded yet.
	LockTimeout          time.Duration
	PrefersReadCommitted bool
}

// Txn is a session's current transaction. Only Interrupt is safe for concurrent use.
// Every error holds a *sqlerr.Error for the client (see sqlerr.From).
type Txn struct {
	manager *Manager
	out     *boundary.Output
	in      *boundary.Input
	wake    chan struct{}
	timer   *time.Timer
	// pinned is the tick of a snapshot that may still reach a shard, or zero.
	pinned    atomic.Uint64
	interrupt atomic.Pointer[error]

	begun    Options
	recorded bool
	// retryUntil is set by the first failure that could be retried.
	retryUntil time.Time
	// turns are those that any attempt has asked for.
	turns []turn
	// restarted says that the client was told to run this transaction again, so the next keeps its age.
	// collided says that contention was the reason.
	restarted, collided bool
	// place is held until the transaction ends, and convoyPlace until its first batch has been answered or has committed.
	place, convoyPlace admit.Place
	rivalry            rivalry
	// resume is set from Idle until Resume.
	resume func()
	attempt

	// mu guards what links touch. The session's goroutine, their only writer, reads id, age and streams without it.
	mu       sync.Mutex
	id       txid.Attempt
	age      uint64
	streams  []*stream
	ending   []*stream // rolled back, and not yet ended by their shards
	probes   probeState
	stopWait context.CancelCauseFunc
}

// attempt is the state that a retry starts afresh.
type attempt struct {
	options   Options
	flags     shardwire.Flags // Deferrable, ChangesSchema and Record, once any batch had them
	startedAt time.Time
	single    bool // the level was Autocommit
	// snapshot is the transaction's or, at READ COMMITTED, the current statement's.
	snapshot timestamp.Timestamp
	// postponed follows a snapshot that is to come after table locks, which were taken with lockSettings.
	postponed    postponement
	lockSettings shardwire.Settings
	// floating is the running call whose shard may still move the snapshot up.
	floating *call
	// readNatively says that the current statement has used a snapshot that no later batch can share.
	readNatively bool
	// spanning says that the current statement is a span.
	spanning bool
	// commitTick was asked for after the client's COMMIT arrived.
	commitTick timestamp.Timestamp
	// carried is the call that took the commit along with its statements.
	carried *call
	wrote   bool
	// gambling says that the first batch went to several shards without taking all its turns first.
	gambling bool
	// home is the branch that should decide the commit, if that matters.
	home *stream
	// contended says that the attempt before this one ended in a conflict or a deadlock.
	contended  bool
	active     []*Run // those with work still on shards or unsent
	savepoints []savepoint
	lastSerial uint64
	// failure is set from an error until RollbackTo or the end.
	failure error
	// doomed says that the branches are gone, so that no savepoint helps.
	doomed bool
}

// Begin starts a transaction, with no I/O. Admission and the snapshot come with the first Send.
func (t *Txn) Begin(o Options) {
	_ = t.Rollback() // the caller has ended the last one, and dealt with this error
	o.RetryTimeout = cmp.Or(o.RetryTimeout, DefaultRetryTimeout)
	t.begun, t.retryUntil, t.turns = o, time.Time{}, t.turns[:0]
	if cap(t.turns) > 16 {
		t.turns = nil
	}
	t.recorded = false
	t.beginAttempt(txid.Attempt{ID: o.ID, N: o.FirstAttempt})
}

// Attempt returns the current or last attempt.
func (t *Txn) Attempt() txid.Attempt { return t.id }

// Recorded reports whether any attempt has asked a shard for an outcome row.
func (t *Txn) Recorded() bool { return t.recorded }

// retries counts the attempts before the current one.
func (t *Txn) retries() uint32 { return t.id.N - t.begun.FirstAttempt }

func (t *Txn) beginAttempt(id txid.Attempt) {
	t.attempt = attempt{options: t.begun, active: t.active[:0]}
	t.mu.Lock()
	defer t.mu.Unlock()
	t.id, t.probes = id, probeState{}
}

// Started reports whether a statement has been sent, after which the level cannot change.
func (t *Txn) Started() bool { return !t.startedAt.IsZero() }

// Reached reports whether the transaction has a branch on a shard.
func (t *Txn) Reached(shard int) bool { return t.branchOn(shard) != nil }

// ReadsCommitted reports whether each statement has a snapshot of its own. For Autocommit that is not known until Started.
func (t *Txn) ReadsCommitted() bool { return t.options.Level == ReadCommitted }

// SetMode changes the level and read-only mode. It does nothing once Started.
func (t *Txn) SetMode(level Level, readOnly bool) {
	if !t.Started() {
		t.options.Level, t.options.ReadOnly = level, readOnly
	}
}

// SetRole changes the name by which later branches log in.
func (t *Txn) SetRole(name string) { t.options.Role = name }

// SetSettings changes the settings that later statements run with.
func (t *Txn) SetSettings(s shardwire.Settings) { t.options.Settings = s }

// SetRetryTimeout changes Options.RetryTimeout for the rest of the attempt.
func (t *Txn) SetRetryTimeout(d time.Duration) { t.options.RetryTimeout = max(d, 1) }

// SetLockTimeout changes Options.LockTimeout for the rest of the attempt.
func (t *Txn) SetLockTimeout(d time.Duration) { t.options.LockTimeout = d }

// SeeCommitted follows a lock that the session took outside the transaction. It is not heeded yet.
func (t *Txn) SeeCommitted() {}

// SetPrompt says whether shards report each later statement as it ends, in place of a whole Request's at once.
func (t *Txn) SetPrompt(on bool) {
	if t.flags &^= shardwire.Prompt; on {
		t.flags |= shardwire.Prompt
	}
}

// Record makes Commit write an outcome row even if no row was written. Call it before the Send of
// any INSERT, UPDATE, DELETE, COPY FROM or DDL, and for sluice.transaction_id().
func (t *Txn) Record() { t.flags |= shardwire.Record }

// Rollback ends the transaction, and does nothing if it has ended. It fails, with 08007,
// only if a Batch that said Commit has or may have committed, and no error has said so yet.
func (t *Txn) Rollback() error {
	if t.leaveGate(); t.doomed {
		return nil
	}
	return t.abandon(errEnded)
}

// Close rolls back and frees the Txn.
func (t *Txn) Close() {
	_ = t.Rollback() // nobody is left to tell
	t.manager.forget(t)
}

// fail marks the transaction as failed and returns the error to report. As in PostgreSQL,
// its locks go at once unless a savepoint may bring it back.
func (t *Txn) fail(cause error) error {
	if !IsRestart(cause) {
		t.leaveGate() // a retry keeps its place
	}
	if len(t.savepoints) > 0 && !IsRestart(cause) {
		t.failure = cmp.Or(t.failure, cause)
		return cause
	}
	return cmp.Or(t.abandon(cause), cause)
}

// abandon rolls the attempt back on all shards, and fails if it has or may have committed.
func (t *Txn) abandon(cause error) error {
	var err error
	if c := t.carried; c != nil {
		err = t.recall(c)
	}
	if !t.doomed {
		t.failure, t.doomed = cause, true
	}
	for len(t.active) > 0 {
		t.active[0].stop(cmp.Or(err, cause))
	}
	for len(t.streams) > 0 {
		t.streams[len(t.streams)-1].rollBack()
	}
	t.pinned.Store(0)
	t.awaitRollbacks()
	return err
}
