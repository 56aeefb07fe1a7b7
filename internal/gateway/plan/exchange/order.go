package exchange

import (
	"cmp"
	"slices"

	"github.com/sluicedb/sluice/internal/gateway/plan/scope"
)

// Needed returns the queries of a statement's own WITH clause that one of them needs or, given nil, that its main query does.
// They are in the order in which PostgreSQL usually comes to them: each as it is first named, and after those that it needs itself.
func Needed(bound *scope.Statement, by *scope.CTE) []*scope.CTE {
	var needed []*scope.CTE
	seen := map[*scope.CTE]bool{by: true}
	var visit func(*scope.CTE)
	visit = func(user *scope.CTE) {
		for _, use := range usesBy(bound, user) {
			if !seen[use.CTE] {
				seen[use.CTE] = true
				visit(use.CTE)
				needed = append(needed, use.CTE)
			}
		}
	}
	visit(by)
	return needed
}

// LastWrite returns the write that PostgreSQL finishes first once the main query has ended, or nil. It goes from the end of the clause.
func LastWrite(bound *scope.Statement) *scope.CTE {
	for _, cte := range slices.Backward(bound.CTEs) {
		if cte.Query.Target != nil {
			return cte
		}
	}
	return nil
}

// Writes returns a statement's writes in that order.
func Writes(bound *scope.Statement) (writes []*scope.Query) {
	add := func(needed []*scope.CTE, user *scope.Query) {
		for _, cte := range needed {
			writes = appendWrite(writes, cte.Query)
		}
		writes = appendWrite(writes, user)
	}
	add(Needed(bound, nil), bound.Root)
	for _, cte := range slices.Backward(bound.CTEs) {
		if cte.Query.Target != nil {
			add(Needed(bound, cte), cte.Query)
		}
	}
	return writes
}

func appendWrite(writes []*scope.Query, q *scope.Query) []*scope.Query {
	if q.Target == nil || slices.Contains(writes, q) {
		return writes
	}
	return append(writes, q)
}

// usesBy returns the places at which one of those queries names others, in the order of the text.
func usesBy(bound *scope.Statement, user *scope.CTE) (uses []*scope.Source) {
	own := slices.DeleteFunc(slices.Clone(bound.CTEs), func(c *scope.CTE) bool { return c.Query.Parent != bound.Root })
	for _, cte := range own {
		for _, use := range cte.Uses {
			var within *scope.CTE
			if i := slices.IndexFunc(own, func(c *scope.CTE) bool { return use.Query.Within(c.Query) }); i >= 0 {
				within = own[i]
			}
			if within == user {
				uses = append(uses, use)
			}
		}
	}
	slices.SortStableFunc(uses, func(a, b *scope.Source) int {
		return cmp.Compare(a.Node.GetRangeVar().GetLocation(), b.Node.GetRangeVar().GetLocation())
	})
	return uses
}
