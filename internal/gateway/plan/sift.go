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

// AvoidsStrays reports whether the statement, with all that it sets off, has no DDL and uses no table that can have strays on the shard.
// A child of shard 0 has copies of the plain tables, to which a reference table's foreign keys lead.
func (q *Query) AvoidsStrays(shard int) bool {
	cat := q.spread.source.catalog
	return cat != nil && q.Access.Shares && !slices.ContainsFunc(q.Reached, func(oid uint32) bool {
		r := cat.RelationByOID(oid)
		return r != nil && (r.Kind == catalog.Distributed || r.Kind == catalog.Plain && shard != 0)
	})
}

// sifting is a step's text, and the top 32 bits of the first and last hash whose rows it is to see.
type sifting struct {
	sql         string
	first, last uint32
}

// Sift returns the text of one of q's steps, changed to skip the rows that a split has left outside a shard's Bounds.
// It reports false if the step could meet such rows in some other way. The shard then has it wait until they are deleted.
func (q *Query) Sift(sql string, first, last uint32) (string, bool) {
	s, wanted := q.spread.source, sifting{sql, first, last}
	if access := q.Access; s.catalog == nil || !access.Proved || !access.NoCode || access.Keys.All {
		return "", false
	}
	sifted, known := q.sifted.Load(wanted)
	if !known {
		// A step that has been made to Fit has another text at each run.
		if sifted = s.sift(wanted); s.params < MaxParams/2 {
			q.sifted.Store(wanted, sifted)
		}
	}
	return sifted.(string), sifted != ""
}

func (s source) sift(wanted sifting) string {
	statements, err := sqltext.Parse(wanted.sql)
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
		if !wanted.siftTable(table, "sluice sift "+strconv.Itoa(i)) {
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
func (s sifting) siftTable(table *scope.Source, name string) bool {
	r, write := table.Relation, table.Query.Write
	switch {
	case r == nil:
		return true
	case r == catalog.Sizes || r.RowSecurity || r.Rules || r.Through != nil || r.Kind == catalog.View:
		return false
	case r.Kind != catalog.Distributed:
		// Foreign keys would lead from a changed row to rows of any key.
		insert := write.GetInsertStmt()
		return table != table.Query.Target || insert != nil && insert.OnConflictClause == nil
	case r.ColumnGrants: // the role may not be allowed to read the key
		return false
	case table.System != nil && table != table.Query.Target: // a join hides system columns
		return false
	}
	key := tree.Expr(r.KeyColumn().Base.Hashable("$1"), tree.Ref(table.Name, table.Fields[r.Key].Name))
	owned := tree.Expr("sluice.owns($1, $2, $3)", key, bigint(s.first), bigint(s.last))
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

func bigint(n uint32) *pg.Node {
	return tree.Cast(pg.MakeAConstStrNode(strconv.FormatUint(uint64(n), 10), -1), "pg_catalog", "int8")
}
