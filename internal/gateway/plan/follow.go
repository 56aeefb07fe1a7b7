package plan

import pg "github.com/pganalyze/pg_query_go/v6"

// follow answers a question that leads from an expression to others, and asks it once of each.
// Through a chain of subqueries, the ways to a column multiply with every link that uses it twice.
func follow(expr *pg.Node, question func(expr *pg.Node, of func(*pg.Node) bool) bool) bool {
	answers := map[*pg.Node]bool{}
	var of func(*pg.Node) bool
	of = func(n *pg.Node) bool {
		answer, known := answers[n]
		if !known {
			answer = question(n, of)
			answers[n] = answer
		}
		return answer
	}
	return of(expr)
}
