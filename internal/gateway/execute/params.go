package execute

import (
	"encoding/binary"
	"slices"
	"strconv"

	"github.com/jackc/pgx/v5/pgtype"

	"github.com/sluicedb/sluice/internal/catalog"
	"github.com/sluicedb/sluice/internal/pgwire"
	"github.com/sluicedb/sluice/internal/sqlerr"
	"github.com/sluicedb/sluice/internal/sqltext"
)

// params are a statement's parameters. They point into its Bind.
type params struct {
	values [][]byte
	// keyTypes are the types as shardkey should take them.
	types, keyTypes             []uint32
	valueFormats, resultFormats pgwire.Formats
}

// parse reads the body of a Bind message after its names.
func (p *params) parse(bind []byte) error {
	p.values, p.valueFormats, p.resultFormats = p.values[:0], nil, nil
	if len(bind) == 0 {
		return nil
	}
	var ok bool
	if p.valueFormats, bind, ok = pgwire.CutFormats(bind); ok {
		if p.values, bind, ok = pgwire.CutValues(p.values, bind); ok {
			p.resultFormats, bind, ok = pgwire.CutFormats(bind)
		}
	}
	if !ok || len(bind) > 0 {
		return sqlerr.New(sqlerr.CodeProtocol, "invalid message format")
	}
	if n := p.valueFormats.Len(); n > 1 && n != len(p.values) {
		return sqlerr.New(sqlerr.CodeProtocol, "bind message has %d parameter formats but %d parameters", n, len(p.values))
	}
	return nil
}

// isObjectNumber reports whether parameter i, from 0, may be the id of a user's object.
func (p *params) isObjectNumber(i int) bool {
	if i >= len(p.values) || p.values[i] == nil {
		return false
	}
	if oid := typeAt(p.types, i); p.valueFormats.Binary(i) && oid != pgtype.TextOID && oid != pgtype.VarcharOID {
		return true
	}
	id, err := strconv.ParseUint(string(p.values[i]), 10, 32)
	return err == nil && id >= catalog.FirstUserOID
}

// typeAt returns the type of parameter i, from 0, or zero if it is not known.
func typeAt(types []uint32, i int) uint32 {
	if i < len(types) {
		return types[i]
	}
	return 0
}

// argument is a parameter that the gateway passes to a step.
type argument struct {
	value  []byte
	oid    uint32
	binary bool
}

// argument returns the client's parameter i, from 0.
func (p *params) argument(i int) argument {
	return argument{value: p.values[i], oid: typeAt(p.types, i), binary: p.valueFormats.Binary(i)}
}

// encodeBind returns the body of a Bind message, and the arguments' types.
func encodeBind(args []argument, results pgwire.Formats) (bind []byte, types []uint32) {
	size := 6 + len(results)
	for _, a := range args {
		size += 6 + len(a.value)
	}
	bind, types = make([]byte, 0, size), make([]uint32, len(args))
	bind = binary.BigEndian.AppendUint16(bind, uint16(len(args)))
	for i, a := range args {
		bind, types[i] = pgwire.AppendFormat(bind, a.binary), a.oid
	}
	bind = binary.BigEndian.AppendUint16(bind, uint16(len(args)))
	for _, a := range args {
		bind = pgwire.AppendValue(bind, a.value)
	}
	return pgwire.AppendFormats(bind, results), types
}

// array builds a one-dimensional array in binary format, which needs no escaping.
type array struct {
	data  []byte
	count int
}

// arrayHeaderSize covers the dimensions, a flag for NULLs, the element type, the length and the lower bound.
const arrayHeaderSize = 20

func (a *array) add(value []byte) {
	if a.data == nil {
		a.data = make([]byte, arrayHeaderSize, 256)
	}
	a.data = pgwire.AppendValue(a.data, value)
	a.count++
}

// elements returns the values, for pgwire.CutValue.
func (a *array) elements() []byte { return a.data[min(arrayHeaderSize, len(a.data)):] }

// text returns an array of texts as PostgreSQL reads one.
func (a *array) text() string {
	values := make([][]byte, a.count)
	for i, rest := 0, a.elements(); i < len(values); i++ {
		values[i], rest, _ = pgwire.CutValue(rest)
	}
	return sqltext.Array(values)
}

func (a *array) argument(element uint32) argument {
	if a.data == nil {
		a.data = make([]byte, arrayHeaderSize)
	}
	for i, word := range [...]uint32{1, 1, element, uint32(a.count), 1} {
		binary.BigEndian.PutUint32(a.data[4*i:], word)
	}
	return argument{value: a.data, binary: true}
}

// withTextColumn allows for one more result column than the client knows of. A single format already covers all.
func withTextColumn(results pgwire.Formats) pgwire.Formats {
	if results.Len() <= 1 {
		return results
	}
	return pgwire.AppendFormat(slices.Clone(results), false)
}
