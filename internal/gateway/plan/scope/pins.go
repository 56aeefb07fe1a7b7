package scope

import (
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/sluicedb/sluice/internal/catalog"
	"github.com/sluicedb/sluice/internal/shardkey"
	"github.com/sluicedb/sluice/internal/sqltext/tree"
)

// Pin is an expression that a column is compared with.
type Pin struct {
	Expr *pg.Node
	// Array says that the column equals one of the expression's elements.
	Array bool
	// Type is that of the column in the comparison, which may be another than the one pinned.
	Type shardkey.Type
	// Input, if set, takes the place of Expr. The column equals one of the values in that input's Column.
	Input  string
	Column int
}

type confined struct {
	column *Column
	pin    Pin
}

// Pins confines columns to sets of values. An entry means that the column's source can lose every row
// whose value hashes unlike all of the pins, NULLs included, without changing the statement's result.
type Pins map[*Column][]Pin

func (p Pins) narrow(c *Column, pins []Pin) bool {
	if old, ok := p[c]; ok && len(old) <= len(pins) {
		return false
	}
	p[c] = pins
	return true
}

// link says that once all of from are confined, to is confined to their values.
type link struct {
	from []*Column
	to   *Column
	// level is the query whose text proves it.
	level *Query
}

// Pins confines every column that it can to the expressions that isValue accepts.
func (s *Statement) Pins(isValue func(*pg.Node) bool) Pins { return s.MorePins(Pins{}, isValue) }

// MorePins is Pins, given some that the caller knows.
func (s *Statement) MorePins(pins Pins, isValue func(*pg.Node) bool) Pins {
	for _, g := range s.gathered {
		pins[g.column] = []Pin{g.pin}
	}
	for _, q := range s.Queries {
		for _, condition := range q.Conditions {
			for c, values := range s.pinsOf(condition.Expr, isValue) {
				if condition.drops(q, c.Source) {
					pins.narrow(c, values)
				}
			}
		}
	}
	return s.follow(pins, s.Root)
}

// follow extends pins along the links that the text of one query proves.
func (s *Statement) follow(pins Pins, within *Query) Pins {
	for changed := true; changed; {
		changed = false
		for _, l := range s.links {
			var union []Pin
			confined := true
			for _, from := range l.from {
				values, ok := pins[from]
				if confined = confined && ok; len(l.from) == 1 {
					union = values
				} else {
					union = append(union, values...)
				}
			}
			if confined && l.level.Within(within) && pins.narrow(l.to, union) {
				changed = true
			}
		}
	}
	return pins
}

// drops reports whether a row of s counts for nothing unless it passes a condition of q that NULLs fail.
func (c Condition) drops(q *Query, s *Source) bool {
	if s.Query != q {
		return false
	}
	if c.join == nil {
		return true
	}
	for ; s.up != nil; s = s.up {
		if s.up == c.join {
			other := c.join.left
			if s == other {
				other = c.join.right
			}
			return !c.join.pads(other)
		}
	}
	return false
}

// pinsOf returns what must hold for a condition to be true.
func (s *Statement) pinsOf(condition *pg.Node, isValue func(*pg.Node) bool) Pins {
	if b := condition.GetBoolExpr(); b != nil {
		var operands []Pins
		for _, arg := range b.Args {
			operands = append(operands, s.pinsOf(arg, isValue))
		}
		switch b.Boolop {
		case pg.BoolExprType_AND_EXPR:
			return allOf(operands)
		case pg.BoolExprType_OR_EXPR:
			return anyOf(operands)
		}
		return nil
	}
	e := condition.GetAExpr()
	if e == nil || !isEquals(e.Name) {
		return nil
	}
	var items []*pg.Node
	switch e.Kind {
	case pg.A_Expr_Kind_AEXPR_OP:
		return allOf([]Pins{s.equals(e.Lexpr, e.Rexpr, isValue), s.equals(e.Rexpr, e.Lexpr, isValue)})
	case pg.A_Expr_Kind_AEXPR_IN:
		items = e.Rexpr.GetList().GetItems()
	case pg.A_Expr_Kind_AEXPR_OP_ANY:
		if c := s.Column(e.Lexpr); c != nil && isValue(e.Rexpr) {
			return Pins{c: {{Expr: e.Rexpr, Array: true, Type: c.Type}}}
		}
		items = e.Rexpr.GetAArrayExpr().GetElements()
	}
	var operands []Pins
	for _, item := range items {
		operands = append(operands, s.equals(e.Lexpr, item, isValue))
	}
	return anyOf(operands)
}

func (s *Statement) equals(column, value *pg.Node, isValue func(*pg.Node) bool) Pins {
	pins := Pins{}
	for _, pair := range pairs(column, value) {
		if c := s.Column(pair[0]); c != nil && isValue(pair[1]) {
			pins[c] = []Pin{{Expr: pair[1], Type: c.Type}}
		}
	}
	return pins
}

// pairs returns what is compared with what in "a = b", where both may be rows.
func pairs(a, b *pg.Node) [][2]*pg.Node {
	left, right := a.GetRowExpr().GetArgs(), b.GetRowExpr().GetArgs()
	if left == nil || len(left) != len(right) || slices.ContainsFunc(slices.Concat(left, right), tree.IsStar) {
		return [][2]*pg.Node{{a, b}}
	}
	var all [][2]*pg.Node
	for i := range left {
		all = append(all, [2]*pg.Node{left[i], right[i]})
	}
	return all
}

func allOf(operands []Pins) Pins {
	all := Pins{}
	for _, pins := range operands {
		for c, values := range pins {
			all.narrow(c, values)
		}
	}
	return all
}

func anyOf(operands []Pins) Pins {
	if len(operands) == 0 {
		return nil
	}
	common := operands[0]
	for _, pins := range operands[1:] {
		for c := range common {
			if common[c] = append(common[c], pins[c]...); pins[c] == nil {
				delete(common, c)
			}
		}
	}
	return common
}

func isEquals(operator []*pg.Node) bool {
	schema, name := tree.Name(operator)
	return name == "=" && (schema == "" || schema == "pg_catalog")
}

// Column returns the column that an expression repeats, if values that "=" takes for equal hash alike, or nil.
// It sees through the casts that PostgreSQL writes into a view's comparisons.
func (s *Statement) Column(expr *pg.Node) *Column {
	if cast := expr.GetTypeCast(); cast != nil {
		c := s.Column(cast.Arg)
		schema, to := tree.Name(cast.TypeName.Names)
		if c == nil || schema != "" && schema != "pg_catalog" || cast.TypeName.Typmods != nil || cast.TypeName.ArrayBounds != nil {
			return nil
		}
		if to == "text" && c.Type.Family() == shardkey.String || (to == "int8" || to == "numeric") && isInteger(c.Type) {
			return c
		}
		return nil
	}
	if c := s.Columns[expr.GetColumnRef()]; c != nil && c.Type.Family() != shardkey.None && !s.Overloaded(c.Type) {
		return c
	}
	return nil
}

// link collects what a query's conditions and subqueries prove.
func (b *binder) link(q *Query) {
	for _, condition := range q.Conditions {
		for _, pair := range b.equalColumns(condition.Expr) {
			for i, to := range pair {
				if condition.drops(q, to.Source) {
					b.links = append(b.links, link{[]*Column{pair[1-i]}, to, q})
				}
			}
		}
		b.linkIn(q, condition)
		b.linkScalar(q, condition)
	}
	var visit func(s *Source)
	visit = func(s *Source) {
		whole := s.CTE != nil && (len(s.CTE.Uses) > 1 || s.CTE.Query.Select == nil || b.acts(s.CTE))
		for _, field := range s.Fields {
			if c := field.Column; c.Source == s && c.output != nil {
				b.linkOutput(q, c.output, c, true, !whole)
			}
		}
		if s.join != nil {
			visit(s.left)
			visit(s.right)
		}
	}
	for _, s := range q.From {
		visit(s)
	}
}

// acts reports whether a WITH query locks rows, or calls a function that changes something. PostgreSQL then does that for the rows that the outer query drops, too.
func (b *binder) acts(cte *CTE) bool {
	changes := func(f *catalog.Function) bool { return f.Stores || f.Holds || f.WritesRows(f.Footprint) }
	return tree.Any(cte.Definition.Ctequery, func(n *pg.Node) bool {
		if call := n.GetFuncCall(); call != nil {
			schema, name := tree.Name(call.Funcname)
			return slices.ContainsFunc(b.catalog.Candidates(b.path, schema, name, len(call.Args)), changes)
		}
		return n.GetLockingClause() != nil
	})
}

// equalColumns returns the pairs of columns that a condition equates.
func (s *Statement) equalColumns(condition *pg.Node) [][2]*Column {
	e := condition.GetAExpr()
	if e.GetKind() != pg.A_Expr_Kind_AEXPR_OP || !isEquals(e.Name) {
		return nil
	}
	var columns [][2]*Column
	for _, pair := range pairs(e.Lexpr, e.Rexpr) {
		if x, y := s.Column(pair[0]), s.Column(pair[1]); x != nil && y != nil && x.Type.Family() == y.Type.Family() {
			columns = append(columns, [2]*Column{x, y})
		}
	}
	return columns
}

// linkIn handles the condition "x IN (SELECT y ...)".
func (b *binder) linkIn(q *Query, condition Condition) {
	in := condition.Expr.GetSubLink()
	if in.GetSubLinkType() != pg.SubLinkType_ANY_SUBLINK || in.OperName != nil && !isEquals(in.OperName) {
		return
	}
	sub := q.Children[slices.IndexFunc(q.Children, func(child *Query) bool { return child.Link == in })]
	tested := []*pg.Node{in.Testexpr}
	if row := in.Testexpr.GetRowExpr(); row != nil {
		tested = row.Args
	}
	for i := 0; i < min(len(tested), len(sub.Outputs)) && !tree.IsStar(tested[i]); i++ {
		if c := b.Column(tested[i]); c != nil {
			b.linkOutput(q, &sub.Outputs[i], c, condition.drops(q, c.Source), true)
		}
	}
}

// linkScalar handles the condition "x = (SELECT y ...)". It proves nothing of y, since any second row is an error.
func (b *binder) linkScalar(q *Query, condition Condition) {
	e := condition.Expr.GetAExpr()
	if b.inputs == nil || e.GetKind() != pg.A_Expr_Kind_AEXPR_OP || !isEquals(e.Name) {
		return
	}
	for _, sub := range q.Children {
		for _, pair := range [][2]*pg.Node{{e.Lexpr, e.Rexpr}, {e.Rexpr, e.Lexpr}} {
			c := b.Column(pair[0])
			if c != nil && sub.Link.GetSubLinkType() == pg.SubLinkType_EXPR_SUBLINK && sub.Link == pair[1].GetSubLink() && len(sub.Outputs) == 1 {
				b.linkOutput(q, &sub.Outputs[0], c, condition.drops(q, c.Source), false)
			}
		}
	}
}

// linkOutput ties a subquery's output to a column that has the same values.
func (b *binder) linkOutput(q *Query, o *Output, c *Column, outward, inward bool) {
	if o.Inner == nil || c.Type.Family() == shardkey.None || c.Type.Family() != o.Inner[0].Type.Family() {
		return
	}
	if outward {
		b.links = append(b.links, link{o.Inner, c, q})
	}
	for _, inner := range o.Inner {
		if inward && o.sifts {
			b.links = append(b.links, link{[]*Column{c}, inner, q})
		}
	}
}
