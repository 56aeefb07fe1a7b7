package ddl

import (
	"cmp"
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/sluicedb/sluice/internal/catalog"
	"github.com/sluicedb/sluice/internal/catalog/routine"
	"github.com/sluicedb/sluice/internal/shardwire"
	"github.com/sluicedb/sluice/internal/sqltext/tree"
)

// A shard takes DDL to lock and change everything, so that all its statements wait while that commit is in doubt, and
// all its writers count as earlier holders of the locks. DDL on ordinary tables says instead which tables it concerns.

// onTables returns the Access of a statement that locks and changes whole tables, and needs no snapshot.
func onTables(locks shardwire.Tables, mode shardwire.LockMode, writes shardwire.Tables) shardwire.Access {
	return shardwire.Access{Proof: shardwire.Proved, Sight: shardwire.Blind, Mode: mode, Keys: shardwire.Keys{All: true}, Locks: locks, Writes: writes}
}

// claiming returns the client's code with the claims of row locks that PostgreSQL's list of locks does not show.
func (c *change) claiming(u catalog.Usage) shardwire.Statement {
	tables := func(way catalog.Touch) shardwire.Tables { return c.before.Tables(u.Footprint, way) }
	s := c.own()
	s.Access.Uses = u.Footprint.Uses(nil)
	s.Access.Waits |= shardwire.If(u.SetsConstraints, shardwire.Settles)
	s.Access.Seizes, s.Access.Removes, s.Access.Rekeys = tables(catalog.Seizes), tables(catalog.Removes), tables(catalog.Rekeys)
	s.Access.Locks = tables(catalog.Locks)
	c.before.ClaimShedLocks(&s.Access, u.Effects, u.Footprint)
	return s
}

// isKnownByRoot reports whether r is a table that all statements which reach its rows claim under one name: its own, or that of its tree of partitions.
func (c *change) isKnownByRoot(r *catalog.Relation) bool {
	if r.Parent == 0 {
		return r.Partitioned || r.Kind != catalog.View && !r.HasHeirs()
	}
	parent := cmp.Or(c.after.RelationByOID(r.Parent), c.before.RelationByOID(r.Parent))
	return parent != nil && parent.Partitioned
}

// roots returns the names by which shards know a relation, before and after the statement. ATTACH and DETACH change them.
func (c *change) roots(oid uint32) shardwire.Tables {
	return c.before.Roots(oid).With(c.after.Roots(oid))
}

// mayKeepToTables reports whether the statement is of a kind that changes nothing but tables, or only a function or a new type, and calls no user's function.
func (c *change) mayKeepToTables() bool {
	drop := c.Tree.GetDropStmt()
	if c.Tree.GetViewStmt().GetReplace() && c.relation(c.Tree.GetViewStmt().View) != nil {
		return false
	}
	switch c.Tree.Node.(type) {
	case *pg.Node_AlterTableStmt, *pg.Node_IndexStmt, *pg.Node_CreateStmt, *pg.Node_TruncateStmt, *pg.Node_CommentStmt, *pg.Node_ViewStmt,
		*pg.Node_CreateTrigStmt, *pg.Node_CreatePolicyStmt, *pg.Node_AlterPolicyStmt, *pg.Node_CreateSeqStmt, *pg.Node_CreateFunctionStmt,
		*pg.Node_CreateEnumStmt, *pg.Node_CompositeTypeStmt, *pg.Node_CreateDomainStmt:
	case *pg.Node_CreateSchemaStmt:
		if c.Tree.GetCreateSchemaStmt().SchemaElts != nil {
			return false
		}
	case *pg.Node_GrantStmt:
		if grant := c.Tree.GetGrantStmt(); grant.Objtype != pg.ObjectType_OBJECT_TABLE || !grant.IsGrant && grant.Targtype != pg.GrantTargetType_ACL_TARGET_OBJECT {
			return false
		}
	case *pg.Node_RenameStmt:
		if c.relation(c.Tree.GetRenameStmt().Relation) == nil {
			return false
		}
	case *pg.Node_DropStmt:
		kinds := []pg.ObjectType{pg.ObjectType_OBJECT_TABLE, pg.ObjectType_OBJECT_INDEX, pg.ObjectType_OBJECT_TRIGGER, pg.ObjectType_OBJECT_POLICY,
			pg.ObjectType_OBJECT_FUNCTION, pg.ObjectType_OBJECT_PROCEDURE}
		if !slices.Contains(kinds, drop.RemoveType) || drop.Behavior == pg.DropBehavior_DROP_CASCADE {
			return false
		}
	default:
		return false
	}
	// Operators, casts and domains call functions that the text does not name.
	if slices.ContainsFunc(c.before.UserFunctions(), func(f *catalog.Function) bool { return f.Implicit && f.Writes }) {
		return false
	}
	return !tree.Any(c.Tree, func(n *pg.Node) bool {
		if call := n.GetFuncCall(); call != nil {
			schema, name := tree.Name(call.Funcname)
			return slices.ContainsFunc(c.before.Functions(c.Path, schema, name), func(f *catalog.Function) bool { return !f.Builtin() || f.Holds })
		}
		return n.GetAlterTableCmd().GetBehavior() == pg.DropBehavior_DROP_CASCADE
	})
}

// declaration returns what follows a narrow statement, to tell the shards what it has locked and changed.
func (c *change) declaration() []shardwire.Statement {
	if !c.narrow {
		return nil
	}
	declaration := sql("SELECT")
	declaration.Access, c.narrow = c.extent()
	return []shardwire.Statement{declaration}
}

// extent returns the statement's Access, or one that proves nothing and false.
func (c *change) extent() (shardwire.Access, bool) {
	if c.changesOnlyCode() {
		return onTables(shardwire.NoTables, shardwire.Share, shardwire.AllTables.Without(shardwire.Definitions)), true
	} else if c.dropsFunction() {
		return shardwire.Access{}, false
	}
	locks, writes := shardwire.NoTables, shardwire.Definitions
	var concerned []*catalog.Relation
	mode := shardwire.Share
	for _, l := range c.took {
		locks, mode = locks.With(c.roots(l.OID)), max(mode, lockModes[l.Mode])
		concerned = append(concerned, c.before.RelationByOID(l.OID))
	}
	if named := c.relation(cmp.Or(c.Tree.GetAlterTableStmt().GetRelation(), c.Tree.GetRenameStmt().GetRelation())); named != nil {
		concerned = append(concerned, named)
	}
	if grant := c.Tree.GetGrantStmt(); grant != nil && !grant.IsGrant {
		for _, name := range grant.Objects {
			r := c.relation(name.GetRangeVar())
			if r == nil || r.Kind == catalog.Sequence { // a statement does not list the sequences that it draws from
				return shardwire.Access{}, false
			}
			concerned = append(concerned, r)
		}
	}
	if s := c.Tree.GetCreateFunctionStmt(); s != nil && !c.isUnusedFunction(s) || c.takesUsedTypeName() {
		return shardwire.Access{}, false
	}
	for _, r := range c.after.Relations() {
		old := c.before.RelationByOID(r.OID)
		newlyNamed := old == nil || old.Name != r.Name || old.Schema != r.Schema
		if newlyNamed && slices.ContainsFunc(c.before.Relations(), func(other *catalog.Relation) bool { return other.Name == r.Name }) {
			return shardwire.Access{}, false // it may hide that one on some search path
		}
		if old == nil || old.Fingerprint != r.Fingerprint {
			concerned = append(concerned, r)
		}
	}
	for _, r := range c.before.Relations() {
		if c.after.RelationByOID(r.OID) == nil {
			concerned = append(concerned, r)
		}
	}
	for _, r := range concerned {
		if !c.isKnownByRoot(r) && !c.isUnusedView(r) || c.mayRunCode(r) {
			return shardwire.Access{}, false
		}
		writes.Add(c.roots(r.OID))
	}
	return onTables(locks, mode, writes), true
}

// takesUsedTypeName reports whether the statement makes a type that may hide another, or a function, on some search path.
func (c *change) takesUsedTypeName() bool {
	name := c.Tree.GetCompositeTypeStmt().GetTypevar().GetRelname()
	if enum := c.Tree.GetCreateEnumStmt(); enum != nil {
		_, name = tree.Name(enum.TypeName)
	} else if domain := c.Tree.GetCreateDomainStmt(); domain != nil {
		_, name = tree.Name(domain.Domainname)
	}
	path := catalog.Path(append(c.before.SchemasWith(name), "pg_catalog"))
	return name != "" && (c.before.Type(path, "", name) != nil || c.before.Functions(path, "", name) != nil ||
		slices.ContainsFunc(c.before.Types(), func(t *catalog.Type) bool { return t.Name == name }))
}

func (c *change) dropsFunction() bool {
	kind := c.Tree.GetDropStmt().GetRemoveType()
	return kind == pg.ObjectType_OBJECT_FUNCTION || kind == pg.ObjectType_OBJECT_PROCEDURE
}

// changesOnlyCode reports whether the statement has replaced or dropped a function, and changed no plan that calls none.
// No name has come to mean something new, no function may do more than before, and no table has changed with it.
func (c *change) changesOnlyCode() bool {
	if !c.dropsFunction() && !c.Tree.GetCreateFunctionStmt().GetReplace() || len(c.took) > 0 || c.after.ChangesCode(c.before) {
		return false
	}
	return !slices.ContainsFunc(c.after.UserFunctions(), func(f *catalog.Function) bool {
		old := c.before.FunctionByOID(f.OID)
		return old == nil || old.Defaults != f.Defaults || old.Variadic != f.Variadic || f.Implicit && old.Source != f.Source
	}) && !slices.ContainsFunc(c.after.Relations(), func(r *catalog.Relation) bool {
		old := c.before.RelationByOID(r.OID)
		return old == nil || old.Fingerprint != r.Fingerprint
	})
}

// isUnusedView reports whether r is a view that the statement has made, and that no code can come to use.
func (c *change) isUnusedView(r *catalog.Relation) bool {
	return r.Kind == catalog.View && c.before.RelationByOID(r.OID) == nil && !slices.ContainsFunc(c.before.UserFunctions(), func(f *catalog.Function) bool {
		return f.Body() != nil && slices.ContainsFunc(f.Body().Tables, func(t routine.Table) bool { return t.Name.Name == r.Name })
	})
}

// isUnusedFunction reports whether no plan can have taken the name of a new function for something else. Whatever calls a name
// that means nothing is not Proved, and so is concerned by any DDL. But a call with one argument can be written as a field.
func (c *change) isUnusedFunction(s *pg.CreateFunctionStmt) bool {
	_, name := tree.Name(s.Funcname)
	path := catalog.Path(append(c.after.SchemasWith(name), "pg_catalog"))
	made := c.after.Functions(path, "", name)
	return len(made) == 1 && c.before.FunctionByOID(made[0].OID) == nil && !made[0].Builtin() && !made[0].Takes(1) &&
		!slices.ContainsFunc(c.after.Types(), func(t *catalog.Type) bool { return t.Name == name }) && !c.after.ChangesCode(c.before)
}

// mayRunCode reports whether DDL on r may set off a function that changes anything.
func (c *change) mayRunCode(r *catalog.Relation) bool {
	writes := func(oid uint32) bool {
		f := c.after.FunctionByOID(oid)
		return f == nil || f.Writes
	}
	return slices.ContainsFunc(r.Computes, writes) ||
		slices.ContainsFunc(r.Triggers, func(t catalog.Trigger) bool { return t.On&catalog.Truncate != 0 }) ||
		slices.ContainsFunc(r.Columns, func(column catalog.Column) bool {
			return column.Type >= catalog.FirstUserOID && column.Default != "" && c.after.Analyze(column.Default).Writes // a domain's
		})
}
