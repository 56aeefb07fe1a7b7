package ddl

import (
	"errors"
	"slices"
	"strconv"
	"time"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/sluicedb/sluice/internal/gateway/txn"
	"github.com/sluicedb/sluice/internal/shardwire"
	"github.com/sluicedb/sluice/internal/sqlerr"
	"github.com/sluicedb/sluice/internal/sqltext/tree"
)

// droppableSQL gives the full name, the OID and the table of an index that DROP INDEX CONCURRENTLY would drop.
const droppableSQL = `SELECT pg_catalog.format('%s.%I', relnamespace::pg_catalog.regnamespace, relname), oid, indrelid
	FROM pg_catalog.pg_class c JOIN pg_catalog.pg_index ON indexrelid = oid
	WHERE oid = pg_catalog.to_regclass($1) AND relkind = 'i' AND NOT relispartition AND pg_catalog.pg_has_role(relowner, 'USAGE')
		AND NOT EXISTS (SELECT FROM pg_catalog.pg_constraint WHERE conindid = c.oid)
		AND NOT EXISTS (SELECT FROM pg_catalog.pg_depend WHERE refclassid = c.tableoid AND refobjid = c.oid AND deptype = 'n'
			OR classid = c.tableoid AND objid = c.oid AND deptype = 'e')`

// dropIndex runs DROP INDEX CONCURRENTLY. One transaction makes the index a scaffold on all shards, and decides the
// statement: until then nothing has changed, and afterwards the reaper finishes whatever this cannot.
func (c *change) dropIndex(s *pg.DropStmt) error {
	if len(s.Objects) > 1 || s.Behavior == pg.DropBehavior_DROP_CASCADE {
		return c.runOn(first) // for PostgreSQL's error
	}
	given := qualified(tree.Strings(s.Objects[0].GetList().GetItems()))
	found, err := c.ask(sql(droppableSQL, given))
	if err != nil {
		return err
	}
	index := found.row()
	if index == nil {
		return c.dropUnknown(s, given)
	}
	oid, err := strconv.ParseUint(index[2], 10, 32)
	if err != nil {
		return err
	}
	name, table := index[0], uint32(oid)
	owner, release := c.runner.newOwner()
	defer release()
	if err := c.awaitScaffolds(owner, table); err != nil {
		return err
	}
	if err := c.dropScaffolds(c.all(), 0, name); err != nil {
		return err
	}
	if err := c.awaitUsers(name); err != nil {
		return err
	}
	err = c.conclude(func(own *change) error { return own.retireIndex(index, scaffoldName(table)) })
	if errors.Is(err, errIncomplete) {
		return txn.Restart("other DDL has changed the index")
	} else if err != nil {
		return err
	}
	c.setTag("DROP INDEX")
	err = c.onBehalf(txn.Options{Level: txn.Bare, RetryTimeout: awayPatience}, func(own *change) error { return own.dropScaffolds(own.all(), table, "") })
	if err != nil {
		c.runner.unswept.Store(true)
		c.notify("WARNING", "01000", "A unique one rejects duplicates until then.", "the index is dropped, and its data goes once no older transaction uses its table")
	} else {
		_ = c.onBehalf(txn.Options{Level: txn.ReadCommitted}, (*change).raiseVersion) // until then gateways only allow for its functions
	}
	c.Txn.ClearInterrupt()
	return nil
}

// dropUnknown answers for a name that is no such index. Should one have just been made, all shards drop it at once.
func (c *change) dropUnknown(s *pg.DropStmt, name string) error {
	partitioned, err := c.ask(sql("SELECT relname FROM pg_catalog.pg_class WHERE oid = pg_catalog.to_regclass($1) AND relkind = 'I'", name))
	if err != nil {
		return err
	}
	if partitioned.value() != "" {
		return sqlerr.Unsupported("Drop it without CONCURRENTLY.", `cannot drop partitioned index "%s" concurrently`, partitioned.value())
	}
	plain := tree.Clone(s)
	plain.Concurrent = false
	return c.runInstead(&pg.Node{Node: &pg.Node_DropStmt{DropStmt: plain}})
}

// awaitUsers waits for the transactions that have the index's table now. Shards will wait for such too, but this wait may still fail.
func (c *change) awaitUsers(index string) error {
	users := map[int]string{}
	for began, shards := time.Now(), c.all(); ; {
		for _, shard := range shards {
			found, err := c.send([]int{shard}, privileged("table_users", index, users[shard]))
			if err != nil {
				return err
			}
			users[shard] = found[0][0].value()
		}
		if shards = slices.DeleteFunc(shards, func(shard int) bool { return users[shard] == "" }); len(shards) == 0 {
			return nil
		}
		if err := c.pause(began); err != nil {
			return err
		}
	}
}

// retireIndex makes a scaffold of an index, if droppableSQL still gives the same row for it.
func (c *change) retireIndex(index []string, scaffold string) error {
	if err := c.lock(); err != nil {
		return err
	}
	if found, err := c.ask(sql(droppableSQL, index[0])); err != nil {
		return err
	} else if !slices.Equal(found.row(), index) {
		return errIncomplete
	}
	retire := []shardwire.Statement{privileged("retire_index", index[0], scaffold)}
	return c.apply(single, retire, retire)
}
