package plan

import (
	"slices"

	"github.com/jackc/pgx/v5/pgtype"
	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/sluicedb/sluice/internal/gateway/plan/physical"
	"github.com/sluicedb/sluice/internal/gateway/plan/scope"
	"github.com/sluicedb/sluice/internal/shardkey"
	"github.com/sluicedb/sluice/internal/sqltext/tree"
)

// Partial groups that are too many to gather are sorted by a hash of some of their columns, merged, and cut
// into pieces. The pieces are then like the shards of a table that has those columns as its key, and the
// rest of the query is planned for them in the same ways.

// pieceKeys returns the shipped columns by which the caller's Method would cut a query's rows, or nil.
func (c *cut) pieceKeys(final *pg.SelectStmt, columns []Column) (keys []int) {
	if c.inPieces || c.caller.Method < ByGroups || c.q.GroupingSets || final.DistinctClause != nil || c.q.Windows != nil ||
		tree.Any(final, func(n *pg.Node) bool { return n.GetSubLink() != nil }) {
		return nil
	}
	exprs := c.q.Groups
	if c.caller.Method == ByValues {
		exprs = nil
		if i := slices.IndexFunc(c.q.Aggregates, func(n *pg.Node) bool { return n.GetFuncCall().GetAggDistinct() }); i >= 0 {
			exprs = c.q.Aggregates[i].GetFuncCall().Args[:1]
		}
	}
	for i, column := range columns {
		// The hash of an enum differs between shards.
		if shardkey.FamilyOf(column.Type) != shardkey.None && slices.ContainsFunc(exprs, func(n *pg.Node) bool { return tree.Equal(n, c.in.ref(i), nil) }) {
			keys = append(keys, i)
		}
	}
	return keys
}

// finishInPieces is the end of finish, for a part whose rows are cut by the given columns.
func (c *cut) finishInPieces(part fragment, final *pg.SelectStmt, keys []int, width int) (fragment, error) {
	row := tree.Expr("ROW()")
	for _, key := range keys {
		row.GetRowExpr().Args = append(row.GetRowExpr().Args, tree.Ref(inputColumn(key)))
	}
	sorted := tree.Select("SELECT *, pg_catalog.hash_record_extended($1, 0) ORDER BY $2", row, tree.Int(width+1))
	sorted.FromClause = []*pg.Node{tree.Subquery(part.node.GetSelectStmt(), "sluice_rows", inputColumns(width)...)}
	part.node = tree.Node(sorted)
	before := c.draft
	in, err := c.receive(c.in.name, part)
	if err != nil {
		return part, err
	}
	final.FromClause, final.GroupClause = []*pg.Node{in.table()}, append(final.GroupClause, c.dependents...)
	c.inPieces = true
	defer func() { c.inPieces = false }()
	onPieces := func(s func(place) (fragment, error)) strategy {
		return func(bound *scope.Statement) (fragment, error) {
			// With several keys any one stands for all, since the query groups by them all.
			return s(place{bound: bound, scattered: true, partition: bound.Root.PartitionOfInput(keys[0])})
		}
	}
	strategies := []strategy{onPieces(func(p place) (fragment, error) { return c.pushDown(p, false) })}
	if c.caller.Method == ByValues {
		strategies = append(strategies, onPieces(c.splitAggregates))
	}
	f, err := c.try(tree.Node(final), strategies...)
	if err != nil {
		return f, err
	}
	if f.scattered {
		if in, err = c.receive(c.newName(), f); err != nil {
			return f, err
		}
		f = fragment{node: tree.Node(in.query(len(in.columns)))}
	}
	c.makeReduce(before, []physical.SortKey{{Column: width, Type: pgtype.Int8OID}})
	return f, nil
}
