package ddl

import (
	"cmp"
	"errors"
	"regexp"
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/sluicedb/sluice/internal/catalog"
	"github.com/sluicedb/sluice/internal/shardkey"
	"github.com/sluicedb/sluice/internal/sqlerr"
)

// check refuses a schema that shards cannot serve, and warns of tables that
// cannot be written until others have been distributed too.
func (c *change) check() error {
	if err := cmp.Or(c.checkDomainDefault(), c.checkOverrides(), c.checkBounds(), c.checkDetached(), c.checkMonitor(), c.checkCommandSettings(), c.checkImport()); err != nil {
		return err
	}
	if err := c.checkFrozenClock(); err != nil {
		return err
	}
	placed := slices.ContainsFunc(c.after.Relations(), c.newlySpread) || c.restoredPendingKey() != nil || c.restoresCode()
	awaited, warned := c.makesAwaited(), map[string]bool{}
	var stopping []catalog.Obstacle
	for _, r := range c.after.Relations() {
		old := c.before.RelationByOID(r.OID)
		if err := errors.Join(c.checkPlacement(old, r), c.checkContents(old, r), c.checkDefaults(old, r)); err != nil {
			return sqlerr.From(err)
		}
		grew := old == nil || len(r.Obstacles()) > len(old.Obstacles())
		for _, o := range r.Obstacles() {
			if inherited(old, r, o) {
				continue
			}
			stops := !o.Passing || grew && !placed && r.Spread() && o.On&catalog.Insert != 0 && !hasObstacle(old, o)
			if stops && (!awaited || old == nil) {
				stopping = append(stopping, o)
			} else if grew && !warned[o.Reason] && !hasObstacle(old, o) {
				warned[o.Reason] = true
				c.notify("WARNING", "01000", o.Hint, "some writes will be refused while %s", o.Reason)
			}
		}
	}
	if stopping != nil {
		return refusalFor(stopping)
	}
	if t := c.after.UnfitDomain; t != nil && c.before.UnfitDomain == nil {
		return sqlerr.Unsupported("Let the check read reference tables only, and change nothing.", "the check of domain %s cannot run on every shard", t.Name)
	}
	if awaited {
		return nil
	}
	return checkImplicit(c.before, c.after)
}

// refusalFor names the first obstacle in its message, and the others in its detail.
func refusalFor(obstacles []catalog.Obstacle) error {
	e := sqlerr.Unsupported(obstacles[0].Hint, "%s", obstacles[0].Reason)
	told := map[string]bool{obstacles[0].Reason: true}
	for _, o := range obstacles {
		if !told[o.Reason] {
			told[o.Reason], e.Detail = true, strings.TrimPrefix(e.Detail+"\nAlso, "+o.Reason+". "+o.Hint, "\n")
		}
	}
	return e
}

// makesAwaited reports whether the statement makes an empty table that code has been missing. That code could
// not run before, so it may as well wait until the table is placed. A dump's next statement places any table.
func (c *change) makesAwaited() bool {
	name := c.Tree.GetCreateStmt().GetRelation()
	if name == nil {
		return false
	}
	r := c.after.Relation(c.Path, name.Schemaname, name.Relname)
	return r != nil && r.Parent == 0 && (c.restoring() || c.before.Awaits(r.Schema, r.Name))
}

var overridesUser = regexp.MustCompile(`(?i)\boverriding\s+user\s+value\b`)

// checkOverrides refuses stored code that asks to have its values ignored. Only shard 0 knows which columns are identities.
func (c *change) checkOverrides() error {
	for _, f := range c.after.UserFunctions() {
		old := slices.ContainsFunc(c.before.Functions(nil, f.Schema, f.Name), func(was *catalog.Function) bool { return was.Source == f.Source && was.Reach == f.Reach })
		if !old && f.Reach == catalog.OneKey && overridesUser.MatchString(f.Source) {
			return sqlerr.Unsupported("Leave the identity column out of the statement.", "function %s cannot use OVERRIDING USER VALUE on a distributed table", f.Name)
		}
	}
	return nil
}

func hasObstacle(r *catalog.Relation, o catalog.Obstacle) bool {
	return r != nil && slices.ContainsFunc(r.Obstacles(), func(p catalog.Obstacle) bool { return p.Reason == o.Reason })
}

// newlySpread reports whether r was a plain table before the statement, and no longer is.
func (c *change) newlySpread(r *catalog.Relation) bool {
	old := c.before.RelationByOID(r.OID)
	return old != nil && !old.Spread() && r.Spread()
}

func (c *change) checkPlacement(old, r *catalog.Relation) error {
	if old != nil && old.Spread() && !placedAlike(old, r) {
		if !c.replaces {
			return sqlerr.Unsupported("First call alter_distributed_table or undistribute_table, in a SELECT of its own.", "cannot drop the shard key of %s", r.Name)
		}
		if err := c.checkReplaced(r); err != nil {
			return err
		}
	}
	for _, oid := range append([]uint32{r.Parent}, r.OtherParents...) {
		parent := c.after.RelationByOID(oid)
		if parent != nil && (parent.Kind != r.Kind || r.Kind == catalog.Distributed && parent.KeyColumn().Name != r.KeyColumn().Name) {
			return sqlerr.Unsupported("Distribute the parent table; its partitions and children follow.",
				"%s must be placed in the same way as its parent %s", r.Name, parent.Name)
		}
	}
	if r.HashesEnum && r.Spread() && (old == nil || !old.Spread() || !old.HashesEnum) {
		return sqlerr.Unsupported("Partition it by a list of the enum's values.", "table %s must stay plain, because each shard would hash its enum to other partitions", r.Name)
	}
	if r.Kind != catalog.Distributed {
		return nil
	}
	switch key := r.KeyColumn(); {
	case key.Base.Family() == shardkey.None:
		return sqlerr.Unsupported("Use an integer, numeric, text, citext, uuid, enum, date, timestamp, boolean or bytea column.",
			"column %s cannot be a shard key, because its type is %s", key.Name, key.TypeName)
	case key.Nondeterministic:
		return sqlerr.Unsupported("Use a deterministic collation.", "column %s cannot be a shard key, because its collation lets different strings be equal", key.Name)
	case key.Generated:
		return sqlerr.Unsupported("Use a column that statements set.", "column %s cannot be a shard key, because it is generated", key.Name)
	case key.Base.Enum:
		was, is := c.before.TypeByOID(key.Base.OID), c.after.TypeByOID(key.Base.OID)
		if was != nil && is != nil && !keepsLabels(was, is) {
			return sqlerr.Unsupported("Add a new value instead.", "cannot rename a value of %s, because it decides where the rows of %s are", is.Name, r.Name)
		}
	}
	return nil
}

// keepsLabels reports whether each of an enum's labels still names the same value. One block can rename a value, and use its label again.
func keepsLabels(was, is *catalog.Type) bool {
	for label, value := range was.Values {
		if is.Values[label] != value {
			return false
		}
	}
	return true
}

// checkContents covers the rows and values that the statement itself computed.
func (c *change) checkContents(old, r *catalog.Relation) error {
	if r.Materialized && old == nil && !c.makesShell {
		if u := c.after.AnalyzeQuery(r); u.Reach > catalog.ShardZero {
			return sqlerr.Unsupported("Use a table, and fill it with INSERT ... SELECT.", "materialized view %s cannot be computed on one shard: it %s", r.Name, u.Why)
		}
	}
	if old == nil {
		return nil
	}
	if c.Tree.GetTruncateStmt() != nil && old.Storage != r.Storage {
		return r.CheckWrite(catalog.Truncate, nil)
	}
	return c.checkFills(old, r)
}

// checkDetached refuses to take a partition from a table to which a foreign key refers that no shard can check.
func (c *change) checkDetached() error {
	for _, old := range c.before.Relations() {
		parent, r := c.after.RelationByOID(old.Parent), c.after.RelationByOID(old.OID)
		detached := r != nil && r.Parent != old.Parent || r == nil && c.notes.Commands != nil
		for ; detached && parent != nil && parent.Kind == catalog.Distributed; parent = c.after.RelationByOID(parent.Parent) {
			if child := c.plainChild(parent); child != nil && parent.Partitioned {
				return sqlerr.Unsupported("Distribute "+child.Name+" first, or drop its foreign key.",
					"cannot detach %s, because no shard can check the foreign key from the plain table %s", old.Name, child.Name)
			}
		}
	}
	return nil
}

// plainChild returns a table that was plain and had a foreign key to parent, which it still has, or nil.
func (c *change) plainChild(parent *catalog.Relation) *catalog.Relation {
	refers := func(r *catalog.Relation) bool {
		return r != nil && slices.ContainsFunc(r.ForeignKeys, func(k catalog.ForeignKey) bool { return k.Parent == parent.OID })
	}
	for _, r := range c.before.Relations() {
		if r.Kind == catalog.Plain && refers(r) && refers(c.after.RelationByOID(r.OID)) {
			return r
		}
	}
	return nil
}

// commands returns the statement's ALTER TABLE subcommands of one kind.
func (c *change) commands(kind pg.AlterTableType) (found []*pg.AlterTableCmd) {
	for _, n := range c.Tree.GetAlterTableStmt().GetCmds() {
		if cmd := n.GetAlterTableCmd(); cmd.GetSubtype() == kind {
			found = append(found, cmd)
		}
	}
	return found
}

// relation finds a relation that the statement names, as it was before, or returns nil.
func (c *change) relation(name *pg.RangeVar) *catalog.Relation {
	return c.before.Relation(c.Path, name.GetSchemaname(), name.GetRelname())
}
