package plan

import (
	"context"
	"slices"
	"strconv"
	"strings"

	"github.com/jackc/pgx/v5/pgtype"
	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/sluicedb/sluice/internal/catalog"
	"github.com/sluicedb/sluice/internal/catalog/routine"
	"github.com/sluicedb/sluice/internal/gateway/plan/physical"
	"github.com/sluicedb/sluice/internal/gateway/plan/scope"
	"github.com/sluicedb/sluice/internal/sqlerr"
	"github.com/sluicedb/sluice/internal/sqltext/tree"
)

// clockWords has expressions that are cheap enough for each row.
var clockWords = map[string]string{"now": "$1", "today": "$1::pg_catalog.date", "tomorrow": "$1::pg_catalog.date + 1", "yesterday": "$1::pg_catalog.date - 1"}

// fixClock returns what to cast to a date or time in place of text that may mention the clock.
func (a *analysis) fixClock(constant *pg.Node) *pg.Node {
	now := a.now()
	if sql, ok := clockWords[strings.ToLower(strings.TrimSpace(constant.GetAConst().GetSval().GetSval()))]; ok {
		return tree.Expr(sql, now)
	}
	return tree.Expr("sluice.fix_clock($1, $2)", tree.Detach(constant), now)
}

// fixClockAs is fixClock with a cast to a type, which may have other fields than times. The catalog must be able to cut the constant.
func (a *analysis) fixClockAs(constant *pg.Node, oid uint32) *pg.Node {
	name := catalog.Name{Schema: "pg_catalog", Name: builtinTypes()[oid]}
	if t := a.catalog.TypeByOID(oid); t != nil {
		name = catalog.Name{Schema: t.Schema, Name: t.Name}
	}
	if a.catalog.OnlyTimes(oid) {
		return tree.Cast(a.fixClock(constant), name.Schema, name.Name)
	}
	pieces, _ := a.catalog.CutAtClock(oid, constant.GetAConst().GetSval().GetSval())
	joined := tree.Expr("pg_catalog.concat()")
	for _, piece := range pieces {
		part := pg.MakeAConstStrNode(piece.Text, 0)
		if piece.Clock {
			part = tree.Expr("sluice.fix_clock($1, $2)", part, a.now())
		}
		joined.GetFuncCall().Args = append(joined.GetFuncCall().Args, part)
	}
	return tree.Cast(joined, name.Schema, name.Name)
}

func (a *analysis) now() *pg.Node {
	return tree.Expr("$1::pg_catalog.timestamptz", a.param(physical.Arg{Source: physical.TransactionTime}))
}

// clockConstant returns the operand of a cast if it is a constant that mentionsClock, and else nil. Old schemas cast it to text first.
func clockConstant(operand *pg.Node) *pg.Node {
	if inner := operand.GetTypeCast(); inner != nil {
		if _, name := tree.Name(inner.TypeName.Names); name == "text" && inner.TypeName.ArrayBounds == nil {
			operand = inner.Arg
		}
	}
	if !mentionsClock(operand) {
		return nil
	}
	return operand
}

// castsClockText reports whether a node makes a time of a constant that mentionsClock. No shard can be told the time for that.
func (s source) castsClockText(n *pg.Node) bool {
	cast := n.GetTypeCast()
	return cast != nil && clockConstant(cast.Arg) != nil && s.catalog.OnlyTimes(s.typeNamed(tree.Name(cast.TypeName.Names)))
}

// typeNamed returns the OID of a type, or zero.
func (s source) typeNamed(schema, name string) uint32 {
	if oid, builtin := builtinOID(name); builtin && (schema == "" || schema == "pg_catalog") {
		return oid
	}
	if t := s.catalog.Type(s.path, schema, name); t != nil {
		return t.OID
	}
	return 0
}

// Text such as 'now' takes its type from its surroundings, in ways that only PostgreSQL knows. So a statement that has any outside
// a cast is Unsettled. Settle has a shard describe it with parameters in their place, and plans it again with those types.

// supplyClockTexts is supply for the constants that are known to be times. It reports whether there was any.
func (a *analysis) supplyClockTexts(node *pg.Node) (found bool) {
	found = a.guardConversions(node)
	var constants []*pg.Node
	tree.Walk(node, func(n *pg.Node) bool {
		if routine.MayBeClock(n.GetAConst().GetSval().GetSval()) {
			constants = append(constants, n)
		}
		if cast := n.GetTypeCast(); cast.GetArg().GetAConst() != nil {
			oid := a.typeNamed(tree.Name(cast.TypeName.Names))
			return a.catalog.ReadsClock(oid) && !a.catalog.OnlyTimes(oid)
		}
		if n.GetFuncCall() == nil {
			return true
		}
		schema, name := tree.Name(n.GetFuncCall().GetFuncname())
		if args := n.GetFuncCall().Args; len(args) == 1 && mentionsClock(args[0]) && a.catalog.OnlyTimes(a.typeNamed(schema, name)) { // a cast
			found, args[0] = true, a.fixClockAs(args[0], a.typeNamed(schema, name))
			return false
		}
		return schema != "sluice" || name != "fix_clock"
	})
	for i, n := range constants {
		if a.times == nil {
			a.clockTexts = append(a.clockTexts, n.GetAConst())
		} else if a.times[i] != 0 {
			found, n.Node = true, a.fixClockAs(n, a.times[i]).Node
		}
	}
	return found
}

// IsString reports whether a type is text, varchar or char.
func IsString(oid uint32) bool {
	return oid == pgtype.TextOID || oid == pgtype.VarcharOID || oid == pgtype.BPCharOID
}

// maxArguments is the most that PostgreSQL lets a call have.
const maxArguments = 100

type settledQuery struct {
	paramTypes []uint32
	query      *Query
}

// Settled returns what Settle last gave for these types of the parameters, or nil.
func (q *Query) Settled(paramTypes []uint32) *Query {
	if known := q.settled.Load(); known != nil && slices.Equal(known.paramTypes, paramTypes) {
		return known.query
	}
	return nil
}

// Settle returns the Query to run in place of one that is Unsettled. Its arguments are as for Spread.
func (q *Query) Settle(ctx context.Context, d Describer, paramTypes []uint32) (_ *Query, err error) {
	defer contain(&err)
	s := q.spread.source
	turn, err := s.takeSeat(ctx, d, nil)
	if err != nil {
		return nil, err
	}
	defer turn.leave()
	node, err := s.parseQuery()
	if err != nil {
		return nil, err
	}
	b := &builder{ctx: ctx, describer: turn, caller: Caller{ParamTypes: paramTypes}}
	if b.analysis, err = s.analyze(node); err != nil {
		return nil, err
	}
	if err := b.checkFields(true); err != nil {
		return nil, err
	}
	types := map[*pg.A_Const]uint32{}
	if err := b.askTypes(b.groupConstants(b.clockTexts), types); err != nil {
		return nil, err
	}
	settled := source{catalog: s.catalog, path: s.path, sql: s.sql, callsFar: s.callsFar, times: make([]uint32, len(b.clockTexts))}
	for i, constant := range b.clockTexts {
		text := constant.GetSval().GetSval()
		pieces, ok := s.catalog.CutAtClock(types[constant], text)
		if !ok || len(pieces) > maxArguments {
			return nil, catalog.OwnClockRefusal(text)
		}
		if slices.ContainsFunc(pieces, func(p catalog.Piece) bool { return p.Clock }) {
			settled.times[i] = types[constant]
		}
	}
	p, err := settled.plan()
	if err != nil {
		return nil, err
	}
	q.settled.Store(&settledQuery{slices.Clone(paramTypes), p.Statement.(*Query)})
	return p.Statement.(*Query), nil
}

// groupConstants returns the nodes of some constants. Those at the same place in equal
// expressions are in one group, since GROUP BY and DISTINCT must still find them equal.
func (b *builder) groupConstants(constants []*pg.A_Const) (groups [][]*pg.Node) {
	type place struct {
		expr  *pg.Node
		index int
	}
	var places []place
	tree.Walk(b.node, func(expr *pg.Node) bool {
		if expr.GetAConst() == nil && expr.GetCaseExpr() == nil && expr.GetFuncCall() == nil && expr.GetAExpr() == nil &&
			expr.GetCoalesceExpr() == nil && expr.GetMinMaxExpr() == nil && expr.GetAArrayExpr() == nil {
			return true
		}
		index := 0
		tree.Walk(expr, func(n *pg.Node) bool {
			if n.GetAConst() == nil || !slices.Contains(constants, n.GetAConst()) {
				return true
			}
			i := -1
			if n != expr && b.groupsRows() {
				i = slices.IndexFunc(places, func(p place) bool { return p.index == index && b.bound.Same(p.expr, expr) })
			}
			if i < 0 {
				i, places, groups = len(groups), append(places, place{expr, index}), append(groups, nil)
			}
			groups[i] = append(groups[i], n)
			index++
			return true
		})
		return false
	})
	return groups
}

func (b *builder) groupsRows() bool {
	return slices.ContainsFunc(b.bound.Queries, func(q *scope.Query) bool {
		return q.Select.GetGroupClause() != nil || q.Select.GetDistinctClause() != nil || q.Aggregates != nil
	})
}

// askTypes finds the type of each group's constants. If PostgreSQL cannot tell all at once, it is asked about each half.
func (b *builder) askTypes(groups [][]*pg.Node, types map[*pg.A_Const]uint32) error {
	if len(groups) == 0 {
		return nil
	}
	oids, err := b.typesOfConstants(groups)
	switch {
	case err == nil:
		for i, group := range groups {
			for _, n := range group {
				types[n.GetAConst()] = oids[i]
			}
		}
		return nil
	case !isRefusal(err):
		return err
	case len(groups) > 1:
		if err := b.askTypes(groups[:len(groups)/2], types); err != nil {
			return err
		}
		return b.askTypes(groups[len(groups)/2:], types)
	case sqlerr.From(err).Code == codeUndecidedParam: // nothing gives it a type, so it stays text
		return nil
	}
	return catalog.OwnClockRefusal(groups[0][0].GetAConst().GetSval().GetSval())
}

func (b *builder) typesOfConstants(groups [][]*pg.Node) ([]uint32, error) {
	extra := len(b.extra)
	defer func() { b.extra, b.rendered = b.extra[:extra], nil }()
	probes := make([]physical.Arg, len(groups))
	for i, group := range groups {
		probes[i] = physical.Arg{Source: physical.Setting, View: "probe " + strconv.Itoa(i)}
		for _, n := range group {
			original := n.Node
			defer func() { n.Node = original }()
			n.Node = b.param(probes[i]).Node
		}
	}
	step, err := b.render(b.node)
	if err != nil {
		return nil, err
	}
	description, err := b.describeStep(step.Step)
	if err != nil {
		return nil, err
	}
	oids := make([]uint32, len(groups))
	for i, probe := range probes {
		if at := slices.Index(step.Args, probe); at >= 0 {
			oids[i] = description.Params[at]
		}
	}
	return oids, nil
}
