package ddl

import (
	"errors"
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/sluicedb/sluice/internal/catalog"
	"github.com/sluicedb/sluice/internal/gateway/globalkey"
	"github.com/sluicedb/sluice/internal/gateway/txn"
	"github.com/sluicedb/sluice/internal/shardwire"
	"github.com/sluicedb/sluice/internal/sqlerr"
	"github.com/sluicedb/sluice/internal/sqltext/tree"
)

// buildIndex runs CREATE INDEX CONCURRENTLY. Shards build a scaffold, and one transaction then gives it the index's name on all.
func (c *change) buildIndex(s *pg.IndexStmt) error {
	table := c.relation(s.Relation)
	if table == nil {
		return c.buildOnUnknown(s)
	}
	if err := c.checkOwner(table); err != nil {
		return err
	}
	c.setTag("CREATE INDEX")
	// Every instance of an application may send this as it starts, so it does not queue behind other builds.
	if s.IfNotExists {
		if _, taken, err := c.nameIndex(table, s); err != nil {
			return err
		} else if taken {
			return c.skipIndex(s)
		}
	}
	owner, release := c.runner.newOwner()
	defer release()
	if err := c.awaitScaffolds(owner, table.OID); err != nil {
		return err
	}
	for {
		name, taken, err := c.nameIndex(table, s)
		if err != nil {
			return err
		}
		if taken {
			return c.skipIndex(s)
		}
		if err = c.buildAs(name, table, s); err == nil {
			return nil
		}
		// Other DDL may have taken the name meanwhile.
		if e, ok := errors.AsType[*sqlerr.Error](err); !ok || e.Code != "42P07" || s.Idxname != "" && !s.IfNotExists {
			return err
		}
	}
}

// buildOnUnknown gives PostgreSQL's error for a table that the catalog lacks. Should that have just been made, all shards get the index.
func (c *change) buildOnUnknown(s *pg.IndexStmt) error {
	if _, err := c.ask(sql("SELECT")); err != nil { // it checks the schema's version
		return err
	}
	plain := &pg.Node{Node: &pg.Node_IndexStmt{IndexStmt: tree.Clone(s)}}
	plain.GetIndexStmt().Concurrent = false
	return c.runInstead(plain)
}

// runInstead runs ordinary DDL, under the client's id, in place of its concurrent statement.
func (c *change) runInstead(plain *pg.Node) error {
	text, err := tree.Print(plain)
	if err != nil {
		return err
	}
	options := c.concluding()
	options.Role, options.Settings, options.ReadOnly = c.Options.Role, c.Options.Settings, c.Options.ReadOnly
	return c.onBehalf(options, func(own *change) error {
		err := own.apply(single, []shardwire.Statement{sql(text)}, []shardwire.Statement{sql(text)})
		c.messages, c.tag = own.messages, own.tag
		return err
	})
}

// skipIndex answers for an index whose name is taken. Shard 0 is not asked, since it would build the index if that had been dropped by then.
func (c *change) skipIndex(s *pg.IndexStmt) error {
	if !s.IfNotExists {
		return sqlerr.New("42P07", `relation "%s" already exists`, s.Idxname)
	}
	c.notify("NOTICE", "42P07", "", `relation "%s" already exists, skipping`, s.Idxname)
	return c.recordOutcome()
}

// buildAs builds on shard 0 first. Its scaffold tells clients, and whoever clears up after a dead gateway, that others may exist.
func (c *change) buildAs(name string, table *catalog.Relation, s *pg.IndexStmt) (err error) {
	scaffold := catalog.Name{Schema: table.Schema, Name: scaffoldName(table.OID)}
	s = tree.Clone(s)
	s.Idxname, s.IfNotExists, s.Concurrent = name, false, false
	plain, err := tree.Print(&pg.Node{Node: &pg.Node_IndexStmt{IndexStmt: s}})
	if err != nil {
		return err
	}
	s.Idxname, s.Concurrent = scaffold.Name, true
	build := c.own()
	if build.SQL, err = tree.Print(&pg.Node{Node: &pg.Node_IndexStmt{IndexStmt: s}}); err != nil {
		return err
	}
	if err = c.do(first, build); err == nil {
		err = c.do(c.others(), build)
	}
	if err == nil && s.Unique && table.Kind == catalog.Distributed && !comparesKey(table, s) {
		err = c.fillKey(table, scaffold, name)
	}
	if err == nil {
		err = c.conclude(func(own *change) error {
			own.logged = c.entryOf(single, privileged("begin_change", string(single), ""), sql(plain))
			return own.publishIndex(scaffold, name, c.filled)
		})
	}
	if err == nil {
		return nil
	}
	c.clearAfter(err, table.OID)
	if errors.Is(err, errUnlike) && nowWord.MatchString(c.SQL) {
		return frozenClock()
	}
	if errors.Is(err, errIncomplete) || errors.Is(err, errUnlike) {
		return txn.Restart("a split or other DDL has come between the shards' builds of the index")
	}
	if e, ok := errors.AsType[*sqlerr.Error](err); ok {
		for _, field := range []*string{&e.Message, &e.Detail, &e.ConstraintName} {
			*field = strings.ReplaceAll(*field, scaffold.Name, name)
		}
	}
	return err
}

var (
	errIncomplete = errors.New("the shards do not all have the index")
	errUnlike     = errors.New("the shards have built different indexes")
)

// publishIndex gives a scaffold its name, if all the shards that there are now have built the same. Filled is as in change.
func (c *change) publishIndex(scaffold catalog.Name, name, filled string) error {
	shards := c.before.Shards
	if err := c.lock(); err != nil {
		return err
	}
	if c.filled = filled; filled != "" {
		key := c.before.TableKeys()[filled]
		if key.GlobalKey == nil || c.before.Shards != shards {
			return errIncomplete
		}
		if err := c.do(c.all(), globalkey.EndFilling(key)); err != nil {
			return err
		}
	}
	definitions, err := c.send(c.all(), privileged("publish_index", scaffold.String(), name))
	if err != nil {
		return err
	}
	switch {
	case slices.ContainsFunc(definitions[0], func(r reply) bool { return r.value() == "" }):
		return errIncomplete
	case !alike(definitions[0]):
		return errUnlike
	}
	return c.apply(single, nil, nil)
}

func comparesKey(table *catalog.Relation, s *pg.IndexStmt) bool {
	return slices.ContainsFunc(s.IndexParams, func(n *pg.Node) bool {
		return n.GetIndexElem().Name == table.KeyColumn().Name && n.GetIndexElem().Collation == nil
	})
}
