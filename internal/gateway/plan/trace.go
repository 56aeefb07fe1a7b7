package plan

import (
	"slices"

	"github.com/jackc/pgx/v5/pgtype"
	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/sluicedb/sluice/internal/gateway/plan/physical"
	"github.com/sluicedb/sluice/internal/gateway/plan/scope"
	"github.com/sluicedb/sluice/internal/shardwire"
	"github.com/sluicedb/sluice/internal/sqltext/tree"
)

// A recursive query mostly walks a table: it finds rows by a value of the level before, and takes the next value from them.
// The gateway then gathers only the rows that such a walk can reach. PostgreSQL still runs the recursion itself, on those.

// walk is how the recursive term of a WITH query goes through a table.
type walk struct {
	// start is the other term, and position that of the query's column by which rows are found.
	start    *scope.Query
	position int
	// by is the table's column that equals it, and next the one that gives it for the next level.
	by, next *scope.Column
}

// walkOf returns the walk to which a table's needed rows are confined, or nil.
func (b *builder) walkOf(bound *scope.Statement, table *scope.Source) *walk {
	q := table.Query
	at := slices.IndexFunc(q.Sources, func(s *scope.Source) bool {
		return s.CTE != nil && s.CTE.Recursive && len(s.CTE.Query.Operands) == 2 && s.CTE.Query.Operands[1] == q
	})
	if at < 0 || table.Key() == nil || table.Locked || table.Node.GetRangeTableSample() != nil || q.Groups != nil || !joinsPlainly(q) {
		return nil
	}
	levels := q.Sources[at]
	start := levels.CTE.Query.Operands[0]
	if start.Dependent || start.Open || b.effect != shardwire.Reads || b.collated || !b.reachesFar() || !b.traits(start.Select).silent() ||
		b.catalog.OperatorFunctions(b.path, "", "=") != nil || checkReadWhole(bound, start, start.Parent) != nil {
		return nil
	}
	for _, c := range q.Conditions {
		e := c.Expr.GetAExpr()
		if e.GetKind() != pg.A_Expr_Kind_AEXPR_OP || !slices.Equal(tree.Strings(e.Name), []string{"="}) {
			continue
		}
		for _, sides := range [][2]*pg.Node{{e.Lexpr, e.Rexpr}, {e.Rexpr, e.Lexpr}} {
			w := walk{start: start, by: columnOf(table, sides[0]), position: positionAmong(levels.Name, columnNames(levels, start), sides[1])}
			if w.by == nil || w.position < 0 {
				continue
			}
			if w.next = outputOf(table, w.position); w.next != nil && spelling(w.by.Definition.Base.OID) != 0 && spelling(w.by.Definition.Base.OID) == spelling(w.next.Definition.Base.OID) {
				return &w
			}
		}
	}
	return nil
}

// joinsPlainly reports whether each of a query's conditions holds for all its rows, and no join hides or merges names.
func joinsPlainly(q *scope.Query) bool {
	return !tree.Any(&pg.List{Items: q.Select.FromClause}, func(n *pg.Node) bool {
		join := n.GetJoinExpr()
		return join != nil && (join.Jointype != pg.JoinType_JOIN_INNER || join.Alias != nil || join.IsNatural || join.UsingClause != nil)
	})
}

// spelling is the same for types whose values are equal just if their texts are, and 0 for other types.
func spelling(oid uint32) uint32 {
	switch {
	case isInteger(oid):
		return pgtype.Int8OID
	case oid == pgtype.TextOID || oid == pgtype.VarcharOID:
		return pgtype.TextOID
	case oid == pgtype.UUIDOID:
		return oid
	}
	return 0
}

// columnNames returns those of a use of a recursive query.
func columnNames(use *scope.Source, start *scope.Query) (names []string) {
	for _, o := range start.Outputs {
		names = append(names, o.Name)
	}
	copy(names, tree.Strings(use.CTE.Definition.Aliascolnames))
	copy(names, tree.Strings(use.Node.GetRangeVar().GetAlias().GetColnames()))
	return names
}

// positionAmong returns which of a source's columns an expression names, or -1. PostgreSQL has found no name ambiguous.
func positionAmong(source string, columns []string, expr *pg.Node) int {
	fields := expr.GetColumnRef().GetFields()
	if names := tree.Strings(fields); !tree.IsStar(expr) && (len(names) == 1 || len(names) == 2 && names[0] == source) {
		return slices.Index(columns, names[len(names)-1])
	}
	return -1
}

func columnOf(table *scope.Source, expr *pg.Node) *scope.Column {
	var names []string
	for _, f := range table.Fields {
		names = append(names, f.Name)
	}
	if i := positionAmong(table.Name, names, expr); i >= 0 {
		return table.Fields[i].Column
	}
	return nil
}

// outputOf returns the column of a table that its query gives at some position, or nil.
func outputOf(table *scope.Source, position int) *scope.Column {
	for _, item := range table.Query.Select.TargetList {
		switch value := item.GetResTarget().Val; {
		case !tree.IsStar(value) && position == 0:
			return columnOf(table, value)
		case !tree.IsStar(value):
			position--
		case len(value.GetColumnRef().GetFields()) != 2 || tree.Strings(value.GetColumnRef().Fields)[0] != table.Name:
			return nil
		case position < len(table.Fields):
			return table.Fields[position].Column
		default:
			position -= len(table.Fields)
		}
	}
	return nil
}

// receiveTable is receive for the rows of a table, of which a walk may need only some.
func (b *builder) receiveTable(p place, table *scope.Source, f fragment) (input, error) {
	if w := b.walkOf(p.bound, table); w != nil && !p.scattered {
		before := b.draft
		if in, err := b.trace(w, table, f); !isRefusal(err) {
			b.reachedFar = true
			return in, err
		}
		b.draft = before
	}
	return b.receive(b.newName(), f)
}

// trace makes the steps of a physical.Trace. The walk's first rows become an input, so that the recursion starts from just those.
func (b *builder) trace(w *walk, table *scope.Source, whole fragment) (input, error) {
	start, err := b.asInput(w.start.Select)
	if err != nil {
		return input{}, err
	}
	if spelling(start.columns[w.position].Type) != spelling(w.by.Definition.Base.OID) {
		return input{}, errUnfit
	}
	level := whole
	level.node = tree.Clone(whole.node)
	among := tree.Expr("$1 IN (SELECT)", tree.Ref(table.Name, table.NameOf(w.by)))
	among.GetSubLink().Subselect = tree.Node(tree.Query([]*pg.Node{tree.Target("", start.ref(w.position))}, start.table()))
	level.node.GetSelectStmt().WhereClause = tree.And(level.node.GetSelectStmt().WhereClause, among)
	if _, err := b.receive(b.newName(), level); err != nil {
		return input{}, err
	}
	in, err := b.receive(b.newName(), whole)
	next := slices.IndexFunc(in.columns, func(c Column) bool { return c.Name == table.NameOf(w.next) })
	if err == nil && next < 0 {
		err = errUnfit
	}
	if err != nil {
		return input{}, err
	}
	b.makeTrace(&physical.Trace{Start: start.step, Column: w.position, Next: next})
	tree.Replace(w.start.Select, start.query(len(start.columns)))
	return in, nil
}

// asInput returns the input whose rows a query gives, and gathers them unless it is such an input already.
func (b *builder) asInput(s *pg.SelectStmt) (input, error) {
	if len(s.FromClause) == 1 {
		in, known := b.named[s.FromClause[0].GetRangeVar().GetRelname()]
		if known && tree.Equal(tree.Node(s), tree.Node(in.query(len(in.columns))), nil) {
			return in, nil
		}
	}
	return b.gather(tree.Node(s))
}
