package scope

import (
	"cmp"
	"slices"

	"github.com/jackc/pgx/v5/pgtype"
	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/sluicedb/sluice/internal/catalog"
	"github.com/sluicedb/sluice/internal/shardkey"
	"github.com/sluicedb/sluice/internal/sqlerr"
	"github.com/sluicedb/sluice/internal/sqltext"
	"github.com/sluicedb/sluice/internal/sqltext/tree"
)

// maxViews bounds the views expanded for one statement, which may refer to each other in a cycle.
const maxViews = 256

func (b *binder) fromList(f *frame, items []*pg.Node) {
	for _, item := range items {
		s := b.source(f, item)
		f.sources = append(slices.Clip(f.sources), s)
	}
	f.query.From = f.sources
}

// source binds one item of FROM. The frame holds what LATERAL can see.
func (b *binder) source(f *frame, node *pg.Node) *Source {
	switch n := node.Node.(type) {
	case *pg.Node_RangeVar:
		return b.named(f, node, n.RangeVar)
	case *pg.Node_RangeTableSample:
		sample := n.RangeTableSample
		b.exprs(f, append(slices.Clone(sample.Args), sample.Repeatable)...)
		v := sample.Relation.GetRangeVar()
		return b.table(f, node, v, b.catalog.Relation(b.path, v.Schemaname, v.Relname))
	case *pg.Node_JoinExpr:
		left := b.source(f, n.JoinExpr.Larg)
		right := b.source(f.seeing(append(slices.Clip(f.sources), left)...), n.JoinExpr.Rarg)
		return b.join(f, n.JoinExpr, left, right)
	case *pg.Node_RangeSubselect:
		inner := f
		if !n.RangeSubselect.Lateral {
			inner = f.seeing()
		}
		s := b.leaf(f, node)
		s.Subquery = b.statement(inner, n.RangeSubselect.Subquery)
		s.addOutputs(s.Subquery)
		return s.rename("", n.RangeSubselect.Alias)
	}
	b.exprs(f, node)
	s := b.leaf(f, node)
	s.Open = true
	var name string
	if function := node.GetRangeFunction(); function != nil {
		name = tree.ColumnName(&pg.ResTarget{Val: function.Functions[0].GetList().Items[0]})
	}
	return s.rename(name, cmp.Or(node.GetRangeFunction().GetAlias(), node.GetRangeTableFunc().GetAlias(), node.GetJsonTable().GetAlias()))
}

func (b *binder) leaf(f *frame, node *pg.Node) *Source {
	s := &Source{Node: node, Query: f.query}
	f.query.Sources = append(f.query.Sources, s)
	return s
}

func (b *binder) named(f *frame, node *pg.Node, v *pg.RangeVar) *Source {
	if cte, owner := f.cte(v); cte != nil {
		b.depend(f, owner)
		s := b.leaf(f, node)
		s.CTE, cte.Uses = cte, append(cte.Uses, s)
		if cte.Recursive = cte.Recursive || cte.Query == nil; cte.Recursive {
			s.Open = true
		} else {
			s.addOutputs(cte.Query)
		}
		s.rename("", &pg.Alias{Colnames: cte.Definition.Aliascolnames})
		return s.rename(v.Relname, v.Alias)
	}
	if v.Schemaname == InputSchema {
		return b.input(f, node, v)
	}
	r := b.catalog.Relation(b.path, v.Schemaname, v.Relname)
	if r == nil || r.Kind != catalog.View || b.err != nil {
		return b.table(f, node, v, r)
	}
	if len(b.Views) == maxViews {
		b.err = sqlerr.New("54001", "statement uses more than %d views, or views that refer to each other", maxViews)
	}
	// The definition's own names for its columns are out of date if a column was renamed.
	alias := cmp.Or(v.Alias, &pg.Alias{Aliasname: v.Relname})
	names := tree.Strings(alias.Colnames)
	for _, c := range r.Columns[min(len(names), len(r.Columns)):] {
		names = append(names, c.Name)
	}
	definition, err := sqltext.Parse(r.Definition)
	if err != nil {
		b.err = sqlerr.Unsupported("Query its tables.", "the definition of view %s cannot be read: %v", r.Name, err)
		return b.table(f, node, v, r)
	}
	location := v.Location
	if ViewBehind(v) < 0 {
		location = int32(firstViewLocation - len(b.Views))
	}
	KeepBindings(b.catalog, b.path, definition[0].Stmt)
	tree.Walk(definition[0].Stmt, func(n *pg.Node) bool {
		if inner := n.GetRangeVar(); inner != nil {
			inner.Location = location
		}
		return true
	})
	node.Node = tree.Subquery(definition[0].Stmt.GetSelectStmt(), alias.Aliasname, names...).Node
	b.Views = append(b.Views, View{Relation: r, Name: &pg.RangeVar{Schemaname: r.Schema, Relname: r.Name, Inh: true, Relpersistence: "p", Location: v.Location}})
	index := len(b.Views) - 1
	s := b.source(f, node)
	b.Views[index].Definition, b.Views[index].source = tree.Clone(node.GetRangeSubselect().Subquery), s
	return s
}

func (b *binder) input(f *frame, node *pg.Node, v *pg.RangeVar) *Source {
	s := b.leaf(f, node).rename(v.Relname, v.Alias)
	for i, oid := range b.inputs[v.Relname] {
		if c := s.Fields[i].Column; shardkey.FamilyOf(oid) != shardkey.None {
			c.Type = shardkey.Type{OID: oid, Modifier: -1}
			b.gathered = append(b.gathered, confined{c, Pin{Input: v.Relname, Column: i, Type: c.Type}})
		}
	}
	return s
}

func (f *frame) cte(v *pg.RangeVar) (*CTE, *Query) {
	for ; f != nil && v.Schemaname == ""; f = f.outer {
		for _, cte := range f.ctes {
			if cte.Definition.Ctename == v.Relname {
				return cte, f.query
			}
		}
	}
	return nil, nil
}

func (b *binder) table(f *frame, node *pg.Node, v *pg.RangeVar, r *catalog.Relation) *Source {
	s := b.leaf(f, node)
	s.Table, s.Relation, s.Open = v, r, r == nil || r.Kind == catalog.Sequence
	b.Tables = append(b.Tables, s)
	if r != nil {
		v.Schemaname = r.Schema
		for i := range r.Columns {
			c := &Column{Source: s, Definition: &r.Columns[i]}
			if !c.Definition.Nondeterministic {
				c.Type = c.Definition.Base
			}
			s.Fields = append(s.Fields, Field{Name: c.Definition.Name, Column: c})
		}
	}
	return s.rename(v.Relname, v.Alias)
}

func (s *Source) addOutputs(q *Query) {
	s.Open = q.Open
	for i := range q.Outputs {
		c := &Column{Source: s, output: &q.Outputs[i]}
		if c.output.Inner != nil {
			c.Type = c.output.Inner[0].Type
		}
		s.Fields = append(s.Fields, Field{Name: c.output.Name, Column: c})
	}
}

// rename applies an alias, which may be nil.
func (s *Source) rename(name string, alias *pg.Alias) *Source {
	s.Name = cmp.Or(alias.GetAliasname(), name)
	for i, column := range tree.Strings(alias.GetColnames()) {
		if i == len(s.Fields) {
			s.Fields = append(s.Fields, Field{Column: &Column{Source: s}})
		}
		s.Fields[i].Name = column
	}
	for i := range s.Fields {
		if s.Fields[i].path = []string{s.Fields[i].Name}; s.Name != "" {
			s.Fields[i].path = []string{s.Name, s.Fields[i].Name}
		}
	}
	return s
}

func (b *binder) join(f *frame, j *pg.JoinExpr, left, right *Source) *Source {
	s := &Source{Query: f.query, join: j, left: left, right: right, Open: left.Open || right.Open}
	left.up, right.up = s, s
	using := tree.Strings(j.UsingClause)
	if j.IsNatural {
		for _, field := range left.Fields {
			if right.field(field.Name) != nil {
				using = append(using, field.Name)
			}
		}
	}
	if j.Alias.GetColnames() != nil || s.Open && (j.IsNatural || j.Alias != nil) {
		// Leaving a column out could shift the alias's names, or change what the sides have in common.
		s.useAll()
	}
	if s.Open && (j.IsNatural || j.Alias.GetColnames() != nil) {
		b.exprs(f.seeing(left, right), j.Quals)
		return s.rename("", j.Alias)
	}
	for _, name := range using {
		s.Fields = append(s.Fields, Field{name, b.mergeColumns(s, left.column(name), right.column(name)), []string{name}})
	}
	rest := right.Fields
	if left.Open {
		rest = nil
	}
	for _, field := range slices.Concat(left.Fields, rest) {
		if !slices.Contains(using, field.Name) {
			s.Fields = append(s.Fields, field)
		}
	}
	b.where(f.seeing(left, right), j.Quals, s)
	if j.Alias != nil {
		s.rename("", j.Alias)
	}
	return s
}

// mergeColumns records the condition of USING, and returns the one column that stands for both.
func (b *binder) mergeColumns(join *Source, left, right *Column) *Column {
	left.Used, right.Used = true, true
	l, r := tree.Ref("left"), tree.Ref("right")
	b.Columns[l.GetColumnRef()], b.Columns[r.GetColumnRef()] = left, right
	equality := pg.MakeAExprNode(pg.A_Expr_Kind_AEXPR_OP, tree.Names("="), l, r, 0)
	join.Query.Conditions = append(join.Query.Conditions, Condition{equality, join})
	chosen := left
	if join.join.Jointype == pg.JoinType_JOIN_RIGHT {
		chosen = right
	}
	switch {
	case join.join.Jointype == pg.JoinType_JOIN_FULL:
		return &Column{Source: join}
	case left.Type == right.Type:
		return chosen
	case isInteger(left.Type) && isInteger(right.Type):
		wide := shardkey.Type{OID: pgtype.Int8OID, Modifier: -1}
		return &Column{Source: join, Type: wide, output: &Output{Inner: []*Column{chosen}, sifts: true}}
	}
	return &Column{Source: join}
}

func isInteger(t shardkey.Type) bool {
	return t.OID == pgtype.Int2OID || t.OID == pgtype.Int4OID || t.OID == pgtype.Int8OID
}
