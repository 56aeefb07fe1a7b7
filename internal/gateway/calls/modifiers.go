package calls

import (
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/sluicedb/sluice/internal/catalog"
	"github.com/sluicedb/sluice/internal/catalog/routine"
	"github.com/sluicedb/sluice/internal/gateway/plan"
	"github.com/sluicedb/sluice/internal/sqltext/tree"
)

// KeepModifiers gives the results that are plainly some table's columns their lengths and precisions,
// which RETURN QUERY compares and a record's fields keep. A backend that waits in a call cannot describe them.
func (a *Answer) KeepModifiers(cat *catalog.Catalog, sql string, tables []uint32) {
	var columns []catalog.Column
	for _, oid := range tables {
		if r := cat.RelationByOID(oid); r != nil {
			columns = append(columns, r.Columns...)
		}
	}
	matters := func(c catalog.Column) bool {
		return strings.Contains(c.TypeName, "(") && slices.ContainsFunc(a.Columns, func(shown plan.Column) bool { return shown.Type == c.Type })
	}
	if !a.Wants() || !slices.ContainsFunc(columns, matters) {
		return
	}
	statement := routine.Statement(sql)
	if statement == nil || tree.Any(statement, derivesColumns) {
		return
	}
	targets := slices.Concat(statement.GetSelectStmt().GetTargetList(), statement.GetInsertStmt().GetReturningList(),
		statement.GetUpdateStmt().GetReturningList(), statement.GetDeleteStmt().GetReturningList())
	a.declared = map[int]string{}
	for i, shown := range a.Columns {
		name := sourceOf(shown.Name, targets)
		namesakes := slices.DeleteFunc(slices.Clone(columns), func(c catalog.Column) bool { return c.Name != name })
		differs := func(c catalog.Column) bool { return c.Type != shown.Type || c.TypeName != namesakes[0].TypeName }
		if targets != nil && len(namesakes) > 0 && matters(namesakes[0]) && !slices.ContainsFunc(namesakes, differs) {
			a.declared[i] = namesakes[0].TypeName
		}
	}
}

// derivesColumns reports whether a name may come to mean something else than a table's column.
func derivesColumns(n *pg.Node) bool {
	return n.GetRangeSubselect() != nil || n.GetRangeFunction() != nil || n.GetRangeTableFunc() != nil || n.GetJsonTable() != nil ||
		n.GetCommonTableExpr() != nil || n.GetRangeVar().GetAlias().GetColnames() != nil || n.GetJoinExpr().GetAlias().GetColnames() != nil
}

// sourceOf returns the name of the column that a result with this label shows, or "" if it is computed or in doubt.
func sourceOf(label string, targets []*pg.Node) string {
	var sources []string
	for _, item := range targets {
		target := item.GetResTarget()
		switch fields := target.Val.GetColumnRef().GetFields(); {
		case tree.IsStar(target.Val) && fields != nil:
			sources = append(sources, label)
		case fields == nil && (tree.IsStar(target.Val) || tree.ColumnName(target) == label):
			return ""
		case tree.ColumnName(target) == label:
			sources = append(sources, fields[len(fields)-1].GetString_().GetSval())
		}
	}
	if sources = slices.Compact(sources); len(sources) != 1 {
		return ""
	}
	return sources[0]
}
