package scope

import (
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/sluicedb/sluice/internal/catalog"
	"github.com/sluicedb/sluice/internal/sqltext/tree"
)

// PostgreSQL prints the tsquery a & (b & c) without its parentheses, and reads that as (a & b) & c.
// The two match the same documents, but are not equal.

// LosesGroups reports whether a stored definition has a constant that its text may not give back.
func LosesGroups(cat *catalog.Catalog, definition *pg.Node) bool {
	return ambiguousQueries(cat, definition) != nil
}

// barAmbiguousQueries makes such constants refuse to be computed. A definition that shards run as they have stored it is not affected.
func barAmbiguousQueries(cat *catalog.Catalog, definition *pg.Node) {
	for _, constant := range ambiguousQueries(cat, definition) {
		constant.Node = tree.Expr("sluice.refuse_regrouping($1)", tree.Detach(constant)).Node
	}
}

func ambiguousQueries(cat *catalog.Catalog, definition *pg.Node) (found []*pg.Node) {
	onlyMatched := map[*pg.Node]bool{}
	tree.Walk(definition, func(n *pg.Node) bool {
		if schema, name := tree.Name(n.GetAExpr().GetName()); name == "@@" && (schema == "" || schema == "pg_catalog") {
			onlyMatched[n.GetAExpr().Lexpr], onlyMatched[n.GetAExpr().Rexpr] = true, true
		}
		text := n.GetTypeCast().GetArg().GetAConst().GetSval().GetSval()
		repeatsOperator := strings.Count(text, " & ") > 1 || strings.Count(text, " | ") > 1
		if repeatsOperator && !onlyMatched[n] && holdsQuery(cat, n.GetTypeCast().TypeName) {
			found = append(found, n)
		}
		return true
	})
	return found
}

func holdsQuery(cat *catalog.Catalog, t *pg.TypeName) bool {
	const tsqueryOID, tsqueryArrayOID = 3615, 3645
	schema, name := tree.Name(t.Names)
	if own := cat.Type(nil, schema, name); own != nil {
		return cat.Holds(own.OID, tsqueryOID, tsqueryArrayOID)
	}
	return name == "tsquery"
}
