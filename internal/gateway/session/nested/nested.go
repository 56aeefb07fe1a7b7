// Package nested takes apart the arrays, ranges and composite values that hold domains, and puts them together in another format.
//
// PostgreSQL checks a domain whenever it reads a value, and a stored one need not pass. Its plain parts can be read freely.
package nested

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5/pgtype"

	"github.com/sluicedb/sluice/internal/catalog"
	"github.com/sluicedb/sluice/internal/pgwire"
)

const space = " \t\n\r\v\f"

var (
	errFields = errors.New("a composite value has other fields than its type")

	quoteInArray  = strings.NewReplacer(`"`, `\"`, `\`, `\\`)
	quoteInRecord = strings.NewReplacer(`"`, `""`, `\`, `\\`)
)

// HoldsDomain reports whether a type is a domain, or an array, range or composite type with one in it.
func HoldsDomain(cat *catalog.Catalog, oid uint32) bool {
	switch t := cat.TypeByOID(oid); {
	case t == nil:
		return false
	case t.Kind == catalog.Array || t.Kind == catalog.Range || t.Kind == catalog.Multirange:
		return HoldsDomain(cat, t.Element)
	default:
		return t.Kind == catalog.Domain || slices.ContainsFunc(t.Fields, func(field uint32) bool { return HoldsDomain(cat, field) })
	}
}

// Value is a plain value, or one that has been taken apart.
type Value struct {
	// Plain is nil for NULL, and for a value with parts.
	Plain []byte

	of    *catalog.Type
	parts []*Value
	dims  []pgtype.ArrayDimension
	// boxes marks an array that has semicolons between its elements, and flags are a range's.
	boxes bool
	flags byte
}

// Opener takes apart values that PostgreSQL has written.
type Opener struct {
	Catalog *catalog.Catalog
	// Opens, if set, chooses the arrays, ranges and composite types to take apart, in place of HoldsDomain.
	Opens func(*catalog.Catalog, uint32) bool
	// Plain has the plain values so far that are not NULL, by their types.
	Plain map[uint32][]*Value
	types *pgtype.Map
}

// Open takes a value apart as far as it holds domains.
func (o *Opener) Open(oid uint32, format int16, value []byte) (*Value, error) {
	if o.types == nil {
		o.types, o.Plain = pgtype.NewMap(), map[uint32][]*Value{}
	}
	if o.Opens == nil {
		o.Opens = HoldsDomain
	}
	if value == nil {
		return new(Value), nil
	}
	if oid = o.Catalog.BaseType(oid); !o.Opens(o.Catalog, oid) {
		v := &Value{Plain: value}
		o.Plain[oid] = append(o.Plain[oid], v)
		return v, nil
	}
	v := &Value{of: o.Catalog.TypeByOID(oid)}
	if base := o.Catalog.BaseType(v.of.Element); v.of.Kind == catalog.Array {
		v.boxes = base == pgtype.BoxOID || base == pgtype.BoxArrayOID
	}
	parts, err := v.split(o.types, format, value)
	for i := 0; i < len(parts) && err == nil; i++ {
		var part *Value
		part, err = o.Open(v.partType(i), format, parts[i])
		v.parts = append(v.parts, part)
	}
	return v, err
}

func (v *Value) partType(i int) uint32 {
	if v.of.Kind != catalog.Composite {
		return v.of.Element
	}
	return v.of.Fields[i]
}

func (v *Value) split(types *pgtype.Map, format int16, value []byte) (parts [][]byte, err error) {
	switch v.of.Kind {
	case catalog.Range:
		return v.splitRange(format, value)
	case catalog.Multirange:
		return splitMultirange(format, value)
	case catalog.Array:
		var array pgtype.Array[[]byte] // text passes its bytes as they are, in either format
		err = types.Scan(pgtype.TextArrayOID, format, v.delimit(format, value), &array)
		v.dims = array.Dims
		for i, element := range array.Elements {
			array.Elements[i] = v.delimit(format, element)
		}
		return array.Elements, err
	}
	var fields interface {
		Next() bool
		Bytes() []byte
		Err() error
	} = pgtype.NewCompositeTextScanner(types, value)
	if format != 0 {
		fields = pgtype.NewCompositeBinaryScanner(types, value)
	}
	for fields.Next() {
		parts = append(parts, fields.Bytes())
	}
	if len(parts) != len(v.of.Fields) {
		return nil, cmp.Or(fields.Err(), errFields)
	}
	return parts, fields.Err()
}

var swapDelimiters = strings.NewReplacer(",", ";", ";", ",")

// delimit turns the text of an array of boxes, or of an element, into that of other arrays, and back.
func (v *Value) delimit(format int16, text []byte) []byte {
	if !v.boxes || format != 0 || text == nil {
		return text
	}
	return []byte(swapDelimiters.Replace(string(text)))
}

// Close puts a value together as PostgreSQL would write it. Its plain values must be in that format by now.
func (v *Value) Close(format int16) []byte {
	if v.of == nil {
		return v.Plain
	}
	parts := make([][]byte, len(v.parts))
	for i, part := range v.parts {
		parts[i] = v.delimit(format, part.Close(format))
	}
	switch {
	case v.of.Kind == catalog.Range:
		return v.joinRange(format, parts)
	case v.of.Kind == catalog.Multirange:
		return joinMultirange(format, parts)
	case format != 0:
		return v.binary(parts)
	case v.of.Kind == catalog.Array:
		return v.delimit(format, v.arrayText(parts))
	}
	for i, part := range parts {
		if part != nil && (len(part) == 0 || bytes.ContainsAny(part, `"\(),`+space)) {
			parts[i] = quote(quoteInRecord, part)
		}
	}
	return fmt.Appendf(nil, "(%s)", bytes.Join(parts, []byte(",")))
}

func quote(r *strings.Replacer, text []byte) []byte {
	return []byte(`"` + r.Replace(string(text)) + `"`)
}

func (v *Value) binary(parts [][]byte) (b []byte) {
	word := func(n uint32) { b = binary.BigEndian.AppendUint32(b, n) }
	if v.of.Kind == catalog.Array {
		var hasNull uint32
		if slices.ContainsFunc(parts, func(part []byte) bool { return part == nil }) {
			hasNull = 1
		}
		word(uint32(len(v.dims)))
		word(hasNull)
		word(v.of.Element)
		for _, d := range v.dims {
			word(uint32(d.Length))
			word(uint32(d.LowerBound))
		}
	} else {
		word(uint32(len(parts)))
	}
	for i, part := range parts {
		if v.of.Kind != catalog.Array {
			word(v.of.Fields[i])
		}
		b = pgwire.AppendValue(b, part)
	}
	return b
}

func (v *Value) arrayText(parts [][]byte) (b []byte) {
	if len(parts) == 0 {
		return []byte("{}")
	}
	for i, part := range parts {
		if part == nil {
			parts[i] = []byte("NULL")
		} else if len(part) == 0 || bytes.EqualFold(part, []byte("null")) || bytes.ContainsAny(part, `"\{},`+space) {
			parts[i] = quote(quoteInArray, part)
		}
	}
	for _, d := range slices.Backward(v.dims) {
		var rows [][]byte
		for row := range slices.Chunk(parts, int(d.Length)) {
			rows = append(rows, fmt.Appendf(nil, "{%s}", bytes.Join(row, []byte(","))))
		}
		parts = rows
	}
	if slices.ContainsFunc(v.dims, func(d pgtype.ArrayDimension) bool { return d.LowerBound != 1 }) {
		for _, d := range v.dims {
			b = fmt.Appendf(b, "[%d:%d]", d.LowerBound, d.LowerBound+d.Length-1)
		}
		b = append(b, '=')
	}
	return append(b, parts[0]...)
}
