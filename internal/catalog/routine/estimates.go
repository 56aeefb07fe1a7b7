package routine

import (
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/sluicedb/sluice/internal/sqltext/tree"
)

// EstimateTypes has the columns of pg_class that the gateway sums over the shards, with their types.
var EstimateTypes = map[string]string{"reltuples": "float4", "relpages": "int4", "relallvisible": "int4"}

// ReadsEstimates reports whether the code has a statement that names pg_class and one of those, and whose results a call can bring.
func (c *Code) ReadsEstimates() bool {
	return slices.ContainsFunc(c.Tables, func(t Table) bool { return t.Name.Name == "pg_class" }) && slices.ContainsFunc(c.Steps, func(s Step) bool {
		return slices.ContainsFunc(s.Names, func(name string) bool { return EstimateTypes[name] != "" }) && !givesWholeClass(Statement(s.SQL))
	})
}

// givesWholeClass reports whether a query's results may hold a row of pg_class, which has a column that no input function takes.
func givesWholeClass(query *pg.Node) bool {
	names := []string{"pg_class", "relpartbound"}
	tree.Each(query, func(v *pg.RangeVar) { names = append(names, v.Alias.GetAliasname()) })
	return slices.ContainsFunc(query.GetSelectStmt().GetTargetList(), func(target *pg.Node) bool {
		value := target.GetResTarget().Val
		_, name := tree.Name(value.GetColumnRef().GetFields())
		return tree.IsStar(value) || name != "" && slices.Contains(names, name)
	})
}
