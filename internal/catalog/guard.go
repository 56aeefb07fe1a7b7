package catalog

import (
	"slices"
	"strconv"
	"strings"

	"github.com/jackc/pgx/v5/pgtype"
	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/sluicedb/sluice/internal/catalog/routine"
	"github.com/sluicedb/sluice/internal/sqltext"
	"github.com/sluicedb/sluice/internal/sqltext/tree"
)

// A body turns text into a time where PL/pgSQL assigns it, and where a document is read into a record. Each such place
// gets a guard unless its value is proved to be no text. A guard changes nothing else, so the proof need not be complete.

const anyElementOID = 2283

// polymorphic are anyarray, anyelement and the like, which may be times.
var polymorphic = []uint32{2277, anyElementOID, 2776, 3831, 4537, 4538, 5077, 5078, 5079, 5080}

func isPolymorphic(oid uint32) bool { return slices.Contains(polymorphic, oid) }

// guards returns the guards that the code's body needs.
func (t typing) guards() *routine.Guards {
	g := t.code.NewGuards()
	for _, f := range t.code.Flows {
		switch f.Kind {
		case routine.Into, routine.Loop:
			t.guardColumns(g, f)
		default:
			t.guardExpression(g, f)
		}
	}
	if t.code.Fields != nil || t.code.ReadsRecords() {
		g.Documents(t.timeFields)
		g.XMLTables(t.holdsTime)
	}
	g.Handlers()
	return g
}

func (t typing) targetTypes(target routine.Target) []uint32 {
	switch {
	case target.Path == nil && t.f == nil:
		return nil
	case target.Path == nil:
		return []uint32{t.f.Result}
	case target.Declaration != nil && len(target.Path) == 1:
		return t.declared(*target.Declaration, 0)
	case target.Declaration != nil && len(target.Path) == 2 && !slices.Contains(t.code.Labels, target.Path[0]):
		if types := t.fieldOf(t.declared(*target.Declaration, 0), target.Path[1]); types != nil {
			return types
		}
	}
	return t.path(target.Path, 0)
}

func (t typing) isRow(oid uint32) bool {
	row := t.TypeByOID(t.BaseType(oid))
	return row != nil && row.Kind == Composite
}

func (t typing) guardExpression(g *routine.Guards, f routine.Flow) {
	target, types := f.Targets[0], t.targetTypes(f.Targets[0])
	// A record's field has the type that some query gave it.
	computed := len(target.Path) == 2 && slices.Contains(t.variable(target.Path[0], 0), pgtype.RecordOID) && slices.Contains(t.code.Aliases, target.Path[1])
	i := slices.IndexFunc(types, func(oid uint32) bool { return t.ReadsClock(oid) || isPolymorphic(oid) && t.hasString(f.Source) })
	if i < 0 && !computed {
		return
	}
	if columns := outputs(f.Source); len(columns) == 1 && !t.mayGiveText(columns[0], f.Source) {
		// A row is converted field by field, but RETURN takes only one of the right types.
		if f.Kind == routine.Return || !slices.ContainsFunc(types, t.isRow) || t.hasType(columns[0], types) {
			return
		}
	}
	switch {
	case f.Kind == routine.Assignment:
		g.Expression(f, "")
	case f.Kind == routine.Return:
		g.Expression(f, t.typeSQL(types[i]))
	case len(types) == 1 && slices.Contains(scalarTimes, types[0]) && t.isText(f.Source) && !target.Declaration.Array && target.Declaration.Like == nil:
		g.Cast(f, timeNames[types[0]])
	case slices.ContainsFunc(types, func(oid uint32) bool { return oid != types[i] && !t.ReadsClock(oid) }):
		g.Default(f, "NULL") // the variable may be text, which must stay as it is
	default:
		g.Default(f, t.typeSQL(types[i]))
	}
}

// typeSQL returns SQL for a type as sluice.timely takes it. It names no schema, which may be renamed or closed to the caller.
func (t typing) typeSQL(oid uint32) string {
	switch {
	case t.f != nil && oid == t.f.Result && isPolymorphic(oid):
		return "pg_catalog.pg_typeof($0)"
	case t.OnlyTimes(oid):
		return "'pg_catalog.timestamptz'"
	case isPolymorphic(oid):
		return "NULL"
	}
	row := t.TypeByOID(oid)
	return "sluice.type_named(" + sqltext.Literal(row.Schema) + ", " + sqltext.Literal(row.Name) + ")"
}

// hasType reports whether an expression is NULL, or a row that surely has its target's type.
func (t typing) hasType(expr *pg.Node, target []uint32) bool {
	var types []uint32
	_, name := tree.Name(slices.Concat(expr.GetTypeCast().GetTypeName().GetNames(), expr.GetFuncCall().GetFuncname()))
	switch {
	case expr.GetAConst() != nil:
		return true
	case expr.GetTypeCast() != nil:
		types = t.typesNamed(routine.TypeRef{Name: name})
	case strings.HasSuffix(name, "_populate_record") && expr.GetFuncCall().Args != nil:
		return t.hasType(expr.GetFuncCall().Args[0], target)
	case expr.GetFuncCall() != nil:
		for _, f := range t.functionNamed[name] {
			types = append(types, f.Result)
		}
	default:
		types = t.ref(expr, false)
	}
	return slices.Equal(types, target) && (len(types) == 1 || expr.GetColumnRef() != nil)
}

// hasString reports whether a statement has a value that is a string whatever the function's arguments are.
func (t typing) hasString(statement *pg.Node) bool {
	isString := func(oid uint32) bool {
		return oid == pgtype.TextOID || oid == pgtype.VarcharOID || oid == pgtype.BPCharOID
	}
	return statement != nil && tree.Any(statement, func(n *pg.Node) bool {
		_, name := tree.Name(slices.Concat(n.GetAExpr().GetName(), n.GetTypeCast().GetTypeName().GetNames()))
		return slices.Contains([]string{"->>", "#>>", "text", "varchar"}, name) || slices.ContainsFunc(t.ref(n, true), isString)
	})
}

// isText reports whether a statement's one column is surely a string.
func (t typing) isText(statement *pg.Node) bool {
	columns := outputs(statement)
	if len(columns) != 1 {
		return false
	}
	_, operator := tree.Name(columns[0].GetAExpr().GetName())
	return operator == "->>" || operator == "#>>" || slices.Equal(t.ref(columns[0], false), []uint32{pgtype.TextOID})
}

func (t typing) guardColumns(g *routine.Guards, f routine.Flow) {
	columns := outputs(f.Source)
	converts := func(i int, oid uint32) bool {
		return t.ReadsClock(oid) && (columns == nil || i < len(columns) && (t.mayGiveText(columns[i], f.Source) || t.isRow(oid) && !t.hasType(columns[i], []uint32{oid})))
	}
	first := f.Targets[0].Path
	types := t.targetTypes(f.Targets[0])
	if len(f.Targets) == 1 && (len(first) == 1 || len(first) == 2 && slices.Contains(t.code.Labels, first[0])) && slices.ContainsFunc(types, t.isRow) {
		fills := func(oid uint32) bool {
			row := t.TypeByOID(t.BaseType(oid))
			if len(columns) == 1 && t.isArrayOf(columns[0], row.Name) {
				return false
			}
			for i, field := range row.Fields {
				if converts(i, field) || t.ReadsClock(field) && f.Kind == routine.Loop && len(columns) == 1 { // FOREACH takes whole rows
					return !selectsRow(f.Source, row.Name)
				}
			}
			return false
		}
		if !slices.ContainsFunc(types, func(oid uint32) bool { return !t.isRow(oid) }) && slices.ContainsFunc(types, fills) {
			g.Columns(f, []int{0}, true)
		}
		return
	}
	var positions []int
	for i, target := range f.Targets {
		if slices.ContainsFunc(t.targetTypes(target), func(oid uint32) bool { return converts(i, oid) || isPolymorphic(oid) && t.isText(f.Source) }) {
			positions = append(positions, i)
		}
	}
	if positions != nil {
		g.Columns(f, positions, false)
	}
}

// isArrayOf reports whether an expression is a variable that holds rows of this name.
func (t typing) isArrayOf(expr *pg.Node, row string) bool {
	arrays := t.typesNamed(routine.TypeRef{Name: row, Array: true})
	types := t.ref(expr, false)
	return types != nil && !slices.ContainsFunc(types, func(oid uint32) bool { return t.isRow(oid) || !slices.Contains(arrays, oid) })
}

// selectsRow reports whether a statement gives all columns of one table and nothing else.
func selectsRow(s *pg.Node, table string) bool {
	items, from := targetList(s), s.GetSelectStmt().GetFromClause()
	if len(items) != 1 || !tree.IsStar(items[0].GetResTarget().Val) || s.GetSelectStmt().GetWithClause() != nil {
		return false
	}
	if len(from) == 1 {
		return from[0].GetRangeVar().GetRelname() == table
	}
	return s.GetInsertStmt().GetRelation().GetRelname() == table ||
		s.GetUpdateStmt().GetRelation().GetRelname() == table && s.GetUpdateStmt().FromClause == nil ||
		s.GetDeleteStmt().GetRelation().GetRelname() == table && s.GetDeleteStmt().UsingClause == nil
}

// convertsBlindly says where a body may turn text into a time with neither a guard nor one of the shards' casts, or returns "".
func (t typing) convertsBlindly() string {
	for _, cast := range t.code.Casts {
		blind := func(oid uint32) bool {
			return t.ReadsClock(oid) && !t.CastsWithClock(oid, cast.To.Array && oid < FirstUserOID)
		}
		if cast.Operand.GetAConst() == nil && slices.ContainsFunc(t.typesNamed(cast.To), blind) && t.mayGiveText(cast.Operand, nil) {
			return "may cast text to " + cast.To.Name + ", whose times a shard would take from its own clock"
		}
	}
	for i, name := range t.code.CursorArguments {
		if t.code.OpensBlindly && slices.ContainsFunc(t.variable(name, 0), t.ReadsClock) &&
			slices.ContainsFunc(t.code.Steps, func(s routine.Step) bool { return t.opensWithText(s, name) }) {
			return "may give text to argument " + strconv.Itoa(i+1) + " of a cursor, which is a time"
		}
	}
	return ""
}

func (t typing) opensWithText(s routine.Step, argument string) bool {
	i := slices.Index(s.Targets, routine.Variable{Name: argument})
	if i < 0 || s.SQL == "" {
		return false
	}
	statement := routine.Statement(s.SQL)
	columns := outputs(statement)
	return i < len(columns) && t.mayGiveText(columns[i], statement)
}

// castsToDate reports whether the code may cast text to a date. Most casts to date are of times, and need no clock.
func (t typing) castsToDate() bool {
	return slices.ContainsFunc(t.code.Casts, func(cast routine.Cast) bool {
		return cast.To.Name == "date" && cast.Operand.GetAConst() == nil && t.mayGiveText(cast.Operand, nil)
	})
}

// GuardBlock returns the body of a DO block, which has been rebound, as shards must run it.
func (c *Catalog) GuardBlock(code *routine.Code) string { return typing{c, code, nil}.guards().Body() }
