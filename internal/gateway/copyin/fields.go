package copyin

import (
	"bytes"
	"fmt"

	"github.com/sluicedb/sluice/internal/pgwire"
)

// field is one field of a row.
type field struct {
	// start and end bound the field as it is written in the row.
	start, end int
	// value is nil for NULL.
	value     []byte
	isDefault bool
}

// fieldReader decodes the key field of each row.
type fieldReader struct {
	format  *Format
	charset charset
	// scratch holds the last value that had quotes or escapes.
	scratch []byte
}

// read returns field number n, from 0, of a row without its line end. It
// returns false for a row that PostgreSQL is sure to reject.
func (r *fieldReader) read(line []byte, n int) (f field, ok bool) {
	if r.format.Kind == Binary {
		return binaryField(line, n)
	}
	for {
		var plain bool
		if f.end, plain = r.fieldEnd(line, f.start); f.end < 0 || n > 0 && f.end == len(line) {
			return field{}, false
		}
		if n == 0 {
			return r.decode(f, line[f.start:f.end], plain), true
		}
		f.start, n = f.end+1, n-1
	}
}

// fieldEnd returns where the field at i ends, or -1 if a quote stays open, and whether it is free of quotes and escapes.
func (r *fieldReader) fieldEnd(line []byte, i int) (end int, plain bool) {
	format, quoted, plain := r.format, false, true
	for ; i < len(line); i++ {
		switch c := line[i]; {
		case c == format.Delimiter && !quoted:
			return i, plain
		case r.charset.leads(c):
			i++
		case format.Kind == Text:
			if c == '\\' {
				if i, plain = i+1, false; i < len(line) && r.charset.leads(line[i]) {
					i++
				}
			}
		case quoted && r.escapesNext(line, i):
			i++
		case c == format.Quote:
			quoted, plain = !quoted, false
		}
	}
	if quoted {
		return -1, false
	}
	return len(line), plain
}

func (r *fieldReader) escapesNext(b []byte, i int) bool {
	return b[i] == r.format.Escape && i+1 < len(b) && (b[i+1] == r.format.Escape || b[i+1] == r.format.Quote)
}

func (r *fieldReader) decode(f field, raw []byte, plain bool) field {
	format := r.format
	// Markers are compared before escapes are read, and never match a quoted field.
	marks := plain || format.Kind == Text
	if format.Kind == Text && !plain && endsInEscape(raw) {
		raw = raw[:len(raw)-1]
	}
	switch {
	case marks && string(raw) == format.Null && !format.ForceNotNull:
		return f
	case marks && format.Default != nil && string(raw) == *format.Default:
		f.isDefault = true
		return f
	case plain:
		f.value = raw
		return f
	}
	if r.scratch == nil {
		r.scratch = make([]byte, 0, 64)
	}
	if format.Kind == Text {
		r.scratch = r.unescape(r.scratch[:0], raw)
	} else {
		r.scratch = r.unquote(r.scratch[:0], raw)
	}
	if !format.ForceNull || string(r.scratch) != format.Null {
		f.value = r.scratch
	}
	return f
}

// endsInEscape reports a backslash with nothing to escape, which only the input's last byte can be.
func endsInEscape(raw []byte) bool {
	rest := bytes.TrimRight(raw, `\`)
	return (len(raw)-len(rest))%2 == 1 && isASCII(rest)
}

func (r *fieldReader) unescape(out, raw []byte) []byte {
	for i := 0; i < len(raw); i++ {
		c := raw[i]
		if c == '\\' {
			if i++; i == len(raw) {
				break
			}
			if decoded, size := readEscape(raw[i:]); size > 0 {
				out, i = append(out, decoded), i+size-1
				continue
			}
			c = raw[i]
		}
		if out = append(out, c); r.charset.leads(c) && i+1 < len(raw) {
			i++
			out = append(out, raw[i])
		}
	}
	return out
}

// readEscape reads what follows a backslash. A size of zero means that the character stands for itself.
func readEscape(b []byte) (c byte, size int) {
	if i := bytes.IndexByte([]byte("bfnrtv"), b[0]); i >= 0 {
		return "\b\f\n\r\t\v"[i], 1
	}
	if b[0] != 'x' {
		for ; size < min(len(b), 3) && '0' <= b[size] && b[size] <= '7'; size++ {
			c = c<<3 | (b[size] - '0')
		}
		return c, size
	}
	for size = 1; size < min(len(b), 3); size++ {
		digit := bytes.IndexByte([]byte("0123456789abcdefABCDEF"), b[size])
		if digit < 0 {
			break
		}
		if digit >= 16 {
			digit -= 6
		}
		c = c<<4 | byte(digit)
	}
	if size == 1 {
		return 0, 0
	}
	return c, size
}

// hasHighEscape reports whether raw has an escape for a byte above 127. Such a byte is in the server's encoding.
func hasHighEscape(raw []byte) bool {
	for i := 0; i+1 < len(raw); i++ {
		if raw[i] == '\\' {
			i++
			if c, _ := readEscape(raw[i:]); c >= 0x80 {
				return true
			}
		}
	}
	return false
}

func (r *fieldReader) unquote(out, raw []byte) []byte {
	quoted := false
	for i := 0; i < len(raw); i++ {
		switch c := raw[i]; {
		case r.charset.leads(c) && i+1 < len(raw):
			out, i = append(out, c, raw[i+1]), i+1
		case quoted && r.escapesNext(raw, i):
			out, i = append(out, raw[i+1]), i+1
		case c == r.format.Quote:
			quoted = !quoted
		default:
			out = append(out, c)
		}
	}
	return out
}

// appendField writes value, which is in UTF-8, as a field.
func (r *fieldReader) appendField(b, value []byte) []byte {
	format := r.format
	switch {
	case format.Kind == Binary:
		return pgwire.AppendValue(b, value)
	case value == nil:
		return append(b, format.Null...)
	case format.Kind == CSV:
		b = append(b, format.Quote)
		for _, c := range value {
			if c == format.Quote || c == format.Escape {
				b = append(b, format.Escape)
			}
			b = append(b, c)
		}
		return append(b, format.Quote)
	}
	marker := string(value) == format.Null || format.Default != nil && string(value) == *format.Default
	for _, c := range value {
		if marker || c < ' ' || c >= 0x80 || c == '\\' || c == format.Delimiter {
			b = fmt.Appendf(b, `\%03o`, c)
		} else {
			b = append(b, c)
		}
	}
	return b
}
