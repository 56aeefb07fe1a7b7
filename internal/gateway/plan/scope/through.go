package scope

import (
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/sluicedb/sluice/internal/catalog"
	"github.com/sluicedb/sluice/internal/sqltext"
	"github.com/sluicedb/sluice/internal/sqltext/tree"
)

// through returns what a write to a view changes, if the view selects from one distributed table and needs nothing but each row. Else it returns nil.
func (b *binder) through(view *catalog.Relation) *catalog.Relation {
	definition, err := sqltext.Parse(view.Definition)
	if err != nil {
		return nil
	}
	node := definition[0].Stmt
	s := node.GetSelectStmt()
	if len(s.FromClause) != 1 || len(s.TargetList) != len(view.Columns) || tree.Any(node, b.needsMoreThanRow) {
		return nil
	}
	plain := tree.Query(s.TargetList, s.FromClause...)
	plain.WhereClause, plain.SortClause = s.WhereClause, s.SortClause
	from := s.FromClause[0].GetRangeVar()
	table := b.catalog.Relation(nil, from.GetSchemaname(), from.GetRelname())
	if table == nil || table.Kind != catalog.Distributed || from.Alias.GetColnames() != nil || !tree.Equal(node, tree.Node(plain), nil) {
		return nil
	}
	shown := make([]int, len(s.TargetList))
	for i, target := range s.TargetList {
		shown[i] = -1
		if fields := tree.Strings(target.GetResTarget().Val.GetColumnRef().GetFields()); len(fields) > 0 {
			shown[i] = table.ColumnIndex(fields[len(fields)-1])
		}
	}
	return b.catalog.Through(view, table, shown)
}

func (b *binder) needsMoreThanRow(n *pg.Node) bool {
	call := n.GetFuncCall()
	if call == nil {
		return n.GetSubLink() != nil
	}
	schema, name := tree.Name(call.Funcname)
	return slices.ContainsFunc(b.catalog.Functions(nil, schema, name), func(f *catalog.Function) bool {
		return f.Reach != catalog.Anywhere || f.Writes || f.Sets != nil
	})
}
