package scope

import (
	"slices"

	"github.com/sluicedb/sluice/internal/catalog"
	"github.com/sluicedb/sluice/internal/shardkey"
)

// polymorphic has the pseudo-types that can stand for a key: "any", anyelement, anynonarray, anyenum, anycompatible and anycompatiblenonarray.
var polymorphic = []uint32{2276, 2283, 2776, 3500, 5077, 5079}

// overloads are the operand types of the users' "=" operators that PostgreSQL might choose for two keys. Zero stands for any type.
type overloads []uint32

func findOverloads(cat *catalog.Catalog, path catalog.Path) (found overloads) {
	for _, f := range cat.OperatorFunctions(path, "", "=") {
		var operands []uint32
		for _, argument := range f.Arguments {
			switch oid := cat.BaseType(argument.Type); {
			case slices.Contains(polymorphic, oid):
				operands = append(operands, 0)
			case shardkey.FamilyOf(oid) != shardkey.None, cat.TypeByOID(oid) != nil && cat.TypeByOID(oid).Kind == catalog.Enum,
				cat.HashedAs(oid).Caseless && (f.Name != "citext_eq" || f.Language != "c"):
				operands = append(operands, oid)
			}
		}
		if f.Builtin() {
			operands = []uint32{0, 0} // its arguments are not known
		}
		if len(operands) == 2 {
			found = append(found, operands...)
		}
	}
	return found
}

// Overloaded reports whether "=" may mean a user's operator for values of a type. It then proves nothing about their shards.
func (s *Statement) Overloaded(t shardkey.Type) bool {
	return slices.ContainsFunc(s.overloads, func(oid uint32) bool {
		return oid == 0 || oid == t.OID || !t.Enum && shardkey.FamilyOf(oid) == t.Family()
	})
}

// HasOverloads reports whether any type is Overloaded.
func (s *Statement) HasOverloads() bool { return s.overloads != nil }
