package catalog

import (
	"slices"
	"strings"

	"github.com/jackc/pgx/v5/pgtype"
	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/sluicedb/sluice/internal/catalog/routine"
	"github.com/sluicedb/sluice/internal/sqltext/tree"
)

// Shards other than 0 refuse a number for regclass and its kin (sql/5_objects.sql), unless it has the type oid.
// So there code must not have both an oid from a client and a use for one, nor compare an object with a number.

// objectTypes are regclass and its kin, and their arrays.
var objectTypes = []uint32{
	24, 2202, 2203, 2204, regclassOID, 2206, 3734, 3769, 4089, 4096, 4191,
	1008, 2207, 2208, 2209, 2210, 2211, 3735, 3770, 4090, 4097, 4192,
}

// HoldsObjects reports whether a type is or contains regclass or one of its kin.
func (c *Catalog) HoldsObjects(oid uint32) bool { return c.holds(oid, objectTypes) }

// IsID reports whether a type is oid, or a domain or array of that.
func (c *Catalog) IsID(oid uint32) bool {
	return c.BaseType(oid) == pgtype.OIDOID || c.BaseType(oid) == pgtype.OIDArrayOID
}

func isOwnID(n *pg.Node) bool {
	_, name := tree.Name(n.GetColumnRef().GetFields())
	return name == "tg_relid" || name == "tableoid"
}

// anyName reports whether test holds for some name in the code.
func (t typing) anyName(test func(string) bool) bool {
	return slices.ContainsFunc(t.code.Steps, func(s routine.Step) bool {
		return slices.ContainsFunc(s.Names, test) || slices.ContainsFunc(s.Targets, func(v routine.Variable) bool { return test(v.Name) || test(v.Field) })
	})
}

// namesObjects reports whether the code may make an object of a value that it computes.
func (t typing) namesObjects() bool {
	isObject := t.isObjectType
	return t.castsToObject() || isObject(t.f.Result) || t.anyName(func(name string) bool {
		return slices.ContainsFunc(t.variable(name, 0), isObject) || slices.ContainsFunc(t.fields()[name], isObject) ||
			slices.ContainsFunc(t.functionNamed[name], func(f *Function) bool { return slices.ContainsFunc(f.Types, isObject) })
	})
}

// hasClientID reports whether the code may have an oid that is neither an argument nor one of its shard's own.
func (t typing) hasClientID() bool {
	if slices.ContainsFunc(t.code.Casts, func(cast routine.Cast) bool { return cast.To.Name == "oid" && !isOwnID(cast.Operand) }) {
		return true
	}
	usesOwn := t.anyName(func(name string) bool { return name == "tg_relid" })
	return t.anyName(func(name string) bool {
		return slices.ContainsFunc(t.functionNamed[name], func(f *Function) bool { return t.IsID(f.Result) }) ||
			!usesOwn && (slices.ContainsFunc(t.fields()[name], t.IsID) || t.code.Declared[name] != nil && slices.ContainsFunc(t.variable(name, 0), t.IsID))
	})
}

func (t typing) comparesWithNumber(operands [2]*pg.Node) bool {
	return t.isObject(operands[0]) && t.mayBeNumber(operands[1]) || t.isObject(operands[1]) && t.mayBeNumber(operands[0])
}

// isObject reports whether an expression surely has the id that its shard gives an object.
func (t typing) isObject(n *pg.Node) bool {
	types := t.ref(n, true)
	if _, name := tree.Name(n.GetTypeCast().GetTypeName().GetNames()); name != "" {
		types = t.typesNamed(routine.TypeRef{Name: name})
	}
	return isOwnID(n) || types != nil && !slices.ContainsFunc(types, func(oid uint32) bool { return !t.HoldsObjects(oid) })
}

// mayBeNumber is for what is compared with an object. An oid is left to hasClientID.
func (t typing) mayBeNumber(n *pg.Node) bool {
	_, name := tree.Name(n.GetFuncCall().GetFuncname())
	switch operands := slices.Concat(n.GetList().GetItems(), n.GetAArrayExpr().GetElements(), n.GetCoalesceExpr().GetArgs(), outputs(n.GetSubLink().GetSubselect())); {
	case operands != nil:
		return slices.ContainsFunc(operands, t.mayBeNumber)
	case n.GetAConst() != nil:
		return n.GetAConst().GetIval().GetIval() >= FirstUserOID || n.GetAConst().GetFval() != nil
	case t.functionNamed[name] != nil:
		return slices.ContainsFunc(t.functionNamed[name], func(f *Function) bool { return !t.HoldsObjects(f.Result) })
	case n.GetColumnRef() != nil || n.GetParamRef() != nil:
		return !isOwnID(n) && slices.ContainsFunc(t.ref(n, true), func(oid uint32) bool { return oid == pgtype.Int4OID || oid == pgtype.Int8OID })
	}
	return !t.isObject(n) && !strings.HasPrefix(name, "to_reg") && name != "pg_typeof"
}

// readsAsID reports whether a cast shows an object's id.
func (t typing) readsAsID(cast routine.Cast) bool {
	return cast.To.Name == "oid" && !isOwnID(cast.Operand) && t.isObject(cast.Operand)
}

// numbersObjects reports whether a function may take a number for the id of an object.
func (t typing) numbersObjects() bool {
	return t.code.NumbersObjects || slices.ContainsFunc(t.code.Comparisons, t.comparesWithNumber) ||
		slices.ContainsFunc(t.code.Casts, t.readsAsID) || t.hasClientID() && t.namesObjects() || slices.ContainsFunc(t.code.Flows, t.storesListedID)
}

// takesIDs reports whether a function may make an object of an argument that is an oid.
func (t typing) takesIDs() bool {
	return slices.ContainsFunc(t.f.Arguments, func(a Argument) bool { return t.IsID(a.Type) }) &&
		(t.namesObjects() || t.anyName(func(name string) bool { return t.functionNamed[name] != nil }))
}

// looksUpIDs reports whether a function reads the system's tables, which give shard 0's ids, and may make an object of one.
func (t typing) looksUpIDs() bool {
	return slices.ContainsFunc(t.f.whole.Tables, isSystemTable) && t.namesObjects()
}

// castsToObject reports whether the code makes an object of a value that it computes, by a cast.
func (t typing) castsToObject() bool {
	return slices.ContainsFunc(t.code.Casts, func(cast routine.Cast) bool {
		return slices.ContainsFunc(t.typesNamed(cast.To), t.isObjectType) && cast.Operand.GetAConst() == nil && !isOwnID(cast.Operand)
	})
}

func (t typing) isObjectType(oid uint32) bool { return t.HoldsObjects(oid) && !t.isRow(oid) }
