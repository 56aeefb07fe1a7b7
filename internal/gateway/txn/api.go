// Package txn runs one session's transactions across shards.
package txn

import (
	"time"

	"github.com/sluicedb/sluice/internal/gateway/admit"
	"github.com/sluicedb/sluice/internal/gateway/boundary"
	"github.com/sluicedb/sluice/internal/gateway/shards"
	"github.com/sluicedb/sluice/internal/meta/oracle"
	"github.com/sluicedb/sluice/internal/shardwire"
	"github.com/sluicedb/sluice/internal/txid"
)

// Config is what a gateway's transactions share.
type Config struct {
	Shards *shards.Cluster
	Oracle *oracle.Client
	Budget *boundary.Budget
	Gate   *admit.Gate
}

// Manager is the gateway-wide part. It reports the oldest snapshot to the oracle.
type Manager struct{}

// NewManager returns a Manager.
func NewManager(Config) *Manager { return nil }

// Stat is one row of sluice.stats.
type Stat struct {
	Name  string
	Value int64
}

// Stats returns the gateway's counters.
func (m *Manager) Stats() []Stat { return nil }

// NewTxn returns the Txn for one session, which reuses it for each of its transactions
// and must Close it. out and in are nil for the gateway's own work, which is always replayable.
func (m *Manager) NewTxn(out *boundary.Output, in *boundary.Input) *Txn { return nil }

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
	ID       txid.ID
	Level    Level
	ReadOnly bool
	// Role is empty for the gateway's own work, which runs as the node's superuser and skips admission.
	Role     string
	Settings shardwire.Settings
	// RetryTimeout bounds silent retries, and waits for a primary or the oracle. Zero means 10 s.
	RetryTimeout time.Duration
}

// Txn is a session's current transaction. Only Interrupt is safe for concurrent use.
// Every error holds a *sqlerr.Error for the client (see sqlerr.From).
type Txn struct{}

// Begin starts a transaction, with no I/O. Admission and the snapshot come with the first Send.
func (t *Txn) Begin(Options) {}

// Started reports whether a statement has been sent, after which the level cannot change.
func (t *Txn) Started() bool { return false }

// SetMode changes the level and read-only mode. It does nothing once Started.
func (t *Txn) SetMode(level Level, readOnly bool) {}

// SetSettings changes the settings that later statements run with.
func (t *Txn) SetSettings(shardwire.Settings) {}

// Record makes Commit write an outcome row even if no row was written. Call it before the Send of
// any INSERT, UPDATE, DELETE, COPY FROM or DDL, and for sluice.transaction_id().
func (t *Txn) Record() {}

// Savepoint sets a savepoint, with no I/O.
func (t *Txn) Savepoint(name string) error { return nil }

// Release forgets a savepoint and all later ones.
func (t *Txn) Release(name string) error { return nil }

// RollbackTo undoes the work since a savepoint, and the failure if there was one.
func (t *Txn) RollbackTo(name string) error { return nil }

// Commit ends the transaction. After an error, call Retry or Rollback.
func (t *Txn) Commit() error { return nil }

// Rollback ends the transaction, and does nothing if it has ended. It fails, with 08007,
// only if a Batch that said Commit has or may have committed.
func (t *Txn) Rollback() error { return nil }

// Retry takes any error that a statement or Commit gave. If it returns nil, the attempt is
// rolled back, the Output is rewound, and a new attempt has begun with Begin's Options: the
// caller must run the transaction's input again. Otherwise it returns the error for the
// client, and the transaction is failed, awaiting Rollback or RollbackTo.
func (t *Txn) Retry(cause error) error { return cause }

// Interrupt makes the running or next wait fail with cause, unless the commit is past recall.
// It serves cancel requests and timeouts, from any goroutine.
func (t *Txn) Interrupt(cause error) {}

// ClearInterrupt drops an Interrupt that came too late for its statement.
func (t *Txn) ClearInterrupt() {}

// Close rolls back and frees the Txn.
func (t *Txn) Close() {}

// ErrStaleSchema says that the SQL statement being read, and later ones in its Batch, had no
// effect and gave no rows. The transaction is unharmed: close the Run, refresh the catalog,
// plan them again and Send.
var ErrStaleSchema = shards.ErrStaleSchema

// Restart returns an error that Retry replays if it can, and else reports as 40001.
func Restart(reason string) error { return nil }

// IsRestart reports whether err is such an error.
func IsRestart(err error) bool { return false }

// Statement is one statement for one shard.
type Statement struct {
	shardwire.Statement
	Shard int
	// Joined marks a further part of the same SQL statement as the Statement before it, or,
	// for a Batch's first, as the previous Batch's last. All parts see one snapshot.
	Joined bool
	// Blind marks a statement whose result depends on no snapshot: INSERT of plain VALUES,
	// COPY FROM, DDL, Describe, a final step over gathered rows. It saves coordination.
	Blind bool
}

// Batch is consecutive statements of one transaction. They go out together as far as the
// level allows, in one Request for each shard.
type Batch struct {
	// Statements, and what they point to, must not change until the Run is closed.
	Statements []Statement
	// Schema is the catalog version that they were planned for. Zero skips the check.
	Schema uint64
	// Flags may hold shardwire.Bulk, Deferrable and ChangesSchema.
	Flags shardwire.Flags
	// More says that the last SQL statement goes on in another Batch, with Joined.
	More bool
	// Pauses says that the results may stay open while other batches run, as a cursor's do.
	Pauses bool
	// Commit says that Txn.Commit comes next if all statements succeed. Where one shard
	// decides, the commit then travels with them. The caller still calls Txn.Commit.
	Commit bool
}

// Send starts a batch. The caller must Close the Run.
func (t *Txn) Send(Batch) (*Run, error) { return nil, nil }

// Run gives the results of a Batch, by index into its Statements. Read the SQL statements in
// order, and the parts of one in any order; what is passed over is buffered.
// After an error every call returns that error, and the transaction is failed.
type Run struct{}

// Next returns one or more whole messages of statement i (see shardwire.Rows), never its
// CommandComplete, or nil and no error once it has ended well. The bytes are valid until the
// next call of Next for the same i or for a later SQL statement, or Close.
func (r *Run) Next(i int) ([]byte, error) { return nil, nil }

// Tag returns the whole CommandComplete or EmptyQueryResponse message of a statement that
// has ended, or nil for a Describe. It is valid until Close.
func (r *Run) Tag(i int) []byte { return nil }

// Ready waits for one of the statements from..to-1, all parts of one SQL statement, for which
// Next will not wait. It returns -1 once Next has returned nil for all of them.
func (r *Run) Ready(from, to int) (int, error) { return -1, nil }

// CopyData sends input to statement i, which has CopiesIn, waiting for credit. It copies data.
func (r *Run) CopyData(i int, data []byte) error { return nil }

// CopyEnd ends that input. Next then gives the result.
func (r *Run) CopyEnd(i int) error { return nil }

// Buffer fetches all results now, so that they stay readable after Commit (WITH HOLD).
func (r *Run) Buffer() error { return nil }

// Close discards what is unread. Statements that may write run to their end first, and their
// error is returned. It may be called again, and after the transaction has ended.
func (r *Run) Close() error { return nil }
