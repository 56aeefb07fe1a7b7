package catalog

import (
	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/sluicedb/sluice/internal/sqltext"
	"github.com/sluicedb/sluice/internal/sqltext/tree"
)

// PostgreSQL stores the body of a function with RETURN or BEGIN ATOMIC parsed, so it cannot be given calls.
// If it is one query that needs other shards, each use of the function is a call, and the gateway runs that query in its place.

// RunsAsQuery reports whether f is such a function.
func (f *Function) RunsAsQuery() bool { return f.Query() != nil }

// Query returns the body of such a function, or nil. The caller may change it.
func (f *Function) Query() *pg.SelectStmt {
	switch {
	case f.Reach != Unknown || f.Language != "sql" || f.BodyLength > 0 || f.code == nil || f.hint != "":
		return nil
	case f.Aggregate || f.Procedure || f.ReturnsSet || f.ReturnsVoid() || f.Variadic || f.Declared:
		return nil
	case f.Definer || f.RoleClause || f.Configures || f.Clauses != nil || f.Sets != nil || f.code.Writes || keepsLock(f.code):
		return nil
	}
	parsed, err := sqltext.Parse("CREATE FUNCTION f() " + f.Source)
	if err != nil {
		return nil
	}
	body := parsed[0].Stmt.GetCreateFunctionStmt().GetSqlBody()
	for len(body.GetList().GetItems()) == 1 {
		body = body.GetList().Items[0]
	}
	if r := body.GetReturnStmt(); r != nil {
		return tree.Query([]*pg.Node{tree.Target("", r.Returnval)})
	}
	return body.GetSelectStmt()
}
