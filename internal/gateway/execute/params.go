package execute

import (
	"encoding/binary"

	"github.com/jackc/pgx/v5/pgtype"

	"github.com/sluicedb/sluice/internal/pgwire"
	"github.com/sluicedb/sluice/internal/sqlerr"
)

const codeProtocol = "08P01"

// formats is a Bind message's list of format codes, two bytes each. A single code stands for all.
type formats []byte

func (f formats) code(i int) uint16 {
	if len(f) == 2 {
		i = 0
	}
	if 2*i >= len(f) {
		return pgtype.TextFormatCode
	}
	return binary.BigEndian.Uint16(f[2*i:])
}

func (f formats) binary(i int) bool { return f.code(i) == pgtype.BinaryFormatCode }

// params are a statement's parameters. They point into its Bind.
type params struct {
	values [][]byte
	// keyTypes are the types as shardkey should take them.
	types, keyTypes             []uint32
	valueFormats, resultFormats formats
}

// parse reads the body of a Bind message after its names.
func (p *params) parse(bind []byte) error {
	p.values, p.valueFormats, p.resultFormats = p.values[:0], nil, nil
	if len(bind) == 0 {
		return nil
	}
	var ok bool
	if p.valueFormats, bind, ok = cutFormats(bind); ok {
		if p.values, bind, ok = pgwire.CutValues(p.values, bind); ok {
			p.resultFormats, bind, ok = cutFormats(bind)
		}
	}
	if !ok || len(bind) > 0 {
		return sqlerr.New(codeProtocol, "invalid message format")
	}
	if n := len(p.valueFormats) / 2; n > 1 && n != len(p.values) {
		return sqlerr.New(codeProtocol, "bind message has %d parameter formats but %d parameters", n, len(p.values))
	}
	return nil
}

// typeAt returns the type of parameter i, from 0, or zero if it is not known.
func typeAt(types []uint32, i int) uint32 {
	if i < len(types) {
		return types[i]
	}
	return 0
}

func cutFormats(b []byte) (_ formats, rest []byte, ok bool) {
	if len(b) < 2 {
		return nil, nil, false
	}
	end := 2 + 2*int(binary.BigEndian.Uint16(b))
	if end > len(b) {
		return nil, nil, false
	}
	return b[2:end], b[end:], true
}

// argument is a parameter that the gateway passes to a step.
type argument struct {
	value  []byte
	oid    uint32
	binary bool
}

// encodeBind returns the body of a Bind message, and the arguments' types.
func encodeBind(args []argument, results formats) (bind []byte, types []uint32) {
	size := 6 + len(results)
	for _, a := range args {
		size += 6 + len(a.value)
	}
	bind, types = make([]byte, 0, size), make([]uint32, len(args))
	bind = binary.BigEndian.AppendUint16(bind, uint16(len(args)))
	for i, a := range args {
		bind, types[i] = appendFormat(bind, a.binary), a.oid
	}
	bind = binary.BigEndian.AppendUint16(bind, uint16(len(args)))
	for _, a := range args {
		bind = pgwire.AppendValue(bind, a.value)
	}
	return append(binary.BigEndian.AppendUint16(bind, uint16(len(results)/2)), results...), types
}

func appendFormat(f []byte, binary bool) []byte {
	if binary {
		return append(f, 0, pgtype.BinaryFormatCode)
	}
	return append(f, 0, pgtype.TextFormatCode)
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

// elements returns the values, for cutValue.
func (a *array) elements() []byte { return a.data[min(arrayHeaderSize, len(a.data)):] }

func (a *array) argument(element uint32) argument {
	if a.data == nil {
		a.data = make([]byte, arrayHeaderSize)
	}
	for i, word := range [...]uint32{1, 1, element, uint32(a.count), 1} {
		binary.BigEndian.PutUint32(a.data[4*i:], word)
	}
	return argument{value: a.data, binary: true}
}
