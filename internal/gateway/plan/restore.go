package plan

import (
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"
	"google.golang.org/protobuf/proto"

	"github.com/sluicedb/sluice/internal/catalog"
	"github.com/sluicedb/sluice/internal/gateway/plan/scope"
	"github.com/sluicedb/sluice/internal/gateway/plan/tree"
	"github.com/sluicedb/sluice/internal/sqlerr"
)

// restoreViews puts back each view whose definition was left alone, so that it runs with its owner's rights.
func (a *analysis) restoreViews(node *pg.Node) (err error) {
	if len(a.views) == 0 {
		return nil
	}
	tree.Walk(node, func(n *pg.Node) bool {
		if sub := n.GetRangeSubselect(); sub != nil {
			for _, v := range a.views {
				if proto.Equal(sub.Subquery, v.Definition) {
					name := tree.Clone(v.Name)
					name.Alias, n.Node = sub.Alias, tree.Table(name).Node
					return false
				}
			}
		}
		if v := n.GetRangeVar(); v != nil {
			r := a.catalog.Relation(a.path, v.Schemaname, v.Relname)
			if r != nil && r.RowSecurity && slices.ContainsFunc(a.views, func(v scope.View) bool { return slices.Contains(v.Relation.Reads, r.OID) }) {
				err = sqlerr.Unsupported("Query the table itself, or confine the statement to one shard key.",
					"a view of %s cannot be taken apart across shards, because the table has row security", r.Name)
			}
		}
		return true
	})
	tree.Walk(node, func(n *pg.Node) bool {
		if s := n.GetSelectStmt(); s != nil {
			a.checkViews(s)
		}
		return true
	})
	return err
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
		if v.Relation == view && scope.ViewBehind(v.Name) < 0 {
			for _, name := range v.UsedColumns() {
				columns = append(columns, catalog.Quote(name))
			}
		}
	}
	slices.Sort(columns)
	return tree.Expr("NOT EXISTS (SELECT " + strings.Join(slices.Compact(columns), ", ") + " FROM " + view.QualifiedName() + " WHERE false)")
}
