package plan

import (
	"slices"

	"github.com/jackc/pgx/v5/pgtype"
	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/sluicedb/sluice/internal/gateway/plan/physical"
	"github.com/sluicedb/sluice/internal/gateway/plan/scope"
	"github.com/sluicedb/sluice/internal/shardkey"
	"github.com/sluicedb/sluice/internal/sqltext"
	"github.com/sluicedb/sluice/internal/sqltext/tree"
)

// searchedFor returns the column and the parameter of "column = ANY ($n)", if the column is a table's and can be hashed.
func (s source) searchedFor(bound *scope.Statement, n *pg.Node) (*scope.Column, physical.Key) {
	e := n.GetAExpr()
	if e.GetKind() != pg.A_Expr_Kind_AEXPR_OP_ANY || !slices.Equal(tree.Strings(e.Name), []string{"="}) {
		return nil, physical.Key{}
	}
	c := bound.Columns[e.Lexpr.GetColumnRef()]
	v, ok := s.value(e.Rexpr)
	if !ok || v.Param == 0 || s.listOf(v.Param) != nil || c == nil || c.Definition == nil || c.Type.Family() == shardkey.None || bound.Overloaded(c.Type) {
		return nil, physical.Key{}
	}
	return c, physical.Key{Value: v, Array: true, Column: c.Type}
}

// arrays returns the parameters in which a statement looks up columns.
func (s source) arrays(bound *scope.Statement) (keys []physical.Key) {
	tree.Walk(bound.Root.Node(), func(n *pg.Node) bool {
		if c, key := s.searchedFor(bound, n); c != nil {
			keys = append(keys, key)
		}
		return true
	})
	return keys
}

// Takes reports whether a parameter means the same as the IN list that it stands for. The
// parameter gets its column's type, while the items of a list could ask for a wider one.
func (q *Query) Takes(list sqltext.List) bool {
	return slices.ContainsFunc(q.Whole.Route.Arrays, func(k physical.Key) bool {
		to := k.Column.OID
		return k.Param == list.Param && (list.Items == 0 || to == list.Items || to == pgtype.Int8OID || to == pgtype.NumericOID)
	})
}

// divisible returns an array of which each shard needs only its own keys, or nil. In a
// condition of WHERE or ON, it does not matter that an empty array gives false in place of NULL.
func (s source) divisible(bound *scope.Statement) *physical.Key {
	uses := paramUses(bound.Root.Node())
	for _, q := range bound.Queries {
		for _, condition := range q.Conditions {
			if c, key := s.searchedFor(bound, condition.Expr); c != nil && c == c.Source.Key() && uses[key.Param] == 1 {
				return &key
			}
		}
	}
	return nil
}

func paramUses(node *pg.Node) map[int]int {
	uses := map[int]int{}
	tree.Walk(node, func(n *pg.Node) bool {
		uses[int(n.GetParamRef().GetNumber())]++
		return true
	})
	return uses
}
