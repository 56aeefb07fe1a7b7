// Package scope resolves the names in a statement, and proves which rows of its tables it needs.
//
// Bind builds the model. Pins finds the keys to which conditions confine a table, and Partitions
// the ways to cut a query into independent parts, one for each key. Both err only towards
// knowing less: a name or condition that is not understood proves nothing.
//
// The model points into the parse tree that it was bound from, so that callers can rewrite that tree.
package scope

import (
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/sluicedb/sluice/internal/catalog"
	"github.com/sluicedb/sluice/internal/shardkey"
	"github.com/sluicedb/sluice/internal/sqltext/tree"
)

// InputSchema holds the names that stand for gathered rows while a statement is being rewritten.
const InputSchema = "sluice input"

// Statement is a bound statement.
type Statement struct {
	Root *Query
	// Queries and Tables list all that the statement holds, within views too.
	Queries []*Query
	Tables  []*Source
	CTEs    []*CTE
	// Views lists the views that Bind replaced with their definitions.
	Views []View
	// Columns resolves column references. Those that are missing are not understood.
	Columns map[*pg.ColumnRef]*Column
	// Returned has those of the missing that PostgreSQL 18 takes for the old or new row of a RETURNING list, or for one of its columns.
	Returned map[*pg.ColumnRef]bool
	// Positions has the items of ORDER BY, GROUP BY and DISTINCT ON that name one of their query's Outputs.
	Positions map[*pg.Node]int
	// Doubts are the names of fields that may be calls instead. Only PostgreSQL can tell.
	Doubts []Doubt

	links     []link
	gathered  []confined
	overloads overloads
}

// View is a view and the subquery that took its place.
type View struct {
	Relation   *catalog.Relation
	Definition *pg.Node
	// Name is how the statement, or the view around this one, named it.
	Name *pg.RangeVar
	// Unused says that it is named in a WITH query that nothing uses, whose rights PostgreSQL does not check.
	Unused bool

	source *Source
}

func (s *Statement) markUnusedViews() {
	for i, v := range s.Views {
		for q := v.source.Query; q != nil; q = q.Parent {
			isUnused := func(cte *CTE) bool { return cte.Query == q && len(cte.Uses) == 0 && q.Target == nil }
			s.Views[i].Unused = s.Views[i].Unused || slices.ContainsFunc(s.CTEs, isUnused)
		}
	}
}

// Is reports whether a source, in any binding of the same tree, is the view.
func (v View) Is(s *Source) bool { return s.Node == v.source.Node }

// Holds reports whether such a source is inside it.
func (v View) Holds(s *Source) bool {
	return tree.Any(v.source.Node.GetRangeSubselect(), func(n *pg.Node) bool { return n == s.Node })
}

// UsedColumns returns the names of the view's columns that the statement refers to.
func (v View) UsedColumns() (names []string) {
	for i, c := range v.Relation.Columns {
		if v.source.Fields[i].Column.Used {
			names = append(names, c.Name)
		}
	}
	return names
}

// The names that come from a view's definition have no place in the statement's text. Their
// Location, which survives copying and binding again, tells instead which view the statement named.
const firstViewLocation = -2

// ViewBehind returns the index in Views of the outermost view whose definition has a name, or a negative number.
func ViewBehind(name *pg.RangeVar) int { return firstViewLocation - int(name.Location) }

// Query is one level of a statement: a SELECT, VALUES, set operation, or write.
type Query struct {
	// Select is nil for a write, which has Write and Target.
	Select *pg.SelectStmt
	Write  *pg.Node
	Target *Source

	Parent *Query
	// Children are the queries directly within this one, and Operands those of a set operation or an INSERT.
	Children, Operands []*Query
	// Link is set for a subquery in an expression.
	Link *pg.SubLink
	// From holds the join trees, and Sources their leaves.
	From, Sources []*Source
	Conditions    []Condition

	// Outputs are the result's columns. With Open, more may follow.
	Outputs []Output
	Open    bool
	// Aggregates are the calls that aggregate this level's rows, even from within a subquery.
	Aggregates []*pg.Node
	// Groups are the expressions in GROUP BY.
	Groups       []*pg.Node
	GroupingSets bool
	Windows      []*pg.WindowDef

	// Dependent says that the query may use a column or WITH query from outside itself.
	Dependent bool
	// Unsure says that some name may or may not belong to this level.
	Unsure bool
	// Locked says that an outer FOR UPDATE reaches into the query.
	Locked bool

	statement *Statement
	depth     int
	// queries and tables are the ranges of the statement's lists that lie within this query.
	queries, tables span
	// grouping lists the Groups that are in every grouping set.
	grouping []*pg.Node
}

// Output is a column of a query's result.
type Output struct {
	Name string
	// Expr is nil in a set operation.
	Expr *pg.Node
	// Inner is the column whose values the output repeats, or that of each operand of a set operation.
	Inner []*Column
	// sifts says that dropping rows by Inner's values drops just the output rows with those values.
	sifts bool
}

// Source is something that gives rows to a query: a table, subquery, function, WITH query or join.
type Source struct {
	Node  *pg.Node
	Query *Query
	// Name qualifies the source's columns.
	Name string
	// Fields are its columns. With Open, there may be others.
	Fields []Field
	Open   bool

	// Table is set for a table. Relation is nil for one that the catalog does not list.
	Table    *pg.RangeVar
	Relation *catalog.Relation
	Subquery *Query
	CTE      *CTE
	// Locked says that FOR UPDATE or the like applies.
	Locked bool
	// System lists the system columns used.
	System []string

	join            *pg.JoinExpr
	left, right, up *Source
	unlisted        map[string]*Column
}

// Field is a column under the name that some source gives it.
type Field struct {
	Name   string
	Column *Column
	// path is a way to refer to it.
	path []string
}

// Column is a column of one source.
type Column struct {
	Source *Source
	// Definition is set for a table's column.
	Definition *catalog.Column
	// Type has a Family only if equal values are sure to hash alike.
	Type shardkey.Type
	Used bool

	// inRow says that it may be used without being named.
	inRow  bool
	output *Output
}

// CTE is a WITH query.
type CTE struct {
	Definition *pg.CommonTableExpr
	With       *pg.WithClause
	Query      *Query
	Uses       []*Source
	Recursive  bool
}

// Condition is one operand of the ANDs in a WHERE or ON clause.
type Condition struct {
	Expr *pg.Node
	// join is nil for WHERE.
	join *Source
}

// Kind says where a table's rows must be read. Locks on a reference
// table are taken on shard 0, and so are samples and system columns, which would differ between copies.
func (s *Source) Kind() catalog.Kind {
	switch {
	case s.Relation == nil, s.Relation.Kind == catalog.Reference && (s.Locked || s.Node.GetRangeTableSample() != nil || s.System != nil && s != s.Query.Target):
		return catalog.Plain
	case s.Relation.Kind == catalog.Distributed, s.Relation.Kind == catalog.Reference:
		return s.Relation.Kind
	}
	return catalog.Plain
}

// Key returns a distributed table's shard key, or nil.
func (s *Source) Key() *Column {
	if s.Kind() != catalog.Distributed {
		return nil
	}
	return s.Fields[s.Relation.Key].Column
}

// paddedBelow reports whether an outer join between s and top (nil for all) can put NULLs in s's place.
func (s *Source) paddedBelow(top *Source) bool {
	for ; s.up != nil && s.up != top; s = s.up {
		if s.up.pads(s) {
			return true
		}
	}
	return false
}

func (s *Source) pads(side *Source) bool {
	t := s.join.Jointype
	return t == pg.JoinType_JOIN_FULL || t == pg.JoinType_JOIN_LEFT && side == s.right || t == pg.JoinType_JOIN_RIGHT && side == s.left
}

type span struct{ from, to int }

// Within reports whether q is outer, or lies inside it.
func (q *Query) Within(outer *Query) bool {
	return q != nil && outer != nil && outer.queries.from <= q.queries.from && q.queries.from < outer.queries.to
}

// Tables returns the tables within q, at any depth. The caller must not change the slice.
func (q *Query) Tables() []*Source { return slices.Clip(q.statement.Tables[q.tables.from:q.tables.to]) }

// Queries returns q and the queries within it. The caller must not change the slice.
func (q *Query) Queries() []*Query {
	return slices.Clip(q.statement.Queries[q.queries.from:q.queries.to])
}

// Aggregated reports whether the query groups its rows.
func (q *Query) Aggregated() bool {
	return len(q.Aggregates) > 0 || q.Select.GetGroupClause() != nil || q.Select.GetHavingClause() != nil
}

// Expr returns the expression that an item of ORDER BY, GROUP BY or DISTINCT ON stands for, or nil if that is not known.
func (q *Query) Expr(item *pg.Node) *pg.Node {
	position, ok := q.statement.Positions[item]
	if !ok {
		return item
	}
	if position < 0 || position >= len(q.Outputs) {
		return nil
	}
	return q.Outputs[position].Expr
}

// Same reports whether two expressions are equal, going by what their names mean.
func (s *Statement) Same(a, b *pg.Node) bool {
	return tree.Equal(a, b, func(a, b *pg.ColumnRef) bool { return s.Columns[a] != nil && s.Columns[a] == s.Columns[b] })
}

// Node returns the query as a statement.
func (q *Query) Node() *pg.Node {
	if q.Select != nil {
		return tree.Node(q.Select)
	}
	return q.Write
}

// NameOf returns the name of one of the source's Fields.
func (s *Source) NameOf(c *Column) string {
	return s.Fields[slices.IndexFunc(s.Fields, func(f Field) bool { return f.Column == c })].Name
}

// GroupsByKeyOf reports whether a query groups by a table's primary key, which lets it use the other columns too.
func (q *Query) GroupsByKeyOf(table *Source) bool {
	if table.Relation == nil || len(table.Relation.Unique) == 0 || !table.Relation.Unique[0].Primary {
		return false
	}
	return !slices.ContainsFunc(table.Relation.Unique[0].Columns, func(name string) bool {
		c := table.Fields[table.Relation.ColumnIndex(name)].Column
		return !slices.ContainsFunc(q.grouping, func(g *pg.Node) bool { return q.statement.Columns[g.GetColumnRef()] == c })
	})
}
