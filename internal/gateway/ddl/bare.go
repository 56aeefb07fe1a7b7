package ddl

import (
	"cmp"
	"crypto/rand"
	"encoding/binary"
	"slices"
	"strconv"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/sluicedb/sluice/internal/catalog"
	"github.com/sluicedb/sluice/internal/gateway/plan/tree"
	"github.com/sluicedb/sluice/internal/gateway/txn"
	"github.com/sluicedb/sluice/internal/sqlerr"
)

// runBare runs a statement that commits by itself on each shard.
func (c *change) runBare() error {
	var err error
	switch n := c.Tree.Node.(type) {
	case *pg.Node_IndexStmt:
		err = c.buildIndex(n.IndexStmt)
	case *pg.Node_DropStmt:
		err = c.dropIndex(n.DropStmt)
	case *pg.Node_VacuumStmt:
		if err = c.runOn(c.all()); !hasOption(n.VacuumStmt.Options, "full") {
			return err
		}
	default:
		err = c.runOn(c.all())
	}
	if err != nil {
		return err
	}
	return c.publish()
}

// aside runs work in transactions of the gateway's own, which a cancel request does not reach.
func (c *change) aside(options txn.Options, work func(*change) error) error {
	var session [8]byte
	_, _ = rand.Read(session[:]) // documented never to fail
	options.ID.Issued, options.ID.Session = c.Options.ID.Issued, binary.BigEndian.Uint64(session[:])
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

// publish raises the schema version, so that gateways learn of the change and older snapshots do not use a new index.
func (c *change) publish() error {
	err := c.aside(txn.Options{Level: txn.ReadCommitted}, func(own *change) error { return own.apply(single, nil, nil) })
	if err != nil {
		// This must not look like an error after which nothing was changed.
		return sqlerr.New(sqlerr.CodeUnknown, "the statement ran, but gateways will only learn of it with the next DDL: %v", err)
	}
	return nil
}

// buildIndex builds on shard 0 last, because clients see shard 0's catalogs: an index that is valid there is valid everywhere.
func (c *change) buildIndex(s *pg.IndexStmt) error {
	table := c.relation(s.Relation)
	if table == nil {
		return c.runOn(first)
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
		return c.runOn(first) // for PostgreSQL's own error, or its notice after IF NOT EXISTS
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
	if err != nil {
		options := txn.Options{Level: txn.Bare, Role: c.Options.Role, Settings: c.Options.Settings}
		_ = c.aside(options, func(own *change) error { return own.do(own.all(), drop) }) // the next try drops what is left
		return err
	}
	c.setTag("CREATE INDEX")
	return nil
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

// dropIndex drops on shard 0 first, for the same reason that buildIndex builds there last.
func (c *change) dropIndex(s *pg.DropStmt) error {
	if err := c.runOn(first); err != nil {
		return err
	}
	s = tree.Clone(s)
	s.MissingOk = true
	text, err := tree.Deparse(&pg.Node{Node: &pg.Node_DropStmt{DropStmt: s}})
	if err != nil {
		return err
	}
	return c.do(c.others(), sql(text))
}
