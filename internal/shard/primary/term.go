package primary

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/jackc/pgx/v5/pgxpool"

	"github.com/sluicedb/sluice/internal/shard/commit"
	"github.com/sluicedb/sluice/internal/shard/heat"
	"github.com/sluicedb/sluice/internal/shard/outcome"
	"github.com/sluicedb/sluice/internal/shard/pool"
	"github.com/sluicedb/sluice/internal/shard/turns"
	"github.com/sluicedb/sluice/internal/shardwire"
)

const (
	leasePoll = 2 * time.Millisecond
	maxSpare  = 256
)

// term is everything that a primary knows during one term.
type term struct {
	Term
	config *Config
	ctx    context.Context
	end    context.CancelCauseFunc
	token  []byte

	// Commits, resolution and lookups have connections of their own, so clients cannot starve them.
	clients   *pool.Pool
	internal  *pool.Pool // gateways' statements as the superuser
	finishing *pool.Pool // COMMIT PREPARED and ROLLBACK PREPARED
	holding   *pool.Pool
	db        *pgxpool.Pool
	outcomes  *outcome.Store

	calls atomic.Int32

	// maxView is the longest in-progress list that PostgreSQL imports.
	maxView int

	// schema is the schema version, or zero while a commit that changes it is landing.
	schema       atomic.Uint64
	schemaChange sync.Mutex
	roles        string

	mu         sync.Mutex
	ledger     *commit.Ledger
	committing map[*commit.Entry]*branch
	turns      *turns.Table[*branch]
	heat       heat.Counter
	branches   map[*branch]struct{}
	holders    []*holder // oldest first
	bare       int       // statements running outside a transaction block
	lanes      lanes
	durable    uint64
	dozing     bool // the watchdog waits for rouse
	rouse      chan struct{}
	spare      []chan func() // idle goroutines, most recently used last
}

// confirm waits for the lease, and reports false if the term ends first. An
// answer is current only if the lease still holds after it was read.
func (t *term) confirm() bool {
	for !t.Leased() {
		if !t.sleep(leasePoll) {
			return false
		}
	}
	return t.ctx.Err() == nil
}

// awaitReplicated waits for the commits on keys that may have been seen by
// now and could still be lost. It reports false if the term ends first.
func (t *term) awaitReplicated(keys shardwire.Keys) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	now := t.ledger.Arrive()
	for e := t.ledger.Unsure(now, keys); e != nil; e = t.ledger.Unsure(now, keys) {
		if !t.awaitChange(e) {
			return false
		}
	}
	return true
}

// awaitChange releases t.mu until a pending entry changes, and reports false if the term ends first.
func (t *term) awaitChange(e *commit.Entry) bool {
	owner, follower := t.committing[e], &branch{wake: make(chan struct{}, 1)}
	owner.followers = append(owner.followers, follower)
	t.mu.Unlock()
	defer t.mu.Lock()
	select {
	case <-follower.wake:
		return true
	case <-t.ctx.Done():
		return false
	}
}

// sleep reports whether the term is still going after d.
func (t *term) sleep(d time.Duration) bool {
	select {
	case <-time.After(d):
		return true
	case <-t.ctx.Done():
		return false
	}
}

// dropBranches wakes everything that waits, once the term has ended.
func (t *term) dropBranches() {
	t.mu.Lock()
	defer t.mu.Unlock()
	for b := range t.branches {
		b.signal()
	}
	for _, next := range t.spare {
		close(next)
	}
	t.spare = nil
}

// run is the go statement, but reuses a goroutine whose stack has already grown. It needs t.mu.
func (t *term) run(job func()) {
	if n := len(t.spare); n > 0 {
		t.spare[n-1] <- job
		t.spare = t.spare[:n-1]
		return
	}
	go func() {
		for next := make(chan func(), 1); job != nil; job = <-next {
			job()
			t.mu.Lock()
			if len(t.spare) < maxSpare && t.ctx.Err() == nil {
				t.spare = append(t.spare, next)
			} else {
				close(next)
			}
			t.mu.Unlock()
		}
	}()
}

// plannedFor reports whether r's statements fit the schema as it is now.
func (t *term) plannedFor(r *shardwire.Request) bool {
	return r.Schema == 0 || r.Schema == t.schema.Load()
}

// changeSchema runs a commit that raises the schema version. No statement
// passes the version check from before it is visible until the version is read again.
func (t *term) changeSchema(run func()) {
	t.schemaChange.Lock()
	defer t.schemaChange.Unlock()
	t.schema.Store(0)
	run()
	if err := t.readSchema(); err != nil {
		t.end(err)
	}
}

func (t *term) readSchema() error {
	var version uint64
	var roles string
	err := t.db.QueryRow(t.ctx, `
		SELECT version, concat((SELECT array_agg(s::text ORDER BY s::text) FROM pg_db_role_setting s),
		                       (SELECT array_agg((oid, rolname) ORDER BY oid) FROM pg_roles))
		FROM sluice.schema_version`).Scan(&version, &roles)
	if err != nil {
		return err
	}
	// A backend keeps the role, and the defaults, that its name had when it started.
	if roles != t.roles {
		t.roles = roles
		t.clients.Retire()
	}
	t.schema.Store(version)
	return nil
}
