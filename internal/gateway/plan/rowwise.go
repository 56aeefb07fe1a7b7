package plan

import (
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/sluicedb/sluice/internal/catalog"
	"github.com/sluicedb/sluice/internal/gateway/plan/physical"
	"github.com/sluicedb/sluice/internal/gateway/plan/scope"
	"github.com/sluicedb/sluice/internal/sqlerr"
	"github.com/sluicedb/sluice/internal/sqltext"
	"github.com/sluicedb/sluice/internal/sqltext/tree"
)

// The strategies here do an UPDATE or DELETE in two steps: find the rows and their new values, then store them.

// change is what UPDATE and DELETE have in common.
type change struct {
	table     *pg.RangeVar
	from      []*pg.Node
	where     *pg.Node
	returning []*pg.Node
	with      *pg.WithClause
}

func changeOf(write *pg.Node) change {
	if s := write.GetUpdateStmt(); s != nil {
		return change{s.Relation, s.FromClause, s.WhereClause, s.ReturningList, s.WithClause}
	}
	s := write.GetDeleteStmt()
	return change{s.Relation, s.UsingClause, s.WhereClause, s.ReturningList, s.WithClause}
}

// targetReturning returns RETURNING for a second step, which sees only the target.
func targetReturning(bound *scope.Statement, returning []*pg.Node) (_ []*pg.Node, ok bool) {
	q := bound.Root
	for _, n := range returning {
		target := n.GetResTarget()
		if tree.IsStar(target.Val) && len(target.Val.GetColumnRef().GetFields()) == 1 {
			if len(q.Sources) > 1 {
				return nil, false
			}
			target.Val = tree.Star(q.Target.Name)
		}
	}
	return returning, !q.Unsure && !tree.Any(&pg.List{Items: returning}, func(n *pg.Node) bool {
		c := bound.Columns[n.GetColumnRef()]
		return c != nil && c.Source.Query == q && c.Source != q.Target || n.GetSelectStmt() != nil
	})
}

// newValues returns what SET assigns to each column, in the column's type.
func (b *builder) newValues(q *scope.Query) (columns []*catalog.Column, values []*pg.Node, err error) {
	r := q.Target.Relation
	for _, set := range assignments(q.Write) {
		if set.value == nil {
			return nil, nil, sqlerr.Unsupported("Set each whole column with an expression of its own.", "this UPDATE of %s cannot be sent to several shards", r.Name)
		}
		c := &r.Columns[r.ColumnIndex(set.column)]
		if c.Generated {
			continue
		}
		if set.value.GetSetToDefault() != nil {
			set.value = b.defaultExpr(c)
		}
		// A subquery's whole row is anonymous.
		row := wholeRowSource(q, set.value)
		if row != nil && (row.Subquery != nil || row.CTE != nil) && b.hasCutFields(c.Type) {
			set.value = tree.Expr("ROW($1)", tree.Star(row.Name))
		}
		// Another column may have c's domain already, and is then not checked. Otherwise storing it converts it.
		if set.value.GetColumnRef() == nil || r.ColumnIndex(c.Name) == r.Key || c.Type == c.Base.OID || row != nil && !b.recheckShows(c.Type) {
			if set.value, err = b.castFor(set.value, c); err != nil {
				return nil, nil, err
			}
		}
		columns, values = append(columns, c), append(values, set.value)
	}
	return columns, values, nil
}

// wholeRowSource returns the item of q's FROM whose whole row an expression is, or nil.
func wholeRowSource(q *scope.Query, expr *pg.Node) *scope.Source {
	fields := expr.GetColumnRef().GetFields()
	if len(fields) == 0 || len(fields) > 1 && !tree.IsStar(expr) {
		return nil
	}
	name := fields[0].GetString_().GetSval()
	isColumn := func(s *scope.Source) bool {
		return s.Open || slices.ContainsFunc(s.Fields, func(f scope.Field) bool { return f.Name == name })
	}
	i := slices.IndexFunc(q.Sources, func(s *scope.Source) bool { return s.Name == name })
	if i < 0 || len(fields) == 1 && (slices.ContainsFunc(q.Sources, isColumn) || isColumn(q.Target)) {
		return nil
	}
	return q.Sources[i]
}

// changeByKey locks the rows and evaluates their new values once, and then changes them by primary key.
func (b *builder) changeByKey(bound *scope.Statement) (fragment, error) {
	q, r := bound.Root, bound.Root.Target.Relation
	refusal := sqlerr.Unsupported("Give the table a primary key and return only its own columns, or get the values with a SELECT first.",
		"this write to %s needs its expressions evaluated once for all shards", r.Name)
	if q.Write.GetMergeStmt() != nil {
		return fragment{}, errCopiesDiffer
	}
	c := changeOf(q.Write)
	returning, ok := targetReturning(bound, c.returning)
	if !ok || len(r.Unique) == 0 || !r.Unique[0].Primary || !r.Unique[0].Exact || b.hasHeirs(r) {
		return fragment{}, refusal
	}
	primary := r.Unique[0].Columns
	if r.GlobalKey(r.Unique[0].Name) != nil { // a split may have left another shard's row with the same values
		primary = append(slices.Clip(primary), r.KeyColumn().Name)
	}
	// The first step is subject to the policies and rights of SELECT and UPDATE, whatever the statement is.
	if !b.borrowRows(r, primary...) || !b.borrow(r, "UPDATE") {
		return fragment{}, sqlerr.Unsupported(refusal.Hint, "%s, which takes the rights to read and lock all its rows", refusal.Message)
	}
	if err := b.checkOriginal(); err != nil {
		return fragment{}, err
	}
	columns, values, err := b.newValues(q)
	if err != nil {
		return fragment{}, err
	}
	found := tree.Select("SELECT FOR UPDATE OF " + sqltext.Quote(q.Target.Name))
	found.WithClause, found.FromClause, found.WhereClause = c.with, append([]*pg.Node{tree.Table(c.table)}, c.from...), c.where
	once := tree.Query([]*pg.Node{tree.Target("", tree.Star("sluice_rows"))}, tree.Subquery(found, "sluice_rows"))
	for i, name := range primary {
		found.TargetList = append(found.TargetList, tree.Target("", tree.Ref(q.Target.Name, name)))
		once.DistinctClause = append(once.DistinctClause, tree.Int(i+1))
	}
	for _, value := range values {
		found.TargetList = append(found.TargetList, tree.Target("", value))
	}
	route := physical.Route{All: true}
	if r.Kind == catalog.Distributed {
		route = b.routeTo(bound, q.Target)
	}
	b.rewriting = r
	in, err := b.gather(tree.Node(once))
	b.rewriting = nil
	if err != nil {
		return fragment{}, err
	}
	var match *pg.Node
	for i, name := range primary {
		same := sameValue(&r.Columns[r.ColumnIndex(name)], tree.Ref(q.Target.Name, name), in.ref(i))
		if i >= len(r.Unique[0].Columns) {
			same = tree.Expr("$1 OR $2 IS NULL AND $3 IS NULL", same, tree.Ref(q.Target.Name, name), in.ref(i))
		}
		match = tree.And(match, same)
	}
	from := []*pg.Node{in.table()}
	node := &pg.Node{Node: &pg.Node_DeleteStmt{DeleteStmt: &pg.DeleteStmt{Relation: c.table, UsingClause: from, WhereClause: match, ReturningList: returning}}}
	if q.Write.GetUpdateStmt() != nil {
		update := &pg.UpdateStmt{Relation: c.table, FromClause: from, WhereClause: match, ReturningList: returning}
		for i, column := range columns {
			update.TargetList = append(update.TargetList, tree.Target(column.Name, in.ref(len(primary)+i)))
		}
		node.Node = &pg.Node_UpdateStmt{UpdateStmt: update}
	}
	if t := b.traits(node); t.shardZero || t.keyed != nil || t.writes {
		return fragment{}, errOnlyShardZero
	}
	if r.Kind != catalog.Reference {
		// The rows are locked, so any snapshot from now on shows them as they are.
		return fragment{node: node, scattered: true, byLocks: true, step: physical.Step{Route: route}}, nil
	}
	// Copies must agree on one. If it can be a new one, the first step waits for locks without holding back their holders' commits.
	step := everyCopy(b.caller.ReadsCommitted && !b.readsLater(q.Target, node))
	return fragment{node: node, scattered: true, step: step}, nil
}

// readsLater reports whether anything may read a table once changeByKey has found its rows: the rest of the statement, or code that the write runs.
func (b *builder) readsLater(target *scope.Source, write *pg.Node) bool {
	if slices.ContainsFunc(b.bound.CTEs, func(c *scope.CTE) bool { return c.Query.Target != nil }) {
		return true
	}
	f := b.newFootprint()
	f.addTable(target)
	f.addCalls(write)
	f.addCode(f.used, b.catalog.HiddenFootprint)
	return len(f.used)+len(f.usedAfter) > 0
}

// sameValue compares two values of a column, with an operator that no user can have replaced if the type is built in.
func sameValue(c *catalog.Column, a, b *pg.Node) *pg.Node {
	if c.Base.OID < catalog.FirstUserOID {
		return tree.Expr("$1 OPERATOR(pg_catalog.=) $2", a, b)
	}
	return tree.Expr("$1 = $2", a, b)
}

// hasHeirs reports whether tables inherit from r, other than as partitions.
func (s source) hasHeirs(r *catalog.Relation) bool {
	return !r.Partitioned && r.HasHeirs()
}
