package plan

import (
	"fmt"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/sluicedb/sluice/internal/catalog/routine"
	"github.com/sluicedb/sluice/internal/gateway/plan/physical"
	"github.com/sluicedb/sluice/internal/shardwire"
	"github.com/sluicedb/sluice/internal/sqltext/tree"
)

// Recheck is for a call's query that cannot have LateLocks, and so locks its rows at once.
// As stored code fetches a row, a further call tells whether the code has written that since, in which case PostgreSQL skips it.
type Recheck struct {
	// Rows is the query with so many further columns.
	Rows string
	Keys int
	// Check takes those as its parameters, and gives one row with a boolean if that row is to be returned.
	Check string
	// Rights are those that the two take beyond the query's own.
	Rights []physical.Right
}

// Recheck returns nil unless a query locks tables among those that are written, by their own names, and these have keys.
func (q *Query) Recheck(written shardwire.Tables) *Recheck {
	if q.Locking <= 1 {
		return nil
	}
	s := q.spread.source
	node := routine.Statement(s.sql)
	rows := node.GetSelectStmt()
	if rows.GetLockingClause() == nil || s.returnsSets(rows.TargetList) {
		return nil
	}
	a, err := s.analyze(tree.Clone(node))
	if err != nil || a.views != nil || tree.Any(&pg.List{Items: rows.FromClause}, func(n *pg.Node) bool { return n.GetJoinExpr().GetAlias() != nil }) {
		return nil
	}
	r, check := new(Recheck), tree.Query([]*pg.Node{tree.Target("", tree.Expr("true"))})
	isListed := func(value *pg.Node) *pg.Node {
		r.Keys++
		rows.TargetList = append(rows.TargetList, tree.Target(fmt.Sprint("sluice_key", r.Keys), value))
		return tree.Expr("$1 = $2", value, pg.MakeParamRefNode(int32(r.Keys), 0))
	}
	for _, table := range a.bound.Root.Sources {
		var keys rowKeys
		if !s.mayRewrite(table, written) || table.Padded() || table.Node.GetRangeVar() == nil || s.hasHeirs(table.Relation) || !keys.add(table) {
			continue
		}
		found := tree.Query(nil, tree.Clone(table.Node))
		for _, key := range keys.values() {
			found.WhereClause = tree.And(found.WhereClause, isListed(key))
		}
		found.WhereClause = tree.And(found.WhereClause, tree.Expr("$1 OR $2", isListed(placeOfVersion(table)), isOthersVersion(table)))
		exists := tree.Expr("EXISTS (SELECT)")
		exists.GetSubLink().Subselect = tree.Node(found)
		check.WhereClause = tree.And(check.WhereClause, exists)
		r.Rights = append(r.Rights, physical.Right{Schema: table.Relation.Schema, Relation: table.Relation.Name, Privilege: "SELECT"})
	}
	if r.Rows, err = tree.Print(node); err == nil {
		r.Check, err = tree.Print(tree.Node(check))
	}
	if err != nil || r.Keys == 0 {
		return nil
	}
	return r
}
