package plan

import (
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/sluicedb/sluice/internal/catalog"
	"github.com/sluicedb/sluice/internal/catalog/routine"
	"github.com/sluicedb/sluice/internal/gateway/plan/scope"
	"github.com/sluicedb/sluice/internal/sqltext/tree"
)

// Text in rows may hold 'now' too. Shards cast it to the built-in times with the clock that they are told. Any other way
// to a time gets a guard here, as it does in bodies and stored expressions (catalog/sql/5_clock_text.sql).

// castOf returns the operand and the type of a cast, or of a call that may be one.
func (s source) castOf(n *pg.Node) (operand **pg.Node, oid uint32, array bool) {
	if cast := n.GetTypeCast(); cast != nil {
		return &cast.Arg, s.typeNamed(tree.Name(cast.TypeName.Names)), cast.TypeName.ArrayBounds != nil
	}
	if call := n.GetFuncCall(); len(call.GetArgs()) == 1 {
		return &call.Args[0], s.typeNamed(tree.Name(call.Funcname)), false
	}
	return nil, 0, false
}

// mayCastToTime reports whether a node may make a time of text that is neither a constant nor a parameter.
func (a *analysis) mayCastToTime(n *pg.Node) bool {
	operand, oid, _ := a.castOf(n)
	if operand == nil || !a.catalog.ReadsClock(oid) || n.GetTypeCast().GetLocation() == ownRowCast {
		return false
	}
	return (*operand).GetAConst() == nil && (*operand).GetParamRef() == nil && !isOwnCall(*operand, "fix_clock") && a.mayGiveText(*operand)
}

// timeParams returns the client's parameters, from 0, that are cast to a time. The client may have declared them as text.
func (a *analysis) timeParams() (params []int) {
	tree.Walk(a.node, func(n *pg.Node) bool {
		if operand, oid, _ := a.castOf(n); operand != nil && a.catalog.ReadsClock(oid) {
			if number := int((*operand).GetParamRef().GetNumber()); number > 0 && number <= a.params {
				params = append(params, number-1)
			}
		}
		return true
	})
	return params
}

func isOwnCall(n *pg.Node, names ...string) bool {
	schema, name := tree.Name(n.GetFuncCall().GetFuncname())
	return schema == "sluice" && slices.Contains(names, name)
}

func (a *analysis) mayGiveText(expr *pg.Node) bool { return follow(expr, a.mayGiveTextBy) }

func (a *analysis) mayGiveTextBy(expr *pg.Node, mayGiveText func(*pg.Node) bool) bool {
	return a.catalog.MayGiveText(expr, func(n *pg.Node) bool {
		switch c := a.bound.Columns[n.GetColumnRef()]; {
		case c != nil && c.Type.OID != 0:
			return a.catalog.MayBeText(c.Type.OID)
		case c != nil && c.Expr() != nil:
			return mayGiveText(c.Expr())
		}
		return true
	})
}

// guardConversions reports whether it has added any guard. A view that is left whole has its own.
func (a *analysis) guardConversions(node *pg.Node) (found bool) {
	tree.Walk(node, func(n *pg.Node) bool {
		if target := n.GetResTarget(); target.GetVal() != nil {
			if name := tree.ColumnName(target); a.guardConversions(target.Val) {
				found, target.Name = true, name
			}
			return false
		}
		found = a.guardCast(n) || a.guardRecord(n) || a.guardJSONPath(n) || a.guardXMLTable(n) || found
		subquery := n.GetRangeSubselect().GetSubquery()
		return subquery == nil || !slices.ContainsFunc(a.views, func(v scope.View) bool { return tree.Equal(subquery, v.Definition, nil) })
	})
	return found
}

func (a *analysis) guardCast(n *pg.Node) bool {
	operand, oid, array := a.castOf(n)
	if !a.mayCastToTime(n) || a.catalog.CastsWithClock(oid, array) && !a.hasUsersType(*operand) || isOwnCall(*operand, "timely") || (*operand).GetAArrayExpr() != nil && a.catalog.OnlyTimes(oid) {
		return false
	}
	target := tree.Expr("'pg_catalog.timestamptz'")
	if t := a.catalog.TypeByOID(oid); !a.catalog.OnlyTimes(oid) {
		target = tree.Expr("sluice.type_named($1, $2)", pg.MakeAConstStrNode(t.Schema, 0), pg.MakeAConstStrNode(t.Name, 0))
	}
	*operand = tree.Expr("sluice.timely($1, $2)", *operand, target)
	return true
}

// hasUsersType reports whether a column or cast has a type such as citext, for which shards have no casts to times.
func (a *analysis) hasUsersType(n *pg.Node) bool {
	if c := a.bound.Columns[n.GetColumnRef()]; c != nil {
		return a.catalog.BaseType(c.Type.OID) >= catalog.FirstUserOID || c.Expr() != nil && a.hasUsersType(c.Expr())
	}
	return n.GetTypeCast() != nil && a.castType(n) >= catalog.FirstUserOID
}

// guardRecord covers json_to_record and its kin.
func (a *analysis) guardRecord(n *pg.Node) (found bool) {
	if from := n.GetRangeFunction(); from != nil {
		for _, item := range from.Functions {
			var fields []string
			for _, column := range slices.Concat(from.Coldeflist, item.GetList().Items[1].GetList().GetItems()) {
				fields = append(fields, a.timeFields(column.GetColumnDef().Colname, column.GetColumnDef().TypeName)...)
			}
			found = a.guardCall(item.GetList().Items[0], fields) || found
		}
		return found
	}
	if _, operator := tree.Name(n.GetAExpr().GetName()); operator == routine.RecordOperator {
		return a.guardHstore(&n.GetAExpr().Rexpr)
	}
	return a.guardCall(n, nil)
}

func (a *analysis) guardHstore(pairs **pg.Node) bool {
	if (*pairs).GetAConst() != nil && !mentionsClock(*pairs) {
		return false
	}
	if (*pairs).GetAConst() != nil || (*pairs).GetParamRef() != nil { // which may have no type yet
		for _, t := range a.catalog.Types() {
			if t.Name == "hstore" {
				*pairs = tree.Cast(*pairs, t.Schema, t.Name)
			}
		}
	}
	return guardDocument(pairs, "timeless", []string{catalog.AnyField})
}

func (a *analysis) guardCall(call *pg.Node, fields []string) bool {
	_, name := tree.Name(call.GetFuncCall().GetFuncname())
	form, args := routine.RecordFunction.FindStringSubmatch(name), call.GetFuncCall().GetArgs()
	if form == nil || len(args) == 0 || slices.ContainsFunc(a.userFunctions(call), func(f *catalog.Function) bool { return f.Body() != nil }) {
		return false
	}
	if form[1] == "" {
		return a.guardHstore(&args[len(args)-1])
	}
	if base := args[0].GetTypeCast(); form[2] == "populate" && (base == nil || a.timeFields("", base.TypeName) != nil) {
		fields = append(fields, catalog.AnyField)
	}
	document := &args[min(len(args), 2)-1]
	if named := (*document).GetNamedArgExpr(); named != nil {
		document = &named.Arg
	}
	return guardDocument(document, routine.RecordGuard(form), fields)
}

func (s source) timeFields(name string, t *pg.TypeName) []string {
	return s.catalog.TimeFields(name, s.typeNamed(tree.Name(t.Names)))
}

func guardDocument(document **pg.Node, guard string, fields []string) bool {
	if fields == nil || isOwnCall(*document, guard) {
		return false
	}
	*document = tree.Expr("sluice."+guard+"($1, $2)", *document, pg.MakeAConstStrNode(catalog.FieldList(fields), 0))
	return true
}
