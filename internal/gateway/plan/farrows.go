package plan

import (
	"slices"

	"github.com/jackc/pgx/v5/pgtype"
	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/sluicedb/sluice/internal/catalog"
	"github.com/sluicedb/sluice/internal/sqltext/tree"
)

// loneFunction returns the call of an item of FROM that is one function and has no list of columns' types, or nil.
func loneFunction(item *pg.Node) *pg.Node {
	from := item.GetRangeFunction()
	if len(from.GetFunctions()) != 1 || from.IsRowsfrom || from.Coldeflist != nil {
		return nil
	}
	return from.Functions[0].GetList().Items[0]
}

// resultNames returns the names of a function's output arguments. It reports false unless they are all known.
func resultNames(f *catalog.Function) (names []string, known bool) {
	if f.Outputs == nil && len(f.Names) == len(f.Arguments)+len(f.Results) { // RETURNS TABLE
		names = f.Names[len(f.Arguments):]
	}
	for _, position := range f.Outputs {
		if position <= len(f.Names) {
			names = append(names, f.Names[position-1])
		}
	}
	return names, len(names) == len(f.Results) && !slices.Contains(names, "")
}

// canCallForRows reports whether the columns that a call in FROM gives are known.
func (a *analysis) canCallForRows(functions []*catalog.Function) bool {
	f := functions[0]
	_, named := resultNames(f)
	unknown := func(oid uint32) bool {
		name := a.catalog.TypeName(oid).Name
		return name == "" || oid == pgtype.RecordOID || oid < catalog.FirstUserOID && len(name) > 3 && name[:3] == "any" || a.holdsCollation(oid)
	}
	return len(functions) == 1 && named && !f.ReturnsVoid() && !slices.ContainsFunc(f.Results, unknown) && (len(f.Results) > 1 || !unknown(f.Result))
}

// callForRows is callFar for an item of FROM.
func (a *analysis) callForRows(item *pg.Node) error {
	from, call := item.GetRangeFunction(), loneFunction(item)
	f := a.farFunctions(call)[0]
	arguments, values, err := a.farArguments(call, func(far *pg.Node) *pg.SelectStmt {
		s := tree.Select("SELECT * FROM f()")
		loneFunction(s.FromClause[0]).Node = far.Node
		return s
	})
	if from.Alias == nil {
		from.Alias = &pg.Alias{Aliasname: f.Name}
	}
	stand, typeName := "sluice.call_stable_", func(oid uint32) string { return a.catalog.TypeName(oid).String() }
	if f.Volatility == catalog.Volatile {
		stand = "sluice.call_volatile_"
	}
	names, _ := resultNames(f)
	if len(names) <= 1 {
		if result := a.catalog.TypeByOID(f.Result); from.Alias.Colnames == nil && (result == nil || result.Kind != catalog.Composite) {
			from.Alias.Colnames = tree.Names(names...)
		}
		call.Node = tree.Expr(stand+"rows("+arguments+", NULL::"+typeName(f.Result)+")", values).Node
		return err
	}
	var columns []*pg.Node
	for i, name := range names {
		columns = append(columns, tree.Select("SELECT FROM f() AS (c " + typeName(f.Results[i]) + ")").FromClause[0].GetRangeFunction().Coldeflist[0])
		columns[i].GetColumnDef().Colname = name
	}
	from.IsRowsfrom, from.Functions[0].GetList().Items = true, []*pg.Node{tree.Expr(stand+"records("+arguments+")", values), pg.MakeListNode(columns)}
	return err
}
