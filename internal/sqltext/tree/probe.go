package tree

import (
	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/sluicedb/sluice/internal/sqltext"
)

// Probe returns a query that has a statement's columns and no rows. PostgreSQL does not even plan the statement for it.
func Probe(sql string) (string, error) {
	query, err := withoutWrites(sql)
	return "SELECT * FROM (SELECT * FROM (" + query + "\n) AS q OFFSET 0) AS q WHERE false", err
}

// withoutWrites returns a statement with a SELECT of what each of its writes returns in that write's place, and no locks.
func withoutWrites(sql string) (string, error) {
	parsed, err := sqltext.Parse(sql)
	if err != nil || len(parsed) != 1 {
		return sql, err
	}
	Walk(parsed[0], func(n *pg.Node) bool {
		var query *pg.SelectStmt
		switch w := n.Node.(type) {
		case *pg.Node_InsertStmt:
			query = returned(w.InsertStmt.ReturningList, w.InsertStmt.Relation, Table(w.InsertStmt.Relation))
			query.WithClause = w.InsertStmt.WithClause
		case *pg.Node_UpdateStmt:
			query = returned(w.UpdateStmt.ReturningList, w.UpdateStmt.Relation, append([]*pg.Node{Table(w.UpdateStmt.Relation)}, w.UpdateStmt.FromClause...)...)
			query.WithClause = w.UpdateStmt.WithClause
		case *pg.Node_DeleteStmt:
			query = returned(w.DeleteStmt.ReturningList, w.DeleteStmt.Relation, append([]*pg.Node{Table(w.DeleteStmt.Relation)}, w.DeleteStmt.UsingClause...)...)
			query.WithClause = w.DeleteStmt.WithClause
		case *pg.Node_MergeStmt:
			query = returned(w.MergeStmt.ReturningList, w.MergeStmt.Relation, w.MergeStmt.SourceRelation, Table(w.MergeStmt.Relation))
			query.WithClause = w.MergeStmt.WithClause
		case *pg.Node_MergeSupportFunc:
			n.Node = Expr("NULL::pg_catalog.text").Node
		}
		if query != nil {
			n.Node = Node(query).Node
		}
		return true
	})
	Each(parsed[0].Stmt, func(q *pg.SelectStmt) { q.LockingClause = nil })
	return Print(parsed[0].Stmt)
}

// returned selects a RETURNING list. The rows that PostgreSQL 18 calls old and new lie a level above, where any other name hides them.
func returned(list []*pg.Node, target *pg.RangeVar, from ...*pg.Node) *pg.SelectStmt {
	query := Query(list, from...)
	namesRow := func(n *pg.Node) bool {
		parts := Strings(n.GetColumnRef().GetFields())
		return len(parts) > 0 && (parts[0] == "old" || parts[0] == "new")
	}
	if !Any(&pg.List{Items: list}, namesRow) {
		return query
	}
	row := func(name string) *pg.Node {
		table := Clone(target)
		table.Alias = &pg.Alias{Aliasname: name}
		return Table(table)
	}
	inner := Subquery(query, "returned")
	inner.GetRangeSubselect().Lateral = true
	return Query([]*pg.Node{Target("", Star("returned"))}, row("old"), row("new"), inner)
}
