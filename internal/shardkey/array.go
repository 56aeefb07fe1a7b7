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
	ok = t.eachElement(array, func(hash uint64, _ []byte) { hashes = append(hashes, hash) })
	return hashes, ok
}

// Divide returns, for each shard, an array in the same format with just the keys that it holds.
func (t Type) Divide(array Value, shards int) (shares [][]byte, ok bool) {
	header := []byte("{")
	if array.Binary {
		header = array.Data[:min(arrayHeaderSize, len(array.Data))]
	}
	shares, counts := make([][]byte, shards), make([]uint32, shards)
	for i := range shares {
		shares[i] = append(make([]byte, 0, len(header)+len(array.Data)/shards*5/4), header...)
	}
	ok = t.eachElement(array, func(hash uint64, written []byte) {
		i := Shard(hash, shards)
		shares[i], counts[i] = append(shares[i], written...), counts[i]+1
		if !array.Binary && written[len(written)-1] != ',' {
			shares[i] = append(shares[i], ',')
		}
	})
	if !ok || array.Data == nil || array.Binary && len(header) < arrayHeaderSize {
		return nil, false
	}
	for i, share := range shares {
		if array.Binary {
			binary.BigEndian.PutUint32(share[12:], counts[i])
		} else {
			shares[i] = append(bytes.TrimSuffix(share, []byte{','}), '}')
		}
	}
	return shares, true
}

// eachElement calls use with the hash of each element that is not NULL, and with its
// bytes in the array: in binary format after its length, and in text with any comma.
func (t Type) eachElement(array Value, use func(hash uint64, written []byte)) bool {
	if array.Data == nil {
		return true
	}
	if array.Binary {
		return t.eachBinaryElement(array.Data, use)
	}
	oid, ok := elementOf[array.OID]
	s := array.Data
	if !ok || len(s) < 2 || s[0] != '{' || s[len(s)-1] != '}' || bytes.IndexByte(s, '\\') >= 0 {
		return false
	}
	for s = s[1 : len(s)-1]; len(s) > 0; {
		element, rest, plain := cutElement(s)
		hash, ok := t.Hash(Value{Data: element, OID: oid})
		if !plain || !ok {
			return false
		}
		use(hash, s[:len(s)-len(rest)])
		s = rest
	}
	return !bytes.HasSuffix(array.Data, []byte(",}"))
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

// arrayHeaderSize covers the dimensions, a flag for NULLs, the element type, the length and the lower bound.
const arrayHeaderSize = 20

func (t Type) eachBinaryElement(b []byte, use func(hash uint64, written []byte)) bool {
	if len(b) == 12 && binary.BigEndian.Uint32(b) == 0 {
		return true
	}
	if len(b) < arrayHeaderSize || binary.BigEndian.Uint32(b) != 1 {
		return false
	}
	oid, count := binary.BigEndian.Uint32(b[8:]), binary.BigEndian.Uint32(b[12:])
	for b = b[arrayHeaderSize:]; len(b) >= 4; count-- {
		n := int(int32(binary.BigEndian.Uint32(b)))
		if n < -1 || n > len(b)-4 {
			return false
		}
		if n >= 0 {
			hash, ok := t.Hash(Value{Data: b[4 : 4+n], Binary: true, OID: oid})
			if !ok {
				return false
			}
			use(hash, b[:4+n])
		}
		b = b[4+max(n, 0):]
	}
	return len(b) == 0 && count == 0
}
