package catalog

import (
	"slices"

	"github.com/sluicedb/sluice/internal/catalog/routine"
)

// Hooks are the users' operators and casts: the ways to call a function without naming it. Aggregates and domains have their calls as code.
type Hooks struct {
	Operators []Operator
	Casts     []Cast
	// Attached are the functions of statistics and range types, and those of indexes and partition keys that are no longer immutable.
	Attached []uint32
}

// Operator is a user's operator.
type Operator struct {
	Schema, Name string
	Call         Callee
}

// Cast is a user's cast.
type Cast struct {
	From, To uint32
	// Explicit says that it applies only where a statement asks for it.
	Explicit bool
	Call     Callee
}

// Callee is the function behind an operator or cast.
type Callee struct {
	OID  uint32
	Name string
}

func (c *Catalog) callee(call Callee) []*Function {
	if f := c.functionByOID[call.OID]; f != nil {
		return []*Function{f}
	}
	return c.builtins(call.Name)
}

// OperatorFunctions returns the functions that the users' operators of this name call. A nil path stands for any.
func (c *Catalog) OperatorFunctions(path Path, schema, name string) (found []*Function) {
	for _, o := range c.operatorNamed[name] {
		if o.Schema == schema || schema == "" && (path == nil || slices.Contains(path, o.Schema)) {
			found = append(found, c.callee(o.Call)...)
		}
	}
	return found
}

// HasCasts reports whether there is a user's cast.
func (c *Catalog) HasCasts() bool { return len(c.hooks.Casts) > 0 }

// CastFunctions returns the functions of the users' casts that may apply where values of these types occur:
// those that a cast in the text may call, and those among them that need none.
func (c *Catalog) CastFunctions(types []uint32) (all, unasked []*Function) {
	for _, cast := range c.hooks.Casts {
		involves := func(oid uint32) bool {
			return oid >= FirstUserOID && (c.contains(oid, cast.From) || c.contains(oid, cast.To))
		}
		if !slices.ContainsFunc(types, involves) {
			continue
		}
		all = append(all, c.callee(cast.Call)...)
		if !cast.Explicit {
			unasked = append(unasked, c.callee(cast.Call)...)
		}
	}
	return all, unasked
}

// contains reports whether a type is, or is made from, a user's type.
func (c *Catalog) contains(oid, part uint32) bool {
	t := c.TypeByOID(oid)
	return t != nil && (oid == part || c.contains(t.Element, part) || slices.ContainsFunc(t.Fields, func(field uint32) bool { return c.contains(field, part) }))
}

// typesOf returns the types of the relation's rows and columns.
func (c *Catalog) typesOf(r *Relation) (types []uint32) {
	for _, column := range r.Columns {
		types = append(types, column.Type)
	}
	if t := c.Type(nil, r.Schema, r.Name); t != nil {
		types = append(types, t.OID)
	}
	return types
}

// TypesIn returns the types whose values a use of these relations and functions may involve.
func (c *Catalog) TypesIn(relations []*Relation, functions []*Function) (types []uint32) {
	for _, r := range relations {
		types = append(types, c.typesOf(r)...)
	}
	for _, f := range functions {
		types = append(types, f.Result)
		for _, a := range f.Arguments {
			types = append(types, a.Type)
		}
	}
	return types
}

// useCasts takes in the casts that code may apply.
func (c *Catalog) useCasts(u *Usage, code *routine.Code, types []uint32) {
	if !c.HasCasts() {
		return
	}
	for _, t := range c.types {
		named := slices.ContainsFunc(code.Types, func(n routine.Name) bool { return n.Name == t.Name })
		if named || slices.ContainsFunc(code.Calls, func(call routine.Call) bool { return call.Name.Name == t.Name }) {
			types = append(types, t.OID)
		}
	}
	for _, table := range code.Tables {
		types = append(types, c.TypesIn(c.tablesNamed(table), nil)...)
	}
	for _, call := range code.Calls {
		types = append(types, c.TypesIn(nil, c.calledAs(call))...)
	}
	functions, _ := c.CastFunctions(types)
	for _, f := range functions {
		u.call(f)
	}
}

// deriveHidden finds what the checks of domains may do. Any statement may run one, wherever a value takes such a type.
func (c *Catalog) deriveHidden() {
	c.keepEmpty()
	for _, t := range c.types {
		if t.code == nil {
			continue
		}
		u := c.usage(t.code, nil, []uint32{t.OID})
		c.Hidden.Add(u.Effects)
		c.Hidden.Clock = c.Hidden.Clock || t.Clock
		c.HiddenFootprint.Add(u.Footprint)
		c.HiddenOnZero = c.HiddenOnZero || u.Reach == ShardZero && !c.spread
		if u.Reach > ShardZero || u.Calls || u.Sets != nil || u.Reach == ShardZero && u.Writes && c.spread {
			c.UnfitDomain = t
		}
	}
	c.Hidden.Add(c.unseenEffects())
	c.DomainsStore = c.Hidden.Stores || c.Hidden.WritesRows(c.HiddenFootprint)
	// A check changes no value.
	c.Hidden.Varies, c.Hidden.Asks = false, ""
	for oid := range c.HiddenFootprint {
		c.HiddenFootprint[oid] &^= Revisits
	}
}
