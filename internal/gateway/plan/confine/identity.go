package confine

import (
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/sluicedb/sluice/internal/catalog"
	"github.com/sluicedb/sluice/internal/gateway/plan/scope"
	"github.com/sluicedb/sluice/internal/sqltext/tree"
)

// givesIdentity reports whether a write may give a GENERATED ALWAYS column a value that PostgreSQL would reject.
// Only shard 0 knows the column as an identity, so the others would store it.
func givesIdentity(r *catalog.Relation, q *scope.Query) bool {
	insert := q.Write.GetInsertStmt()
	sets := slices.Concat(q.Write.GetUpdateStmt().GetTargetList(), insert.GetOnConflictClause().GetTargetList())
	found := false
	for _, n := range q.Write.GetMergeStmt().GetMergeWhenClauses() {
		if when := n.GetMergeWhenClause(); when.CommandType == pg.CmdType_CMD_INSERT {
			found = found || insertsIdentity(r, when.Override, when.TargetList, when.Values)
		} else {
			sets = append(sets, when.TargetList...)
		}
	}
	rows := insert.GetSelectStmt().GetSelectStmt().GetValuesLists()
	for _, row := range rows {
		found = found || insertsIdentity(r, insert.Override, insert.Cols, row.GetList().Items)
	}
	if insert.GetSelectStmt() != nil && rows == nil {
		width := len(q.Operands[0].Outputs)
		if q.Operands[0].Open {
			width = len(r.Columns)
		}
		found = found || insertsIdentity(r, insert.Override, insert.Cols, make([]*pg.Node, width))
	}
	return found || slices.ContainsFunc(sets, func(n *pg.Node) bool {
		i := r.ColumnIndex(n.GetResTarget().Name)
		return i >= 0 && r.Columns[i].Identity == "a" && n.GetResTarget().Val.GetSetToDefault() == nil
	})
}

// insertsIdentity is givesIdentity for one row of values, and the columns that the statement names for them.
func insertsIdentity(r *catalog.Relation, override pg.OverridingKind, names, values []*pg.Node) bool {
	for i, c := range r.Columns {
		if c.Identity != "a" || override != pg.OverridingKind_OVERRIDING_NOT_SET {
			continue
		}
		if names != nil {
			i = slices.IndexFunc(names, func(n *pg.Node) bool { return n.GetResTarget().Name == c.Name })
		}
		if i >= 0 && (slices.ContainsFunc(values, tree.IsStar) || i < len(values) && values[i].GetSetToDefault() == nil) {
			return true
		}
	}
	return false
}
