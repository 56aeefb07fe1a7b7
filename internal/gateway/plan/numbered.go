package plan

import (
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/sluicedb/sluice/internal/catalog"
	"github.com/sluicedb/sluice/internal/sqltext/tree"
)

// conflictSkips reports whether ON CONFLICT may leave rows out of RETURNING.
func conflictSkips(insert *pg.InsertStmt) bool {
	c := insert.OnConflictClause
	return c != nil && (c.Action != pg.OnConflictAction_ONCONFLICT_UPDATE || c.WhereClause != nil)
}

// triggerSkips reports whether a trigger of r, or of one of its partitions, may do so.
func (a *analysis) triggerSkips(r *catalog.Relation) bool {
	skips := func(r *catalog.Relation) bool {
		return slices.ContainsFunc(r.Triggers, func(t catalog.Trigger) bool { return t.Row && t.Before })
	}
	return skips(r) || r.Partitioned && slices.ContainsFunc(a.catalog.Relations(), func(other *catalog.Relation) bool {
		return other.Parent != 0 && a.root(other) == a.root(r) && skips(other)
	})
}

// numbered returns an INSERT from an input, with the last column of RETURNING that Deal.Numbered describes.
// RETURNING cannot name the source. But PostgreSQL finishes each row before it fetches the
// next, so the source can leave its position in a setting.
func numbered(node *pg.Node) *pg.Node {
	node = tree.Clone(node)
	insert := node.GetInsertStmt()
	source := insert.SelectStmt.GetSelectStmt()
	counted := tree.Select("SELECT *, pg_catalog.row_number() OVER () AS sluice_row")
	counted.FromClause = source.FromClause
	source.FromClause = []*pg.Node{tree.Subquery(counted, source.FromClause[0].GetRangeVar().Relname)}
	source.WhereClause = tree.Expr("pg_catalog.set_config('sluice_deal.row', sluice_row::pg_catalog.text, true) IS NOT NULL")
	insert.ReturningList = append(insert.ReturningList, tree.Target("", tree.Expr("pg_catalog.current_setting('sluice_deal.row')")))
	return node
}
