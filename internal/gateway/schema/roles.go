package schema

import (
	"context"
	"errors"
	"fmt"
	"strconv"

	"github.com/sluicedb/sluice/internal/catalog"
	"github.com/sluicedb/sluice/internal/pgwire"
	"github.com/sluicedb/sluice/internal/shardwire"
)

// settledSQL gives a shard's number, and whether no prepared transaction there may have changed who can log in, or how. PostgreSQL
// keeps its locks on the catalogs of roles until the commit. It does not for the right to connect, which shows in the database's row.
const settledSQL = `SELECT sluice.own_shard(), NOT EXISTS (
		SELECT FROM pg_catalog.pg_lock_status() WHERE pid IS NULL AND mode <> 'AccessShareLock' AND relation IN (
			'pg_catalog.pg_authid'::pg_catalog.regclass, 'pg_catalog.pg_auth_members'::pg_catalog.regclass, 'pg_catalog.pg_db_role_setting'::pg_catalog.regclass))
	AND (SELECT xmax::pg_catalog.text = '0' FROM pg_catalog.pg_database WHERE datname = pg_catalog.current_database())`

var (
	errRolesInDoubt = errors.New("a change of roles may be in doubt")
	// waitsForNothing is the Access of a read that passes commits in doubt.
	waitsForNothing = shardwire.Access{Proof: shardwire.Proved, Code: shardwire.NoCode, Care: shardwire.Traceless}
)

// Roles returns a Cache whose Refresh vouches only for the roles, and so need not wait for other DDL that is in doubt.
func (c *Cache) Roles() *Cache {
	roles := New(c.shards)
	roles.forLogins = c
	return roles
}

// readRoles relies on DDL being prepared on every other shard before its home commits it. So a shard that has
// no change of roles prepared has, from then on, all that were acknowledged before.
func (c *Cache) readRoles(ctx context.Context) (*catalog.Catalog, error) {
	messages, err := c.shards.ReadAny(ctx, shardwire.Statement{SQL: settledSQL, Bind: pgwire.TextBind(), Access: waitsForNothing})
	if err != nil {
		return nil, err
	}
	rows, err := pgwire.Rows(messages)
	if err != nil || len(rows) != 1 {
		return nil, fmt.Errorf("look for changes of roles: %d rows: %w", len(rows), err)
	}
	shard, err := strconv.Atoi(string(rows[0][0]))
	if err != nil || string(rows[0][1]) != "t" {
		return nil, errRolesInDoubt
	}
	known := c.forLogins.Current()
	messages, _, err = c.shards.Read(ctx, shard, shardwire.Request{Statements: []shardwire.Statement{changesSince(known, waitsForNothing)}})
	return apply(known, messages, err)
}
