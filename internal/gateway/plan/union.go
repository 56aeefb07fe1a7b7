package plan

import (
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/sluicedb/sluice/internal/gateway/plan/scope"
	"github.com/sluicedb/sluice/internal/sqltext/tree"
)

// isLink reports whether a query is only an inner part of a chain of set operations.
func isLink(s *pg.SelectStmt) bool {
	return tree.IsSetOperation(s) && !tree.IsLimited(s) && s.SortClause == nil && s.WithClause == nil
}

// pushDownUnion runs a UNION as DISTINCT over UNION ALL, so that one step serves all its operands.
func (b *builder) pushDownUnion(bound *scope.Statement, last bool) (fragment, error) {
	q, s := bound.Root, bound.Root.Select
	if s.Op != pg.SetOperation_SETOP_UNION || s.All {
		return fragment{}, errUnfit
	}
	// An inner UNION compares values of its own operands' type, which may not be the result's.
	oneType := !q.Open && !slices.ContainsFunc(q.Outputs, func(o scope.Output) bool { return o.Inner == nil || o.Inner[0].Type.OID == 0 })
	var keepAll func(*pg.SelectStmt)
	keepAll = func(union *pg.SelectStmt) {
		union.All = true
		for _, operand := range []*pg.SelectStmt{union.Larg, union.Rarg} {
			if oneType && isLink(operand) && operand.Op == pg.SetOperation_SETOP_UNION {
				keepAll(operand)
			}
		}
	}
	keepAll(s)
	distinct := tree.Select("SELECT DISTINCT *")
	distinct.FromClause = []*pg.Node{tree.Subquery(s, "sluice_all")}
	distinct.SortClause, s.SortClause = s.SortClause, nil
	distinct.LimitCount, s.LimitCount = s.LimitCount, nil
	distinct.LimitOffset, s.LimitOffset = s.LimitOffset, nil
	distinct.LimitOption, s.LimitOption = s.LimitOption, pg.LimitOption_LIMIT_OPTION_DEFAULT
	return b.try(tree.Node(distinct), b.partitioned(b.pushDown, last))
}
