package tree

import (
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"
	"google.golang.org/protobuf/proto"
)

// TablesNamed returns the places where a statement has a name, without a schema, that the search path resolves.
// That leaves out the uses of a WITH query, and the lists of FOR UPDATE OF.
func TablesNamed(statement *pg.Node, name string) (tables []*pg.RangeVar) {
	others := map[*pg.RangeVar]bool{}
	// The target of a write is no node, and never a WITH query.
	exclude := func(m proto.Message, except []*pg.Node) {
		Walk(m, func(n *pg.Node) bool {
			others[n.GetRangeVar()] = true
			return !slices.Contains(except, n)
		})
	}
	Each(statement, func(m proto.Message) {
		switch m := m.(type) {
		case *pg.LockingClause:
			exclude(m, nil)
		case interface{ GetWithClause() *pg.WithClause }:
			with := m.GetWithClause()
			i := slices.IndexFunc(with.GetCtes(), func(n *pg.Node) bool { return n.GetCommonTableExpr().Ctename == name })
			if i >= 0 && with.Recursive {
				exclude(m.(proto.Message), nil)
			} else if i >= 0 {
				exclude(m.(proto.Message), with.Ctes[:i+1])
			}
		}
	})
	Each(statement, func(v *pg.RangeVar) {
		if v.Relname == name && v.Schemaname == "" && !others[v] {
			tables = append(tables, v)
		}
	})
	return tables
}
