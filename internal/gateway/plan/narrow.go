package plan

import (
	"maps"
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/sluicedb/sluice/internal/catalog"
	"github.com/sluicedb/sluice/internal/gateway/plan/physical"
	"github.com/sluicedb/sluice/internal/gateway/plan/scope"
	"github.com/sluicedb/sluice/internal/shardwire"
	"github.com/sluicedb/sluice/internal/sqltext/tree"
)

// narrower finds a condition that the needed rows of a gathered table pass.
//
// Rows are few if the condition names their key, or matches them with few rows of another table.
// So one account's orders can be joined with their items, however many other items there are.
type narrower struct {
	*builder
	bound    *scope.Statement
	gathered *scope.Source
	seen     map[*scope.Source]bool
	// beyond, unless nil, is a subquery whose own tables are not consulted.
	beyond *scope.Query
	// guesses takes the rows of any other table that has a condition for few.
	guesses bool
}

func (b *builder) newNarrower(bound *scope.Statement, table *scope.Source) narrower {
	return narrower{builder: b, bound: bound, gathered: table, seen: map[*scope.Source]bool{}}
}

// reachesFar reports whether conditions may be drawn from others, and moved into views and subqueries.
func (b *builder) reachesFar() bool {
	return b.caller.Method != Modest && !slices.ContainsFunc(b.views, func(v scope.View) bool { return v.Relation.Barrier })
}

// filters returns those of a table that may be applied in another step.
func (b *builder) filters(bound *scope.Statement, table *scope.Source) (filters []scope.Filter) {
	for _, f := range bound.Filters(table) {
		if t := b.traits(f.Expr); f.Direct() && t.movable() || b.reachesFar() && t.silent() && !t.userCode {
			filters, b.reachedFar = append(filters, f), b.reachedFar || !f.Direct()
		}
	}
	return filters
}

// filter returns them as one condition, or nil.
func (b *builder) filter(bound *scope.Statement, table *scope.Source) (condition *pg.Node) {
	for _, f := range b.filters(bound, table) {
		condition = tree.And(condition, f.Expr)
	}
	return condition
}

// narrowWithin gives the tables of a subquery that is to be planned by itself what the rest of the statement says about them.
func (b *builder) narrowWithin(bound *scope.Statement, sub *scope.Query) (undo func()) {
	if !b.reachesFar() || b.caller.Restricted || listsPartners(sub) || !b.traits(sub.Select).silent() {
		return func() {}
	}
	was := map[*pg.SelectStmt]*pg.Node{}
	for _, table := range sub.Tables() {
		s := table.Query.Select
		if table.Key() == nil || table.Padded() || table.Locked || s == nil {
			continue
		}
		n := b.newNarrower(bound, table)
		n.beyond = sub
		added := n.match()
		for _, f := range b.filters(bound, table) {
			if !f.Level.Within(sub) {
				added = tree.And(added, f.Expr)
			}
		}
		if added == nil {
			continue
		}
		if _, changed := was[s]; !changed {
			was[s] = s.WhereClause
		}
		s.WhereClause, b.reachedFar = tree.And(s.WhereClause, added), true
	}
	return func() {
		for s, condition := range was {
			s.WhereClause = condition
		}
	}
}

// match returns a condition which says that a row of the gathered table has a partner, or nil if that is not worth asking.
func (n narrower) match() *pg.Node {
	if n.caller.Method == Sized {
		return reducer{n}.reduce(n.gathered).match
	}
	hopeful := n
	hopeful.seen, hopeful.guesses = maps.Clone(n.seen), true
	match, few := n.matchFew(n.gathered)
	if mayGuess := n.effect == shardwire.Reads || n.caller.Method == Hopeful && n.mayStartOver(); !few && mayGuess && n.gathered.Key() != nil {
		match, _ = hopeful.matchFew(n.gathered)
		n.reachedFar = n.reachedFar || match != nil
	}
	return match
}

// mayStartOver reports whether the steps so far have changed nothing.
func (b *builder) mayStartOver() bool {
	return !slices.ContainsFunc(b.steps, func(s *physical.Step) bool { return s.Effect != shardwire.Reads })
}

// matchFew reports whether a table's filters leave few rows, together with the match if that is not nil.
func (n narrower) matchFew(table *scope.Source) (match *pg.Node, few bool) {
	n.seen[table] = true
	if filter := n.filter(n.bound, table); table == n.leading || n.guesses && table != n.gathered && filter != nil || n.namesKey(table, filter) {
		return nil, true
	}
	for _, matches := range n.partners(table) {
		other := matches[0].Other.Source
		if other.Subquery != nil {
			if in := amongLimited(table, matches, other); in != nil {
				return in, true
			}
		} else if n.mayConsult(other) {
			if theirs, few := n.matchFew(other); few {
				return among(table, matches, tree.And(n.filter(n.bound, other), theirs)), true
			}
		}
	}
	return nil, false
}

// partners returns a table's matches, with those together that hold for one row of one other source.
func (n narrower) partners(table *scope.Source) (partners [][]scope.Match) {
	for _, m := range n.bound.Matches(table) {
		switch i := slices.IndexFunc(partners, func(p []scope.Match) bool { return p[0].Other.Source == m.Other.Source }); {
		case i < 0 && (!m.Indirect || n.reachesFar()):
			partners, n.reachedFar = append(partners, []scope.Match{m}), n.reachedFar || m.Indirect
		case !m.Indirect:
			partners[i] = append(partners[i], m)
		}
	}
	return partners
}

// mayConsult reports whether another reading of a source is sure to give all the rows that the statement gets of it.
func (n narrower) mayConsult(other *scope.Source) bool {
	return other.Table != nil && !n.seen[other] && !other.Query.Within(n.beyond) && other.Node.GetRangeTableSample() == nil && !n.mayRecheck(other, n.gathered)
}

const partnerColumn = "sluice_partner"

// listsPartners reports whether among made a subquery. Narrowing that in turn would never end.
func listsPartners(q *scope.Query) bool {
	return len(q.Outputs) > 0 && q.Outputs[0].Name == partnerColumn
}

// among says that a row of a table has all its matches with one of the other table's rows that pass a condition.
func among(table *scope.Source, matches []scope.Match, condition *pg.Node) *pg.Node {
	other := matches[0].Other.Source
	values := tree.Query(nil, tree.Clone(other.Node))
	if other.Node.GetRangeSubselect() == nil { // or else it is gathered already, under such a condition
		values.WhereClause = condition
	}
	for _, m := range matches {
		values.TargetList = append(values.TargetList, tree.Target(partnerColumn, tree.Ref(other.Name, other.NameOf(m.Other))))
	}
	return ownColumnsIn(table, matches, values)
}

// amongLimited is among for a subquery with LIMIT whose rows have been gathered, as ORMs write to fetch one
// row with its relations. It takes all the gathered rows, of which the subquery keeps some. It may return nil.
func amongLimited(table *scope.Source, matches []scope.Match, limited *scope.Source) *pg.Node {
	s := limited.Subquery.Select
	if !tree.IsLimited(s) || limited.Open || len(s.TargetList) != len(limited.Fields) ||
		len(s.FromClause) != 1 || s.FromClause[0].GetRangeVar().GetSchemaname() != scope.InputSchema {
		return nil
	}
	input, values := s.FromClause[0].GetRangeVar().Relname, tree.Query(nil, tree.Clone(s.FromClause[0]))
	var used []scope.Match
	for _, m := range matches {
		at := slices.IndexFunc(limited.Fields, func(f scope.Field) bool { return f.Column == m.Other })
		output := s.TargetList[at].GetResTarget().Val
		if name := output.GetColumnRef().GetFields(); len(name) == 2 && name[0].GetString_().GetSval() == input && name[1].GetString_() != nil {
			used = append(used, m)
			values.TargetList = append(values.TargetList, tree.Target("", tree.Clone(output)))
		}
	}
	if used == nil {
		return nil
	}
	return ownColumnsIn(table, used, values)
}

func ownColumnsIn(table *scope.Source, matches []scope.Match, values *pg.SelectStmt) *pg.Node {
	in := tree.Expr("ROW() IN (SELECT)")
	link := in.GetSubLink()
	row := link.Testexpr.GetRowExpr()
	for _, m := range matches {
		row.Args = append(row.Args, tree.Ref(table.Name, table.NameOf(m.Own)))
	}
	if link.Subselect = tree.Node(values); len(matches) == 1 {
		link.Testexpr = row.Args[0]
	}
	return in
}

// mayRecheck reports whether a newer version of a row of one table may look for other rows in a second. At READ COMMITTED
// a row that was waited for keeps the rows that it was joined with, but its subqueries run again.
func (b *builder) mayRecheck(changing, table *scope.Source) bool {
	return b.caller.ReadsCommitted && (changing.Locked || changing == changing.Query.Target) && table.Query != changing.Query
}

// namesKey reports whether a condition on one table gives values for its shard key or for a unique column.
func (b *builder) namesKey(table *scope.Source, condition *pg.Node) bool {
	alone := tree.Query(nil, tree.Table(table.Table))
	alone.WhereClause = condition
	bound, err := b.bind(tree.Node(alone))
	if err != nil || table.Relation == nil {
		return false
	}
	for c := range b.pins(bound) {
		if c == c.Source.Key() || slices.ContainsFunc(table.Relation.Unique, func(u catalog.Unique) bool { return slices.Equal(u.Columns, []string{c.Definition.Name}) }) {
			return true
		}
	}
	return false
}
