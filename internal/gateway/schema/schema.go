// Package schema keeps a gateway's copy of the committed catalog.
//
// The copy only moves forward. It may lag, which is safe because every request
// names the version that it was planned for and a shard refuses another one.
// A transaction that has run DDL has a catalog of its own; see package ddl.
package schema

import (
	"context"
	"fmt"
	"strconv"
	"sync/atomic"

	"github.com/sluicedb/sluice/internal/catalog"
	"github.com/sluicedb/sluice/internal/gateway/plan/confine"
	"github.com/sluicedb/sluice/internal/pgwire"
	"github.com/sluicedb/sluice/internal/shardwire"
)

// Reader reads some shard's latest state as the node's superuser. *shards.Cluster is one.
type Reader interface {
	ReadAny(ctx context.Context, s shardwire.Statement) (shardwire.Rows, error)
	Read(ctx context.Context, shard int, r shardwire.Request) (shardwire.Rows, uint64, error)
}

const (
	// lockerSQL ends the query for changes. All DDL locks the row of the version, which changes its xmax.
	lockerSQL = `, xmax FROM sluice.schema_version`
	// migratingSQL gives a row if DDL is open.
	migratingSQL = `SELECT pid FROM pg_catalog.pg_lock_status()
		WHERE relation = 'sluice.schema_version'::pg_catalog.regclass AND mode IN ('RowShareLock', 'RowExclusiveLock') LIMIT 1`
)

// Cache holds the newest catalog that the gateway has read. It is safe for concurrent use.
type Cache struct {
	shards  Reader
	current atomic.Pointer[catalog.Catalog]
	// migrating is what the last read found of DDL that has not ended.
	migrating atomic.Bool
	// reading is held during a read. Reads are numbered as they start, so a caller can tell
	// whether one that finished while it waited began after the call.
	reading  chan struct{}
	started  atomic.Uint64
	finished uint64
	// calm is the last xmax under which no DDL was open.
	calm string
	// forLogins, if set, is the Cache whose roles this one reads ahead of.
	forLogins *Cache
}

// New returns a Cache that is empty until the first Refresh.
func New(shards Reader) *Cache { return &Cache{shards: shards, reading: make(chan struct{}, 1)} }

// Current returns the cached catalog, at the cost of one atomic load. It is nil before the first Refresh.
func (c *Cache) Current() *catalog.Catalog { return c.current.Load() }

// Migrating reports whether the last Refresh has seen signs of an open transaction with DDL. It is only a hint.
func (c *Cache) Migrating() bool { return c.migrating.Load() }

// Refresh returns a catalog with all DDL that was committed before the call. It costs one small
// read on one shard, which concurrent callers share. If nothing changed, the pointer stays the same.
func (c *Cache) Refresh(ctx context.Context) (*catalog.Catalog, error) {
	before := c.started.Load()
	select {
	case c.reading <- struct{}{}:
	case <-ctx.Done():
		return nil, context.Cause(ctx)
	}
	defer func() { <-c.reading }()
	if c.finished > before {
		return c.Current(), nil
	}
	number := c.started.Add(1)
	next, err := c.read(ctx)
	if err != nil {
		return nil, err
	}
	c.current.Store(next)
	c.finished = number
	return next, nil
}

func (c *Cache) read(ctx context.Context) (*catalog.Catalog, error) {
	if c.forLogins != nil {
		return c.readRoles(ctx)
	}
	known := c.Current()
	if known == nil {
		known = catalog.New(0, 0, catalog.Contents{Prover: confine.Prover{}})
	}
	// The read waits for DDL whose commit has reached other shards already.
	query := changesSince(known, shardwire.Access{}.OnlyCatalogs())
	query.SQL += lockerSQL
	messages, err := c.shards.ReadAny(ctx, query)
	next, err := apply(known, messages, err)
	if rows, _ := pgwire.Rows(messages); err == nil {
		c.lookForDDL(ctx, string(rows[0][len(rows[0])-1]))
	}
	if err != nil || next == known || next.Revision() > 1 {
		return next, err
	}
	// Until the first DDL each shard describes itself, and one whose setup was repeated has other OIDs than shard 0.
	messages, _, err = c.shards.Read(ctx, 0, shardwire.Request{Statements: []shardwire.Statement{query}})
	return apply(known, messages, err)
}

// lookForDDL reads a shard's locks, unless nobody has locked the version since they last showed no DDL.
func (c *Cache) lookForDDL(ctx context.Context, locker string) {
	if locker != c.calm {
		messages, err := c.shards.ReadAny(ctx, shardwire.Statement{SQL: migratingSQL, Bind: pgwire.TextBind(), Access: waitsForNothing})
		if rows, _ := pgwire.Rows(messages); err == nil && len(rows) == 0 {
			c.calm = locker
		}
	}
	c.migrating.Store(locker != c.calm)
}

func changesSince(known *catalog.Catalog, access shardwire.Access) shardwire.Statement {
	return shardwire.Statement{SQL: catalog.ChangesSQL, Bind: pgwire.TextBind(strconv.FormatUint(known.Revision(), 10)), Access: access}
}

func apply(known *catalog.Catalog, messages shardwire.Rows, err error) (*catalog.Catalog, error) {
	if err != nil {
		return nil, err
	}
	rows, err := pgwire.Rows(messages)
	if err != nil || len(rows) != 1 {
		return nil, fmt.Errorf("read the catalog: %d rows: %w", len(rows), err)
	}
	return known.Apply(rows[0][0], false)
}
