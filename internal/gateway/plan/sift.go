package plan

import (
	"slices"
	"strconv"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/sluicedb/sluice/internal/catalog"
	"github.com/sluicedb/sluice/internal/gateway/plan/scope"
	"github.com/sluicedb/sluice/internal/shardwire"
	"github.com/sluicedb/sluice/internal/sqltext"
	"github.com/sluicedb/sluice/internal/sqltext/tree"
)

// KeepsKeys reports whether the statement, with its code, uses only rows of the keys by which it is routed. Code that stays on
// one key is proved or declared to. A trigger that changes a key is checked only after the row has met the table's indexes.
func (q *Query) KeepsKeys() bool {
	cat := q.spread.source.catalog
	return cat != nil && !slices.ContainsFunc(q.Reached, func(oid uint32) bool {
		r := cat.RelationByOID(oid)
		return q.Effect != shardwire.Reads && r != nil && r.Kind == catalog.Distributed && cat.TriggersChange(r, r.KeyColumn().Name)
	})
}

// AvoidsDistributed reports whether the statement, with all that it sets off, uses no distributed table and has no DDL.
func (q *Query) AvoidsDistributed() bool {
	cat := q.spread.source.catalog
	return cat != nil && q.Access.Shares && !slices.ContainsFunc(q.Reached, func(oid uint32) bool {
		r := cat.RelationByOID(oid)
		return r != nil && r.Kind == catalog.Distributed
	})
}

// Sift returns the text of one of q's steps, changed to skip the rows that a split has left on the wrong shard.
// It reports false if the step could meet such rows in some other way. The shard then has it wait until they are deleted.
func (q *Query) Sift(sql string) (string, bool) {
	s := q.spread.source
	if access := q.Access; s.catalog == nil || !access.Proved || !access.NoCode || access.Keys.All {
		return "", false
	}
	sifted, known := q.sifted.Load(sql)
	if !known {
		sifted, _ = q.sifted.LoadOrStore(sql, s.sift(sql))
	}
	return sifted.(string), sifted != ""
}

func (s source) sift(sql string) string {
	statements, err := sqltext.Parse(sql)
	if err != nil || len(statements) != 1 {
		return ""
	}
	whole := statements[0].Stmt
	node := whole
	if copyOut := whole.GetCopyStmt(); copyOut != nil {
		if v := copyOut.Relation; v != nil {
			if r := s.catalog.Relation(s.path, v.Schemaname, v.Relname); r == nil || r.Partitioned {
				return "" // PostgreSQL refuses these, and not the query
			}
		}
		node = s.copiedQuery(copyOut)
		copyOut.Query, copyOut.Relation, copyOut.Attlist = node, nil, nil
	}
	if node.GetSelectStmt() == nil && node.GetInsertStmt() == nil && node.GetUpdateStmt() == nil && node.GetDeleteStmt() == nil {
		return ""
	}
	tree.ShareSources(node)
	bound, err := s.bind(node)
	if err != nil || bound.Views != nil {
		return ""
	}
	for i, table := range bound.Tables {
		if !siftTable(table, "sluice sift "+strconv.Itoa(i)) {
			return ""
		}
	}
	sifted, err := tree.Print(whole)
	if err != nil {
		return ""
	}
	return sifted
}

// siftTable adds the condition for one table, if it needs one, and reports whether that is enough.
func siftTable(table *scope.Source, name string) bool {
	r, write := table.Relation, table.Query.Write
	switch {
	case r == nil:
		return true
	case r == catalog.Sizes || r.RowSecurity || r.Rules || r.Through != nil || r.Kind == catalog.View:
		return false
	case r.Kind != catalog.Distributed:
		return table != table.Query.Target // foreign keys would lead from it to rows of any key
	case r.ColumnGrants: // the role may not be allowed to read the key
		return false
	case table.System != nil && table != table.Query.Target: // a join hides system columns
		return false
	}
	key := tree.Ref(table.Name, table.Fields[r.Key].Name)
	if r.KeyColumn().Base.Enum {
		key = tree.Cast(key, "pg_catalog", "text")
	}
	owned := tree.Expr("sluice.owns($1)", key)
	switch {
	case table != table.Query.Target:
		// A join with one empty row can stand wherever the table does, and leaves it its name and columns.
		join := &pg.JoinExpr{Jointype: pg.JoinType_JOIN_INNER, Larg: tree.Detach(table.Node), Rarg: tree.Subquery(tree.Select("SELECT"), name), Quals: owned}
		table.Node.Node = &pg.Node_JoinExpr{JoinExpr: join}
	case write.GetInsertStmt() != nil:
	case !slices.ContainsFunc(table.Fields, func(f scope.Field) bool { return f.Column.Used }):
		return false // the role may have no right to read
	case write.GetUpdateStmt() != nil:
		write.GetUpdateStmt().WhereClause = tree.And(owned, write.GetUpdateStmt().WhereClause)
	case write.GetDeleteStmt() != nil:
		write.GetDeleteStmt().WhereClause = tree.And(owned, write.GetDeleteStmt().WhereClause)
	default:
		return false
	}
	return true
}
