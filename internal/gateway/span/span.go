// Package span finds the values of PostgreSQL's built-in range types that overlap. It does no I/O.
package span

import (
	"encoding/binary"

	"github.com/jackc/pgx/v5/pgtype"
)

// Span has a range's bounds in a form that sorts, and includes both. The zero Span is an empty range.
type Span struct{ low, high string }

// Overlaps reports whether two ranges of one type, neither of them empty, have a point in common.
func (s Span) Overlaps(other Span) bool { return s.low <= other.high && other.low <= s.high }

// Cut reads a range in binary, whose bounds are numerics, or else integers, dates or times. It is not ok if that is cut short.
func Cut(b []byte, numeric bool) (s Span, rest []byte, ok bool) {
	const isEmpty, hasLow, hasHigh, noLow, noHigh = 1, 2, 4, 8, 16
	const below, at, above = "0", "1", "2"
	if len(b) == 0 {
		return Span{}, nil, false
	}
	flags, rest, ok := b[0], b[1:], true
	bound := func(absent, included byte, outward, inward string) string {
		if flags&absent != 0 {
			return outward
		}
		if flags&included != 0 {
			inward = at
		}
		if ok = ok && len(rest) >= 4 && uint64(binary.BigEndian.Uint32(rest)) <= uint64(len(rest)-4); !ok {
			return ""
		}
		value := rest[4 : 4+binary.BigEndian.Uint32(rest)]
		rest = rest[4+len(value):]
		return at + sortable(value, numeric) + inward
	}
	if flags&isEmpty == 0 {
		s = Span{bound(noLow, hasLow, below, above), bound(noHigh, hasHigh, above, below)}
	}
	return s, rest, ok
}

// Parser reads ranges as PostgreSQL prints them, with ISO dates. Its zero value is ready.
type Parser struct{ types *pgtype.Map }

// Parse takes the name of a range's type, and its text.
func (p *Parser) Parse(typeName, text string) (s Span, ok bool) {
	if p.types == nil {
		p.types = pgtype.NewMap()
	}
	var oid uint32
	var value any
	switch typeName {
	case "int4range", "int8range":
		oid, value = pgtype.Int8rangeOID, new(pgtype.Range[pgtype.Int8])
	case "numrange":
		oid, value = pgtype.NumrangeOID, new(pgtype.Range[pgtype.Numeric])
	case "daterange":
		oid, value = pgtype.DaterangeOID, new(pgtype.Range[pgtype.Date])
	case "tsrange":
		oid, value = pgtype.TsrangeOID, new(pgtype.Range[pgtype.Timestamp])
	case "tstzrange":
		oid, value = pgtype.TstzrangeOID, new(pgtype.Range[pgtype.Timestamptz])
	default:
		return Span{}, false
	}
	if p.types.Scan(oid, pgtype.TextFormatCode, []byte(text), value) != nil {
		return Span{}, false
	}
	sent, err := p.types.Encode(oid, pgtype.BinaryFormatCode, value, nil)
	s, _, ok = Cut(sent, oid == pgtype.NumrangeOID)
	return s, ok && err == nil
}

// sortable takes a numeric or an integer in binary. Dates and times are integers.
func sortable(value []byte, numeric bool) string {
	const header, negative, minusInfinity = 8, 0x40, 0xF0
	switch {
	case len(value) == 0 || numeric && (len(value) < header || len(value)%2 != 0):
		return ""
	case !numeric:
		return string(append([]byte{value[0] ^ 0x80}, value[1:]...))
	}
	sign, digits := value[4], value[header:]
	switch {
	case sign == minusInfinity:
		return "0"
	case sign > negative: // infinity sorts before NaN
		return "4" + string([]byte{^sign})
	case len(digits) == 0:
		return "2"
	}
	magnitude := []byte{value[2] ^ 0x80, value[3]}
	for ; len(digits) > 0; digits = digits[2:] {
		magnitude = append(magnitude, digits[0]+1, digits[1])
	}
	if magnitude = append(magnitude, 0); sign != negative {
		return "3" + string(magnitude)
	}
	for i := range magnitude {
		magnitude[i] = ^magnitude[i]
	}
	return "1" + string(magnitude)
}
