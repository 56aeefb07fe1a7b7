package callback

import (
	"crypto/rand"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5/pgproto3"
	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/sluicedb/sluice/internal/pgwire"
	"github.com/sluicedb/sluice/internal/shardwire"
	"github.com/sluicedb/sluice/internal/sqltext"
	"github.com/sluicedb/sluice/internal/sqltext/tree"
)

// describing returns the steps that stand in for Describe. PREPARE tells the parameters' types.
// A query that has the same columns, and that PostgreSQL need not even plan, tells theirs.
func describing(s *shardwire.Statement, o order) ([]*step, error) {
	prepare, probe := &step{order: o}, &step{order: o, appendReplies: appendColumns}
	prepare.order.Form, prepare.order.Prepares = counted, rand.Text()
	prepare.order.SQL = "PREPARE " + sqltext.Quote(prepare.order.Prepares) + declared(s.ParamTypes) + " AS " + escapeFormat(s.SQL)
	verb, hasRows := classify(s.SQL)
	if verb != "SELECT" && !slices.Contains(writeVerbs, verb) {
		prepare.order.SQL = "PREPARE " + sqltext.Quote(prepare.order.Prepares) + declared(s.ParamTypes) + " AS SELECT"
	}
	query, err := withoutWrites(s.SQL)
	if err != nil {
		return nil, err
	}
	prepare.appendReplies = func(b []byte, got *outcome) ([]byte, string, error) {
		probe.order.Form, probe.order.Types = shape, typeList(got.Parameters)
		probe.order.SQL = "SELECT * FROM (SELECT * FROM (" + withConstants(query, make([][]byte, len(got.Parameters)), got.Parameters) + "\n) AS q OFFSET 0) AS q WHERE false"
		b, err := (&pgproto3.ParameterDescription{ParameterOIDs: got.Parameters}).Encode(b)
		if !hasRows {
			b = pgwire.Append(b, 'n', nil)
		}
		return b, "", err
	}
	if !hasRows {
		return []*step{prepare}, nil
	}
	return []*step{prepare, probe}, nil
}

func declared(types []uint32) string {
	if len(types) == 0 {
		return ""
	}
	names := make([]string, len(types))
	for i, oid := range types {
		if names[i] = typeName(i); oid == 0 {
			names[i] = "pg_catalog.unknown"
		}
	}
	return " (" + strings.Join(names, ", ") + ")"
}

func appendColumns(b []byte, got *outcome) ([]byte, string, error) {
	if len(got.Parameters) != len(got.Texts) {
		return nil, "", errRecord
	}
	var row pgproto3.RowDescription
	for i, name := range got.Texts {
		row.Fields = append(row.Fields, pgproto3.FieldDescription{Name: []byte(name), DataTypeOID: got.Parameters[i], DataTypeSize: -1, TypeModifier: -1})
	}
	b, err := row.Encode(b)
	return b, "", err
}

// withoutWrites returns a statement with a SELECT of what each of its writes returns in that write's place, and no locks.
func withoutWrites(sql string) (string, error) {
	parsed, err := sqltext.Parse(sql)
	if err != nil || len(parsed) != 1 {
		return sql, err
	}
	tree.Walk(parsed[0], func(n *pg.Node) bool {
		var query *pg.SelectStmt
		switch w := n.Node.(type) {
		case *pg.Node_InsertStmt:
			query = tree.Query(w.InsertStmt.ReturningList, tree.Table(w.InsertStmt.Relation))
			query.WithClause = w.InsertStmt.WithClause
		case *pg.Node_UpdateStmt:
			query = tree.Query(w.UpdateStmt.ReturningList, append([]*pg.Node{tree.Table(w.UpdateStmt.Relation)}, w.UpdateStmt.FromClause...)...)
			query.WithClause = w.UpdateStmt.WithClause
		case *pg.Node_DeleteStmt:
			query = tree.Query(w.DeleteStmt.ReturningList, append([]*pg.Node{tree.Table(w.DeleteStmt.Relation)}, w.DeleteStmt.UsingClause...)...)
			query.WithClause = w.DeleteStmt.WithClause
		case *pg.Node_MergeStmt:
			query = tree.Query(w.MergeStmt.ReturningList, w.MergeStmt.SourceRelation, tree.Table(w.MergeStmt.Relation))
			query.WithClause = w.MergeStmt.WithClause
		case *pg.Node_MergeSupportFunc:
			n.Node = tree.Expr("NULL::pg_catalog.text").Node
		}
		if query != nil {
			n.Node = tree.Node(query).Node
		}
		return true
	})
	tree.Each(parsed[0].Stmt, func(q *pg.SelectStmt) { q.LockingClause = nil })
	return tree.Print(parsed[0].Stmt)
}
