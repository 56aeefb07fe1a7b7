package plan

import (
	"crypto/sha256"
	"fmt"
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"
	"google.golang.org/protobuf/proto"

	"github.com/sluicedb/sluice/internal/catalog"
	"github.com/sluicedb/sluice/internal/gateway/plan/physical"
	"github.com/sluicedb/sluice/internal/gateway/plan/scope"
	"github.com/sluicedb/sluice/internal/sqlerr"
	"github.com/sluicedb/sluice/internal/sqltext"
	"github.com/sluicedb/sluice/internal/sqltext/tree"
)

// Binding replaces each view with its definition. A step gets the view back if the definition was left alone.
// Otherwise the view is taken apart, and the step must make up for what PostgreSQL would have done for it.

// restoreViews puts back each view that the statement itself names, and whose definition was left alone.
func (a *analysis) restoreViews(node *pg.Node) {
	a.restore(node, func(v scope.View) bool { return scope.ViewBehind(v.Name) < 0 })
}

func (a *analysis) restore(node *pg.Node, wanted func(scope.View) bool) {
	if len(a.views) == 0 {
		return
	}
	tree.Walk(node, func(n *pg.Node) bool {
		sub := n.GetRangeSubselect()
		for _, v := range a.views {
			if sub != nil && proto.Equal(sub.Subquery, v.Definition) && !slices.Contains(a.exposed, v.Relation) && wanted(v) {
				name := tree.Clone(v.Name)
				name.Alias, n.Node = sub.Alias, tree.Table(name).Node
				return false
			}
		}
		return true
	})
}

// takesViewsApart reports whether a statement would name relations that its client named only through views.
func (a *analysis) takesViewsApart(node *pg.Node) bool {
	if len(a.views) == 0 {
		return false
	}
	node = tree.Clone(node)
	a.restoreViews(node)
	return tree.Any(node, a.isBehindView)
}

func (a *analysis) isBehindView(n *pg.Node) bool {
	v := n.GetRangeVar()
	return v != nil && scope.ViewBehind(v) >= 0 && scope.ViewBehind(v) < len(a.views)
}

// printStep is print for a tree of the builder's own, which may hold parts of views.
func (b *builder) printStep(node *pg.Node) (*physical.Step, error) {
	b.restoreViews(node)
	if len(b.views) == 0 {
		return b.step(b.unnameRows(node))
	}
	b.guardConversions(node)
	parts := tree.Any(node, b.isBehindView)
	// Rows that an earlier step has gathered from a view may not have passed its conditions yet.
	if (parts || b.check != "") && slices.ContainsFunc(b.views, func(v scope.View) bool { return v.Relation.Barrier }) {
		fence(node)
	}
	if !parts {
		return b.step(b.unnameRows(node))
	}
	if err := b.checkViewParts(); err != nil {
		return nil, err
	}
	b.restore(node, func(v scope.View) bool { return scope.ViewBehind(v.Name) >= 0 && b.borrow(v.Relation, "SELECT") })
	tree.Walk(node, func(n *pg.Node) bool {
		if s := n.GetSelectStmt(); s != nil {
			b.checkViews(s)
		}
		return true
	})
	var err error
	tree.Walk(node, func(n *pg.Node) bool {
		if err == nil && b.isBehindView(n) {
			err = b.readBehindView(n)
		}
		return err == nil
	})
	if err != nil {
		return nil, err
	}
	return b.step(b.unnameRows(node))
}

// fence keeps PostgreSQL from moving conditions into subqueries, where they would see rows that a security barrier hides.
func fence(node *pg.Node) {
	tree.Walk(node, func(n *pg.Node) bool {
		if s := n.GetRangeSubselect().GetSubquery().GetSelectStmt(); s != nil && !tree.IsLimited(s) {
			s.LimitOffset, s.LimitOption = tree.Int(0), pg.LimitOption_LIMIT_OPTION_COUNT
		}
		return true
	})
}

// checkViewParts is called once a step reads a part of a view. It refuses if the text of some view may now mean something else.
func (b *builder) checkViewParts() error {
	for _, v := range b.views {
		if err := scope.CheckBindings(b.catalog, b.path, v.Relation, v.Definition); err != nil {
			return err
		}
	}
	return b.checkOriginal()
}

// readBehindView makes a step read a view's table. If the caller may not, a function does so with the rights of the view's owner.
func (b *builder) readBehindView(n *pg.Node) error {
	name := n.GetRangeVar()
	r := b.catalog.Relation(nil, name.Schemaname, name.Relname)
	if r == nil || r.Kind == catalog.View {
		return nil
	}
	reader := slices.IndexFunc(b.views, func(v scope.View) bool { return v.Relation.Owner != "" && slices.Contains(v.Relation.Reads, r.OID) })
	if r.RowSecurity && reader >= 0 { // the policies would be those of the view's owner
		return sqlerr.Unsupported("Give the view security_invoker, query the table itself, or confine the statement to one shard key.",
			"a view of %s cannot be taken apart across shards, because the table has row security", r.Name)
	}
	used := make([]bool, len(r.Columns))
	plainly := true
	for _, table := range b.bound.Tables {
		if table.Relation == r && scope.ViewBehind(table.Table) >= 0 {
			plainly = plainly && !table.Locked && table.System == nil && table.Node.GetRangeTableSample() == nil
			for i := range used {
				used[i] = used[i] || table.Fields[i].Column.Used
			}
		}
	}
	switch {
	case reader < 0, b.borrow(r, "SELECT"):
		return nil
	case !plainly:
		return sqlerr.Unsupported("Grant the role SELECT on the table, or name one shard key.", "across shards, a view cannot lock or sample %s for a role that may not read it", r.Name)
	}
	n.Node = b.readAs(b.views[reader].Relation.Owner, name, r, used).Node
	return nil
}

// readAs returns the used columns of a table, through the function that sluice.make_readers keeps for a role.
func (b *builder) readAs(role string, name *pg.RangeVar, r *catalog.Relation, used []bool) *pg.Node {
	var shown, read, types []string
	for i, c := range r.Columns {
		column := sqltext.Quote(c.Name)
		if !used[i] {
			shown = append(shown, "NULL AS "+column)
			continue
		}
		definition := column + " " + c.TypeName
		if c.Collation != "" {
			definition += " COLLATE " + c.Collation
		}
		shown, read, types = append(shown, column), append(read, column), append(types, definition)
	}
	if read == nil {
		read, types = []string{"true"}, []string{"sluice_row boolean"}
	}
	table := r.QualifiedName()
	if !name.Inh {
		table = "ONLY " + table
	}
	query := pg.MakeAConstStrNode("SELECT "+strings.Join(read, ", ")+" FROM "+table, 0)
	b.readsAsOwner = true
	function := fmt.Sprintf("sluice.read_as_%.16x", sha256.Sum256([]byte(role)))
	rows := tree.Select("SELECT "+strings.Join(shown, ", ")+" FROM "+function+"($1::pg_catalog.bytea, $2) AS t ("+strings.Join(types, ", ")+")", b.param(physical.Arg{Source: physical.Token}), query)
	scope.KeepBindings(b.catalog, b.path, tree.Node(rows))
	if name.Alias == nil {
		return tree.Subquery(rows, name.Relname)
	}
	return tree.Subquery(rows, name.Alias.Aliasname, tree.Strings(name.Alias.Colnames)...)
}

// checkViews makes a query that reads parts of views name those too, so that PostgreSQL checks the right to them.
func (a *analysis) checkViews(s *pg.SelectStmt) {
	if tree.IsSetOperation(s) {
		a.checkViews(s.Larg)
		a.checkViews(s.Rarg)
	}
	var checked []int
	tree.WalkAll(s.FromClause, func(n *pg.Node) bool {
		if v := n.GetRangeVar(); v != nil {
			if i := scope.ViewBehind(v); i >= 0 && i < len(a.views) && !slices.Contains(checked, i) {
				checked = append(checked, i)
				s.WhereClause = tree.And(s.WhereClause, a.rightsCheck(a.views[i].Relation))
			}
		}
		return n.GetSelectStmt() == nil
	})
}

// rightsCheck is a true condition that needs the right to each column that the statement uses of a view.
// It covers every mention of the view, since equal subqueries are gathered only once.
func (a *analysis) rightsCheck(view *catalog.Relation) *pg.Node {
	var columns []string
	for _, v := range a.views {
		if v.Relation == view && scope.ViewBehind(v.Name) < 0 && !v.Unused {
			for _, name := range v.UsedColumns() {
				columns = append(columns, sqltext.Quote(name))
			}
		}
	}
	slices.Sort(columns)
	return tree.Expr("NOT EXISTS (SELECT " + strings.Join(slices.Compact(columns), ", ") + " FROM " + view.QualifiedName() + " WHERE false)")
}
