package plan

import (
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"
	"google.golang.org/protobuf/proto"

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
				s.WhereClause = tree.And(s.WhereClause, tree.Expr("NOT EXISTS (SELECT FROM "+a.views[i].Relation.QualifiedName()+" WHERE false)"))
			}
		}
		return n.GetSelectStmt() == nil
	})
}
