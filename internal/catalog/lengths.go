package catalog

import "github.com/jackc/pgx/v5/pgtype"

// An explicit cast cuts a value that is too long for its type, where an assignment or the type's input function rejects it.

// lengthArrays has the types that take a length, and their arrays.
var lengthArrays = map[uint32]uint32{
	pgtype.VarcharOID: pgtype.VarcharArrayOID, pgtype.BPCharOID: pgtype.BPCharArrayOID, pgtype.BitOID: pgtype.BitArrayOID, pgtype.VarbitOID: pgtype.VarbitArrayOID,
}

// HoldsLengths reports whether values of a type are, or can contain, some that may have a length.
func (c *Catalog) HoldsLengths(oid uint32) bool {
	for scalar, array := range lengthArrays {
		if c.Holds(oid, scalar, array) {
			return true
		}
	}
	return false
}

// CutsElements reports whether a type is an array of a domain that may have a length. Bare is the array without the domain, or zero if there is none.
func (c *Catalog) CutsElements(oid uint32) (bare uint32, cuts bool) {
	array := c.TypeByOID(c.BaseType(oid))
	if array == nil || array.Kind != Array || c.BaseType(array.Element) == array.Element || !c.HoldsLengths(oid) {
		return 0, false
	}
	return lengthArrays[c.BaseType(array.Element)], true
}
