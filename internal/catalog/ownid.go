package catalog

import (
	"slices"

	"github.com/jackc/pgx/v5/pgtype"
	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/sluicedb/sluice/internal/catalog/routine"
	"github.com/sluicedb/sluice/internal/sqltext/tree"
)

// TG_RELID is the id that the trigger's shard has for its table, and calls know only shard 0's. So once ids pass between a trigger
// and its calls, all its variables hold shard 0's. What gives them one, or finds an object by one, is then a call too.

// idSites returns those sites of a trigger, or nil if no ids pass.
func (c *Catalog) idSites(f *Function, at home) map[int]bool {
	if !f.Trigger || at.reach == ShardZero || c.Shards == 1 || f.layout() == nil {
		return nil
	}
	t, layout := typing{c, f.whole, f}, f.layout()
	sites, pass := map[int]bool{}, false
	for i := range layout.Sites {
		site := layout.Sites[i].Expressions()
		u := t.useOfIDs(site, layout.Targets(i))
		_, calls := f.calls[i]
		pass = pass || calls && (u.takes || u.gives || u.lists) || u.handsOn && (u.own || u.takes)
		if u.own && (u.takes || u.gives || u.handsOn) || u.looksUp {
			sites[i] = true
		}
	}
	if !pass || len(sites) == 0 {
		return nil
	}
	return sites
}

// idUse is what a site does with objects' ids.
type idUse struct {
	// own says that it has TG_RELID as a number, and takes that it has another id.
	own, takes bool
	// gives says that a variable gets an id from it, and lists that a record may, from a catalog.
	gives, lists bool
	// handsOn says that it calls a function which takes an id and makes calls.
	handsOn bool
	// looksUp says that it may make regclass or its kin of an id other than TG_RELID.
	looksUp bool
}

func (t typing) useOfIDs(site *routine.Code, targets []routine.Target) (u idUse) {
	for _, target := range targets {
		types := t.targetTypes(target)
		u.gives = u.gives || slices.ContainsFunc(types, t.IsID)
		u.lists = u.lists || slices.Contains(types, pgtype.RecordOID) && slices.ContainsFunc(site.Tables, isSystemTable)
	}
	for _, step := range site.Steps {
		if statement := routine.Statement(step.SQL); statement != nil {
			tree.Walk(statement, func(n *pg.Node) bool { return t.noteIDs(&u, n) })
		}
	}
	for _, g := range t.calledBy(site) {
		takes := func(is func(uint32) bool) bool {
			return slices.ContainsFunc(g.Arguments, func(a Argument) bool { return is(a.Type) })
		}
		u.handsOn = u.handsOn || g.Calls && takes(t.IsID)
		u.looksUp = u.looksUp || u.takes && (g.TakesIDs || takes(t.HoldsObjects))
	}
	return u
}

func (t typing) noteIDs(u *idUse, n *pg.Node) (descend bool) {
	isOwn := func(n *pg.Node) bool {
		return slices.Equal(tree.Strings(n.GetColumnRef().GetFields()), []string{"tg_relid"})
	}
	if _, name := tree.Name(n.GetTypeCast().GetTypeName().GetNames()); slices.Contains(routine.ObjectTypes, name) {
		operand := n.GetTypeCast().Arg
		if isOwnID(operand) {
			return false
		}
		u.looksUp = u.looksUp || t.mayBeID(operand) && (operand.GetColumnRef() != nil || operand.GetAIndirection() != nil || operand.GetCoalesceExpr() != nil)
	}
	u.own = u.own || isOwn(n)
	u.takes = u.takes || n.GetColumnRef() != nil && !isOwn(n) && t.mayBeID(n)
	return true
}

// mayBeID reports whether an expression has a variable or column of the type oid, or a record's field that may be a catalog's.
func (t typing) mayBeID(expr *pg.Node) bool {
	return tree.Any(expr, func(n *pg.Node) bool {
		names := tree.Strings(n.GetColumnRef().GetFields())
		ofCatalog := len(names) == 2 && slices.Contains(t.variable(names[0], 0), pgtype.RecordOID) && slices.ContainsFunc(t.code.Tables, isSystemTable)
		return len(names) > 0 && (ofCatalog || slices.ContainsFunc(t.ref(n, false), t.IsID))
	})
}

// storesListedID reports whether a catalog's column goes straight into a variable of regclass or its kin, which takes it for its own shard's id.
func (t typing) storesListedID(f routine.Flow) bool {
	columns := outputs(f.Source)
	if len(columns) == 1 && columns[0].GetSubLink() != nil {
		columns = outputs(columns[0].GetSubLink().Subselect)
	}
	for i, column := range columns[:min(len(columns), len(f.Targets))] {
		isObject := func(oid uint32) bool { return t.HoldsObjects(oid) && !t.isRow(oid) }
		if column.GetColumnRef() != nil && !isOwnID(column) && slices.ContainsFunc(t.targetTypes(f.Targets[i]), isObject) {
			return tree.Any(f.Source, func(n *pg.Node) bool {
				v := n.GetRangeVar()
				return v != nil && isSystemTable(routine.Table{Name: routine.Name{Schema: v.Schemaname, Name: v.Relname}})
			})
		}
	}
	return false
}
