package plan

import (
	"cmp"
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/sluicedb/sluice/internal/catalog"
	"github.com/sluicedb/sluice/internal/gateway/plan/scope"
	"github.com/sluicedb/sluice/internal/shardwire"
	"github.com/sluicedb/sluice/internal/sqlerr"
	"github.com/sluicedb/sluice/internal/sqltext/tree"
)

func (s source) defaultExpr(c *catalog.Column) *pg.Node {
	expr := tree.Expr(cmp.Or(c.Default, "NULL"))
	scope.KeepBindings(s.catalog, s.path, expr)
	return expr
}

// explicitDefault returns a column's default if the statement must spell it out, and nil if each
// shard can apply it. Once it is spelled out, it is planned like any other expression.
func (a *analysis) explicitDefault(r *catalog.Relation, c *catalog.Column) (*pg.Node, error) {
	isKey := r.Kind == catalog.Distributed && c == r.KeyColumn()
	if c.Default == "" && !isKey || c.Generated {
		return nil, nil
	}
	isKey = isKey || slices.Contains(a.arbitrated, c)
	expr := a.defaultExpr(c)
	supplied := a.supply(expr)
	t := a.traits(expr)
	a.asksTime = a.asksTime || t.clock
	// Only the transaction itself can reach a sequence that it has made.
	drawn := r.DrawsAnywhere(c) && !a.catalog.Changed
	if drawn {
		t = a.traits(withoutDraws(expr))
	}
	// To spell a default out takes the right to insert into its column. So the shard is told the time instead.
	copiesAgree := r.Kind != catalog.Reference || r.ColumnGrants && !tree.Any(a.defaultExpr(c), a.castsClockText)
	if supplied && (drawn || r.ColumnGrants) && !isKey && copiesAgree && a.onlyTime(expr) {
		supplied, a.asksTime = false, true
	}
	if t.writes {
		a.effect = shardwire.RunsCode
	}
	if supplied || isKey || r.Kind == catalog.Reference && !t.movable() || r.Kind == catalog.Distributed && t.shardZero || t.keyed != nil {
		return expr, nil
	}
	return nil, t.refusal
}

func isDraw(n *pg.Node) bool {
	_, name := tree.Name(n.GetFuncCall().GetFuncname())
	return name == "nextval"
}

// withoutDraws returns a copy of an expression that has no call of nextval.
func withoutDraws(expr *pg.Node) *pg.Node {
	expr = tree.Clone(expr)
	tree.Walk(expr, func(n *pg.Node) bool {
		if isDraw(n) {
			n.Node = tree.Expr("NULL").Node
		}
		return true
	})
	return expr
}

// spellDefault replaces the keyword DEFAULT, if it must be.
func (a *analysis) spellDefault(r *catalog.Relation, c *catalog.Column, keyword *pg.Node) error {
	expr, err := a.explicitDefault(r, c)
	if expr != nil && c.Identity == "a" {
		return sqlerr.Unsupported("Insert a new row and delete the old one.", "cannot give the identity column %s of a %s a new value", c.Name, r.Kind)
	}
	if expr != nil {
		keyword.Node, a.rewritten = expr.Node, true
	}
	return err
}

// numbersRows reports whether a column's values must be drawn in the order of the rows, if those go to several shards.
// A domain's default has no Sequence.
func numbersRows(r *catalog.Relation, c *catalog.Column) bool {
	return r.DrawsAnywhere(c) || r.Kind == catalog.Distributed && strings.Contains(c.Default, "nextval(")
}

// callsInOrder is numbersRows for a default whose calls write, or see the rows before their own.
func (s source) callsInOrder(r *catalog.Relation, c *catalog.Column) bool {
	if r.Kind != catalog.Distributed || !strings.Contains(c.Default, "(") {
		return false
	}
	expr := s.defaultExpr(c)
	t := s.traits(expr)
	return t.effects.Calls && (t.writes || s.seesOwnRows(r, expr))
}

// mayFill reports whether the caller is taken to have the right to insert into every column.
func (s source) mayFill(r *catalog.Relation) bool { return !r.ColumnGrants || !s.restricted }

// shardsNumber reports whether rows that have an order must be left to get their numbers on their shards.
func (a *analysis) shardsNumber(r *catalog.Relation) bool {
	return a.leavesNumbers && !a.mayFill(r) || a.defaultSeesRows
}

// hasOrder reports whether the rows of an INSERT come in an order that its author can count on.
func hasOrder(q *scope.Query) bool {
	from := q.Write.GetInsertStmt().GetSelectStmt().GetSelectStmt()
	if from == nil || len(from.ValuesLists) == 1 {
		return false
	}
	return isSorted(q.Operands[0]) || !slices.ContainsFunc(q.Operands[0].Tables(), func(t *scope.Source) bool { return t.Key() != nil })
}

// isSorted reports whether a query sorts its rows, or passes on those of one that does. A join has no order.
func isSorted(q *scope.Query) bool {
	switch {
	case q == nil:
		return false
	case q.Select.GetSortClause() != nil:
		return true
	case len(q.Sources) != 1:
		return slices.ContainsFunc(q.Operands, isSorted)
	}
	if cte := q.Sources[0].CTE; cte != nil {
		// Following each use could take exponential time, or never end.
		return cte.Query != nil && slices.ContainsFunc(cte.Query.Queries(), func(other *scope.Query) bool { return other.Select.GetSortClause() != nil })
	}
	return isSorted(q.Sources[0].Subquery)
}

// NeedsAnalysis reports whether shard 0 must describe the statement before it runs. The other
// shards do not know which columns are identities, and the gateway overrides those that it fills.
func (p *Plan) NeedsAnalysis() bool {
	q, ok := p.Statement.(*Query)
	return ok && q.writesIdentity
}

// writesIdentity reports whether the statement writes a table that has an identity column.
func (a *analysis) writesIdentity() bool {
	return slices.ContainsFunc(a.bound.Tables, func(t *scope.Source) bool {
		return t == t.Query.Target && t.Relation != nil &&
			slices.ContainsFunc(t.Relation.Columns, func(c catalog.Column) bool { return c.Identity == "a" })
	})
}

// spellDefaults applies explicitDefault to rows of values for the given columns. It returns the columns
// that they leave out and that must be added, with their values, and says whether any is an identity.
func (a *analysis) spellDefaults(r *catalog.Relation, given []*catalog.Column, rows []*pg.List, ordered bool) (names, values []*pg.Node, identity bool, err error) {
	for i := range r.Columns {
		c := &r.Columns[i]
		position := slices.Index(given, c)
		var keywords []*pg.Node
		for _, row := range rows {
			if position >= 0 && position < len(row.Items) && row.Items[position].GetSetToDefault() != nil {
				keywords = append(keywords, row.Items[position])
			}
		}
		if position >= 0 && keywords == nil {
			continue
		}
		expr, err := a.explicitDefault(r, c)
		if err != nil {
			return nil, nil, false, err
		}
		switch calls := expr == nil && ordered && len(rows) != 1 && a.callsInOrder(r, c); {
		case calls && a.seesOwnRows(r, a.defaultExpr(c)):
			a.leavesNumbers, a.defaultSeesRows = true, true
		case calls || expr == nil && ordered && numbersRows(r, c):
			if a.leavesNumbers = true; a.spreads && a.mayFill(r) {
				expr, a.effect = a.defaultExpr(c), shardwire.RunsCode
				a.supply(expr)
			}
		}
		if expr == nil {
			continue
		}
		a.rewritten, identity = true, identity || c.Identity != ""
		for _, keyword := range keywords {
			keyword.Node = tree.Clone(expr).Node
		}
		if position < 0 {
			names, values = append(names, tree.Target(c.Name, nil)), append(values, expr)
		}
		if position < 0 && r.ColumnGrants {
			a.filled = append(a.filled, FillRight(r, c.Name))
		}
	}
	return names, values, identity, nil
}

func columnList(columns []*catalog.Column) []*pg.Node {
	var names []*pg.Node
	for _, c := range columns {
		names = append(names, tree.Target(c.Name, nil))
	}
	return names
}

// ignoresValues reports whether an INSERT's identity columns get their defaults, whatever it gives them.
func ignoresValues(insert *pg.InsertStmt) bool {
	return insert.Override == pg.OverridingKind_OVERRIDING_USER_VALUE
}

func checkOverride(r *catalog.Relation, override pg.OverridingKind) error {
	if override == pg.OverridingKind_OVERRIDING_USER_VALUE && r.Kind != catalog.Plain {
		return sqlerr.Unsupported("Leave the identity column out of the statement.", "OVERRIDING USER VALUE is not supported for a %s", r.Kind)
	}
	return nil
}

// fillDefaults adds to an INSERT, whose rows have so many values, the defaults that must be explicit.
func (a *analysis) fillDefaults(q *scope.Query, width int) error {
	insert, r := q.Write.GetInsertStmt(), q.Target.Relation
	given, rows := insertColumns(q, width), valuesOf(insert)
	if err := checkOverride(r, insert.Override); err != nil || given == nil {
		return err
	}
	// The draws of a lone row have an order too.
	ordered := hasOrder(q) || len(rows) == 1 && !fillsParts(insert) && (a.numbersFirst || a.traits(insert.SelectStmt).effects.Draws)
	names, values, identity, err := a.spellDefaults(r, given, rows, ordered)
	if identity {
		insert.Override = pg.OverridingKind_OVERRIDING_SYSTEM_VALUE
	}
	if names == nil {
		return err
	}
	if insert.Cols == nil {
		insert.Cols = columnList(given)
	}
	insert.Cols = append(insert.Cols, names...)
	if insert.SelectStmt == nil {
		rows = []*pg.List{{}}
		insert.SelectStmt = tree.Node(tree.Query(nil))
		insert.SelectStmt.GetSelectStmt().ValuesLists = []*pg.Node{{Node: &pg.Node_List{List: rows[0]}}}
	}
	for _, row := range rows {
		row.Items = append(row.Items, tree.Clone(&pg.List{Items: values}).Items...)
	}
	if rows != nil {
		return nil
	}
	// A default is evaluated for each row that is inserted, so it goes outside DISTINCT and LIMIT.
	from := insert.SelectStmt.GetSelectStmt()
	if fillsParts(insert) {
		return errFillsParts
	}
	if err := a.typeLiterals(q.Operands[0], given); err != nil {
		return err
	}
	outer := tree.Query([]*pg.Node{tree.Target("", tree.Star("sluice_rows"))}, tree.Subquery(from, "sluice_rows"))
	for i, value := range values {
		if value, err = a.castUncut(value, r.Columns[r.ColumnIndex(names[i].GetResTarget().Name)].Type); err != nil {
			return err
		}
		outer.TargetList = append(outer.TargetList, tree.Target("", value))
	}
	insert.SelectStmt = tree.Node(outer)
	return nil
}

// fillsParts reports whether an INSERT names elements or fields, whose types the catalog does not give.
func fillsParts(insert *pg.InsertStmt) bool {
	return slices.ContainsFunc(insert.Cols, func(n *pg.Node) bool { return n.GetResTarget().Indirection != nil })
}

var errFillsParts = sqlerr.Unsupported("Give whole columns their values.", "this INSERT cannot be rewritten for shards")

// typeLiterals casts the literals and parameters in a query that feeds an INSERT. They would take
// their types from its columns, but not once the query is a subquery.
func (a *analysis) typeLiterals(from *scope.Query, columns []*catalog.Column) error {
	for i, o := range from.Outputs {
		if i < len(columns) && (tree.IsUntyped(o.Expr) || o.Expr.GetParamRef() != nil) {
			if bare, cuts := a.catalog.CutsElements(columns[i].Type); cuts && bare == 0 && o.Expr.GetParamRef() != nil {
				a.assignsParam = true
			}
			cast, err := a.castFor(tree.Detach(o.Expr), columns[i])
			if err != nil {
				return err
			}
			o.Expr.Node = cast.Node
		}
	}
	return nil
}

// spellSourceStars gives each column of source.* an item of its own, among the values that a MERGE inserts.
func (a *analysis) spellSourceStars(q *scope.Query, when *pg.MergeWhenClause) error {
	for i, item := range slices.Backward(when.Values) {
		if !tree.IsStar(item) || !q.Target.Relation.Spread() {
			continue
		}
		name := tree.Strings(cmp.Or(item.GetAIndirection().GetArg(), item).GetColumnRef().GetFields())
		whole := len(name)+len(item.GetAIndirection().GetIndirection()) == 2 && len(name) > 0
		at := slices.IndexFunc(q.Sources, func(s *scope.Source) bool {
			return whole && s.Name == name[0] && !s.Open && !slices.ContainsFunc(s.Fields, func(f scope.Field) bool { return f.Name == s.Name && len(name) == 1 })
		})
		if at < 0 {
			return sqlerr.Unsupported("Name the columns.", "the columns that this MERGE inserts by a star are not known")
		}
		var columns []*pg.Node
		for _, field := range q.Sources[at].Fields {
			columns = append(columns, tree.Ref(name[0], field.Name))
		}
		when.Values, a.rewritten = slices.Replace(when.Values, i, i+1, columns...), true
	}
	return nil
}

func (a *analysis) fillMergeDefaults(q *scope.Query) error {
	r := q.Target.Relation
	for _, when := range mergeClauses(q.Write, pg.CmdType_CMD_INSERT) {
		if err := a.spellSourceStars(q, when); err != nil {
			return err
		}
		given := namedColumns(r, when.TargetList, len(when.Values))
		if err := checkOverride(r, when.Override); err != nil || given == nil {
			return err
		}
		names, values, identity, err := a.spellDefaults(r, given, []*pg.List{{Items: when.Values}}, false)
		if err != nil {
			return err
		}
		if identity {
			when.Override = pg.OverridingKind_OVERRIDING_SYSTEM_VALUE
		}
		if when.TargetList == nil && names != nil {
			when.TargetList = columnList(given)
		}
		when.TargetList, when.Values = append(when.TargetList, names...), append(when.Values, values...)
	}
	return nil
}
