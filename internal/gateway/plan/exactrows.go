package plan

import (
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/sluicedb/sluice/internal/catalog"
	"github.com/sluicedb/sluice/internal/catalog/routine"
	"github.com/sluicedb/sluice/internal/sqlerr"
	"github.com/sluicedb/sluice/internal/sqltext/tree"
)

// ExactRows returns a call's statement with results, which have these columns, that read back as they print.
func ExactRows(cat *catalog.Catalog, sql string, columns []Column) (string, error) {
	node := routine.Statement(sql)
	query := node.GetSelectStmt()
	results := slices.Concat(node.GetInsertStmt().GetReturningList(), node.GetUpdateStmt().GetReturningList(),
		node.GetDeleteStmt().GetReturningList(), node.GetMergeStmt().GetReturningList())
	if query == nil && results == nil {
		return "", sqlerr.Unsupported("Pass it as text.", "across shards, stored code cannot get this procedure's output exactly")
	}
	if query.GetLockingClause() != nil {
		results = query.TargetList
	}
	// A statement that locks or writes keeps its form if it can, and so its plan.
	if results != nil && !slices.ContainsFunc(results, func(n *pg.Node) bool { return tree.IsStar(n.GetResTarget().Val) }) {
		for i, c := range columns {
			target := results[i].GetResTarget()
			target.Val = tree.Expr(cat.Exactly("$1", c.Type), target.Val)
		}
		return tree.Print(node)
	}
	outer := tree.Select("SELECT FROM sluice_exact")
	for i, c := range columns {
		outer.TargetList = append(outer.TargetList, tree.Target("", tree.Expr(cat.Exactly("$1", c.Type), tree.Ref(inputColumn(i)))))
	}
	// A write in WITH must stay at the top.
	with := withClauseOf(node)
	outer.WithClause, *with = *with, nil
	if query != nil {
		outer.FromClause = []*pg.Node{tree.Subquery(query, "sluice_exact", inputColumns(len(columns))...)}
		return tree.Print(tree.Node(outer))
	}
	if outer.WithClause == nil {
		outer.WithClause = new(pg.WithClause)
	}
	write := &pg.CommonTableExpr{Ctename: "sluice_exact", Aliascolnames: tree.Names(inputColumns(len(columns))...), Ctequery: node, Ctematerialized: pg.CTEMaterialize_CTEMaterializeDefault}
	outer.WithClause.Ctes = append(outer.WithClause.Ctes, &pg.Node{Node: &pg.Node_CommonTableExpr{CommonTableExpr: write}})
	return tree.Print(tree.Node(outer))
}

func withClauseOf(statement *pg.Node) **pg.WithClause {
	switch n := statement.Node.(type) {
	case *pg.Node_InsertStmt:
		return &n.InsertStmt.WithClause
	case *pg.Node_UpdateStmt:
		return &n.UpdateStmt.WithClause
	case *pg.Node_DeleteStmt:
		return &n.DeleteStmt.WithClause
	case *pg.Node_MergeStmt:
		return &n.MergeStmt.WithClause
	}
	return &statement.GetSelectStmt().WithClause
}
