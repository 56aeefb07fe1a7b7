package scope

import (
	"fmt"
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/sluicedb/sluice/internal/catalog"
	"github.com/sluicedb/sluice/internal/sqlerr"
	"github.com/sluicedb/sluice/internal/sqltext/tree"
)

// PostgreSQL stores a view or a default with its names resolved. The catalog has it as text that qualifies
// all names but PostgreSQL's own, and a shard looks those up anew, among whatever its user has in sight.

// KeepBindings qualifies each name in a stored definition that could now be taken for something else, and bars the constants that could.
func KeepBindings(cat *catalog.Catalog, path catalog.Path, definition *pg.Node) {
	isType := func(name string) bool { return cat.Type(path, "", name) != nil || cat.IsTemporary("", name) }
	isFunction := func(name string) bool { // a call may also be a cast
		return isType(name) || slices.ContainsFunc(cat.Functions(path, "", name), func(f *catalog.Function) bool { return !f.Builtin() })
	}
	isOperator := func(name string) bool { return cat.OperatorFunctions(path, "", name) != nil }
	// The catalog does not list collations and the like.
	preceded := slices.Index(path, "pg_catalog") > 0 || len(cat.Temporary) > 0
	barAmbiguousQueries(cat, definition)
	qualifyRelations(definition, nil)
	tree.Each(definition, func(t *pg.TypeName) { qualify(&t.Names, isType) })
	tree.Each(definition, func(c *pg.CollateClause) { qualify(&c.Collname, func(string) bool { return preceded }) })
	tree.Walk(definition, func(node *pg.Node) bool {
		switch n := node.Node.(type) {
		case *pg.Node_FuncCall:
			qualify(&n.FuncCall.Funcname, isFunction)
		case *pg.Node_AExpr:
			if kind := n.AExpr.Kind; kind == pg.A_Expr_Kind_AEXPR_OP || kind == pg.A_Expr_Kind_AEXPR_OP_ANY || kind == pg.A_Expr_Kind_AEXPR_OP_ALL {
				qualify(&n.AExpr.Name, isOperator)
			}
		case *pg.Node_SubLink:
			qualify(&n.SubLink.OperName, isOperator)
		case *pg.Node_SortBy:
			qualify(&n.SortBy.UseOp, isOperator)
		case *pg.Node_TypeCast:
			if preceded {
				qualifyObject(n.TypeCast)
			}
		}
		return true
	})
}

func qualify(name *[]*pg.Node, taken func(string) bool) {
	if parts := tree.Strings(*name); len(parts) == 1 && taken(parts[0]) {
		*name = tree.Names("pg_catalog", parts[0])
	}
}

// qualifyRelations qualifies the names of system catalogs, which any WITH query around the definition could take.
func qualifyRelations(node *pg.Node, own []string) {
	tree.Walk(node, func(n *pg.Node) bool {
		if v := n.GetRangeVar(); v != nil && v.Schemaname == "" && !slices.Contains(own, v.Relname) {
			v.Schemaname = "pg_catalog"
		}
		s := n.GetSelectStmt()
		if s == nil {
			return true
		}
		inner := slices.Clip(own)
		for _, cte := range s.WithClause.GetCtes() {
			inner = append(inner, cte.GetCommonTableExpr().Ctename)
		}
		for i, cte := range s.WithClause.GetCtes() {
			visible := inner[:len(own)+i]
			if s.WithClause.Recursive {
				visible = inner
			}
			qualifyRelations(cte, visible)
		}
		with, left, right := s.WithClause, s.Larg, s.Rarg
		s.WithClause, s.Larg, s.Rarg = nil, nil, nil
		tree.Walk(s, func(part *pg.Node) bool {
			qualifyRelations(part, inner)
			return false
		})
		s.WithClause, s.Larg, s.Rarg = with, left, right
		if left != nil {
			qualifyRelations(tree.Node(left), inner)
			qualifyRelations(tree.Node(right), inner)
		}
		return false
	})
}

// qualifyObject qualifies a constant such as 'english'::regconfig.
func qualifyObject(cast *pg.TypeCast) {
	_, to := tree.Name(cast.TypeName.Names)
	text := cast.Arg.GetAConst().GetSval()
	named := slices.Contains([]string{"regclass", "regcollation", "regconfig", "regdictionary", "regproc"}, to)
	if named && text != nil && cast.TypeName.ArrayBounds == nil && !strings.Contains(text.Sval, ".") && strings.Trim(text.Sval, "-0123456789") != "" {
		text.Sval = "pg_catalog." + text.Sval
	}
}

// CheckBindings refuses a view's definition if it has a name that no qualifying can keep to its meaning.
func CheckBindings(cat *catalog.Catalog, path catalog.Path, view *catalog.Relation, definition *pg.Node) error {
	const cannot = "the view %s cannot be taken apart across shards, because "
	if tree.Any(definition, impliesEquals) {
		if slices.ContainsFunc(cat.OperatorFunctions(path, "", "="), func(f *catalog.Function) bool { return !slices.Contains(view.Equals, f.OID) }) {
			return sqlerr.Unsupported("Compare with ON and an explicit operator.", cannot+`"=" is overloaded`, view.Name)
		}
		for _, schema := range impliedFrom(view.EqualsFrom, definition) {
			if !slices.Contains(path, schema) {
				return sqlerr.Unsupported(fmt.Sprintf("Add %s to search_path.", schema), cannot+"it compares with an operator outside the search path", view.Name)
			}
		}
	}
	for _, oid := range view.Calls {
		if f := cat.FunctionByOID(oid); f != nil && isOutbid(cat, view, f) {
			return sqlerr.Unsupported("Give one of the functions another name.", cannot+"another function could be taken for %s", view.Name, f.Signature())
		}
	}
	return nil
}

// impliedFrom returns the schemas of the users' "=" operators that a definition uses without writing them out.
func impliedFrom(equalsFrom []string, definition *pg.Node) []string {
	schemas := slices.Clone(equalsFrom)
	tree.Walk(definition, func(n *pg.Node) bool {
		schema, name := tree.Name(slices.Concat(n.GetAExpr().GetName(), n.GetSubLink().GetOperName()))
		if i := slices.Index(schemas, schema); name == "=" && i >= 0 {
			schemas = slices.Delete(schemas, i, i+1)
		}
		return true
	})
	return schemas
}

// isOutbid reports whether a call of f could go to an overload in f's own schema. A printed call fits any other function exactly.
// An overload that is older than the view has lost to f before, unless it had another name then. Only f's owner is trusted with that.
func isOutbid(cat *catalog.Catalog, view *catalog.Relation, f *catalog.Function) bool {
	loose := f.Variadic || slices.ContainsFunc(f.Arguments, func(a catalog.Argument) bool {
		return slices.Contains([]string{"record", `"any"`}, a.TypeName) || a.Type < catalog.FirstUserOID && strings.HasPrefix(a.TypeName, "any")
	})
	return loose && slices.ContainsFunc(cat.Functions(nil, f.Schema, f.Name), func(other *catalog.Function) bool {
		lost := other.Precedes(view) && other.Owner == f.Owner
		return other.Source != "" && !lost && !slices.Contains(view.Calls, other.OID) && (f.Variadic || f.Defaults > 0 || other.Takes(len(f.Arguments)))
	})
}

// impliesEquals reports whether a node looks "=" up by name, in a way that a view's definition cannot qualify.
func impliesEquals(n *pg.Node) bool {
	switch n.GetAExpr().GetKind() {
	case pg.A_Expr_Kind_AEXPR_DISTINCT, pg.A_Expr_Kind_AEXPR_NOT_DISTINCT, pg.A_Expr_Kind_AEXPR_NULLIF:
		return true
	}
	in := n.GetSubLink().GetSubLinkType() == pg.SubLinkType_ANY_SUBLINK && n.GetSubLink().OperName == nil
	return in || n.GetJoinExpr().GetUsingClause() != nil || n.GetCaseExpr().GetArg() != nil
}
