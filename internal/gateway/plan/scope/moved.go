package scope

import (
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/sluicedb/sluice/internal/shardkey"
	"github.com/sluicedb/sluice/internal/sqltext/tree"
)

// MovedPartitions returns further ways to partition a query's rows, which take repartitioning a table or subquery first.
func (q *Query) MovedPartitions() (all []Partition) {
	for _, keys := range q.movedKeys() {
		if p := q.partitionByColumns(keys); !slices.ContainsFunc(p.Moved, p.hasInPlace) {
			all = append(all, p)
		}
	}
	return all
}

func (q *Query) partitionByColumns(keys []*Column) Partition {
	p := Partition{pinned: Pins{}}
	for _, c := range keys {
		if p.pinned[c] = nil; c == c.Source.Key() {
			p.Drivers = append(p.Drivers, c.Source)
		} else {
			p.Moved = append(p.Moved, c)
		}
	}
	q.statement.follow(p.pinned, q)
	return p
}

// hasInPlace reports whether some of a column's source is on the right shards already.
func (p Partition) hasInPlace(c *Column) bool {
	return p.Covers(c.Source) || c.Source.Subquery != nil && slices.ContainsFunc(c.Source.Subquery.Tables(), p.Covers)
}

func (q *Query) movedKeys() (all [][]*Column) {
	if q.Unsure {
		return nil
	}
	for _, s := range q.From {
		all = append(all, s.movedKeys()...)
	}
	return all
}

func (s *Source) movedKeys() (all [][]*Column) {
	switch {
	case s.join.GetJointype() == pg.JoinType_JOIN_FULL:
		return s.fullJoinKeys()
	case s.join != nil:
		for _, side := range []*Source{s.left, s.right} {
			if !s.pads(side) {
				all = append(all, side.movedKeys()...)
			}
		}
	case s.movable():
		for _, field := range s.Fields {
			if c := field.Column; c.Used && c != s.Key() && c.Type.Family() != shardkey.None {
				all = append(all, []*Column{c})
			}
		}
		all = append(all, s.innerKeys()...)
	}
	return all
}

// movable reports whether a source can be read by itself, and its rows put in any order.
func (s *Source) movable() bool {
	if sub := s.Subquery; sub != nil {
		return !sub.Dependent && !s.Open && sub.Select.GetSortClause() == nil
	}
	return s.Relation != nil && s.System == nil
}

// innerKeys leaves out subqueries that group, since shards can first make their rows fewer.
func (s *Source) innerKeys() [][]*Column {
	sub := s.Subquery
	if sub == nil || sub.Aggregated() || sub.Select.DistinctClause != nil || tree.IsLimited(sub.Select) {
		return nil
	}
	return slices.DeleteFunc(sub.movedKeys(), func(keys []*Column) bool { return !sub.Separates(sub.partitionByColumns(keys).HoldsKey) })
}

func (s *Source) fullJoinKeys() (all [][]*Column) {
	if !s.left.movable() || !s.right.movable() {
		return nil
	}
	for _, condition := range s.Query.Conditions {
		for _, pair := range s.Query.statement.equalColumns(condition.Expr) {
			sides := [2]*Source{pair[0].Source, pair[1].Source}
			if condition.join == s && (sides == [2]*Source{s.left, s.right} || sides == [2]*Source{s.right, s.left}) {
				all = append(all, pair[:])
			}
		}
	}
	return all
}

// Moves reports whether a source must be repartitioned.
func (p Partition) Moves(s *Source) bool {
	return slices.ContainsFunc(p.Moved, func(c *Column) bool { return c.Source == s })
}

// MovesResult reports whether a subquery's result must be, and MovesPart whether something inside it must.
func (p Partition) MovesResult(q *Query) bool {
	return slices.ContainsFunc(p.Moved, func(c *Column) bool { return c.Source.Subquery == q })
}

// MovesPart is described with MovesResult.
func (p Partition) MovesPart(q *Query) bool {
	return slices.ContainsFunc(p.Moved, func(c *Column) bool { return c.Source.Query.Within(q) })
}

// KeyOf returns a column of a table such that each part needs only the rows that have its key there, or nil.
func (p Partition) KeyOf(table *Source) (key *Column) {
	for _, field := range table.Fields {
		if _, pinned := p.pinned[field.Column]; pinned && (key == nil || slices.Contains(p.Moved, field.Column)) {
			key = field.Column
		}
	}
	return key
}

// KeyOutput is KeyOf for the result of a subquery that is not Dependent. It returns the output's position, or -1.
func (p Partition) KeyOutput(q *Query) int {
	for _, c := range p.Moved {
		if c.Source.Subquery == q {
			return slices.IndexFunc(c.Source.Fields, func(f Field) bool { return f.Column == c })
		}
	}
	return slices.IndexFunc(q.Outputs, func(o Output) bool { return o.sifts && o.Holds(p.HoldsKey) })
}
