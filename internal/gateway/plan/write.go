package plan

import (
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/sluicedb/sluice/internal/catalog"
	"github.com/sluicedb/sluice/internal/gateway/plan/scope"
	"github.com/sluicedb/sluice/internal/shardwire"
	"github.com/sluicedb/sluice/internal/sqlerr"
	"github.com/sluicedb/sluice/internal/sqltext/tree"
)

// prepareWrite checks a write against its table's triggers and constraints, and spells out the defaults that it cannot leave to shards.
func (a *analysis) prepareWrite(q *scope.Query) error {
	a.effect, a.modifies = max(a.effect, shardwire.Writes), true
	r := q.Target.Relation
	if r == nil {
		return nil
	}
	if r.Through != nil && slices.ContainsFunc(a.bound.Queries, func(other *scope.Query) bool { return other.Target != nil && other != a.bound.Root }) {
		return sqlerr.Unsupported("Write to the table itself.", "a statement with writes in WITH cannot write through the view %s", r.Name)
	}
	if err := a.prepareUpsert(q); err != nil {
		return err
	}
	var updated []string
	for _, set := range assignments(q.Write) {
		updated = append(updated, set.column)
	}
	if err := a.checkWrite(r, writeKinds(q.Write), updated, q.Write.GetMergeStmt() != nil); err != nil {
		return err
	}
	for _, set := range assignments(q.Write) {
		if i := r.ColumnIndex(set.column); i >= 0 && set.value.GetSetToDefault() != nil {
			if r.Through != nil { // unlike INSERT, this does not fall back on the table's default
				return sqlerr.Unsupported("Give the value itself.", "cannot set a column of the view %s to DEFAULT", r.Name)
			}
			if err := a.spellDefault(r, &r.Columns[i], set.value); err != nil {
				return err
			}
		}
	}
	if q.Write.GetInsertStmt() != nil {
		if err := a.checkKeylessRows(q); err != nil {
			return err
		}
		a.placesRows = a.leavesKeyToTrigger(q)
		if width, known := insertWidth(q); known {
			return a.fillDefaults(q, width)
		}
		a.effect, a.asksTime = shardwire.RunsCode, true // any default may apply
	}
	if q.Write.GetMergeStmt() != nil {
		return a.fillMergeDefaults(q)
	}
	return nil
}

// checkWrite refuses what shards cannot do right. Merges says that the write searches its target, even if it only inserts.
func (a *analysis) checkWrite(r *catalog.Relation, kinds catalog.Write, updated []string, merges bool) error {
	if r.RunsCode || r.Kind == catalog.View {
		a.effect = shardwire.RunsCode
	}
	if r.Kind == catalog.View && (merges || !r.InsertsByTrigger(kinds)) && a.catalog.Analyze("DELETE FROM "+r.QualifiedName()).Reach == catalog.Unknown && !a.catalog.OnlyActionsLeave(r, kinds) {
		return sqlerr.Unsupported("Write to the table itself, or to a view of one distributed table.",
			"cannot write through the view %s, whose rows are on several shards", r.Name)
	}
	if r.Kind == catalog.View && kinds&catalog.Insert != 0 {
		if u := a.catalog.Analyze("INSERT INTO " + r.QualifiedName() + " DEFAULT VALUES"); u.Reach == catalog.Unknown {
			return sqlerr.Unsupported("Write to the table itself.", "an insert through the view %s %s", r.Name, u.Why)
		}
	}
	return r.CheckWrite(kinds, updated)
}

func writeKinds(write *pg.Node) catalog.Write {
	switch n := write.Node.(type) {
	case *pg.Node_UpdateStmt:
		return catalog.Update
	case *pg.Node_DeleteStmt:
		return catalog.Delete
	case *pg.Node_InsertStmt:
		if n.InsertStmt.OnConflictClause.GetTargetList() != nil {
			return catalog.Insert | catalog.Update
		}
		return catalog.Insert
	}
	var kinds catalog.Write
	for _, when := range write.GetMergeStmt().MergeWhenClauses {
		kinds |= map[pg.CmdType]catalog.Write{
			pg.CmdType_CMD_INSERT: catalog.Insert, pg.CmdType_CMD_UPDATE: catalog.Update, pg.CmdType_CMD_DELETE: catalog.Delete,
		}[when.GetMergeWhenClause().CommandType]
	}
	return kinds
}

// assignment is one column of SET. Value is nil if it is only part of the column, or comes from a subquery's row.
type assignment struct {
	column string
	value  *pg.Node
}

func assignments(write *pg.Node) []assignment {
	targets := slices.Concat(write.GetUpdateStmt().GetTargetList(), write.GetInsertStmt().GetOnConflictClause().GetTargetList())
	for _, when := range mergeClauses(write, pg.CmdType_CMD_UPDATE) {
		targets = append(targets, when.TargetList...)
	}
	var all []assignment
	var row []*pg.Node
	for _, n := range targets {
		target := n.GetResTarget()
		set := assignment{target.Name, target.Val}
		if several := target.Val.GetMultiAssignRef(); several != nil {
			if set.value = nil; several.Colno == 1 {
				row = several.Source.GetRowExpr().GetArgs()
			}
			if len(row) == int(several.Ncolumns) && !slices.ContainsFunc(row, tree.IsStar) {
				set.value = row[several.Colno-1]
			}
		}
		if target.Indirection != nil {
			set.value = nil
		}
		all = append(all, set)
	}
	return all
}

func mergeClauses(write *pg.Node, command pg.CmdType) []*pg.MergeWhenClause {
	var all []*pg.MergeWhenClause
	for _, n := range write.GetMergeStmt().GetMergeWhenClauses() {
		if when := n.GetMergeWhenClause(); when.CommandType == command {
			all = append(all, when)
		}
	}
	return all
}

// assignedKeys returns the new values that SET or MERGE gives a distributed table's key. One that is not known is nil.
func (s source) assignedKeys(bound *scope.Statement, q *scope.Query) []*pg.Node {
	exprs := s.setKeys(bound, q)
	for _, when := range mergeClauses(q.Write, pg.CmdType_CMD_INSERT) {
		var expr *pg.Node
		if i := slices.Index(namedColumns(q.Target.Relation, when.TargetList, len(when.Values)), q.Target.Relation.KeyColumn()); i >= 0 {
			expr = when.Values[i]
		}
		exprs = append(exprs, expr)
	}
	return exprs
}

// setKeys is assignedKeys for SET alone.
func (s source) setKeys(bound *scope.Statement, q *scope.Query) (exprs []*pg.Node) {
	key := q.Target.Relation.KeyColumn().Name
	for _, set := range assignments(q.Write) {
		// A row in conflict has the key of the excluded row, unless it conflicts in a global key. See physical.Upsert.Moves.
		unchanged := bound.Columns[set.value.GetColumnRef()] == q.Target.Key() ||
			q.Write.GetInsertStmt() != nil && tree.Equal(set.value, tree.Ref("excluded", key), nil)
		if set.column == key && !unchanged {
			exprs = append(exprs, set.value)
		}
	}
	return exprs
}

// valuesOf returns the rows of a plain INSERT ... VALUES, or nil.
func valuesOf(insert *pg.InsertStmt) []*pg.List {
	s := insert.GetSelectStmt().GetSelectStmt()
	if s.GetSortClause() != nil || tree.IsLimited(s) || s.GetWithClause() != nil {
		return nil
	}
	var rows []*pg.List
	for _, row := range s.GetValuesLists() {
		rows = append(rows, row.GetList())
	}
	return rows
}

// insertWidth returns how many values an INSERT gives for each row.
func insertWidth(q *scope.Query) (width int, known bool) {
	insert := q.Write.GetInsertStmt()
	if insert.GetSelectStmt() == nil {
		return 0, true
	}
	if insert.Cols != nil {
		return len(insert.Cols), true
	}
	from := q.Operands[0]
	return len(from.Outputs), !from.Open && !slices.ContainsFunc(valuesOf(insert), func(row *pg.List) bool { return slices.ContainsFunc(row.Items, tree.IsStar) })
}

// insertColumns returns the column that each of a row's values goes to, or nil if they do not match up.
func insertColumns(q *scope.Query, width int) []*catalog.Column {
	return namedColumns(q.Target.Relation, q.Write.GetInsertStmt().Cols, width)
}

func namedColumns(r *catalog.Relation, names []*pg.Node, width int) []*catalog.Column {
	if names != nil && len(names) != width {
		return nil
	}
	columns := []*catalog.Column{}
	for i := range width {
		if names != nil {
			i = r.ColumnIndex(names[i].GetResTarget().Name)
		}
		if i < 0 || i >= len(r.Columns) {
			return nil
		}
		columns = append(columns, &r.Columns[i])
	}
	return columns
}

// insertedKeys returns the key of each row of VALUES, or the one expression of a query that gives it. One that is not known is nil.
func insertedKeys(q *scope.Query) []*pg.Node {
	width, known := insertWidth(q)
	i := slices.Index(insertColumns(q, width), q.Target.Relation.KeyColumn())
	if !known || i < 0 || i >= len(q.Operands[0].Outputs) {
		return []*pg.Node{nil}
	}
	rows := valuesOf(q.Write.GetInsertStmt())
	if rows == nil {
		return []*pg.Node{q.Operands[0].Outputs[i].Expr}
	}
	exprs := make([]*pg.Node, len(rows))
	for n, row := range rows {
		if len(row.Items) == width && !slices.ContainsFunc(row.Items, tree.IsStar) {
			exprs[n] = row.Items[i]
		}
	}
	return exprs
}
