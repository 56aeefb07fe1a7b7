package plan

import (
	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/sluicedb/sluice/internal/gateway/plan/scope"
	"github.com/sluicedb/sluice/internal/sqltext/tree"
)

// Comparison has each copy of a reference table tell what it wrote. The step's last column is a hash of the row, which the client must not get.
type Comparison struct {
	// Only says that the write returns nothing else.
	Only bool
	// Races says that a concurrent commit can make the copies differ. Otherwise they would differ again in a rerun.
	Races bool
}

// compare returns a write to every copy, with a Comparison if equal counts would not show that they wrote the same. Code that reads
// a table may go by the order of its rows, which is each copy's own. DO NOTHING locks no row that it passes over, and sees past its snapshot.
func (b *builder) compare(step *Step, bound *scope.Statement) *pg.Node {
	q, node := bound.Root, bound.Root.Node()
	if q.Target == nil || b.catalog.Shards == 1 {
		return node
	}
	r, insert := q.Target.Relation, node.GetInsertStmt()
	races := insert.GetOnConflictClause().GetAction() == pg.OnConflictAction_ONCONFLICT_NOTHING && len(valuesOf(insert)) != 1
	row := []*pg.Node{tree.Star(q.Target.Name)}
	if node.GetDeleteStmt() != nil { // rows that differ already must not be there for good
		row = nil
		for _, name := range rowName(r) {
			row = append(row, tree.Ref(q.Target.Name, name))
		}
	}
	if !races && step.Steady == 0 {
		return node
	}
	if row == nil || node.GetMergeStmt() != nil || !b.borrowRows(r) {
		if races {
			step.Steady |= b.roots(r.OID)
		}
		return node
	}
	values := tree.Expr("ROW()")
	values.GetRowExpr().Args = row
	hash := tree.Target("sluice_hash", tree.Expr(`pg_catalog.hashtextextended(pg_catalog.concat($1) COLLATE pg_catalog."C", 0::int8)::text`, values))
	node = tree.Clone(node)
	var returning *[]*pg.Node
	switch n := node.Node.(type) {
	case *pg.Node_InsertStmt:
		returning = &n.InsertStmt.ReturningList
	case *pg.Node_UpdateStmt:
		returning = &n.UpdateStmt.ReturningList
	default:
		returning = &node.GetDeleteStmt().ReturningList
	}
	step.Compared = &Comparison{Only: len(*returning) == 0, Races: races}
	*returning = append(*returning, hash)
	return node
}
