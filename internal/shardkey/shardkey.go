// Package shardkey maps shard key values to shards.
//
// A key's hash is the first 8 bytes of the SHA-256 of its canonical text, and
// each shard owns one range of hashes. Equal values of related types have the
// same canonical text:
//
//	integers, numeric     decimal digits without trailing fractional zeros: 5, -0.25
//	text, varchar, char   the string in UTF-8 without trailing spaces
//	citext                the same in lower case
//	enums                 the label, as a string
//	uuid                  lower case, with four hyphens
//	date, timestamps      2024-02-29, or 2024-02-29 13:00:00.5 unless at midnight; in UTC if zoned
//	boolean               true or false
//	bytea                 \x and lower-case hex
//
// The hash decides where rows are stored, so it must never change. SQL computes
// the same hash inside PostgreSQL.
//
// Type.Hash is either exactly right or declines. It coerces a value as an
// assignment to the column would. That serves comparisons too: a value equal to
// a stored key is left unchanged by the assignment.
package shardkey

import (
	"crypto/sha256"
	"encoding/binary"

	"github.com/jackc/pgx/v5/pgtype"
)

// NullHash is the hash of a NULL key, which therefore lives on shard 0.
const NullHash uint64 = 0

// Sum returns the hash of a canonical text.
func Sum(canonical []byte) uint64 {
	sum := sha256.Sum256(canonical)
	return binary.BigEndian.Uint64(sum[:])
}

// Type is the type of a key column, with domains resolved to their base type.
type Type struct {
	// OID is the base type's OID. It is ignored for an enum.
	OID uint32
	// Modifier is atttypmod, or a domain's typtypmod. Zero is a real modifier; -1 is none.
	Modifier int32
	Enum     bool
	// Caseless marks citext, whose OID is not fixed.
	Caseless bool `json:",omitempty"`
}

// Family is a set of types whose equal values hash alike. A join on two keys
// stays within a shard only if they are of one family.
type Family byte

// The families. None holds the types that cannot be shard keys.
const (
	None Family = iota
	Number
	String
	Enum
	UUID
	LocalTime
	Instant
	Boolean
	Bytes
	Caseless
)

// Family returns the family of t.
func (t Type) Family() Family {
	switch {
	case t.Enum:
		return Enum
	case t.Caseless:
		return Caseless
	}
	return FamilyOf(t.OID)
}

// FamilyOf returns the family of a built-in type.
func FamilyOf(oid uint32) Family {
	switch oid {
	case pgtype.Int2OID, pgtype.Int4OID, pgtype.Int8OID, pgtype.NumericOID:
		return Number
	case pgtype.TextOID, pgtype.VarcharOID, pgtype.BPCharOID:
		return String
	case pgtype.UUIDOID:
		return UUID
	case pgtype.DateOID, pgtype.TimestampOID:
		return LocalTime
	case pgtype.TimestamptzOID:
		return Instant
	case pgtype.BoolOID:
		return Boolean
	case pgtype.ByteaOID:
		return Bytes
	}
	return None
}

// Value is a constant, a parameter or a field of COPY input.
type Value struct {
	// Data is nil for NULL. Strings are in UTF-8.
	Data   []byte
	Binary bool
	// OID is the value's own type. Zero means the column's, as for a quoted literal or an untyped parameter.
	OID uint32
}

// Hash returns the hash of the key that assigning v to a column of type t would store.
// If ok is false, PostgreSQL must evaluate the key: v is invalid, depends on a
// setting, or is spelled in a way that this package does not read.
func (t Type) Hash(v Value) (hash uint64, ok bool) {
	if v.Data == nil {
		return NullHash, true
	}
	var buf [96]byte
	text, ok := t.canonical(buf[:0], v)
	if !ok {
		return 0, false
	}
	return Sum(text), true
}

// canonical returns v's canonical text, which may be built in buf or be part of v.
func (t Type) canonical(buf []byte, v Value) ([]byte, bool) {
	family := t.Family()
	if v.OID == 0 || v.OID == pgtype.UnknownOID {
		v.OID = t.OID
	} else if from := FamilyOf(v.OID); from != family && v.OID != t.OID && (family != Caseless || from != String) {
		return nil, false
	}
	switch family {
	case Number:
		return t.number(buf, v)
	case String, Enum:
		return readString(v.Data)
	case Caseless:
		return readCaseless(buf, v.Data)
	case UUID:
		return readUUID(buf, v)
	case LocalTime, Instant:
		return t.time(buf, v)
	case Boolean:
		return readBoolean(buf, v)
	case Bytes:
		return readBytes(buf, v)
	}
	return nil, false
}
