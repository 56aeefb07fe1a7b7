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

func hasMergeClause(q *scope.Query, kind pg.MergeMatchKind) bool {
	return slices.ContainsFunc(q.Write.GetMergeStmt().MergeWhenClauses, func(n *pg.Node) bool { return n.GetMergeWhenClause().MatchKind == kind })
}

// mergeInPlace runs a MERGE on each shard. If it inserts, its source must be colocated with its target.
func (b *builder) mergeInPlace(bound *scope.Statement) (fragment, error) {
	q := bound.Root
	choices := q.Partitions()
	if !hasMergeClause(q, pg.MergeMatchKind_MERGE_WHEN_NOT_MATCHED_BY_TARGET) {
		choices = append(choices, q.Partition(q.Target))
	}
	p, ok := b.choosePartition(bound, slices.DeleteFunc(choices, func(p scope.Partition) bool {
		return !p.Covers(q.Target) || slices.ContainsFunc(b.unmovedKeys(bound), func(expr *pg.Node) bool {
			c := bound.Columns[expr.GetColumnRef()]
			return c == nil || !p.HoldsKey(c) || !storesUnchanged(c.Type, q.Target.Key().Type)
		})
	}))
	if !ok {
		return fragment{}, errUnfit
	}
	return b.scatter(place{bound: bound, scattered: true, partition: p}, q.Write)
}

// mergeGathered deals each row of a MERGE's source to the shard of the key that it is matched on.
func (b *builder) mergeGathered(bound *scope.Statement) (fragment, error) {
	q, merge := bound.Root, bound.Root.Write.GetMergeStmt()
	key := b.matchedKey(bound)
	if key == nil || bound.Overloaded(q.Target.Key().Type) || len(q.Sources) != 2 || b.isUnsureOfSource(bound) || b.matchesLoosely(bound, key) || merge.WithClause != nil ||
		!b.keysCalls(bound, scope.Partition{}) || slices.ContainsFunc(b.unmovedKeys(bound), func(expr *pg.Node) bool { return !bound.Same(expr, key) }) {
		return fragment{}, errUnfit
	}
	if r := q.Sources[0].Relation; r != nil && !b.borrow(r, "SELECT") { // all its columns are gathered
		return fragment{}, errUnfit
	}
	name := q.Sources[0].Name
	rows := tree.Query([]*pg.Node{tree.Target("", tree.Star(name)), storedKey(q.Target.Relation, key)}, merge.SourceRelation)
	keyType, err := b.widenKey(rows, key, q.Target.Key().Type)
	if err != nil {
		return fragment{}, err
	}
	in, err := b.gather(tree.Node(rows))
	if err != nil {
		return fragment{}, err
	}
	width := len(in.columns) - 1
	if err := b.nameScalar(bound, q.Sources[0], in.columns[:width]); err != nil {
		return fragment{}, err
	}
	merge.SourceRelation, b.replaced = tree.Subquery(in.query(width), name), append(b.replaced, name)
	return b.dealMerge(q.Write, &physical.Deal{Step: in.step, Column: width, Type: keyType})
}

// isUnsureOfSource reports whether some name in a MERGE may or may not be its source's. OLD and NEW in RETURNING are the target's.
func (b *builder) isUnsureOfSource(bound *scope.Statement) bool {
	if !bound.Root.Unsure || bound.Returned == nil {
		return bound.Root.Unsure
	}
	node := tree.Clone(bound.Root.Write)
	node.GetMergeStmt().ReturningList = nil
	rest, err := b.bind(node)
	return err != nil || rest.Root.Unsure
}

// dealMerge finishes a MERGE whose source is dealt out. A shard that gets no row may still have some that the source lacks.
func (b *builder) dealMerge(merge *pg.Node, deal *physical.Deal) (fragment, error) {
	bound, err := b.bind(merge)
	if err != nil {
		return fragment{}, err
	}
	f, err := b.scatter(place{bound: bound, scattered: true}, merge)
	if f.step.Dispatch = deal; hasMergeClause(bound.Root, pg.MergeMatchKind_MERGE_WHEN_NOT_MATCHED_BY_SOURCE) {
		deal.AndRoute, f.step.Route = true, physical.Route{All: true}
	}
	return f, err
}

// matchesLoosely reports whether the key of a MERGE's source may have a collation under which it equals keys on other shards.
func (b *builder) matchesLoosely(bound *scope.Statement, key *pg.Node) bool {
	if family := bound.Root.Target.Relation.KeyColumn().Base.Family(); !b.collated || family != shardkey.String && family != shardkey.Caseless {
		return false
	}
	c := bound.Columns[key.GetColumnRef()]
	return c == nil || c.Source.Relation == nil || c.Definition == nil || c.Definition.Nondeterministic
}

// widenKey makes the stored key at the end of some rows a bigint, if it is an integer that comes from a number. That has
// the same shard, and a value that is too large for its column, or breaks its domain, then fails only if it is stored.
func (b *builder) widenKey(rows *pg.SelectStmt, key *pg.Node, stored shardkey.Type) (shardkey.Type, error) {
	if !isInteger(stored.OID) {
		return stored, nil
	}
	given, err := b.describe(tree.Node(tree.Query([]*pg.Node{tree.Target("", key)}, rows.FromClause...)))
	if err != nil || !isInteger(given[0].Type) && given[0].Type != pgtype.NumericOID {
		return stored, err
	}
	rows.TargetList[len(rows.TargetList)-1].GetResTarget().Val = tree.Cast(key, "pg_catalog", "int8")
	return shardkey.Type{OID: pgtype.Int8OID, Modifier: -1}, nil
}

// nameScalar names the one column of a function of scalars wherever a write names the function's whole row.
// That is the value itself, which it would not be for the subquery that takes the function's place.
func (b *builder) nameScalar(bound *scope.Statement, source *scope.Source, columns []Column) error {
	if source.Node.GetRangeFunction() == nil || len(columns) != 1 {
		return nil
	}
	row, err := b.describe(tree.Node(tree.Query([]*pg.Node{tree.Target("", tree.Ref(source.Name))}, source.Node)))
	if err != nil || row[0].Type != columns[0].Type {
		return err
	}
	for ref, c := range bound.Columns {
		// Where the target is in sight too, a bare name is found in their join.
		own := c.Source == source || c.Source == bound.Root.From[0]
		if parts := tree.Strings(ref.Fields); own && (slices.Equal(parts, []string{source.Name}) || slices.Equal(parts, []string{source.Name, ""})) {
			ref.Fields = tree.Names(source.Name, columns[0].Name)
		}
	}
	return nil
}

// matchedKey returns the expression over a MERGE's source with which ON equates the target's key, or nil.
func (b *builder) matchedKey(bound *scope.Statement) *pg.Node {
	target := bound.Root.Target
	usesTarget := func(n *pg.Node) bool {
		c := bound.Columns[n.GetColumnRef()]
		return n.GetSelectStmt() != nil || c != nil && c.Source == target
	}
	for _, condition := range tree.Conjuncts(bound.Root.Write.GetMergeStmt().JoinCondition) {
		e := condition.GetAExpr()
		if e.GetKind() != pg.A_Expr_Kind_AEXPR_OP || !slices.Equal(tree.Strings(e.Name), []string{"="}) {
			continue
		}
		for _, sides := range [][2]*pg.Node{{e.Lexpr, e.Rexpr}, {e.Rexpr, e.Lexpr}} {
			if bound.Columns[sides[0].GetColumnRef()] == target.Key() && !tree.Any(sides[1], usesTarget) && b.traits(sides[1]).movable() {
				return sides[1]
			}
		}
	}
	return nil
}
