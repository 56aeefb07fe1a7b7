package plan

import (
	"slices"
	"strconv"
	"strings"

	"github.com/jackc/pgx/v5/pgtype"
	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/sluicedb/sluice/internal/catalog"
	"github.com/sluicedb/sluice/internal/gateway/plan/physical"
	"github.com/sluicedb/sluice/internal/gateway/plan/scope"
	"github.com/sluicedb/sluice/internal/sqlerr"
	"github.com/sluicedb/sluice/internal/sqltext/tree"
)

// Text such as '{now}' or 'today 10:00' reads the clock when it becomes a date or time. The copies of a
// reference table must not each do that, so a write that might is evaluated once. PostgreSQL tells the types.

const (
	// maxProbes is how many expressions of one write are worth asking about.
	maxProbes          = 16
	codeUndecidedParam = "42P18"
)

func mentionsClock(n *pg.Node) bool { return catalog.MentionsClock(n.GetAConst().GetSval().GetSval()) }

func (s source) mayReadClock(n *pg.Node) bool { return mentionsClock(n) || s.convertedToTime(n) != nil }

// checkTextTimes returns errCopiesDiffer if a write may turn text with a clock word into a time.
// The client's parameters of such types are left to the executor, which sees their values.
func (b *builder) checkTextTimes(q *scope.Query) error {
	storesTimes := slices.ContainsFunc(q.Target.Relation.Columns, func(c catalog.Column) bool { return b.catalog.ReadsClock(c.Type) })
	if storesTimes && tree.Any(q.Write, b.convertsUnseen) {
		return errCopiesDiffer
	}
	var suspects []*pg.Node
	tree.Walk(q.Write, func(n *pg.Node) bool {
		param := int(b.convertedToTime(n).GetParamRef().GetNumber())
		typed := param > b.params || param > 0 && param <= len(b.caller.ParamTypes) && b.catalog.ReadsClock(b.caller.ParamTypes[param-1])
		if b.mayReadClock(n) && !typed {
			suspects = append(suspects, n)
		}
		return true
	})
	if len(suspects) > maxProbes {
		return errCopiesDiffer
	}
	for _, n := range suspects {
		reads, err := b.readsClock(q.Write, n)
		if reads || isRefusal(err) {
			return errCopiesDiffer
		} else if err != nil {
			return err
		}
	}
	return nil
}

// convertsUnseen reports whether a node may make times of text without a cast that shows it.
func (s source) convertsUnseen(n *pg.Node) bool {
	call := n.GetFuncCall()
	if call == nil {
		return n.GetRangeTableFunc() != nil || n.GetJsonTable() != nil || n.GetJsonFuncExpr() != nil
	}
	schema, name := tree.Name(call.Funcname)
	return strings.HasPrefix(name, "json") && strings.Contains(name, "_record") ||
		slices.ContainsFunc(s.catalog.Functions(s.path, schema, name), func(f *catalog.Function) bool {
			return !f.Builtin() && f.Volatility != catalog.Immutable
		})
}

// convertedToTime returns the operand of a cast that may give a date or time, unless that is a constant.
func (s source) convertedToTime(n *pg.Node) *pg.Node {
	var operand *pg.Node
	var name string
	if cast := n.GetTypeCast(); cast != nil {
		_, name = tree.Name(cast.TypeName.Names)
		operand = cast.Arg
	} else if call := n.GetFuncCall(); len(call.GetArgs()) == 1 {
		var schema string
		schema, name = tree.Name(call.Funcname)
		if _, isType := builtinOID(name); isType || len(s.catalog.Functions(s.path, schema, name)) == 0 {
			operand = call.Args[0]
		}
	}
	if operand == nil || operand.GetAConst() != nil {
		return nil
	}
	if oid, builtin := builtinOID(name); builtin && !s.catalog.ReadsClock(oid) {
		return nil
	}
	return operand
}

func builtinOID(name string) (uint32, bool) {
	for oid, known := range builtinTypes() {
		if known == name {
			return oid, true
		}
	}
	return 0, false
}

// readsClock decides for one constant or cast of a statement.
func (b *builder) readsClock(statement, n *pg.Node) (bool, error) {
	to, err := b.typeOf(statement, n)
	if err != nil || !b.catalog.ReadsClock(to) {
		return false, err
	}
	if n.GetAConst() != nil {
		return true, nil
	}
	from, err := b.typeOf(statement, b.convertedToTime(n))
	return !b.catalog.ReadsClock(from) && from != pgtype.IntervalOID, err
}

// typeOf returns the type that an expression has in a statement, or 0 for a constant that nothing gives a type.
func (b *builder) typeOf(statement, expr *pg.Node) (uint32, error) {
	probe := physical.Arg{Source: physical.Setting, View: "probe " + strconv.Itoa(len(b.extra))}
	original := tree.Detach(expr)
	defer func() { expr.Node = original.Node }()
	if expr.Node = b.param(probe).Node; original.GetAConst() == nil {
		expr.Node = tree.Expr("COALESCE($1, $2)", original, b.param(probe)).Node
	}
	step, err := b.render(statement)
	if err != nil {
		return 0, err
	}
	description, err := b.describeStep(step.Step)
	if err != nil {
		if sqlerr.From(err).Code == codeUndecidedParam {
			err = nil
		}
		return 0, err
	}
	return description.Params[slices.Index(step.Args, probe)], nil
}
