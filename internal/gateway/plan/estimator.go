package plan

import (
	"cmp"
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/sluicedb/sluice/internal/catalog"
	"github.com/sluicedb/sluice/internal/gateway/plan/physical"
	"github.com/sluicedb/sluice/internal/gateway/plan/scope"
	"github.com/sluicedb/sluice/internal/sqltext/tree"
)

// Estimator asks one shard's PostgreSQL what it expects of a query, with the client's parameters.
type Estimator interface {
	// Estimate returns zero, and does not ask, if the caller lacks the right. It gives the same answer each time.
	Estimate(query *physical.Step, needs physical.Right) (Estimate, error)
}

// Estimate is a number of rows, and the bytes in each.
type Estimate struct{ Rows, Width float64 }

// unknownSize stands in for what cannot be asked.
var unknownSize = Estimate{Rows: 100_000, Width: 32}

// estimate returns what all shards together would give for a query on one table. It fills in FROM.
// A failure ends the planning later, since it has failed the transaction.
func (b *builder) estimate(table *scope.Source, rows *pg.SelectStmt) Estimate {
	r := table.Relation
	if r == nil || r.Materialized || b.failure != nil {
		return unknownSize
	}
	rows = tree.Clone(rows)
	rows.FromClause = []*pg.Node{tree.Table(tree.Clone(table.Table))}
	// Planning can call functions.
	rows.WhereClause = tree.And(slices.DeleteFunc(tree.Conjuncts(rows.WhereClause), func(n *pg.Node) bool { return b.traits(n).userCode })...)
	step, err := b.step(tree.Node(rows))
	if err != nil {
		return unknownSize
	}
	step.Route.First = table.Kind() == catalog.Plain
	var e Estimate
	e, b.failure = b.caller.Sizes.Estimate(step, physical.Right{Schema: table.Table.Schemaname, Relation: table.Table.Relname, Privilege: "SELECT"})
	if table.Key() != nil {
		e.Rows *= float64(b.catalog.Shards)
	}
	return cmp.Or(e, unknownSize)
}
