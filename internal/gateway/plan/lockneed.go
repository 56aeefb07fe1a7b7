package plan

import (
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/sluicedb/sluice/internal/gateway/plan/scope"
	"github.com/sluicedb/sluice/internal/sqlerr"
	"github.com/sluicedb/sluice/internal/sqltext/tree"
)

// PostgreSQL locks a subquery's rows only when, and as far as, it reads them. A step runs to its end.
// So a subquery that locks gets a condition under which it is needed, or the statement is refused.

var (
	errReadsFewer = sqlerr.Unsupported("Put the LIMIT beside FOR UPDATE, or name a shard key.", "across shards, this query would lock more rows than it reads")
	errUnneeded   = sqlerr.Unsupported("Run the locking query as a statement of its own, or put the condition in its WHERE.",
		"across shards, a subquery would lock rows that the statement may not need")
)

// checkReadWhole refuses to gather a query that locks rows if its reader may stop early, since PostgreSQL would lock no more.
func checkReadWhole(bound *scope.Statement, q, reader *scope.Query) error {
	if !locksRows(q) {
		return nil
	}
	return checkReaders(bound, q, reader, followsOperand(q))
}

// checkReaders goes from a reader of q outwards. Behind says that the rows of another query come first, and may be enough.
func checkReaders(bound *scope.Statement, q, reader *scope.Query, behind bool) error {
	for ; reader != nil && !reader.Aggregated(); reader = reader.Parent {
		// A sort reads all rows, unless PostgreSQL knows them to be in order.
		if reader.Select.GetSortClause() != nil && q.Select.GetSortClause() == nil {
			break
		}
		// Even then it reads the first of each operand.
		behind = behind && reader.Select.GetSortClause() == nil
		exists, limited := reader.Link.GetSubLinkType() == pg.SubLinkType_EXISTS_SUBLINK, reader.Select.GetLimitCount() != nil
		fewer := rowLimit(q) == Unlimited || rowLimit(reader) == Unlimited || rowLimit(reader) < rowLimit(q)
		switch {
		case behind && (exists || limited):
			return errUnneeded
		case rowLimit(q) > 1 && (exists || limited && fewer):
			return errReadsFewer
		}
		behind = behind || followsOperand(reader)
		if i := slices.IndexFunc(bound.CTEs, func(c *scope.CTE) bool { return c.Query == reader }); i >= 0 && reader.Target == nil {
			for _, use := range bound.CTEs[i].Uses {
				if !use.Query.Within(reader) {
					if err := checkReaders(bound, q, use.Query, behind); err != nil {
						return err
					}
				}
			}
			break
		}
	}
	return nil
}

// followsOperand reports whether a query is the second of a UNION ALL.
func followsOperand(q *scope.Query) bool {
	return q.Parent != nil && q.Parent.Select.GetAll() && q.Parent.Select.Op == pg.SetOperation_SETOP_UNION && slices.Index(q.Parent.Operands, q) > 0
}

// need is when PostgreSQL comes to some part of a statement.
type need struct {
	// terms all hold then. Each has one value for the whole statement, and may be computed only if the earlier ones hold.
	terms []*pg.Node
	// chosen says that the part lies in a branch of CASE or COALESCE, and unsure that the terms do not tell whether that is taken.
	chosen, unsure bool
}

// guard adds the terms to the WHERE of a copy of a locking query.
func (n need) guard(query *pg.Node) (*pg.Node, error) {
	s := query.GetSelectStmt()
	guardable := !tree.IsSetOperation(s) && s.ValuesLists == nil
	if n.unsure || n.chosen && !guardable {
		return nil, errUnneeded
	}
	if n.terms == nil || !guardable {
		return query, nil
	}
	guard := n.terms[len(n.terms)-1]
	for _, earlier := range slices.Backward(n.terms[:len(n.terms)-1]) {
		guard = tree.Expr("CASE WHEN $1 THEN $2 ELSE false END", earlier, guard)
	}
	s = tree.Clone(s)
	s.WhereClause = tree.And(tree.Clone(guard), s.WhereClause)
	return tree.Node(s), nil
}

// needOf returns that of the node which passes a test, and which lies directly within a query.
func (b *builder) needOf(bound *scope.Statement, within *scope.Query, is func(*pg.Node) bool) (n need) {
	holds := func(node *pg.Node) bool { return node != nil && tree.Any(node, is) }
	add := func(test string, parts ...*pg.Node) bool {
		term := tree.Expr(test, parts...)
		known := b.isSettled(bound, within, parts...)
		if known {
			n.terms = append(n.terms, term)
		}
		return known
	}
	choose := func(test string, parts ...*pg.Node) { n.chosen, n.unsure = true, n.unsure || !add(test, parts...) }
	// PostgreSQL tests the limit, and the conditions that name no column, before it reads any row.
	var tested []*pg.Node
	for q := within; q != nil; q = q.Parent {
		where := whereOf(q)
		limit := q.Select.GetLimitCount()
		if holds(limit) || holds(q.Select.GetLimitOffset()) {
			continue
		}
		if limit != nil && (limit.GetAConst() == nil || rowLimit(q) == 0) {
			add("pg_catalog.int8ne($1::pg_catalog.int8, 0) IS NOT FALSE", limit)
		}
		if !q.Aggregated() || holds(where) || slices.ContainsFunc(q.Select.FromClause, holds) {
			for _, condition := range tree.Conjuncts(where) {
				if !holds(condition) {
					add("$1 IS TRUE", condition)
					tested = append(tested, condition)
				}
			}
		}
		if slices.ContainsFunc(bound.CTEs, func(c *scope.CTE) bool { return c.Query == q }) { // others may read it too
			break
		}
	}
	tree.Walk(bound.Root.Node(), func(node *pg.Node) bool {
		if list := node.GetBoolExpr(); list != nil && holds(node) {
			test := "$1 IS NOT TRUE"
			if list.Boolop == pg.BoolExprType_AND_EXPR {
				test = "$1 IS NOT FALSE"
			}
			at := slices.IndexFunc(list.Args, holds)
			for i, arg := range list.Args {
				if (i < at || arg.GetAConst() != nil) && !slices.Contains(tested, arg) { // a constant decides wherever it stands
					add(test, arg)
				}
			}
		} else if holds(clauseOfRow(node)) {
			n.chosen, n.unsure = true, true
		} else if first := node.GetCoalesceExpr(); first != nil {
			for _, arg := range first.Args[:max(0, slices.IndexFunc(first.Args, holds))] {
				choose("pg_catalog.num_nulls($1) OPERATOR(pg_catalog.=) 1", arg)
			}
		} else if choice := node.GetCaseExpr(); choice != nil && holds(node) && !holds(choice.Arg) {
			for _, arg := range choice.Args {
				when := arg.GetCaseWhen()
				if holds(when.Expr) {
					break
				}
				test, parts := "$1", []*pg.Node{when.Expr}
				if choice.Arg != nil {
					test, parts = "($2 = $1)", append(parts, choice.Arg)
				}
				if holds(when.Result) {
					choose(test+" IS TRUE", parts...)
					break
				}
				choose(test+" IS NOT TRUE", parts...)
			}
		}
		return !is(node)
	})
	return n
}

// clauseOfRow returns the part of a node that is taken only for some rows, if it is an upsert or a clause of MERGE.
func clauseOfRow(n *pg.Node) *pg.Node {
	if conflict := n.GetInsertStmt().GetOnConflictClause(); conflict != nil {
		return &pg.Node{Node: &pg.Node_OnConflictClause{OnConflictClause: conflict}}
	}
	if n.GetMergeWhenClause() != nil {
		return n
	}
	return nil
}

func whereOf(q *scope.Query) *pg.Node {
	if q.Write.GetUpdateStmt() != nil || q.Write.GetDeleteStmt() != nil {
		return changeOf(q.Write).where
	}
	return q.Select.GetWhereClause()
}

// isSettled reports whether expressions within a query can be computed apart from it, and once more.
func (b *builder) isSettled(bound *scope.Statement, within *scope.Query, parts ...*pg.Node) bool {
	all := pg.MakeListNode(parts)
	settled := b.traits(all).silent() && !b.traits(all).volatile
	tree.Walk(all, func(n *pg.Node) bool {
		settled = settled && n.GetColumnRef() == nil && n.GetGroupingFunc() == nil && n.GetFuncCall().GetOver() == nil && !b.isAggregate(n) && tree.Builtin(n) != "merge_action"
		return n.GetSelectStmt() == nil
	})
	return settled && !tree.Any(all, func(n *pg.Node) bool {
		c := bound.Columns[n.GetColumnRef()]
		usesWith := func(cte *scope.CTE) bool {
			return n.GetRangeVar() != nil && slices.ContainsFunc(cte.Uses, func(use *scope.Source) bool { return use.Node == n })
		}
		return c != nil && within.Within(c.Source.Query) || n.GetLockingClause() != nil || slices.ContainsFunc(bound.CTEs, usesWith)
	})
}

// guardedWith returns a WITH query that locks rows as its step is to run it.
func (b *builder) guardedWith(bound *scope.Statement, cte *scope.CTE) (*pg.Node, error) {
	var refusal error
	for _, use := range cte.Uses {
		need := b.needOf(bound, use.Query, func(n *pg.Node) bool { return n == use.Node })
		switch refusal = checkReadWhole(bound, cte.Query, use.Query); {
		case refusal != nil:
		case len(cte.Uses) == 1:
			return need.guard(cte.Query.Node())
		case need.chosen:
			refusal = errUnneeded
		default: // one use that reads all rows is enough
			return cte.Query.Node(), nil
		}
	}
	return nil, refusal
}
