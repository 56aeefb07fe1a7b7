package execute

import (
	"bytes"
	"encoding/binary"
	"slices"

	"github.com/jackc/pgx/v5/pgtype"

	"github.com/sluicedb/sluice/internal/gateway/plan"
	"github.com/sluicedb/sluice/internal/gateway/plan/physical"
	"github.com/sluicedb/sluice/internal/gateway/txn"
	"github.com/sluicedb/sluice/internal/pgwire"
	"github.com/sluicedb/sluice/internal/shardkey"
)

// longArray is the size, in bytes, from which an array parameter is worth planning for.
const longArray = 1 << 10

// searchesMany reports whether a statement looks a column up in a long array. A
// backend's cached plan would assume ten elements, and compare each row with one after another.
func (p *params) searchesMany(q *plan.Query) bool {
	return q != nil && q.Whole != nil && slices.ContainsFunc(q.Whole.Route.Arrays, func(k physical.Key) bool { return len(p.values[k.Param-1]) > longArray })
}

// division is the client's parameters for each shard, where arrays have only the elements that go with its keys.
type division struct {
	values  [][][]byte
	hashes  []uint64
	owners  []int
	targets []target
}

// divide deals out the elements of arrays as those of the key's go. It returns nil
// unless all are plain lists of one length, and every key can be hashed and is not NULL.
func (p *params) divide(key *physical.Key, arrays []int, ranges *shardkey.Ranges) *division {
	hashes, ok := p.appendHashes(nil, key)
	if !ok || len(hashes) == 0 {
		return nil
	}
	d := &division{values: make([][][]byte, ranges.Len()), hashes: hashes}
	d.owners, d.targets = deal(hashes, ranges)
	for shard := range d.values {
		d.values[shard] = slices.Clone(p.values)
	}
	for _, n := range arrays {
		divide := divideText
		if p.valueFormats.Binary(n - 1) {
			divide = divideBinary
		}
		shares := make([][]byte, ranges.Len())
		if !isPlainArray(typeAt(p.types, n-1)) || !divide(shares, p.values[n-1], d.owners) {
			return nil
		}
		for shard, share := range shares {
			d.values[shard][n-1] = share
		}
	}
	return d
}

var builtinTypes = pgtype.NewMap()

// isPlainArray reports whether a type is an array of scalars with commas between them.
func isPlainArray(oid uint32) bool {
	t, ok := builtinTypes.TypeForOID(oid)
	if ok {
		_, ok = t.Codec.(*pgtype.ArrayCodec)
	}
	return ok && oid != pgtype.BoxArrayOID && oid != pgtype.RecordArrayOID
}

func divideBinary(shares [][]byte, array []byte, owners []int) bool {
	const lengthAt = 12
	if len(array) < arrayHeaderSize || binary.BigEndian.Uint32(array) != 1 || int(binary.BigEndian.Uint32(array[lengthAt:])) != len(owners) {
		return false
	}
	for i := range shares {
		shares[i] = append(make([]byte, 0, arrayHeaderSize+len(array)/len(shares)), array[:arrayHeaderSize]...)
		clear(shares[i][lengthAt : lengthAt+4])
	}
	rest := array[arrayHeaderSize:]
	for _, shard := range owners {
		_, after, ok := pgwire.CutValue(rest)
		if !ok {
			return false
		}
		share := append(shares[shard], rest[:len(rest)-len(after)]...)
		binary.BigEndian.PutUint32(share[lengthAt:], binary.BigEndian.Uint32(share[lengthAt:])+1)
		shares[shard], rest = share, after
	}
	return len(rest) == 0
}

func divideText(shares [][]byte, array []byte, owners []int) bool {
	rest, ok := bytes.CutPrefix(array, []byte{'{'})
	for i, shard := range owners {
		n, end := elementSize(rest), byte(',')
		if i == len(owners)-1 {
			end = '}'
		}
		if !ok || n == len(rest) || rest[n] != end || len(bytes.TrimSpace(rest[:n])) == 0 {
			return false
		}
		shares[shard], rest = append(append(shares[shard], ','), rest[:n]...), rest[n+1:]
	}
	for i, share := range shares {
		shares[i] = slices.Concat([]byte{'{'}, share[min(1, len(share)):], []byte{'}'})
	}
	return len(rest) == 0
}

// elementSize returns the offset of the first comma or brace that is neither quoted nor escaped, or else the length.
func elementSize(s []byte) int {
	quoted := false
	for i := 0; i < len(s); i++ {
		switch c := s[i]; {
		case c == '\\':
			i++
		case c == '"':
			quoted = !quoted
		case !quoted && (c == ',' || c == '{' || c == '}'):
			return i
		}
	}
	return len(s)
}

// statementWith is statement with other values for the client's parameters.
func (e *execution) statementWith(step *physical.Step, results pgwire.Formats, values [][]byte) (txn.Statement, error) {
	p := &e.run.params
	defer func(own [][]byte) { p.values = own }(p.values)
	p.values = values
	return e.statement(step, e.tables, results)
}
