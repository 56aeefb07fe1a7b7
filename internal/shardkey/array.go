package shardkey

import (
	"bytes"
	"encoding/binary"

	"github.com/jackc/pgx/v5/pgtype"
)

// elementOf maps the array types of key types to their elements.
var elementOf = map[uint32]uint32{
	0: 0, pgtype.UnknownOID: 0,
	pgtype.Int2ArrayOID: pgtype.Int2OID, pgtype.Int4ArrayOID: pgtype.Int4OID, pgtype.Int8ArrayOID: pgtype.Int8OID,
	pgtype.NumericArrayOID: pgtype.NumericOID, pgtype.TextArrayOID: pgtype.TextOID,
	pgtype.VarcharArrayOID: pgtype.VarcharOID, pgtype.BPCharArrayOID: pgtype.BPCharOID,
	pgtype.UUIDArrayOID: pgtype.UUIDOID, pgtype.DateArrayOID: pgtype.DateOID,
	pgtype.TimestampArrayOID: pgtype.TimestampOID, pgtype.TimestamptzArrayOID: pgtype.TimestamptzOID,
	pgtype.BoolArrayOID: pgtype.BoolOID, pgtype.ByteaArrayOID: pgtype.ByteaOID,
}

// AppendHashes is Hash for each element of a one-dimensional array, as in key = ANY(array).
// It skips NULLs, which equal no key.
func (t Type) AppendHashes(hashes []uint64, array Value) (_ []uint64, ok bool) {
	if array.Data == nil {
		return hashes, true
	}
	if array.Binary {
		return t.appendBinaryElements(hashes, array.Data)
	}
	oid, ok := elementOf[array.OID]
	s := array.Data
	if !ok || len(s) < 2 || s[0] != '{' || s[len(s)-1] != '}' || bytes.IndexByte(s, '\\') >= 0 {
		return hashes, false
	}
	for s = s[1 : len(s)-1]; len(s) > 0; {
		var element []byte
		if element, s, ok = cutElement(s); !ok {
			return hashes, false
		}
		if hashes, ok = t.appendHash(hashes, Value{Data: element, OID: oid}); !ok {
			return hashes, false
		}
	}
	return hashes, true
}

// cutElement splits off one element, which has no backslash, and its comma.
func cutElement(s []byte) (element, rest []byte, ok bool) {
	if s = bytes.TrimLeft(s, " "); len(s) > 0 && s[0] == '"' {
		element, rest, ok = bytes.Cut(s[1:], []byte{'"'})
		if rest = bytes.TrimLeft(rest, " "); len(rest) == 0 {
			return element, nil, ok
		}
		return element, rest[1:], rest[0] == ','
	}
	element, rest, _ = bytes.Cut(s, []byte{','})
	element = bytes.TrimRight(element, " ")
	// An unquoted NULL is a string if array_nulls is off.
	plain := len(element) > 0 && !bytes.ContainsAny(element, "{}\"\t\n\r\v\f") && !bytes.EqualFold(element, []byte("null"))
	return element, rest, plain
}

func (t Type) appendBinaryElements(hashes []uint64, b []byte) (_ []uint64, ok bool) {
	if len(b) == 12 && binary.BigEndian.Uint32(b) == 0 {
		return hashes, true
	}
	if len(b) < 20 || binary.BigEndian.Uint32(b) != 1 {
		return hashes, false
	}
	oid := binary.BigEndian.Uint32(b[8:])
	for b = b[20:]; len(b) >= 4; {
		n := int(int32(binary.BigEndian.Uint32(b)))
		if b = b[4:]; n < 0 {
			continue
		}
		if n > len(b) {
			return hashes, false
		}
		if hashes, ok = t.appendHash(hashes, Value{Data: b[:n], Binary: true, OID: oid}); !ok {
			return hashes, false
		}
		b = b[n:]
	}
	return hashes, len(b) == 0
}

func (t Type) appendHash(hashes []uint64, v Value) ([]uint64, bool) {
	hash, ok := t.Hash(v)
	return append(hashes, hash), ok
}
