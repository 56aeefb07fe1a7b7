package catalog

import (
	"slices"
	"strconv"
	"strings"
	"sync"

	"github.com/jackc/pgx/v5/pgtype"
	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/sluicedb/sluice/internal/catalog/routine"
	"github.com/sluicedb/sluice/internal/sqltext/tree"
)

// typing tells the types that the names in a piece of code may have. All variables, and all columns, of one name count as one.
type typing struct {
	*Catalog
	code *routine.Code
	// f is nil for a block.
	f *Function
}

const regclassOID = 2205

var builtinTypeOIDs = sync.OnceValue(func() map[string]uint32 {
	named := map[string]uint32{
		"text": pgtype.TextOID, "varchar": pgtype.VarcharOID, "oid": pgtype.OIDOID, "record": pgtype.RecordOID, "interval": pgtype.IntervalOID, "bool": pgtype.BoolOID,
		"int2": pgtype.Int2OID, "int4": pgtype.Int4OID, "int8": pgtype.Int8OID, "numeric": pgtype.NumericOID, "float4": pgtype.Float4OID, "float8": pgtype.Float8OID,
		"anyelement": anyElementOID,
	}
	for oid, name := range timeNames {
		named[name] = oid
	}
	for _, name := range routine.ObjectTypes {
		named[name] = regclassOID // they are all alike here
	}
	return named
})

// typesNamed returns the types that a name may mean, with zero for any built-in one that does not matter. An array counts as its element.
func (c *Catalog) typesNamed(ref routine.TypeRef) (oids []uint32) {
	for _, t := range c.typesByName[ref.Name] {
		if array := c.Type(nil, t.Schema, "_"+ref.Name); ref.Array && array != nil {
			t = array
		}
		oids = append(oids, t.OID)
	}
	if oid, builtin := builtinTypeOIDs()[ref.Name]; builtin || oids == nil {
		oids = append(oids, oid)
	}
	return oids
}

// indexFields lists the types of all columns, fields and functions' outputs by name.
func (c *Catalog) indexFields() map[string][]uint32 {
	index := map[string][]uint32{"key": {pgtype.TextOID}, "value": {pgtype.TextOID}} // from json_each and its kin
	note := func(names []string, types []uint32) {
		for i, name := range names[:min(len(names), len(types))] {
			if !slices.Contains(index[name], types[i]) {
				index[name] = append(index[name], types[i])
			}
		}
	}
	for _, t := range c.types {
		note(t.FieldNames, t.Fields)
	}
	for _, f := range c.functions {
		if f.HasOutputs {
			note(f.Names, f.Types)
		}
	}
	return index
}

// triggerRows returns the tables whose rows are NEW and OLD.
func (t typing) triggerRows() []*Relation {
	if t.f == nil {
		return nil
	}
	return t.fired()[t.f.OID]
}

func (c *Catalog) indexTriggers() map[uint32][]*Relation {
	index := map[uint32][]*Relation{}
	for _, r := range c.relations {
		for _, trigger := range r.Triggers {
			index[trigger.Function] = append(index[trigger.Function], r)
		}
	}
	return index
}

// TriggersRowHas reports whether f is the function of a trigger whose rows have a column. The empty name stands for any.
func (c *Catalog) TriggersRowHas(f *Function, column string) bool {
	return f != nil && slices.ContainsFunc(c.fired()[f.OID], func(r *Relation) bool { return column == "" || r.ColumnIndex(column) >= 0 })
}

// VariableHas reports whether f has a variable of some name, or a trigger's row, that may have a field.
func (c *Catalog) VariableHas(f *Function, name, field string) bool {
	if f == nil || f.whole == nil {
		return false
	}
	return slices.ContainsFunc(typing{c, f.whole, f}.variable(name, 0), func(oid uint32) bool {
		return oid == pgtype.RecordOID || c.fieldOf([]uint32{oid}, field) != nil
	})
}

// ResultColumns returns the names that a user's function gives its columns in FROM.
func (c *Catalog) ResultColumns(f *Function) []string {
	if row := c.TypeByOID(c.BaseType(f.Result)); row != nil && row.Kind == Composite {
		return row.FieldNames
	}
	return slices.DeleteFunc(slices.Clone(f.Names), func(name string) bool {
		return slices.ContainsFunc(f.Arguments, func(a Argument) bool { return a.Name == name })
	})
}

func isTriggerRow(name string) bool { return name == "new" || name == "old" }

// maxLikes ends a cycle of variables that have each other's types.
const maxLikes = 8

// variable returns the types of the variables and arguments of a name.
func (t typing) variable(name string, depth int) (oids []uint32) {
	for _, ref := range t.code.Declared[name] {
		oids = append(oids, t.declared(ref, depth)...)
	}
	if t.f == nil {
		return oids
	}
	for i, oid := range t.f.Types {
		if name == "$"+strconv.Itoa(i+1) || i < len(t.f.Names) && name == t.f.Names[i] {
			oids = append(oids, oid)
		}
	}
	if name == "$0" {
		oids = append(oids, t.f.Result)
	}
	if isTriggerRow(name) {
		for _, r := range t.triggerRows() {
			oids = append(oids, t.typesNamed(routine.TypeRef{Name: r.Name})...)
		}
	}
	return oids
}

// declared returns the types that a declaration may mean.
func (t typing) declared(ref routine.TypeRef, depth int) []uint32 {
	switch n := len(ref.Like); {
	case n == 0:
		return t.typesNamed(ref)
	case depth >= maxLikes:
		return nil
	case n > 1 && t.variable(ref.Like[n-2], depth+1) == nil && !slices.Contains(t.code.Labels, ref.Like[0]):
		if column := t.fieldOf(t.typesNamed(routine.TypeRef{Name: ref.Like[n-2]}), ref.Like[n-1]); column != nil {
			return column
		}
	}
	return t.path(ref.Like, depth+1)
}

// fieldOf returns the types of a field in these rows, or nil if one of the types is no known row.
func (c *Catalog) fieldOf(rows []uint32, name string) (oids []uint32) {
	for _, oid := range rows {
		row := c.TypeByOID(c.BaseType(oid))
		if row == nil {
			return nil
		}
		if i := slices.Index(row.FieldNames, name); i >= 0 {
			oids = append(oids, row.Fields[i])
		}
	}
	return oids
}

// path returns the types of a variable, or of a field or column after a dot.
func (t typing) path(names []string, depth int) (oids []uint32) {
	last := names[len(names)-1]
	switch {
	case len(names) == 1:
		return t.variable(last, depth)
	case len(names) == 2 && isTriggerRow(names[0]) && t.f != nil && t.f.Trigger && t.code.Declared[names[0]] == nil:
		for _, r := range t.triggerRows() {
			if i := r.ColumnIndex(last); i >= 0 {
				oids = append(oids, r.Columns[i].Type)
			}
		}
		return oids
	case slices.Contains(t.code.Labels, names[0]):
		oids = t.variable(last, depth)
	}
	return append(oids, t.fields()[last]...)
}

// ref returns the types of a column or variable in an expression. It has a zero if they cannot all be known.
func (t typing) ref(n *pg.Node, hasTables bool) []uint32 {
	names := tree.Strings(n.GetColumnRef().GetFields())
	if p := n.GetParamRef(); p != nil {
		names = []string{"$" + strconv.Itoa(int(p.Number))}
	}
	if len(names) == 0 {
		return []uint32{0}
	}
	last, oids := names[len(names)-1], t.path(names, 0)
	if len(names) == 1 && (hasTables || oids == nil) {
		oids = append(oids, t.fields()[last]...)
		if slices.Contains(t.code.Rows, last) {
			oids = append(oids, pgtype.RecordOID)
		}
	}
	isVariable := len(names) == 1 && !hasTables && t.variable(last, 0) != nil || isTriggerRow(names[0]) || strings.HasPrefix(last, "$")
	if oids == nil && !isTriggerRow(names[0]) || !isVariable && slices.Contains(t.code.Aliases, last) {
		oids = append(oids, 0)
	}
	return oids
}

// mayGiveText is MayGiveText for an expression in some statement, which may be nil if that is not known.
func (t typing) mayGiveText(expr, statement *pg.Node) bool {
	hasTables := statement.GetSelectStmt() == nil || tree.Any(statement, func(n *pg.Node) bool { return n.GetSelectStmt().GetFromClause() != nil })
	return t.MayGiveText(expr, func(n *pg.Node) bool { return slices.ContainsFunc(t.ref(n, hasTables), t.MayBeText) })
}
