package ddl

import (
	"cmp"
	"crypto/rand"
	"encoding/binary"
	"errors"
	"slices"
	"strconv"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/sluicedb/sluice/internal/catalog"
	"github.com/sluicedb/sluice/internal/gateway/txn"
	"github.com/sluicedb/sluice/internal/shardwire"
	"github.com/sluicedb/sluice/internal/sqlerr"
	"github.com/sluicedb/sluice/internal/sqltext/tree"
)

// runBare runs a statement that commits by itself on each shard.
func (c *change) runBare() error {
	var err error
	switch n := c.Tree.Node.(type) {
	case *pg.Node_IndexStmt:
		return c.buildIndex(n.IndexStmt)
	case *pg.Node_DropStmt:
		return c.dropIndex(n.DropStmt)
	case *pg.Node_VacuumStmt:
		if err = c.runOn(c.all()); err == nil && !hasOption(n.VacuumStmt.Options, "full") {
			return c.conclude(func(own *change) error { return own.do(first, sql("SELECT pg_catalog.pg_current_xact_id()")) })
		}
	default:
		err = c.runOn(c.all())
	}
	if err != nil {
		return err
	}
	return c.publish()
}

// aside runs work in a transaction of the gateway's own, which a cancel request does not reach. It gets an id if options have none.
func (c *change) aside(options txn.Options, work func(*change) error) error {
	if options.ID.Session == 0 {
		var session [8]byte
		_, _ = rand.Read(session[:]) // documented never to fail
		options.ID.Issued, options.ID.Session = c.Options.ID.Issued, binary.BigEndian.Uint64(session[:])
	}
	t := c.runner.txns.NewTxn(nil, nil)
	defer t.Close()
	t.Begin(options)
	for {
		err := work(&change{Statement: Statement{Tree: c.Tree, Txn: t, Options: options}, before: c.before, after: c.before, unchecked: true})
		if err == nil {
			err = t.Commit()
		}
		if err == nil {
			return nil
		}
		if err = t.Retry(err); err != nil {
			return err
		}
	}
}

// concludingAttempts is added to the number of the statement's own attempt, so that the two never meet on a shard.
const concludingAttempts = 1 << 20

// conclude commits work under the client's transaction id, which so reads as committed once the statement has succeeded.
func (c *change) conclude(work func(*change) error) error {
	options := txn.Options{ID: c.Options.ID, FirstAttempt: c.Options.FirstAttempt + concludingAttempts, Level: txn.ReadCommitted}
	return c.aside(options, func(own *change) error {
		own.Txn.Record()
		return work(own)
	})
}

// raiseVersion lets gateways learn of a change that was made outside any transaction.
func (c *change) raiseVersion() error { return c.apply(single, nil, nil) }

// publish concludes a statement that cannot be undone.
func (c *change) publish() error {
	if err := c.conclude((*change).raiseVersion); err != nil {
		// This must not look like an error after which nothing was changed.
		return sqlerr.New(sqlerr.CodeUnknown, "the statement ran, but gateways will only learn of it with the next DDL: %v", err)
	}
	return nil
}

// buildIndex builds on shard 0 last, because clients see shard 0's catalogs: an index that is valid there is valid everywhere.
func (c *change) buildIndex(s *pg.IndexStmt) error {
	table := c.relation(s.Relation)
	if table == nil {
		return c.runUnchanged()
	}
	if err := checkUniqueIndex(table, s); err != nil {
		return err
	}
	s = tree.Clone(s)
	name, taken, err := c.nameIndex(table, s)
	if err != nil {
		return err
	}
	if taken {
		return c.runUnchanged()
	}
	s.Idxname = name.Name
	build := c.own()
	if build.SQL, err = tree.Deparse(&pg.Node{Node: &pg.Node_IndexStmt{IndexStmt: s}}); err != nil {
		return err
	}
	// An earlier try may have ended with its gateway, and left the index on some shards.
	drop := sql("DROP INDEX CONCURRENTLY IF EXISTS " + name.String())
	if err = c.do(c.others(), drop); err == nil {
		err = c.do(c.others(), build)
	}
	if err == nil {
		err = c.do(first, build)
	}
	if err == nil {
		err = c.conclude((*change).raiseVersion)
	}
	if err != nil && sqlerr.From(err).Code != sqlerr.CodeUnknown {
		options := txn.Options{Level: txn.Bare, Role: c.Options.Role, Settings: c.Options.Settings}
		_ = c.aside(options, func(own *change) error { return own.do(own.all(), drop) }) // the next try drops what is left
	}
	c.setTag("CREATE INDEX")
	return err
}

// runUnchanged runs a statement on shard 0, for PostgreSQL's own error or for its notice that there is nothing to do.
func (c *change) runUnchanged() error {
	if err := c.runOn(first); err != nil {
		return err
	}
	return c.publish()
}

func checkUniqueIndex(table *catalog.Relation, s *pg.IndexStmt) error {
	if !s.Unique || table.Kind != catalog.Distributed {
		return nil
	}
	key := table.KeyColumn().Name
	if slices.ContainsFunc(s.IndexParams, func(n *pg.Node) bool { return n.GetIndexElem().Name == key && n.GetIndexElem().Collation == nil }) {
		return nil
	}
	return sqlerr.Unsupported("Add "+key+" to the index, or use a reference table.",
		"the index does not compare the shard key %s for equality, so no shard can enforce it", key)
}

// maxIdentifier is the length in bytes to which PostgreSQL cuts names.
const maxIdentifier = 63

// nameIndex returns the index's name, making one up if the statement gives none, and whether shard 0 has that name already.
func (c *change) nameIndex(table *catalog.Relation, s *pg.IndexStmt) (name catalog.Name, taken bool, err error) {
	stem := table.Name
	for _, column := range slices.Concat(s.IndexParams, s.IndexIncludingParams) {
		stem += "_" + cmp.Or(column.GetIndexElem().Name, "expr")
	}
	for suffix, n := "_idx", 1; ; suffix, n = "_idx"+strconv.Itoa(n), n+1 {
		made := strings.ToValidUTF8(stem[:min(len(stem), maxIdentifier-len(suffix))], "") + suffix
		name = catalog.Name{Schema: table.Schema, Name: cmp.Or(s.Idxname, made)}
		found, err := c.ask(sql("SELECT pg_catalog.to_regclass($1)", name.String()))
		if taken = found.value() != ""; err != nil || !taken || s.Idxname != "" {
			return name, taken, err
		}
	}
}

// droppableSQL gives the full name of an index that DROP INDEX CONCURRENTLY would drop.
const droppableSQL = `SELECT pg_catalog.format('%s.%I', relnamespace::pg_catalog.regnamespace, relname) FROM pg_catalog.pg_class c
	WHERE oid = pg_catalog.to_regclass($1) AND relkind = 'i' AND NOT relispartition AND pg_catalog.pg_has_role(relowner, 'USAGE')
		AND NOT EXISTS (SELECT FROM pg_catalog.pg_constraint WHERE conindid = c.oid)`

// dropIndex first marks the index invalid on all shards, and drops it on shard 0 last. So after
// a failure clients see what PostgreSQL would have left, and running the statement again ends the job.
func (c *change) dropIndex(s *pg.DropStmt) error {
	found, err := c.ask(sql(droppableSQL, qualified(tree.Strings(s.Objects[0].GetList().GetItems()))))
	if err != nil {
		return err
	}
	name := found.value()
	if name == "" || len(s.Objects) > 1 || s.Behavior == pg.DropBehavior_DROP_CASCADE {
		// With IF EXISTS this removes what a build that lost its gateway has left on the other shards.
		if err := c.runOn(c.all()); err != nil {
			return err
		}
		return c.publish()
	}
	// From here on something has changed, so the client's id reads as committed and the statement cannot be retried.
	invalidate := []shardwire.Statement{privileged("invalidate_index", name)}
	if err := c.conclude(func(own *change) error { return own.apply(single, invalidate, invalidate) }); err != nil {
		return err
	}
	if err = c.do(c.others(), sql("DROP INDEX CONCURRENTLY IF EXISTS "+name)); err == nil {
		err = c.runOn(first)
	}
	if err == nil {
		err = c.aside(txn.Options{Level: txn.ReadCommitted}, (*change).raiseVersion)
	}
	if _, own := errors.AsType[*sqlerr.Error](err); err != nil && (!own || sqlerr.From(err).Code == sqlerr.CodeRestart) {
		return sqlerr.New("55000", "the index %s is invalid, and may be left on some shards; drop it again: %v", name, err)
	}
	return err
}
