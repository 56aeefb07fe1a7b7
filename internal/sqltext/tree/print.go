package tree

import (
	"cmp"
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/sluicedb/sluice/internal/sqlerr"
	"github.com/sluicedb/sluice/internal/sqltext"
)

// parserVersion is the version of the trees, which the printer insists on.
const parserVersion = 170007

// maxDepth keeps trees within the stack of the library's C code. An operator takes three levels, and a subquery six.
const maxDepth = 7 * sqltext.MaxNesting

// Print returns a statement as SQL that parses back to the same tree, or refuses. The
// library's printer drops some parentheses: it prints "(a OR b) IS NULL" as "a OR b IS NULL".
func Print(statement *pg.Node) (string, error) {
	if depth(partOf(statement)) > maxDepth {
		return "", sqlerr.New("54001", "statement would nest too deeply once rewritten for shards")
	}
	statement = repeatSources(statement)
	Walk(statement, spellFence)
	sql := deparse(statement)
	if parsesTo(sql, statement) {
		return sql, nil
	}
	if sql = deparseParenthesized(statement); parsesTo(sql, statement) {
		return sql, nil
	}
	e := sqlerr.Unsupported("Write the statement more plainly, or confine it to one shard key.", "this statement cannot be rewritten for shards")
	e.Detail = "It would have become: " + sql
	return "", e
}

// Fence makes Print give a query OFFSET 0, which keeps PostgreSQL from flattening it. Until then it has no limit.
func Fence(s *pg.SelectStmt) {
	if !IsLimited(s) {
		s.LimitOption = pg.LimitOption_LIMIT_OPTION_COUNT
	}
}

func spellFence(n *pg.Node) bool {
	var spell func(*pg.SelectStmt)
	spell = func(s *pg.SelectStmt) {
		if s == nil {
			return
		}
		if s.LimitOption == pg.LimitOption_LIMIT_OPTION_COUNT && s.LimitCount == nil && s.LimitOffset == nil {
			s.LimitOffset = Int(0)
		}
		spell(s.Larg)
		spell(s.Rarg)
	}
	spell(n.GetSelectStmt())
	return true
}

// ShareSources leaves only the first copy of the source in "SET (a, b) = source", which
// the parser repeats for each column, so that it can be rewritten once. Print restores the others.
func ShareSources(statement *pg.Node) {
	Walk(statement, func(n *pg.Node) bool {
		if ref := n.GetMultiAssignRef(); ref.GetColno() > 1 {
			ref.Source = nil
		}
		return true
	})
}

func repeatSources(statement *pg.Node) *pg.Node {
	statement = Clone(statement)
	var source *pg.Node
	Walk(statement, func(n *pg.Node) bool {
		ref := n.GetMultiAssignRef()
		if ref != nil {
			source = cmp.Or(ref.Source, source)
			ref.Source = source
		}
		return ref == nil
	})
	return statement
}

// deparse returns "" on failure, which parses to no statement. Its text may mean something else, so only Print may use it.
func deparse(statement *pg.Node) string {
	sql, _ := pg.Deparse(&pg.ParseResult{Version: parserVersion, Stmts: []*pg.RawStmt{{Stmt: statement}}})
	return sql
}

func parsesTo(sql string, statement *pg.Node) bool {
	// sqltext.Parse would count the parentheses that the printer adds to each set operation.
	parsed, err := pg.Parse(sql)
	return err == nil && len(parsed.Stmts) == 1 && Equal(statement, parsed.Stmts[0].Stmt, nil)
}

// deparseParenthesized forces parentheses, for which trees have no node, by
// printing a function call around each operation and then deleting the function's name.
func deparseParenthesized(statement *pg.Node) string {
	const marker = "sluice_parentheses"
	statement = Clone(statement)
	operands := map[*pg.Node]bool{}
	Walk(statement, func(n *pg.Node) bool {
		if _, decided := operands[n]; !decided {
			operands[n] = isOperation(n)
		}
		operands[n.GetTypeCast().GetArg()], operands[n.GetAIndirection().GetArg()] = true, true
		operands[n.GetRangeTableFunc().GetDocexpr()] = true
		operands[n.GetMultiAssignRef().GetSource()] = false
		return true
	})
	for n, wrap := range operands {
		if wrap && n != nil {
			call := &pg.FuncCall{Funcname: Names(marker), Args: []*pg.Node{Detach(n)}, Funcformat: pg.CoercionForm_COERCE_EXPLICIT_CALL}
			n.Node = &pg.Node_FuncCall{FuncCall: call}
		}
	}
	sql, copied := deparse(statement), 0
	var b strings.Builder
	for t := sqltext.Scan(sql, 0); t.Kind != sqltext.End; t = sqltext.Scan(sql, t.End) {
		if t.Is(sql, marker) {
			b.WriteString(sql[copied:t.Start])
			copied = t.End
		}
	}
	return b.String() + sql[copied:]
}

func isOperation(node *pg.Node) bool {
	switch n := node.Node.(type) {
	case *pg.Node_AExpr:
		return n.AExpr.Kind != pg.A_Expr_Kind_AEXPR_NULLIF
	case *pg.Node_BoolExpr, *pg.Node_NullTest, *pg.Node_BooleanTest, *pg.Node_SubLink, *pg.Node_CollateClause, *pg.Node_JsonIsPredicate:
		return true
	case *pg.Node_FuncCall:
		return n.FuncCall.Funcformat == pg.CoercionForm_COERCE_SQL_SYNTAX && slices.Contains([]string{"timezone", "overlaps", "is_normalized"}, Builtin(node))
	}
	return false
}
