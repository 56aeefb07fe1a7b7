package plan

import (
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/sluicedb/sluice/internal/gateway/plan/scope"
	"github.com/sluicedb/sluice/internal/sqlerr"
	"github.com/sluicedb/sluice/internal/sqltext"
	"github.com/sluicedb/sluice/internal/sqltext/tree"
)

// pairPlaces refuses ctid, which rows of different shards share. But UPDATE and DELETE have no LIMIT, so batches
// are written as "ctid IN (SELECT ctid ... LIMIT n)". There it compares the rows' shards too.
func (b *builder) pairPlaces() error {
	placeOf := func(n *pg.Node) *scope.Source {
		if c := b.bound.Columns[n.GetColumnRef()]; c != nil && c.Definition == nil && c.Source.Key() != nil && columnName(n) == "ctid" {
			return c.Source
		}
		return nil
	}
	paired := map[*pg.ColumnRef]bool{}
	for _, condition := range b.bound.Root.Conditions {
		own, among := equated(condition.Expr)
		i := slices.IndexFunc(b.bound.Root.Children, func(q *scope.Query) bool { return q.Link != nil && q.Link == among.GetSubLink() })
		target := placeOf(own)
		if i < 0 || target == nil || target != b.bound.Root.Target {
			continue
		}
		sub := b.bound.Root.Children[i]
		s := sub.Select
		if len(s.TargetList) != 1 || sub.Aggregated() || s.DistinctClause != nil || sub.Link.SubLinkType == pg.SubLinkType_EXPR_SUBLINK {
			continue
		}
		chosen := s.TargetList[0].GetResTarget().Val
		source := placeOf(chosen)
		if source == nil || source.Relation != target.Relation || source.Query != sub {
			continue
		}
		paired[own.GetColumnRef()], paired[chosen.GetColumnRef()] = true, true
		s.TargetList = append(s.TargetList, tree.Target("", shardOfRow(source)))
		condition.Expr.Node = tree.Expr("($1, $2) IN (SELECT)", own, shardOfRow(target)).Node
		condition.Expr.GetSubLink().Subselect = tree.Node(s)
	}
	beside := placesBesideKeys(b.node)
	for ref := range b.bound.Columns {
		if table := placeOf(&pg.Node{Node: &pg.Node_ColumnRef{ColumnRef: ref}}); table != nil && !paired[ref] && !beside[ref] {
			return sqlerr.Unsupported("Name rows by their primary key.", "ctid does not identify a row of %s across shards", table.Relation.Name)
		}
	}
	if len(paired) == 0 {
		return nil
	}
	var err error
	b.bound, err = b.bind(b.node)
	b.rewritten = true
	return err
}

func shardOfRow(table *scope.Source) *pg.Node {
	return tree.Expr("sluice.shard_of(" + table.Key().Type.Hashable(sqltext.Quote(table.Name)+"."+sqltext.Quote(table.NameOf(table.Key()))) + ")")
}

// onlySpellsPlaces reports whether a table's system columns serve only to list its rows' places for a later look.
func onlySpellsPlaces(bound *scope.Statement, table *scope.Source) bool {
	beside := placesBesideKeys(bound.Root.Node())
	for ref, c := range bound.Columns {
		if c.Source == table && c.Definition == nil && !beside[ref] {
			return false
		}
	}
	isNatural := func(n *pg.Node) bool { return n.GetJoinExpr().GetIsNatural() }
	return slices.Equal(table.System, []string{"ctid"}) && bound.Root.Select != nil && !hasStar(bound.Root.Select) && !tree.Any(bound.Root.Node(), isNatural)
}

// placesBesideKeys returns the uses that LockLate and Recheck make of ctid, which tell apart only the versions of one row.
func placesBesideKeys(statement *pg.Node) map[*pg.ColumnRef]bool {
	refs := map[*pg.ColumnRef]bool{}
	tree.Walk(statement, func(n *pg.Node) bool {
		if isOwnCall(n, "spell", "is_own") {
			for _, arg := range n.GetFuncCall().Args {
				refs[arg.GetColumnRef()] = true
			}
		}
		if compared := n.GetAExpr(); isOwnCall(compared.GetRexpr().GetTypeCast().GetArg(), "spell") {
			refs[compared.Lexpr.GetColumnRef()] = true
		}
		return true
	})
	return refs
}
