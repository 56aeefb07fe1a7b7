package plan

import (
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/sluicedb/sluice/internal/catalog"
	"github.com/sluicedb/sluice/internal/gateway/plan/scope"
	"github.com/sluicedb/sluice/internal/sqltext/tree"
)

// Prices are in narrow rows that leave or reach a shard.
const (
	// rowOverhead is what a row costs beside its bytes, as a number of them.
	rowOverhead = 48
	// scanPrice is that of reading a row in place, and stepPrice that of one more step.
	scanPrice, stepPrice = 0.1, 100
)

// reduction is what is to be gathered of a table.
type reduction struct {
	// match, unless nil, says that a row has a partner in another table. Price is that of finding those.
	match *pg.Node
	price float64
	Estimate
	// total counts the whole table's rows.
	total float64
}

// weight is the price of moving the rows once.
func (r reduction) weight() float64 { return r.Rows * (1 + r.Width/rowOverhead) }

// reducer is a narrower that goes by estimates: it looks for partners only where that costs less than it saves.
type reducer struct{ narrower }

func (b *builder) newReducer(bound *scope.Statement, table *scope.Source) reducer {
	return reducer{b.newNarrower(bound, table)}
}

func (r reducer) reduce(table *scope.Source) reduction {
	alone := reduction{Estimate: r.estimate(table, r.rowsOf(r.bound, table)), total: r.estimate(table, tree.Query(nil)).Rows}
	// Each table is reached by its shortest way from the gathered one.
	r.seen[table] = true
	partners := slices.DeleteFunc(r.partners(table), func(matches []scope.Match) bool { return !r.mayConsult(matches[0].Other.Source) })
	for _, matches := range partners {
		r.seen[matches[0].Other.Source] = true
	}
	best := alone
	for _, matches := range partners {
		if matched := r.reduceBy(table, alone, matches); matched.price+2*matched.weight() < best.price+2*best.weight() {
			best = matched
		}
	}
	return best
}

// reduceBy takes it that rows refer evenly to those of the other table.
func (r reducer) reduceBy(table *scope.Source, own reduction, matches []scope.Match) reduction {
	other := matches[0].Other.Source
	theirs := r.reduce(other)
	share := theirs.Rows / theirs.total
	if isUnique(table, matches) {
		share = min(share, theirs.Rows/own.total)
	}
	own.price = theirs.price + scanPrice*(theirs.total+own.Rows)
	colocated := slices.ContainsFunc(matches, func(m scope.Match) bool { return m.Own == table.Key() && m.Other == other.Key() })
	if !colocated && other.Kind() != catalog.Reference {
		own.price += stepPrice + theirs.Rows*float64(1+r.catalog.Shards)
	}
	own.Rows = max(1, own.Rows*share)
	own.match = among(table, matches, tree.And(r.filter(r.bound, other), theirs.match))
	return own
}

// isUnique reports whether the matched columns name at most one row of a table.
func isUnique(table *scope.Source, matches []scope.Match) bool {
	return table.Relation != nil && slices.ContainsFunc(table.Relation.Unique, func(u catalog.Unique) bool {
		return u.Exact && !slices.ContainsFunc(u.Columns, func(name string) bool {
			return !slices.ContainsFunc(matches, func(m scope.Match) bool { return m.Own.Definition.Name == name })
		})
	})
}
