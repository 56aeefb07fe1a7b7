package scope

import (
	"cmp"
	"fmt"
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/sluicedb/sluice/internal/catalog"
	"github.com/sluicedb/sluice/internal/sqltext/tree"
)

// Bind resolves a query, a write or a CALL. It changes the tree without changing its
// meaning: views become subqueries, tables get their schemas, and columns lose theirs.
// A statement that PostgreSQL would reject still binds, so that PostgreSQL can report why.
func Bind(cat *catalog.Catalog, path catalog.Path, node *pg.Node) (*Statement, error) {
	return BindInputs(cat, path, node, nil)
}

// BindInputs is Bind given the types of each input's columns. Pins then confines those columns to their own values.
func BindInputs(cat *catalog.Catalog, path catalog.Path, node *pg.Node, inputs map[string][]uint32) (*Statement, error) {
	b := &binder{catalog: cat, path: path, inputs: inputs, Statement: &Statement{Columns: map[*pg.ColumnRef]*Column{}, Positions: map[*pg.Node]int{}}}
	b.overloads = findOverloads(cat, path)
	b.Root = b.statement(nil, node)
	for _, q := range b.Queries {
		b.link(q)
	}
	if b.err == nil {
		b.markUnusedViews()
	}
	return b.Statement, b.err
}

type binder struct {
	*Statement
	catalog *catalog.Catalog
	path    catalog.Path
	inputs  map[string][]uint32
	// seen lists the level of each name resolved so far.
	seen []*Query
	err  error
}

// frame is what names can mean at one place in a query.
type frame struct {
	outer   *frame
	query   *Query
	sources []*Source
	ctes    []*CTE
	// returning says that the place is a RETURNING list.
	returning bool
}

func (f *frame) seeing(sources ...*Source) *frame {
	return &frame{f.outer, f.query, sources, f.ctes, f.returning}
}

func (b *binder) enter(outer *frame) *frame {
	q := &Query{statement: b.Statement, queries: span{from: len(b.Queries)}, tables: span{from: len(b.Tables)}}
	if outer != nil {
		q.Parent, q.depth = outer.query, outer.query.depth+1
		q.Parent.Children = append(q.Parent.Children, q)
	}
	b.Queries = append(b.Queries, q)
	return &frame{outer: outer, query: q}
}

func (b *binder) leave(q *Query) { q.queries.to, q.tables.to = len(b.Queries), len(b.Tables) }

func (b *binder) statement(outer *frame, node *pg.Node) *Query {
	if s := node.GetSelectStmt(); s != nil {
		return b.selectStatement(outer, s)
	}
	f := b.enter(outer)
	defer b.leave(f.query)
	f.query.Write = node
	switch n := node.Node.(type) {
	case *pg.Node_InsertStmt:
		b.insert(f, n.InsertStmt)
	case *pg.Node_UpdateStmt:
		s := n.UpdateStmt
		b.change(f, s.WithClause, s.Relation, s.FromClause, s.WhereClause)
		b.exprs(f, s.TargetList...)
		b.outputs(f, s.ReturningList)
	case *pg.Node_DeleteStmt:
		s := n.DeleteStmt
		b.change(f, s.WithClause, s.Relation, s.UsingClause, s.WhereClause)
		b.outputs(f, s.ReturningList)
	case *pg.Node_MergeStmt:
		b.merge(f, n.MergeStmt)
	case *pg.Node_CallStmt:
		b.exprs(f, n.CallStmt.Funccall.Args...)
	}
	return f.query
}

func (b *binder) selectStatement(outer *frame, s *pg.SelectStmt) *Query {
	f := b.enter(outer)
	defer b.leave(f.query)
	q := f.query
	q.Select = s
	b.with(f, s.WithClause)
	switch {
	case tree.IsSetOperation(s):
		b.setOperation(f)
	case s.ValuesLists != nil:
		b.exprs(f, s.ValuesLists...)
		for i := range s.ValuesLists[0].GetList().Items {
			q.Outputs = append(q.Outputs, Output{Name: fmt.Sprintf("column%d", i+1)})
		}
	default:
		b.fromList(f, s.FromClause)
		b.where(f, s.WhereClause, nil)
		b.outputs(f, s.TargetList)
		b.groups(f, s.GroupClause, true)
		b.exprs(f, s.HavingClause)
		b.exprs(f, s.WindowClause...)
		for _, w := range s.WindowClause {
			q.Windows = append(q.Windows, w.GetWindowDef())
		}
	}
	for _, item := range s.SortClause {
		b.listItem(f, item.GetSortBy().Node, false)
	}
	for _, item := range s.DistinctClause {
		b.listItem(f, item, false)
	}
	b.exprs(f, s.LimitCount, s.LimitOffset)
	for _, clause := range s.LockingClause {
		lock(q, clause.GetLockingClause().LockedRels)
	}
	for i := range q.Outputs {
		o := &q.Outputs[i]
		if len(o.Inner) == 1 {
			o.sifts = o.Inner[0].Source.Query == q && q.Separates(func(c *Column) bool { return c == o.Inner[0] })
		}
		o.sifts = o.sifts && !tree.IsLimited(s) && !q.GroupingSets
	}
	return q
}

func (b *binder) setOperation(f *frame) {
	q := f.query
	left, right := b.selectStatement(f, q.Select.Larg), b.selectStatement(f, q.Select.Rarg)
	q.Operands, q.Open = []*Query{left, right}, left.Open
	for i, l := range left.Outputs {
		o := Output{Name: l.Name}
		if i < len(right.Outputs) {
			if r := right.Outputs[i]; l.Inner != nil && r.Inner != nil && l.Inner[0].Type == r.Inner[0].Type {
				// Only this query extends its operand's list, so a long chain can share one.
				o.Inner, o.sifts = append(l.Inner, r.Inner...), l.sifts && r.sifts
			}
		}
		q.Outputs = append(q.Outputs, o)
	}
}

func lock(q *Query, only []*pg.Node) {
	for _, s := range q.Sources {
		if only != nil && !slices.ContainsFunc(only, func(n *pg.Node) bool { return n.GetRangeVar().Relname == s.Name }) {
			continue
		}
		s.Locked = true
		if s.Subquery != nil {
			s.Subquery.Locked = true
			lock(s.Subquery, nil)
		}
	}
}

func (b *binder) with(f *frame, with *pg.WithClause) {
	var ctes []*CTE
	for _, n := range with.GetCtes() {
		ctes = append(ctes, &CTE{Definition: n.GetCommonTableExpr(), With: with})
	}
	for i, cte := range ctes {
		if f.ctes = ctes[:i]; with.Recursive {
			f.ctes = ctes
		}
		cte.Query = b.statement(f.seeing(), cte.Definition.Ctequery)
	}
	f.ctes, b.CTEs = ctes, append(b.CTEs, ctes...)
}

func (b *binder) target(f *frame, v *pg.RangeVar) *Source {
	r := b.catalog.Relation(b.path, v.Schemaname, v.Relname)
	if r != nil && r.Kind == catalog.View {
		r = cmp.Or(b.through(r), r)
	}
	s := b.table(f, tree.Table(v), v, r)
	f.query.Target = s
	return s
}

func (b *binder) insert(f *frame, s *pg.InsertStmt) {
	b.with(f, s.WithClause)
	if s.SelectStmt != nil {
		f.query.Operands = []*Query{b.statement(f, s.SelectStmt)}
	}
	target := b.target(f, s.Relation)
	b.exprs(f, s.Cols...)
	if c := s.OnConflictClause; c != nil {
		excluded := &Source{Query: f.query, Name: "excluded", Open: true}
		b.exprs(f.seeing(target, excluded), append(slices.Clone(c.TargetList), c.WhereClause)...)
	}
	b.outputs(f.seeing(target), s.ReturningList)
}

func (b *binder) change(f *frame, with *pg.WithClause, target *pg.RangeVar, from []*pg.Node, where *pg.Node) {
	b.with(f, with)
	f.sources = []*Source{b.target(f, target)}
	f.query.From = f.sources
	b.fromList(f, from)
	b.where(f, where, nil)
}

// merge binds MERGE as the outer join that it is.
func (b *binder) merge(f *frame, s *pg.MergeStmt) {
	b.with(f, s.WithClause)
	how := &pg.JoinExpr{Jointype: pg.JoinType_JOIN_LEFT, Quals: s.JoinCondition}
	for _, when := range s.MergeWhenClauses {
		if when.GetMergeWhenClause().MatchKind == pg.MergeMatchKind_MERGE_WHEN_NOT_MATCHED_BY_SOURCE {
			how.Jointype = pg.JoinType_JOIN_FULL
		}
	}
	source := b.source(f, s.SourceRelation)
	f.sources = []*Source{b.join(f, how, source, b.target(f, s.Relation))}
	f.query.From = f.sources
	for _, when := range s.MergeWhenClauses {
		if when.GetMergeWhenClause().MatchKind == pg.MergeMatchKind_MERGE_WHEN_NOT_MATCHED_BY_TARGET {
			b.exprs(f.seeing(source), when)
		} else {
			b.exprs(f, when)
		}
	}
	b.outputs(f, s.ReturningList)
}

func (b *binder) where(f *frame, clause *pg.Node, join *Source) {
	b.exprs(f, clause)
	for _, c := range tree.Conjuncts(clause) {
		f.query.Conditions = append(f.query.Conditions, Condition{c, join})
	}
}

func (b *binder) outputs(f *frame, targets []*pg.Node) {
	q := f.query
	f.returning = q.Write != nil
	add := func(name string, expr *pg.Node) {
		if q.Open = q.Open || name == ""; q.Open {
			return
		}
		o := Output{Name: name, Expr: expr}
		if c := b.Columns[expr.GetColumnRef()]; c != nil {
			o.Inner = []*Column{c}
		}
		q.Outputs = append(q.Outputs, o)
	}
	for _, n := range targets {
		target := n.GetResTarget()
		b.exprs(f, target.Val)
		if !tree.IsStar(target.Val) {
			add(tree.ColumnName(target), target.Val)
			continue
		}
		sources := b.starred(f, target.Val.GetColumnRef())
		q.Open = q.Open || sources == nil
		for _, s := range sources {
			for _, field := range s.Fields {
				ref := tree.Ref(field.path...)
				field.Column.Used, b.Columns[ref.GetColumnRef()] = true, field.Column
				add(field.Name, ref)
			}
			q.Open = q.Open || s.Open
		}
	}
}

func (b *binder) groups(f *frame, items []*pg.Node, always bool) {
	q := f.query
	for _, item := range items {
		if set := item.GetGroupingSet(); set != nil {
			q.GroupingSets = true
			b.groups(f, set.Content, false)
		} else if row := item.GetRowExpr(); row.GetRowFormat() == pg.CoercionForm_COERCE_IMPLICIT_CAST {
			b.groups(f, row.Args, always)
		} else {
			b.listItem(f, item, true)
			if q.Groups = append(q.Groups, q.Expr(item)); always {
				q.grouping = append(q.grouping, q.Expr(item))
			}
		}
	}
}

// listItem binds an item of ORDER BY, DISTINCT ON or GROUP BY, which may name an output. In
// GROUP BY the input's columns come first. Position -1 is for a name that may mean either.
func (b *binder) listItem(f *frame, item *pg.Node, inputFirst bool) {
	q := f.query
	if n := item.GetAConst().GetIval(); n != nil {
		b.Positions[item] = int(n.Ival) - 1
		return
	}
	if fields := item.GetColumnRef().GetFields(); len(fields) == 1 {
		name := fields[0].GetString_().GetSval()
		input, open := f.column(name)
		position := slices.IndexFunc(q.Outputs, func(o Output) bool { return o.Name == name })
		switch {
		case inputFirst && input != nil:
		case position >= 0 && (!inputFirst || open == nil):
			b.Positions[item] = position
			return
		case position >= 0 && b.Columns[q.Outputs[position].Expr.GetColumnRef()] == open.column(name):
		case position >= 0 || q.Open:
			b.Positions[item], q.Unsure = -1, true
		}
	}
	b.exprs(f, item)
}
