package confine

import (
	"slices"

	"github.com/jackc/pgx/v5/pgtype"
	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/sluicedb/sluice/internal/catalog"
	"github.com/sluicedb/sluice/internal/catalog/routine"
	"github.com/sluicedb/sluice/internal/shardkey"
	"github.com/sluicedb/sluice/internal/sqltext/tree"
)

// A row may hold the text 'now'. If a trigger of a reference table made a time of it, each copy would use its own clock.

var (
	timeTypes = routine.TimeTypes
	// timeFunctions return a date or time, whatever they are given.
	timeFunctions = []string{
		"now", "transaction_timestamp", "statement_timestamp", "timezone", "date_trunc", "date_bin", "to_timestamp", "to_date",
		"make_date", "make_time", "make_timestamp", "make_timestamptz", "daterange", "tsrange", "tstzrange",
	}
)

// Copies implements catalog.Prover.
func (Prover) Copies(c *catalog.Catalog, f *catalog.Function, r *catalog.Relation) string {
	p := newProof(c, f, r)
	for _, s := range p.Steps {
		bound := p.bind(s.SQL, catalog.Path{r.Schema, f.Schema})
		converts := bound != nil && tree.Any(bound.Root.Node(), func(n *pg.Node) bool {
			operand := n.GetTypeCast().GetArg()
			_, name := tree.Name(n.GetTypeCast().GetTypeName().GetNames())
			if args := n.GetFuncCall().GetArgs(); len(args) == 1 {
				operand, name = args[0], tree.Builtin(n)
			}
			return slices.Contains(timeTypes, name) && !p.isNoText(operand)
		})
		for i, target := range s.Targets {
			if p.holdsTime(target) && s.SQL != "" {
				converts = converts || bound == nil || i >= len(bound.Root.Outputs) || !p.isNoText(bound.Root.Outputs[i].Expr)
			}
		}
		if converts {
			return "may turn text such as 'now' into another time in each copy of the table"
		}
	}
	return ""
}

func (p *proof) column(name string) *catalog.Column {
	if i := p.row.ColumnIndex(name); i >= 0 {
		return &p.row.Columns[i]
	}
	return nil
}

func (p *proof) holdsTime(v variable) bool {
	if v.Field != "" {
		return p.column(v.Field) != nil && p.catalog.ReadsClock(p.column(v.Field).Type)
	}
	return v.Name == "new" && slices.ContainsFunc(p.row.Columns, func(c catalog.Column) bool { return p.catalog.ReadsClock(c.Type) }) ||
		slices.ContainsFunc(p.declared[v.Name], func(t string) bool { return slices.Contains(timeTypes, t) })
}

// isNoText reports whether an expression is surely a constant, a number or a time already.
func (p *proof) isNoText(expr *pg.Node) bool {
	all := func(operands []*pg.Node) bool {
		return !slices.ContainsFunc(operands, func(n *pg.Node) bool { return n != nil && !p.isNoText(n) })
	}
	switch n := expr.GetNode().(type) {
	case *pg.Node_AConst, *pg.Node_SqlvalueFunction:
		return true
	case *pg.Node_TypeCast:
		_, name := tree.Name(n.TypeCast.TypeName.Names)
		return slices.Contains(timeTypes, name) // its operand is looked at apart
	case *pg.Node_AExpr:
		_, operator := tree.Name(n.AExpr.Name)
		return operator == "+" || operator == "-" || n.AExpr.Kind == pg.A_Expr_Kind_AEXPR_NULLIF && p.isNoText(n.AExpr.Lexpr)
	case *pg.Node_FuncCall:
		name := tree.Builtin(expr)
		return slices.Contains(timeFunctions, name) || name == "date" || (name == "min" || name == "max") && all(n.FuncCall.Args)
	case *pg.Node_CoalesceExpr:
		return all(n.CoalesceExpr.Args)
	case *pg.Node_MinMaxExpr:
		return all(n.MinMaxExpr.Args)
	case *pg.Node_CaseExpr:
		return all(append(slices.Clone(n.CaseExpr.Args), n.CaseExpr.Defresult))
	case *pg.Node_CaseWhen:
		return p.isNoText(n.CaseWhen.Result)
	case *pg.Node_ColumnRef:
		parts := tree.Strings(n.ColumnRef.Fields)
		last := parts[len(parts)-1]
		if c := p.column(last); c != nil && len(parts) == 2 && (parts[0] == "new" || parts[0] == "old") {
			return p.catalog.ReadsClock(c.Type) || c.Base.Family() == shardkey.Number || c.Type == pgtype.IntervalOID
		}
		return len(parts) == 1 && (last == "old" || p.declared[last] != nil && !slices.ContainsFunc(p.declared[last], func(t string) bool { return !slices.Contains(timeTypes, t) }))
	}
	return false
}
