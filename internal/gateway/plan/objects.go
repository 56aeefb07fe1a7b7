package plan

import (
	"regexp"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5/pgtype"
	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/sluicedb/sluice/internal/catalog"
	"github.com/sluicedb/sluice/internal/gateway/plan/scope"
	"github.com/sluicedb/sluice/internal/sqlerr"
	"github.com/sluicedb/sluice/internal/sqltext/tree"
)

// Clients know objects by shard 0's ids, and each shard has its own. So beside a table
// that is on other shards, regclass and its kin may come from names and become names, but not numbers.

// ErrObjectNumber refuses such a conversion.
var ErrObjectNumber = sqlerr.Unsupported("Use the object's name, as in 'orders'::regclass or tableoid::regclass::text.",
	"object ids differ between shards, so none can be given or read as a number here")

// readsIDs matches the built-in functions that show the number of an object which they are given.
var readsIDs = regexp.MustCompile(`^(hashoid(extended)?|oid(send|out|larger|smaller)?|reg\w+send|int8|int4)$`)

// objectParams refuses the conversions that a statement shows. It returns the parameters, from 0, that must not be numbers.
func (a *analysis) objectParams() (params []int, err error) {
	spread := func(t *scope.Source) bool {
		return t.Relation != nil && t.Relation.Spread() && t.Relation != catalog.Sizes
	}
	if a.catalog.Shards == 1 || !slices.ContainsFunc(a.bound.Tables, spread) && a.traits(a.node).keyed == nil {
		return nil, nil
	}
	takesObject := func(n *pg.Node) {
		for cast := n.GetTypeCast(); cast != nil && IsString(a.castType(n)); cast = n.GetTypeCast() {
			n = cast.Arg
		}
		if number := int(n.GetParamRef().GetNumber()); number > 0 && number <= a.params {
			params = append(params, number-1)
		} else if !a.isObject(n) && (a.isNumber(n) || a.hasID(n)) {
			err = ErrObjectNumber
		}
	}
	compared := func(other *pg.Node) {
		if takesObject(other); a.computesNumber(other) {
			err = ErrObjectNumber
		}
	}
	tree.Walk(a.node, func(n *pg.Node) bool {
		_, operator := tree.Name(n.GetAExpr().GetName())
		switch e, cast := n.GetAExpr(), n.GetTypeCast(); {
		case cast != nil && NamesObject(a.castType(n)):
			takesObject(cast.Arg)
		case cast != nil && isNumberType(a.castType(n)) && a.givesObject(cast.Arg):
			err = ErrObjectNumber
		case readsIDs.MatchString(tree.Builtin(n)) && slices.ContainsFunc(n.GetFuncCall().Args, a.givesObject):
			err = ErrObjectNumber
		case a.mixesObjects(choices(n)):
			err = ErrObjectNumber
		case operator == "||":
		case e != nil && a.isObject(e.Lexpr):
			for _, other := range append([]*pg.Node{e.Rexpr}, e.Rexpr.GetList().GetItems()...) {
				compared(other)
			}
		case e != nil && a.isObject(e.Rexpr):
			compared(e.Lexpr)
		case n.GetSubLink().GetTestexpr() != nil && a.isObject(n.GetSubLink().Testexpr):
			compared(n)
		}
		for _, f := range a.userFunctions(n) {
			for i, arg := range n.GetFuncCall().Args[:min(len(f.Arguments), len(n.GetFuncCall().Args))] {
				if NamesObject(f.Arguments[i].Type) || f.TakesIDs && a.catalog.IsID(f.Arguments[i].Type) {
					takesObject(arg)
				}
			}
		}
		return true
	})
	for _, q := range a.bound.Queries {
		for _, value := range storedObjects(q) {
			takesObject(value)
		}
	}
	return params, err
}

// mixesObjects reports whether a choice among some operands makes an oid of an object.
func (a *analysis) mixesObjects(operands []*pg.Node) bool {
	isObject := func(n *pg.Node) bool { return n != nil && a.isObject(n) }
	return slices.ContainsFunc(operands, isObject) && slices.ContainsFunc(operands, func(n *pg.Node) bool { return !isObject(n) && a.hasID(n) })
}

// userFunctions returns the users' functions that a node may call by name.
func (s source) userFunctions(n *pg.Node) []*catalog.Function {
	if n.GetFuncCall() == nil {
		return nil
	}
	schema, name := tree.Name(n.GetFuncCall().Funcname)
	return slices.DeleteFunc(slices.Clone(s.catalog.Functions(s.path, schema, name)), (*catalog.Function).Builtin)
}

// hasID reports whether an expression may draw on a client's oid. Shards refuse the other numbers themselves.
func (a *analysis) hasID(expr *pg.Node) bool {
	isSource := func(n *pg.Node) bool {
		if c := a.bound.Columns[n.GetColumnRef()]; c != nil && c.Definition != nil {
			return a.catalog.IsID(c.Type.OID) && c.Source.Relation.Spread()
		}
		return n.GetTypeCast() != nil && a.catalog.IsID(a.castType(n)) && !a.readsCatalog(n) ||
			slices.ContainsFunc(a.userFunctions(n), func(f *catalog.Function) bool { return a.catalog.IsID(f.Result) })
	}
	return expr != nil && tree.Any(expr, func(n *pg.Node) bool {
		c := a.bound.Columns[n.GetColumnRef()]
		return isSource(n) || c != nil && c.Source.Table == nil && tree.Any(a.node, isSource)
	})
}

// computesNumber reports whether what is compared with an object is a call or a subquery that may give a number.
func (a *analysis) computesNumber(n *pg.Node) bool {
	if n == nil || a.isObject(n) || a.readsCatalog(n) {
		return false
	}
	if query := n.GetSubLink().GetSubselect().GetSelectStmt(); query != nil {
		return len(query.TargetList) != 1 || a.isNumber(query.TargetList[0].GetResTarget().Val) && !a.isObject(query.TargetList[0].GetResTarget().Val) ||
			a.computesNumber(query.TargetList[0].GetResTarget().Val)
	}
	if functions := a.userFunctions(n); len(functions) > 0 {
		return slices.ContainsFunc(functions, func(f *catalog.Function) bool { return !NamesObject(f.Result) })
	}
	if operands := choices(n); len(operands) > 0 && operands[0] != nil || n.GetFuncCall() == nil {
		return slices.ContainsFunc(operands, a.computesNumber)
	}
	return !strings.HasPrefix(tree.Builtin(n), "to_reg")
}

// storedObjects returns what a write stores in columns of regclass and its kin, on shards other than 0.
func storedObjects(q *scope.Query) (values []*pg.Node) {
	if q.Target == nil || q.Target.Relation == nil || !q.Target.Relation.Spread() {
		return nil
	}
	r := q.Target.Relation
	for _, set := range assignments(q.Write) {
		if i := r.ColumnIndex(set.column); i >= 0 && NamesObject(r.Columns[i].Base.OID) {
			values = append(values, set.value)
		}
	}
	insert := q.Write.GetInsertStmt()
	if insert == nil {
		return values
	}
	width, _ := insertWidth(q)
	for i, c := range insertColumns(q, width) {
		if !NamesObject(c.Base.OID) {
			continue
		}
		for _, row := range valuesOf(insert) {
			values = append(values, row.Items[min(i, len(row.Items)-1)])
		}
		if i < len(q.Operands[0].Outputs) {
			values = append(values, q.Operands[0].Outputs[i].Expr)
		}
	}
	return values
}

func (a *analysis) castType(n *pg.Node) uint32 {
	return a.catalog.BaseType(a.typeNamed(tree.Name(n.GetTypeCast().GetTypeName().GetNames())))
}

// isObject reports whether an expression surely has the id that its shard gives an object.
func (a *analysis) isObject(n *pg.Node) bool {
	if c := a.bound.Columns[n.GetColumnRef()]; c != nil && c.Definition != nil {
		return NamesObject(c.Type.OID) && c.Source.Relation.Spread()
	} else if c != nil && c.Expr() != nil {
		return a.isObject(c.Expr())
	}
	_, column := tree.Name(n.GetColumnRef().GetFields())
	return column == "tableoid" || n.GetTypeCast() != nil && NamesObject(a.castType(n)) && !a.readsCatalog(n) || tree.Builtin(n) == "pg_typeof"
}

// givesObject is isObject for an expression that may also look an object up, or pass one on.
func (a *analysis) givesObject(n *pg.Node) bool { return follow(n, a.givesObjectBy) }

func (a *analysis) givesObjectBy(n *pg.Node, givesObject func(*pg.Node) bool) bool {
	if n == nil {
		return false
	}
	if a.isObject(n) || a.looksUpObject(n) {
		return true
	}
	operands := append(choices(n), n.GetAIndirection().GetArg())
	if link := n.GetSubLink(); link.GetSubLinkType() == pg.SubLinkType_EXPR_SUBLINK || link.GetSubLinkType() == pg.SubLinkType_ARRAY_SUBLINK {
		for _, target := range link.Subselect.GetSelectStmt().GetTargetList() {
			operands = append(operands, target.GetResTarget().Val)
		}
	}
	if c := a.bound.Columns[n.GetColumnRef()]; c != nil && (c.Definition != nil || c.Expr() != nil) {
		operands = append(operands, c.Expr())
	} else if n.GetColumnRef() != nil {
		return slices.ContainsFunc(a.callsNamed(n.GetColumnRef()), func(call *pg.Node) bool {
			return a.isObject(call) || a.looksUpObject(call) || tree.Builtin(call) == "unnest" && len(choices(call)) > 0 && a.isObject(choices(call)[0])
		})
	}
	return slices.ContainsFunc(operands, givesObject)
}

func (a *analysis) looksUpObject(n *pg.Node) bool {
	return strings.HasPrefix(tree.Builtin(n), "to_reg") && tree.Builtin(n) != "to_regtypemod" && !a.readsCatalog(n)
}

// callsNamed returns the calls in FROM whose result a column may be.
func (a *analysis) callsNamed(column *pg.ColumnRef) (calls []*pg.Node) {
	_, name := tree.Name(column.Fields)
	for _, q := range a.bound.Queries {
		for _, s := range q.Sources {
			if f := s.Node.GetRangeFunction(); len(f.GetFunctions()) == 1 {
				names := append(tree.Strings(f.Alias.GetColnames()), s.Name)
				if call := f.Functions[0].GetList().Items[0]; names[0] == name {
					calls = append(calls, call)
				}
			}
		}
	}
	return calls
}

// readsCatalog reports whether an expression uses a column of a table on shard 0 alone.
func (a *analysis) readsCatalog(expr *pg.Node) bool {
	return tree.Any(expr, func(n *pg.Node) bool {
		c := a.bound.Columns[n.GetColumnRef()]
		return n.GetColumnRef() != nil && c != nil && c.Source.Table != nil && c.Source.Kind() == catalog.Plain
	})
}

// isNumber reports whether an expression is surely a number, other than a built-in object's id or one that stays on shard 0.
func (a *analysis) isNumber(n *pg.Node) bool { return follow(n, a.isNumberBy) }

func (a *analysis) isNumberBy(n *pg.Node, isNumber func(*pg.Node) bool) bool {
	if constant := n.GetAConst(); constant != nil {
		return constant.GetIval().GetIval() >= catalog.FirstUserOID || constant.GetFval() != nil || isDigits(constant.GetSval().GetSval())
	}
	if c := a.bound.Columns[n.GetColumnRef()]; c != nil && c.Definition != nil {
		return isNumberType(c.Type.OID) && c.Source.Relation.Spread()
	} else if c != nil && c.Expr() != nil {
		return isNumber(c.Expr())
	}
	if a.readsCatalog(n) {
		return false
	}
	if _, operator := tree.Name(n.GetAExpr().GetName()); slices.Contains([]string{"+", "-", "*", "/", "%"}, operator) {
		return slices.ContainsFunc([]*pg.Node{n.GetAExpr().Lexpr, n.GetAExpr().Rexpr}, func(operand *pg.Node) bool {
			return operand.GetAConst().GetIval() != nil || operand != nil && isNumber(operand)
		})
	}
	return n.GetTypeCast() != nil && isNumberType(a.castType(n)) || slices.ContainsFunc(choices(n), func(choice *pg.Node) bool {
		return choice != nil && isNumber(choice) && !a.isObject(choice)
	})
}

// choices returns the operands of an expression that gives one of them, or an array of them.
func choices(n *pg.Node) []*pg.Node {
	if slices.Contains([]string{"abs", "min", "max", "unnest", "array_agg"}, tree.Builtin(n)) {
		return n.GetFuncCall().GetArgs()
	}
	if n.GetAExpr().GetKind() == pg.A_Expr_Kind_AEXPR_NULLIF {
		return []*pg.Node{n.GetAExpr().Lexpr}
	}
	all := slices.Concat(n.GetCoalesceExpr().GetArgs(), n.GetMinMaxExpr().GetArgs(), n.GetAArrayExpr().GetElements())
	for _, when := range n.GetCaseExpr().GetArgs() {
		all = append(all, when.GetCaseWhen().Result)
	}
	return append(all, n.GetCaseExpr().GetDefresult())
}

// isDigits reports whether regclass and its kin would read text as an id.
func isDigits(text string) bool { return text != "" && strings.Trim(text, "0123456789") == "" }

func isNumberType(oid uint32) bool { return isInteger(oid) || oid == pgtype.OIDOID }

// NamesObject reports whether a type is regclass or one of its kin, or an array of those.
func NamesObject(oid uint32) bool {
	return strings.HasPrefix(strings.TrimPrefix(builtinTypes()[oid], "_"), "reg")
}
