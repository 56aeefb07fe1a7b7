package catalog

import (
	"maps"
	"regexp"
	"slices"
	"strings"

	"github.com/sluicedb/sluice/internal/catalog/routine"
	"github.com/sluicedb/sluice/internal/sqltext"
)

// What code hands to the gateway travels as text, as gathered rows do, and so goes through Exactly too. A variable's type is
// often known only as the code runs. Where it may print inexactly, the code first asks the gateway how to spell it.

var namesInexact = regexp.MustCompile(`(?i)xml|xpath|tsquery|ts_rewrite`)

// meetsInexact reports whether any of a function's variables may have a type that PrintsInexactly.
func (c *Catalog) meetsInexact(f *Function) bool {
	if f.whole.Dynamic != "" && c.hasInexact() {
		return true
	}
	relations, functions := slices.Clone(c.fired()[f.OID]), append(c.calledBy(f.whole), f)
	for _, t := range f.whole.Tables {
		relations = append(relations, c.tablesNamed(t)...)
	}
	types := slices.Concat(c.TypesIn(relations, functions), f.Types)
	for _, name := range f.whole.Types {
		types = append(types, c.typesNamed(routine.TypeRef{Name: name.Name})...)
	}
	return f.namesInexact || slices.ContainsFunc(types, c.PrintsInexactly)
}

// findInexact reports whether any relation or function has such a type.
func (c *Catalog) findInexact() bool {
	return slices.ContainsFunc(c.TypesIn(c.relations, c.functions), c.PrintsInexactly)
}

// speller returns routine.Calling.Spell.
func (c *Catalog) speller(f *Function) func(variable string) string {
	if !c.meetsInexact(f) {
		return nil
	}
	return func(variable string) string {
		types, exactly := typing{c, f.whole, f}.ofVariable(variable)
		switch {
		case slices.Contains(types, 0):
		case !slices.ContainsFunc(types, c.PrintsInexactly):
			return variable
		case exactly && len(slices.Compact(types)) == 1:
			return c.Exactly(variable, types[0])
		}
		return ""
	}
}

// ofVariable returns the types that one of a call's variables may have, with a zero for any that is not known.
// Unless exactly, an array may be given as its element.
func (t typing) ofVariable(variable string) (types []uint32, exactly bool) {
	words, _ := routine.Words(variable)
	name := words[0].Text
	if len(words) > 3 && words[3].Is("(") || strings.HasPrefix(name, "tg_") && t.f.Trigger && t.code.Declared[name] == nil {
		return nil, true // JSON, or PL/pgSQL's own
	}
	if isTriggerRow(name) && t.f.Trigger && t.code.Declared[name] == nil && len(words) == 3 {
		return t.path([]string{name, words[2].Text}, 0), true
	}
	for _, ref := range t.code.Declared[name] {
		types = append(types, t.plainlyDeclared(ref)...)
	}
	if t.code.Declared[name] == nil || slices.Contains(t.f.Names, name) {
		types = append(types, t.variable(name, 0)...)
	}
	for i := 2; i < len(words); i += 2 {
		types = t.fieldOf(types, words[i].Text)
	}
	if types == nil || slices.ContainsFunc(types, func(oid uint32) bool { return t.TypeName(oid).Name == "" }) {
		return []uint32{0}, false
	}
	return types, false
}

// plainlyDeclared is declared, but knows all built-in types.
func (t typing) plainlyDeclared(ref routine.TypeRef) []uint32 {
	types := t.declared(ref, 0)
	for oid, name := range BuiltinTypes() {
		if i := slices.Index(types, 0); i >= 0 && name == ref.Name {
			types[i] = oid
		}
	}
	if types == nil {
		return []uint32{0}
	}
	return types
}

// transitionSpellings returns routine.Calling.Spellings.
func (c *Catalog) transitionSpellings(f *Function) string {
	tables := map[string]bool{}
	for _, r := range c.fired()[f.OID] {
		if !slices.ContainsFunc(r.Columns, func(column Column) bool { return c.PrintsInexactly(column.Type) }) {
			continue
		}
		var columns []string
		for _, column := range r.Columns {
			columns = append(columns, c.Exactly("t."+sqltext.Quote(column.Name), column.Type))
		}
		tables["["+sqltext.Literal(r.Schema)+", "+sqltext.Literal(r.Name)+", "+sqltext.Literal(strings.Join(columns, ", "))+"]"] = true
	}
	return "ARRAY[" + strings.Join(slices.Sorted(maps.Keys(tables)), ", ") + "]::pg_catalog.text[]"
}
