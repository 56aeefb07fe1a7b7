package tree

import (
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"
)

// Strings returns the parts of a dotted name or a list of names. A star is empty.
func Strings(nodes []*pg.Node) []string {
	parts := make([]string, len(nodes))
	for i, n := range nodes {
		parts[i] = n.GetString_().GetSval()
	}
	return parts
}

// Name returns the last two parts of a dotted name. Schema is empty if there is only one.
func Name(nodes []*pg.Node) (schema, name string) {
	parts := append([]string{"", ""}, Strings(nodes)...)
	return parts[len(parts)-2], parts[len(parts)-1]
}

// Builtin returns the name of the function that n calls, if that is unqualified or in pg_catalog.
func Builtin(n *pg.Node) string {
	if schema, name := Name(n.GetFuncCall().GetFuncname()); schema == "" || schema == "pg_catalog" {
		return name
	}
	return ""
}

// IsStar reports whether an item of a select list stands for several columns.
func IsStar(n *pg.Node) bool {
	fields := n.GetColumnRef().GetFields()
	if indirection := n.GetAIndirection(); indirection != nil {
		fields = indirection.Indirection
	}
	return len(fields) > 0 && fields[len(fields)-1].GetAStar() != nil
}

// ColumnName returns the name that PostgreSQL gives an item of a select list.
// It is empty if that depends on what a star stands for.
func ColumnName(target *pg.ResTarget) string {
	if target.Name != "" {
		return target.Name
	}
	if name, strength := figure(target.Val); strength != nameless {
		return name
	}
	return "?column?"
}

// How strongly an expression suggests its name.
const (
	nameless = iota
	weak
	strong
)

func figure(node *pg.Node) (name string, strength int) {
	switch n := node.GetNode().(type) {
	case *pg.Node_ColumnRef:
		return lastField(n.ColumnRef.Fields, nil)
	case *pg.Node_AIndirection:
		return lastField(n.AIndirection.Indirection, n.AIndirection.Arg)
	case *pg.Node_FuncCall:
		_, name = Name(n.FuncCall.Funcname)
	case *pg.Node_TypeCast:
		if name, strength = figure(n.TypeCast.Arg); strength < strong {
			_, name = Name(n.TypeCast.TypeName.Names)
			return name, weak
		}
		return name, strength
	case *pg.Node_CollateClause:
		return figure(n.CollateClause.Arg)
	case *pg.Node_CaseExpr:
		if name, strength = figure(n.CaseExpr.Defresult); strength < strong {
			return "case", weak
		}
		return name, strength
	case *pg.Node_SubLink:
		return figureSubLink(n.SubLink)
	default:
		name = keywordName(node)
	}
	if name == "" {
		return "", nameless
	}
	return name, strong
}

func lastField(fields []*pg.Node, otherwise *pg.Node) (string, int) {
	for i := len(fields) - 1; i >= 0; i-- {
		if s := fields[i].GetString_(); s != nil {
			return s.Sval, strong
		}
	}
	return figure(otherwise)
}

func figureSubLink(link *pg.SubLink) (string, int) {
	switch link.SubLinkType {
	case pg.SubLinkType_EXISTS_SUBLINK:
		return "exists", strong
	case pg.SubLinkType_ARRAY_SUBLINK:
		return "array", strong
	case pg.SubLinkType_EXPR_SUBLINK:
		s := link.Subselect.GetSelectStmt()
		for s.Larg != nil {
			s = s.Larg
		}
		if len(s.TargetList) == 0 {
			return "column1", strong
		}
		if first := s.TargetList[0].GetResTarget(); !IsStar(first.Val) {
			return ColumnName(first), strong
		}
		return "", strong
	}
	return "", nameless
}

// keywordName names the constructs that look like functions.
func keywordName(node *pg.Node) string {
	switch n := node.GetNode().(type) {
	case *pg.Node_AExpr:
		if n.AExpr.Kind == pg.A_Expr_Kind_AEXPR_NULLIF {
			return "nullif"
		}
	case *pg.Node_GroupingFunc:
		return "grouping"
	case *pg.Node_AArrayExpr:
		return "array"
	case *pg.Node_RowExpr:
		return "row"
	case *pg.Node_CoalesceExpr:
		return "coalesce"
	case *pg.Node_MinMaxExpr:
		return strings.ToLower(strings.TrimPrefix(n.MinMaxExpr.Op.String(), "IS_"))
	case *pg.Node_SqlvalueFunction:
		return strings.ToLower(strings.TrimSuffix(strings.TrimPrefix(n.SqlvalueFunction.Op.String(), "SVFOP_"), "_N"))
	case *pg.Node_XmlExpr:
		if n.XmlExpr.Op != pg.XmlExprOp_IS_DOCUMENT {
			return strings.ToLower(strings.TrimPrefix(n.XmlExpr.Op.String(), "IS_"))
		}
	case *pg.Node_XmlSerialize:
		return "xmlserialize"
	case *pg.Node_JsonObjectConstructor:
		return "json_object"
	case *pg.Node_JsonArrayConstructor, *pg.Node_JsonArrayQueryConstructor:
		return "json_array"
	case *pg.Node_JsonObjectAgg:
		return "json_objectagg"
	case *pg.Node_JsonArrayAgg:
		return "json_arrayagg"
	case *pg.Node_JsonParseExpr:
		return "json"
	case *pg.Node_JsonScalarExpr:
		return "json_scalar"
	case *pg.Node_JsonSerializeExpr:
		return "json_serialize"
	case *pg.Node_JsonFuncExpr:
		return strings.ToLower(strings.TrimSuffix(n.JsonFuncExpr.Op.String(), "_OP"))
	}
	return ""
}

// BlockSource returns the code of a DO block.
func BlockSource(s *pg.DoStmt) string {
	for _, arg := range s.GetArgs() {
		if option := arg.GetDefElem(); option.GetDefname() == "as" {
			return option.Arg.GetString_().GetSval()
		}
	}
	return ""
}
