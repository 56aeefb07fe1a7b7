package ddl

import (
	"cmp"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/sluicedb/sluice/internal/catalog"
	"github.com/sluicedb/sluice/internal/gateway/txn/attempt"
	"github.com/sluicedb/sluice/internal/shardwire"
	"github.com/sluicedb/sluice/internal/sqlerr"
)

// PostgreSQL's numbers for the mode that readers take, and for the weakest that keeps writers out.
const accessShareMode, shareMode, accessExclusive = 1, 5, 8

const setTimeout = "SET LOCAL lock_timeout = %d"

func (c *change) lockTables(s *pg.LockStmt) error {
	if err := c.takeLocks(s); err != nil {
		return err
	}
	return c.announceLock(s)
}

func (c *change) takeLocks(s *pg.LockStmt) error {
	if c.Alone {
		return sqlerr.New("25P01", "LOCK TABLE can only be used in transaction blocks")
	}
	if s.Mode >= shareMode {
		c.Txn.Precede()
	}
	switch timeout := c.Options.LockTimeout; {
	case s.Mode != accessExclusive && c.onlyPlain(s.Relations): // otherwise every shard must learn of the commit
		return c.runOn(first)
	case s.Nowait || s.Mode < shareMode || c.before.Shards == 1 || timeout > 0 && timeout <= lockPatience:
		return c.runOn(c.all())
	}
	return c.lockPolitely()
}

// lockAccess returns the Access of LOCK TABLE.
func (c *change) lockAccess(s *pg.LockStmt) shardwire.Access {
	access, locked := onTables("", shardwire.LockMode(s.Mode), ""), c.lockedBy(s)
	access.Code = shardwire.NoCode
	access.Care |= shardwire.Traceless
	tables := c.before.Tables(locked, catalog.Reads)
	switch {
	case c.namesTemporary(s.Relations[0]): // then all are, and have no earlier holders
	case s.Mode == accessShareMode:
		access.Reads, access.Uses = tables, locked.Uses(locked)
	case slices.ContainsFunc(s.Relations, func(name *pg.Node) bool { return c.relation(name.GetRangeVar()) == nil }):
		access.Locks = shardwire.AllTables
	default:
		access.Locks = tables
	}
	return access
}

// lockPolitely waits on one shard at a time, as runFirst does. It calls no function, since that would take a snapshot.
func (c *change) lockPolitely() error {
	const name = "\x00lock" // no client's savepoint can have it
	if err := c.Txn.Savepoint(name); err != nil {
		return err
	}
	brief, usual := sql(fmt.Sprintf(setTimeout, lockPatience.Milliseconds())), sql(fmt.Sprintf(setTimeout, c.Options.LockTimeout.Milliseconds()))
	for busy, polite := 0, (politeness{next: 1}); ; {
		if err := c.runOn([]int{busy}); err != nil {
			return err
		}
		err := c.do(slices.Delete(c.all(), busy, busy+1), brief, c.own(), usual)
		if err == nil {
			return c.Txn.Release(name)
		}
		refusal, ok := errors.AsType[*attempt.ShardError](err)
		if !ok || refusal.Err.Code != "55P03" {
			return err
		}
		if err := c.Txn.RollbackTo(name); err != nil {
			return err
		}
		if busy = refusal.Shard; !polite.allows([]int{busy}) {
			return cmp.Or(c.runOn(c.all()), c.Txn.Release(name))
		}
	}
}

// Lock is a lock that DDL has taken on a table, and that keeps writers out.
type Lock struct {
	OID uint32
	// Mode is as in pg_locks.
	Mode string
}

var capital = regexp.MustCompile(`[A-Z]`)

// SQL returns the statement that takes l, or nothing if LOCK TABLE cannot.
func (l Lock) SQL(cat *catalog.Catalog) string {
	r := cat.RelationByOID(l.OID)
	if r == nil || r.Kind == catalog.View || r.Kind == catalog.Sequence || r.Materialized {
		return ""
	}
	return "LOCK ONLY " + r.QualifiedName() + " IN" + capital.ReplaceAllString(strings.TrimSuffix(l.Mode, "Lock"), " $0") + " MODE"
}
