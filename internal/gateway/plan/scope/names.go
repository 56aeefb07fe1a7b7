package scope

import (
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/sluicedb/sluice/internal/catalog"
	"github.com/sluicedb/sluice/internal/catalog/routine"
	"github.com/sluicedb/sluice/internal/sqltext"
	"github.com/sluicedb/sluice/internal/sqltext/tree"
)

// exprs binds expressions, any of which may be nil.
func (b *binder) exprs(f *frame, nodes ...*pg.Node) {
	var visit func(*pg.Node) bool
	visit = func(node *pg.Node) bool {
		b.fieldCall(f, node)
		if ref := node.GetColumnRef(); ref != nil {
			b.reference(f, ref)
			return false
		}
		if link := node.GetSubLink(); link != nil {
			tree.Walk(link.Testexpr, visit)
			b.statement(f, link.Subselect).Link = link
			return false
		}
		if node.GetSelectStmt() != nil {
			b.statement(f, node)
			return false
		}
		over, aggregate := b.call(node)
		if over != nil {
			f.query.Windows = append(f.query.Windows, over)
		}
		if !aggregate || over != nil {
			return true
		}
		from := len(b.seen)
		tree.Walk(node, func(n *pg.Node) bool { return n == node || visit(n) })
		level := innermost(f.query, b.seen[from:])
		level.Aggregates = append(level.Aggregates, node)
		return false
	}
	tree.WalkAll(nodes, visit)
}

// innermost returns the level that an aggregate in q belongs to, given the levels of its columns.
func innermost(q *Query, levels []*Query) *Query {
	for outer := q; outer != nil; outer = outer.Parent {
		if slices.Contains(levels, outer) {
			return outer
		}
	}
	return q
}

func (b *binder) call(node *pg.Node) (over *pg.WindowDef, aggregate bool) {
	switch n := node.Node.(type) {
	case *pg.Node_FuncCall:
		schema, name := tree.Name(n.FuncCall.Funcname)
		return n.FuncCall.Over, slices.ContainsFunc(b.catalog.Functions(b.path, schema, name), func(f *catalog.Function) bool { return f.Aggregate })
	case *pg.Node_JsonObjectAgg:
		return n.JsonObjectAgg.Constructor.Over, true
	case *pg.Node_JsonArrayAgg:
		return n.JsonArrayAgg.Constructor.Over, true
	}
	return nil, false
}

// depend notes that the query in f uses something of owner's.
func (b *binder) depend(f *frame, owner *Query) {
	for q := f.query; q != owner; q = q.Parent {
		q.Dependent = true
	}
}

func (b *binder) use(f *frame, ref *pg.ColumnRef, c *Column) {
	c.Used, b.Columns[ref] = true, c
	b.seen = append(b.seen, c.Source.Query)
	b.depend(f, c.Source.Query)
}

func (b *binder) reference(f *frame, ref *pg.ColumnRef) {
	if len(ref.Fields) == 3 {
		// A schema cannot qualify a view or table that has become a subquery.
		if s := f.source(ref.Fields[1].GetString_().GetSval()); s != nil && (s.Relation == nil || s.Relation.Schema == ref.Fields[0].GetString_().GetSval()) {
			ref.Fields = ref.Fields[1:]
		}
	}
	parts := tree.Strings(ref.Fields)
	name := parts[len(parts)-1]
	switch {
	case len(parts) > 2:
		b.anything(f)
	case len(parts) == 2:
		if s := f.source(parts[0]); s != nil {
			b.use(f, ref, s.column(name))
		} else {
			b.anything(f)
		}
	case name != "":
		b.unqualified(f, ref, name)
	}
	if b.Columns[ref] == nil && f.returns(parts) {
		if b.Returned == nil {
			b.Returned = map[*pg.ColumnRef]bool{}
		}
		b.Returned[ref] = true
	}
}

// returns reports whether a name is one of Statement.Returned.
func (f *frame) returns(parts []string) bool {
	if parts[0] != "old" && parts[0] != "new" || len(parts) > 2 || sqltext.Version() < 18 || f.source(parts[0]) != nil {
		return false
	}
	for f != nil && !f.returning {
		f = f.outer
	}
	if f == nil {
		return false
	}
	column, target := append(parts, "")[1], f.query.Target
	return column == "" || target.Open || target.field(column) != nil || slices.Contains(routine.SystemColumns, column)
}

// anything covers a name that could mean any column in sight.
func (b *binder) anything(f *frame) {
	for level := f; level != nil; level = level.outer {
		for _, s := range level.sources {
			s.useAll()
			level.query.Unsure = true
			b.depend(f, level.query)
		}
	}
}

// unqualified resolves a name to the nearest column, or else to a whole row. A
// source with unknown columns is taken to have the name only if nothing else can.
func (b *binder) unqualified(f *frame, ref *pg.ColumnRef, name string) {
	var candidates []*Column
	known := false
	for level := f; level != nil && !known; level = level.outer {
		c, open := level.column(name)
		if known = c != nil; known {
			candidates = append(candidates, c)
		} else if open != nil {
			candidates = append(candidates, open.column(name))
		}
	}
	if row := f.source(name); !known && row != nil && (!row.Open || candidates == nil) {
		candidates = append(candidates, row.column(""))
	}
	for _, c := range candidates {
		b.use(f, ref, c)
	}
	if len(candidates) > 1 {
		delete(b.Columns, ref)
		for _, c := range candidates {
			c.Source.Query.Unsure = true
		}
	}
}

// column looks a name up at one level. If it is not known there, open is a source that may have it.
func (f *frame) column(name string) (c *Column, open *Source) {
	for _, s := range f.sources {
		if c := s.field(name); c != nil {
			return c, nil
		}
		if s.Open && open == nil {
			open = s
		}
	}
	if slices.Contains(routine.SystemColumns, name) {
		for _, s := range f.sources {
			if s.Table != nil {
				return s.column(name), nil
			}
		}
	}
	return nil, open
}

func (f *frame) source(name string) *Source {
	for ; f != nil; f = f.outer {
		for _, s := range f.sources {
			if found := s.find(name); found != nil {
				return found
			}
		}
	}
	return nil
}

func (s *Source) find(name string) *Source {
	if s.Name == name || s.join.GetJoinUsingAlias().GetAliasname() == name {
		return s
	}
	if s.join == nil || s.Name != "" {
		return nil
	}
	if found := s.left.find(name); found != nil {
		return found
	}
	return s.right.find(name)
}

func (s *Source) field(name string) *Column {
	for _, field := range s.Fields {
		if field.Name == name {
			return field.Column
		}
	}
	if s.join != nil && s.Open && !s.join.IsNatural && s.join.Alias.GetColnames() == nil {
		// What follows unknown columns has no known place among the Fields.
		if c := s.left.field(name); c != nil {
			return c
		}
		return s.right.field(name)
	}
	return nil
}

// column is field, but makes up a column for any other name. The empty name is the whole row.
func (s *Source) column(name string) *Column {
	if c := s.field(name); c != nil {
		return c
	}
	if s.unlisted[name] == nil {
		if s.unlisted == nil {
			s.unlisted = map[string]*Column{}
		}
		s.unlisted[name] = &Column{Source: s}
		if s.Table != nil && slices.Contains(routine.SystemColumns, name) {
			s.System = append(s.System, name)
		} else if name == "" || !s.Open {
			s.useAll()
		}
	}
	return s.unlisted[name]
}

func (s *Source) useAll() {
	for _, field := range s.Fields {
		field.Column.Used, field.Column.inRow = true, true
	}
	if s.join != nil {
		s.left.useAll()
		s.right.useAll()
	}
}

// starred returns the sources that a star stands for, or nil if they are not known.
func (b *binder) starred(f *frame, star *pg.ColumnRef) []*Source {
	switch len(star.GetFields()) {
	case 1:
		for _, s := range f.sources {
			if s.Open {
				s.useAll()
			}
		}
		return f.sources
	case 2:
		name := star.Fields[0].GetString_().GetSval()
		if s := f.source(name); s != nil && s.Name == name {
			return []*Source{s}
		}
	}
	return nil
}

// UsedWhole reports whether some of the source's columns may be used without being named.
func (s *Source) UsedWhole() bool {
	return slices.ContainsFunc(s.Fields, func(f Field) bool { return f.Column.inRow })
}
