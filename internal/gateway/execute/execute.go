// Package execute runs planned statements in a transaction, and yields their results on demand.
//
// It binds keys from parameters, sends consecutive statements to their shards
// together, and combines the shards' rows: concatenated, merged (package operator), or gathered as
// the parameters of a later step. It evaluates no expression itself, and only adds up and compares integers.
//
// Rows stay raw PostgreSQL messages throughout, and none costs an allocation.
// Only gathered rows are kept whole, and many go to disk (collect.go, spilled.go). Clients see shard 0's OIDs alone.
//
// A Run (run.go) cuts statements into batches. Each query is routed (query.go, route.go) or else runs
// its Program, of which each operation is a type (stage.go, dispatch.go). All parts
// leave by one route (send.go), and the shards' answers become one result (parts.go).
//
// An Executor is shared. An Env and its Runs belong to one session's goroutine,
// which also commits, replays, and plans again after txn.ErrStaleSchema.
package execute

import (
	"context"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/singleflight"

	"github.com/sluicedb/sluice/internal/catalog"
	"github.com/sluicedb/sluice/internal/gateway/boundary"
	"github.com/sluicedb/sluice/internal/gateway/calls"
	"github.com/sluicedb/sluice/internal/gateway/plan"
	"github.com/sluicedb/sluice/internal/gateway/shards"
	"github.com/sluicedb/sluice/internal/gateway/txn"
	"github.com/sluicedb/sluice/internal/shardwire"
	"github.com/sluicedb/sluice/internal/sqlerr"
)

// Executor holds what a gateway's sessions share.
type Executor struct {
	cluster *shards.Cluster
	// gathered counts the bytes that all running statements have gathered.
	gathered atomic.Int64
	// version is the shards' server_version_num, once it has been needed.
	version atomic.Int64
	runs    sync.Pool
	// describing has the descriptions under way that sessions share.
	describing singleflight.Group
	// called has the plans of the statements that stored code calls for.
	called plan.Cache
}

// New returns an Executor. A statement that stored code calls for may have maxTokens.
func New(cluster *shards.Cluster, maxTokens int) *Executor {
	return &Executor{cluster: cluster, called: plan.Cache{MaxTokens: maxTokens}}
}

// Env is a session as statements see it. Keep one for the session's life, and update its fields.
type Env struct {
	txn transaction
	// Catalog is the one that the statements were planned with.
	Catalog *catalog.Catalog
	// First, if not nil, is the catalog that a REPEATABLE READ transaction began with, or its own
	// DDL last gave. A statement restarts the transaction if it uses a relation that has changed since.
	First *catalog.Catalog
	// Role and Settings are the session's current ones. Context bounds what is asked of shards outside the transaction.
	Role     string
	Settings shardwire.Settings
	Context  context.Context
	// Patience is how long that may wait for shard 0 to serve, and LockTimeout, unless zero, for a lock.
	Patience, LockTimeout time.Duration
	Host                  Host
	// GatherMemory is how many bytes of a step's rows count as few.
	GatherMemory int64

	// Last is the shard to which statements were last sent, if that was one.
	Last int
	// Sent, unless nil, gets each shard to which statements are sent.
	Sent map[int]bool

	deferring deferrals
	// nesting is txn, for what only the calls of stored code need of it.
	nesting *txn.Txn
	// caller is nil for a client's own statement. Any other lies within depth calls, and has other Settings than sessionSettings.
	caller          *caller
	depth           int
	sessionSettings shardwire.Settings
	// confined is set by Confine.
	confined bool
	// near is one more than the shard last used alone, or zero.
	near int
	// strayedAt is the number of shards at which a moving row of the session last may have met a stray.
	strayedAt *int
}

// NewEnv returns the Env of a session whose transactions run in t.
func NewEnv(t *txn.Txn, role string, host Host) Env {
	return Env{txn: onShards{t}, nesting: t, Role: role, Host: host, strayedAt: new(int)}
}

// anyShard picks a shard for work that any can do: the last one used, where the transaction may already be.
func (e *Env) anyShard() int {
	if e.near == 0 {
		e.near = rand.IntN(e.Catalog.Shards) + 1
	}
	return e.near - 1
}

// Times returns the running statement's times, as shards take them, and if asked the session's values.
func (e *Env) Times(withSession bool) shardwire.Times {
	times := shardwire.Times{Transaction: uint64(e.Host.TransactionTime().UnixMicro()), Statement: uint64(e.Host.StatementTime().UnixMicro())}
	if withSession {
		times.Session = e.Host.Session()
	}
	return times
}

// Host is what only the session knows.
type Host interface {
	// CopyData returns the client's next piece of COPY input, valid until the next call, or io.EOF after the last.
	CopyData() ([]byte, error)
	// KeepNotices buffers a COPY's notices until its end, and KeptNotices returns the next of them, or nil.
	KeepNotices(messages []byte) error
	KeptNotices() ([]byte, error)
	// Notify gives the client notices that belong to no statement's result.
	Notify(messages []byte) error
	// Stage returns an empty queue, which counts toward the gateway's budget of memory and disk until the caller empties it.
	Stage() *boundary.Queue
	// Charge counts memory among the gateway's long messages, or refuses. A negative number gives it back.
	Charge(bytes int64) *sqlerr.Error
	// View returns the rows of one of the gateway's views, as a JSON array of objects. Role, unless empty, stands in for the session's.
	View(name, role string) ([]byte, error)
	// AdvisoryLock takes or releases a session-level lock amid a statement, whose shards env can ask. It may also return a warning.
	AdvisoryLock(env *Env, call *plan.AdvisoryLock, key []int64) (done bool, warning []byte, err error)
	BackendPID() uint32
	Setting(name string) string
	// Session returns shardwire.Times.Session.
	Session() string
	TransactionID() string
	TransactionTime() time.Time
	StatementTime() time.Time
}

// Statement is a plan with its parameters.
type Statement struct {
	// Plan holds a *plan.Query, *plan.Explain or *plan.CopyIn.
	Plan *plan.Plan
	// ParamTypes are the types that the client declared. Zero, or a short list, leaves a type to PostgreSQL.
	ParamTypes []uint32
	// Bind is the body of a Bind message after its two names. Empty means no parameters and text results.
	Bind []byte
	// Unprepared says that the client sent it as text or as the unnamed statement.
	Unprepared bool
	// RowDescription starts the result with one, if it has rows, as the simple protocol does.
	RowDescription bool
	// Pauses says that the result may stay open while other statements run, as a cursor's does.
	Pauses bool
	// Portion is how many of its rows are read at once, or zero if none may be.
	Portion int64
	// firings, for a prelude, are those of the statement that follows.
	firings *calls.Firings
}
