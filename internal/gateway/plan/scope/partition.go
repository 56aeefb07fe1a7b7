package scope

import (
	"slices"
	"sync"

	"github.com/jackc/pgx/v5/pgtype"
	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/sluicedb/sluice/internal/shardkey"
	"github.com/sluicedb/sluice/internal/sqltext/tree"
)

// Partition cuts the rows that a query's FROM and WHERE give into one part for each key. The part
// for a key is what they give when the Drivers hold only the rows with that key.
//
// Pretending that the drivers are pinned to that key shows which other tables then need only its
// rows. Those are colocated: each shard has what it needs of them for its own parts.
type Partition struct {
	Drivers []*Source
	// Moved has the key of each further driver, whose rows must first be sent to the shards of those keys.
	Moved  []*Column
	pinned Pins
}

// Partition returns the partition of q by tables that the caller knows to drive it.
func (q *Query) Partition(drivers ...*Source) Partition {
	pins := Pins{}
	for _, d := range drivers {
		pins[d.Key()] = nil
	}
	return Partition{Drivers: drivers, pinned: q.statement.follow(pins, q)}
}

// PartitionOfInput returns the partition of a query that reads one input, if the caller cuts that by a column.
func (q *Query) PartitionOfInput(column int) Partition {
	c := q.Sources[0].Fields[column].Column
	c.Type = shardkey.Type{OID: pgtype.Int8OID, Modifier: -1} // it is cut by a hash
	return Partition{Moved: []*Column{c}, pinned: Pins{c: nil}}
}

// Covers reports whether a table is a driver or is colocated with them.
func (p Partition) Covers(table *Source) bool {
	_, ok := p.pinned[table.Key()]
	return ok
}

// HoldsKey reports whether a column has the part's key in every row of the part.
func (p Partition) HoldsKey(c *Column) bool {
	_, ok := p.pinned[c]
	return ok && c.NeverPadded()
}

// NeverPadded reports whether the column always has a value from a table, and not a NULL from an outer join or a rollup.
func (c *Column) NeverPadded() bool {
	if c.Source.paddedBelow(nil) {
		return false
	}
	return c.output == nil || !slices.ContainsFunc(c.output.Inner, func(inner *Column) bool {
		return inner.Source.Query.GroupingSets || !inner.NeverPadded()
	})
}

// Holds reports whether test is true of every value of the output.
func (o Output) Holds(test func(*Column) bool) bool {
	return o.Inner != nil && !slices.ContainsFunc(o.Inner, func(c *Column) bool { return c.Source.Query.GroupingSets || !test(c) })
}

// Partitions returns the ways to partition a query's rows before it groups, sorts or limits them.
func (q *Query) Partitions() []Partition { return q.partitions(q.drivers()) }

func (q *Query) partitions(choices [][]*Source) []Partition {
	var all []Partition
	for _, drivers := range choices {
		all = append(all, q.Partition(drivers...))
	}
	return all
}

func (q *Query) drivers() [][]*Source {
	if q.Select.GetOp() == pg.SetOperation_SETOP_UNION && q.Select.All {
		left, right := q.Operands[0].resultDrivers(), q.Operands[1].resultDrivers()
		if len(left) == 0 || len(right) == 0 {
			return nil
		}
		return [][]*Source{append(left[0], right[0]...)}
	}
	var all [][]*Source
	for _, s := range q.From {
		all = append(all, s.drivers()...)
	}
	return all
}

// ResultPartitions returns those of the Partitions that also cut the query's result.
func (q *Query) ResultPartitions() []Partition { return q.partitions(q.resultDrivers()) }

// resultDrivers returns the drivers that also partition the query's result. An
// ORDER BY rules them out, since what reads a sorted subquery may rely on its order.
func (q *Query) resultDrivers() [][]*Source {
	if tree.IsLimited(q.Select) || q.Select.SortClause != nil {
		return nil
	}
	return slices.DeleteFunc(q.drivers(), func(drivers []*Source) bool {
		partition := sync.OnceValue(func() Partition { return q.Partition(drivers...) }) // most queries never ask
		return !q.Separates(func(c *Column) bool { return partition().HoldsKey(c) })
	})
}

func (s *Source) drivers() [][]*Source {
	switch {
	case s.Subquery != nil:
		return s.Subquery.resultDrivers()
	case s.Key() != nil:
		return [][]*Source{{s}}
	case s.join == nil:
		return nil
	case s.join.Jointype == pg.JoinType_JOIN_FULL:
		return s.fullJoinDrivers()
	}
	var all [][]*Source
	for _, side := range []*Source{s.left, s.right} {
		if !s.pads(side) {
			all = append(all, side.drivers()...)
		}
	}
	return all
}

// fullJoinDrivers accepts two tables that are joined on their keys.
func (s *Source) fullJoinDrivers() [][]*Source {
	left, right := s.left.Key(), s.right.Key()
	for _, condition := range s.Query.Conditions {
		for _, pair := range s.Query.statement.equalColumns(condition.Expr) {
			if condition.join == s && (pair == [2]*Column{left, right} || pair == [2]*Column{right, left}) {
				return [][]*Source{{s.left, s.right}}
			}
		}
	}
	return nil
}

// Separates reports whether rows that differ in the chosen columns never meet in a group, a window or DISTINCT.
func (q *Query) Separates(chosen func(*Column) bool) bool {
	if !q.SeparatesGroups(chosen) {
		return false
	}
	distinct := q.Select.GetDistinctClause()
	if len(distinct) == 1 && distinct[0].Node == nil {
		return slices.ContainsFunc(q.Outputs, func(o Output) bool { return o.Holds(chosen) })
	}
	return distinct == nil || !q.GroupingSets && slices.ContainsFunc(distinct, func(item *pg.Node) bool { return q.is(q.Expr(item), chosen) })
}

// SeparatesGroups is Separates for groups and windows alone.
func (q *Query) SeparatesGroups(chosen func(*Column) bool) bool {
	among := func(exprs []*pg.Node) bool {
		return slices.ContainsFunc(exprs, func(e *pg.Node) bool { return q.is(e, chosen) })
	}
	// A primary key decides the shard key, although it may leave that out. It does not hold for a table's heirs.
	decidesKey := func(table *Source) bool {
		r := table.Relation
		return r != nil && r.GlobalKeys != nil && r.Unique[0].Exact && (r.Partitioned || !r.HasHeirs()) && q.GroupsByKeyOf(table) && chosen(table.Key())
	}
	if q.Aggregated() && !among(q.grouping) && !slices.ContainsFunc(q.Sources, decidesKey) || q.GroupingSets && q.Windows != nil {
		return false
	}
	for _, w := range q.Windows {
		// A window that refers to another takes its PARTITION BY from there.
		defined := slices.ContainsFunc(q.Select.GetWindowClause(), func(n *pg.Node) bool { return n.GetWindowDef() == w })
		if w.Refname == "" && (w.Name == "" || defined) && !among(w.PartitionClause) {
			return false
		}
	}
	return true
}

func (q *Query) is(expr *pg.Node, chosen func(*Column) bool) bool {
	c := q.statement.Column(expr)
	return c != nil && chosen(c)
}
