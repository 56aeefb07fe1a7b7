package shardkey

import (
	"bytes"
	"encoding/binary"
	"strconv"

	"github.com/jackc/pgx/v5/pgtype"
)

// maxExponent bounds the zeros that a short input can make us write. PostgreSQL evaluates larger keys.
const maxExponent = 1000

// decimal is 0.digits times ten to the power of point.
type decimal struct {
	negative bool
	digits   []byte
	point    int
}

func (t Type) number(buf []byte, v Value) ([]byte, bool) {
	var scratch [64]byte
	var d decimal
	var ok bool
	switch {
	case v.Binary && v.OID == pgtype.NumericOID:
		d, ok = receiveNumeric(scratch[:0], v.Data)
	case v.Binary:
		var n int64
		if n, ok = receiveInteger(v); ok && t.OID != pgtype.NumericOID {
			return strconv.AppendInt(buf, n, 10), true
		}
		d, _ = parseDecimal(scratch[:0], strconv.AppendInt(buf, n, 10), false)
	case t.OID != pgtype.NumericOID && isCanonicalInteger(v.Data):
		return v.Data, true
	default:
		d, ok = parseDecimal(scratch[:0], v.Data, v.OID == pgtype.NumericOID)
	}
	if !ok {
		return nil, false
	}
	if t.OID != pgtype.NumericOID {
		d = d.round(0)
	} else if t.Modifier >= 4 {
		d = d.round(t.scale())
	}
	return d.append(buf), true
}

// scale returns a numeric's declared scale, which is the low 11 bits of its modifier, signed.
func (t Type) scale() int { return int((t.Modifier-4)&0x7ff^1024) - 1024 }

func isCanonicalInteger(s []byte) bool {
	_, rest := cutDigits(s)
	return len(rest) == 0 && len(s) > 0 && s[0] != '0'
}

func receiveInteger(v Value) (int64, bool) {
	switch {
	case v.OID == pgtype.Int2OID && len(v.Data) == 2:
		return int64(int16(binary.BigEndian.Uint16(v.Data))), true
	case v.OID == pgtype.Int4OID && len(v.Data) == 4:
		return int64(int32(binary.BigEndian.Uint32(v.Data))), true
	case v.OID == pgtype.Int8OID && len(v.Data) == 8:
		return int64(binary.BigEndian.Uint64(v.Data)), true
	}
	return 0, false
}

// parseDecimal reads a sign and digits and, if fractional, a point and an exponent.
func parseDecimal(digits, s []byte, fractional bool) (d decimal, ok bool) {
	s = bytes.Trim(s, spaces)
	if len(s) > 0 && (s[0] == '-' || s[0] == '+') {
		d.negative, s = s[0] == '-', s[1:]
	}
	whole, s := cutDigits(s)
	d.digits, d.point = append(digits, whole...), len(whole)
	if fractional && len(s) > 0 && s[0] == '.' {
		var fraction []byte
		fraction, s = cutDigits(s[1:])
		d.digits = append(d.digits, fraction...)
	}
	if fractional && len(s) > 0 && s[0]|0x20 == 'e' {
		exponent, err := strconv.Atoi(string(s[1:]))
		if err != nil || exponent < -maxExponent || exponent > maxExponent {
			return d, false
		}
		d.point, s = d.point+exponent, nil
	}
	return d, len(s) == 0 && len(d.digits) > 0
}

// receiveNumeric reads numeric's binary form: a count, weight, sign and scale, then digits in base 10,000.
func receiveNumeric(digits, b []byte) (d decimal, ok bool) {
	if len(b) < 8 || len(b) != 8+2*int(binary.BigEndian.Uint16(b)) {
		return d, false
	}
	sign, scale := binary.BigEndian.Uint16(b[4:]), int(binary.BigEndian.Uint16(b[6:]))
	d.negative, d.point = sign == 0x4000, 4*(int(int16(binary.BigEndian.Uint16(b[2:])))+1)
	if sign != 0 && !d.negative || d.point < -maxExponent || d.point > maxExponent {
		return d, false
	}
	for b = b[8:]; len(b) > 0; b = b[2:] {
		n := binary.BigEndian.Uint16(b)
		if n > 9999 {
			return d, false
		}
		digits = append(digits, '0'+byte(n/1000), '0'+byte(n/100%10), '0'+byte(n/10%10), '0'+byte(n%10))
	}
	// PostgreSQL cuts off digits beyond the declared scale.
	d.digits = digits[:max(0, min(len(digits), d.point+scale))]
	return d, true
}

// round keeps so many digits after the point, with halves going away from zero.
func (d decimal) round(scale int) decimal {
	keep := d.point + scale
	if keep >= len(d.digits) {
		return d
	}
	if keep < 0 || d.digits[keep] < '5' {
		d.digits = d.digits[:max(keep, 0)]
		return d
	}
	for keep > 0 && d.digits[keep-1] == '9' {
		keep--
	}
	if keep == 0 {
		d.digits, d.point = append(d.digits[:0], '1'), d.point+1
		return d
	}
	d.digits = d.digits[:keep]
	d.digits[keep-1]++
	return d
}

func (d decimal) append(buf []byte) []byte {
	digits := bytes.TrimLeft(d.digits, "0")
	point := d.point - (len(d.digits) - len(digits))
	if digits = bytes.TrimRight(digits, "0"); len(digits) == 0 {
		return append(buf, '0')
	}
	if d.negative {
		buf = append(buf, '-')
	}
	switch {
	case point <= 0:
		return append(appendZeros(append(buf, "0."...), -point), digits...)
	case point >= len(digits):
		return appendZeros(append(buf, digits...), point-len(digits))
	}
	return append(append(append(buf, digits[:point]...), '.'), digits[point:]...)
}

func appendZeros(buf []byte, n int) []byte {
	for range n {
		buf = append(buf, '0')
	}
	return buf
}

// Integer returns what assigning v, which is not NULL, to a bigint would give, if Hash could read it.
func Integer(v Value) (n int64, ok bool) {
	var buf [32]byte
	text, ok := Type{OID: pgtype.Int8OID}.canonical(buf[:0], v)
	n, err := strconv.ParseInt(string(text), 10, 64)
	return n, ok && err == nil
}
