package confine

import (
	"slices"
	"strconv"

	"github.com/jackc/pgx/v5/pgtype"
	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/sluicedb/sluice/internal/catalog"
	"github.com/sluicedb/sluice/internal/catalog/routine"
	"github.com/sluicedb/sluice/internal/gateway/plan/scope"
	"github.com/sluicedb/sluice/internal/shardkey"
	"github.com/sluicedb/sluice/internal/sqltext/tree"
)

// maxEffort bounds the assignments that one proof follows.
const maxEffort = 10_000

// origins says whether a value is always local or NULL, and the types of the keys that it may be.
type origins struct {
	local bool
	types []shardkey.Type
}

var null = origins{local: true}

func key(t shardkey.Type) origins { return origins{true, []shardkey.Type{t}} }

func (o origins) or(other origins) origins {
	return origins{o.local && other.local, slices.Concat(o.types, other.types)}
}

// fit reports whether a column of this type that equals the value hashes as the value does.
func (o origins) fit(column shardkey.Type) bool {
	return o.local && !slices.ContainsFunc(o.types, func(t shardkey.Type) bool { return t.Family() != column.Family() })
}

// converted is the value after a cast or an assignment, which may round a fraction or a time.
func (o origins) converted() origins {
	o.local = o.local && !slices.ContainsFunc(o.types, func(t shardkey.Type) bool {
		return t.OID == pgtype.NumericOID || t.Family() == shardkey.LocalTime || t.Family() == shardkey.Instant
	})
	return o
}

// keptBy reports whether storing the value as this type leaves its hash as it is.
func (o origins) keptBy(t shardkey.Type) bool {
	const header, scaleSign = 4, 0x400
	if t.Modifier < 0 || t.Family() == shardkey.String || !slices.ContainsFunc(o.types, func(own shardkey.Type) bool { return own != t }) {
		return o.fit(t)
	}
	return o.converted().fit(t) && (t.Modifier-header)&scaleSign == 0
}

var exactCasts = map[string]uint32{
	"int2": pgtype.Int8OID, "int4": pgtype.Int8OID, "int8": pgtype.Int8OID, "numeric": pgtype.Int8OID,
	"text": pgtype.TextOID, "varchar": pgtype.TextOID, "uuid": pgtype.UUIDOID,
}

func (p *proof) origins(bound *scope.Statement, expr *pg.Node) origins {
	var choices []*pg.Node
	switch n := expr.GetNode().(type) {
	case *pg.Node_AConst:
		return origins{local: n.AConst.Isnull}
	case *pg.Node_ParamRef:
		return p.variable(variable{Name: "$" + strconv.Itoa(int(n.ParamRef.Number))})
	case *pg.Node_AIndirection:
		if row, fields := n.AIndirection.Arg.GetParamRef(), tree.Strings(n.AIndirection.Indirection); row != nil && len(fields) == 1 && fields[0] != "" {
			return p.variable(variable{Name: "$" + strconv.Itoa(int(row.Number)), Field: fields[0]})
		}
	case *pg.Node_ColumnRef:
		return p.reference(bound, n.ColumnRef)
	case *pg.Node_TypeCast:
		_, name := tree.Name(n.TypeCast.TypeName.Names)
		o := p.origins(bound, n.TypeCast.Arg).converted()
		o.local = o.fit(shardkey.Type{OID: exactCasts[name]}) && n.TypeCast.TypeName.Typmods == nil
		return o
	case *pg.Node_CoalesceExpr:
		choices = n.CoalesceExpr.Args
	case *pg.Node_CaseExpr:
		for _, when := range n.CaseExpr.Args {
			choices = append(choices, when.GetCaseWhen().Result)
		}
		if n.CaseExpr.Defresult != nil {
			choices = append(choices, n.CaseExpr.Defresult)
		}
	}
	o := origins{local: choices != nil}
	for _, choice := range choices {
		o = o.or(p.origins(bound, choice))
	}
	return o
}

func (p *proof) reference(bound *scope.Statement, ref *pg.ColumnRef) origins {
	parts := tree.Strings(ref.Fields)
	switch c := bound.Columns[ref]; {
	case c != nil && c == c.Source.Key():
		return key(c.Type)
	case c != nil && (len(parts) > 1 || !c.Source.Open), len(parts) == 1 && p.ColumnsWin && hasOpenSource(bound), bound.Returned[ref]:
		return origins{}
	}
	return p.named(parts, "")
}

// named resolves the name of a variable, or of one of its fields.
func (p *proof) named(parts []string, field string) origins {
	if len(parts) > 1 && slices.Contains(p.Labels, parts[0]) && p.declared[parts[0]] == nil && p.argument(parts[0]) == 0 {
		parts = parts[1:]
	}
	if field != "" {
		parts = append(slices.Clone(parts), field)
	}
	if len(parts) == 0 || len(parts) > 2 {
		return origins{}
	}
	return p.variable(variable{Name: parts[0], Field: append(parts, "")[1]})
}

// argument returns the position, from 1, of the argument with this name or $n, or zero.
func (p *proof) argument(name string) int {
	for i, a := range p.function.Arguments {
		number := i + 1
		if p.function.Language == "plpgsql" { // which numbers output arguments too
			number = p.function.Position(number)
		}
		if name == a.Name || name == "$"+strconv.Itoa(number) {
			return i + 1
		}
	}
	return 0
}

// assumption stands for a variable while its own proof is under way.
type assumption struct {
	origins
	used bool
}

// variable covers all variables of one name, in whatever block, and all that is ever assigned to them.
func (p *proof) variable(v variable) origins {
	if a := p.assumed[v]; a != nil {
		a.used = true
		return a.origins
	}
	a := &assumption{origins: null}
	p.assumed[v] = a
	defer delete(p.assumed, v)
	if a.origins = p.values(v); a.used && a.local {
		// A cycle adds no new key, but may convert those that it carries.
		return p.values(v)
	}
	return a.origins
}

func (p *proof) values(v variable) origins {
	initial, o := p.initial(v), null
	for _, s := range p.Steps {
		for i, target := range s.Targets {
			same := target.Name == v.Name || p.argument(v.Name) != 0 && p.argument(target.Name) == p.argument(v.Name)
			if initial.local && o.local && same && (target.Field == v.Field || target.Field == "") {
				o = o.or(p.assigned(s, i, v).converted())
			}
		}
	}
	if slices.ContainsFunc(slices.Concat(initial.types, p.typesOf(v)), func(t shardkey.Type) bool { return !o.keptBy(t) }) {
		return origins{}
	}
	return initial.or(o)
}

func (p *proof) initial(v variable) origins {
	switch position := p.argument(v.Name); {
	case position != 0:
		if position == p.function.KeyArgument && v.Field == p.keyField() {
			return key(p.catalog.KeyType(p.function))
		}
		return origins{}
	case p.row != nil && (v.Name == "new" || v.Name == "old"):
		if v.Field == p.row.KeyColumn().Name {
			return key(p.row.KeyColumn().Base)
		}
		return origins{}
	}
	// An alias of a record shares its fields, and what is assigned to those goes by another name.
	aliased := v.Field != "" && slices.Contains(p.declared[v.Name], "alias")
	return origins{local: p.declared[v.Name] != nil && !aliased}
}

// keyField is empty unless the key argument is a row.
func (p *proof) keyField() string {
	if r := p.catalog.KeyRow(p.function); r != nil {
		return r.KeyColumn().Name
	}
	return ""
}

// assigned returns what a step gives v through its target i.
func (p *proof) assigned(s routine.Step, i int, v variable) origins {
	if p.effort++; p.effort > maxEffort {
		return origins{}
	}
	o := null
	for _, r := range p.readings(s) {
		if r.bound == nil {
			return origins{}
		}
		outputs := r.bound.Root.Outputs
		switch {
		case s.Targets[i].Field != v.Field && len(s.Targets) == 1:
			o = o.or(p.field(r.bound, v))
		case s.Targets[i].Field == v.Field && i < len(outputs):
			o = o.or(p.origins(r.bound, outputs[i].Expr))
		default:
			return origins{}
		}
	}
	return o
}

// field returns what a field gets when a query's row is assigned to its whole variable.
func (p *proof) field(bound *scope.Statement, v variable) origins {
	q := bound.Root
	// A record takes the names of the columns. A row of a table's type takes them by position.
	keepsNames := func(table *catalog.Relation) bool {
		return p.declared[v.Name] != nil && !slices.ContainsFunc(p.declared[v.Name], func(t string) bool { return t != "record" && (table == nil || t != table.Name) })
	}
	if len(q.Sources) == 0 && len(q.Outputs) == 1 && keepsNames(p.row) {
		rows, o := []*pg.Node{q.Outputs[0].Expr}, null
		if choice := rows[0].GetCoalesceExpr(); choice != nil {
			rows = choice.Args
		}
		for _, row := range rows {
			if row.GetColumnRef() == nil || bound.Returned[row.GetColumnRef()] {
				return origins{}
			}
			o = o.or(p.named(tree.Strings(row.GetColumnRef().Fields), v.Field))
		}
		return o
	}
	i := slices.IndexFunc(q.Outputs, func(o scope.Output) bool { return o.Name == v.Field })
	if i < 0 {
		return origins{}
	}
	var table *catalog.Relation
	if c := bound.Column(q.Outputs[i].Expr); c != nil && c == c.Source.Key() && c.Source.Relation.Key == i {
		table = c.Source.Relation
	}
	if !keepsNames(table) {
		return origins{}
	}
	return p.origins(bound, q.Outputs[i].Expr)
}
