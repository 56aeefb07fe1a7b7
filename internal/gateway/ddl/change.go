package ddl

import (
	"encoding/json"
	"slices"
	"strconv"

	"github.com/sluicedb/sluice/internal/catalog"
	"github.com/sluicedb/sluice/internal/shardwire"
	"github.com/sluicedb/sluice/internal/sqlerr"
)

// change is one statement under way.
type change struct {
	Statement
	runner *Runner
	// before and after are the schema before the statement and as far as it has got.
	before, after *catalog.Catalog
	// locked says that the transaction holds the DDL lock, and unchecked that batches name no schema version.
	locked, unchecked bool
	// aligned says that the statement itself leaves interleaved sequences in step.
	aligned       bool
	messages, tag []byte
}

// kind says what a statement may do between sluice.begin_change and sluice.end_change.
type kind string

const (
	single kind = "statement"
	// block runs code, which may take different paths on different shards.
	block kind = "block"
	// roles has its role's right to create roles.
	roles kind = "roles"
)

// own returns the client's statement.
func (c *change) own() shardwire.Statement {
	s := c.Statement.Statement
	return shardwire.Statement{SQL: s.SQL, ParamTypes: s.ParamTypes, Bind: s.Bind, Options: s.Options & shardwire.WithRowDescription}
}

// runOn runs the client's statement, which changes no schema. Shard 0 goes first, so that such statements lock in one order.
func (c *change) runOn(shards []int) error {
	r, err := c.ask(c.own())
	if err != nil {
		return err
	}
	c.messages, c.tag = append(c.messages, r.messages...), r.tag
	return c.do(shards[1:], c.own())
}

// lock takes the cluster's DDL lock, which lasts until the transaction ends, and brings c.before up to date.
func (c *change) lock() error {
	if c.Options.ReadOnly {
		return sqlerr.New("25006", "cannot change the schema in a read-only transaction")
	}
	c.Txn.Record()
	if c.locked || c.before.Private {
		c.locked = true
		return nil
	}
	c.locked = true
	r, err := c.ask(privileged("lock_schema", c.since()))
	if err != nil {
		return err
	}
	c.before, err = c.before.Apply([]byte(r.value()), false)
	c.after = c.before
	return err
}

func (c *change) since() string { return strconv.FormatUint(c.before.Revision(), 10) }

func (c *change) everywhere(k kind) error {
	return c.apply(k, []shardwire.Statement{c.own()}, []shardwire.Statement{c.own()})
}

// apply changes the schema by running some statements on shard 0 and some on the other shards.
// The client gets the reply to the first on shard 0.
func (c *change) apply(k kind, onFirst, onOthers []shardwire.Statement) error {
	if err := c.lock(); err != nil {
		return err
	}
	bracket := func(statements []shardwire.Statement) []shardwire.Statement {
		return slices.Concat([]shardwire.Statement{privileged("begin_change", string(k))}, statements, []shardwire.Statement{privileged("reconcile")})
	}
	replies, err := c.send(first, append(bracket(onFirst), c.describe())...)
	if err != nil {
		return err
	}
	if len(onFirst) > 0 {
		c.messages, c.tag = append(c.messages, replies[1][0].messages...), replies[1][0].tag
	}
	if err := c.learn(replies[len(replies)-1][0]); err != nil {
		return err
	}
	if err := c.check(); err != nil {
		return err
	}
	if err := c.do(c.others(), bracket(onOthers)...); err != nil {
		return err
	}
	if k == block {
		if err := c.compareShards(); err != nil {
			return err
		}
	}
	if err := c.repair(); err != nil {
		return err
	}
	if err := c.learnTypes(); err != nil {
		return err
	}
	return c.do(c.all(), privileged("end_change"))
}

func (c *change) describe() shardwire.Statement {
	return privileged("describe_changes", c.since(), renamed(c.Tree))
}

// learn reads the changes that shard 0 described.
func (c *change) learn(changes reply) error {
	after, err := c.before.Apply([]byte(changes.value()), true)
	if err == nil {
		c.after = after
	}
	return err
}

func (c *change) compareShards() error {
	replies, err := c.send(c.all(), privileged("block_digest"))
	if err != nil {
		return err
	}
	for shard, r := range replies[0] {
		if r.value() != replies[0][0].value() {
			return sqlerr.Unsupported("Let the DDL depend on the system catalogs alone, or run it as plain statements.",
				"the statement gave shard %d another schema than shard 0", shard)
		}
	}
	return nil
}

// learnTypes records the OID that each shard gave to each new type.
func (c *change) learnTypes() error {
	var names []catalog.Name
	for _, t := range c.after.Types() {
		if len(t.OIDs) == 0 {
			names = append(names, catalog.Name{Schema: t.Schema, Name: t.Name})
		}
	}
	if len(names) == 0 {
		return nil
	}
	replies, err := c.send(c.all(), privileged("type_oids", asJSON(names)))
	if err != nil {
		return err
	}
	byType := make([][]uint32, len(names))
	for shard, r := range replies[0] {
		var oids []uint32
		if json.Unmarshal([]byte(r.value()), &oids) != nil || len(oids) != len(names) || slices.Contains(oids, 0) {
			return sqlerr.New(sqlerr.CodeInternal, "shard %d lacks one of the types %v", shard, names)
		}
		for i, oid := range oids {
			byType[i] = append(byType[i], oid)
		}
	}
	r, err := c.ask(privileged("store_type_oids", c.since(), asJSON(byType)))
	if err != nil {
		return err
	}
	return c.learn(r)
}

func asJSON[T []catalog.Name | [][]uint32](value T) string {
	text, _ := json.Marshal(value) // cannot fail for these types
	return string(text)
}
