package pgwire

import (
	"bytes"
	"encoding/binary"
)

// Formats is a list of format codes: none for text throughout, one for all, or one each.
type Formats []byte

// Len returns the number of codes.
func (f Formats) Len() int { return len(f) / 2 }

// At returns the format of value i.
func (f Formats) At(i int) int16 {
	if f.Len() == 1 {
		i = 0
	}
	if i >= f.Len() {
		return 0
	}
	return int16(binary.BigEndian.Uint16(f[2*i:]))
}

// Binary reports whether value i is in binary format.
func (f Formats) Binary(i int) bool { return f.At(i) == 1 }

// AppendFormat appends one format code.
func AppendFormat(b []byte, isBinary bool) []byte {
	if isBinary {
		return append(b, 0, 1)
	}
	return append(b, 0, 0)
}

// AppendFormats appends a counted list of formats, as in Bind.
func AppendFormats(b []byte, f Formats) []byte {
	return append(binary.BigEndian.AppendUint16(b, uint16(f.Len())), f...)
}

// CutFormats splits what AppendFormats wrote off b.
func CutFormats(b []byte) (_ Formats, rest []byte, ok bool) {
	if len(b) < 2 {
		return nil, nil, false
	}
	end := 2 + 2*int(binary.BigEndian.Uint16(b))
	if end > len(b) {
		return nil, nil, false
	}
	return b[2:end], b[end:], true
}

// Offsets in what follows a column's name in a RowDescription, and its size. The column's table and its number there come first.
const FieldType, fieldFormat, FieldSize = 6, 16, 18

// EachField calls f with what follows each column's name in a well-formed RowDescription.
func EachField(row Message, f func(i int, field []byte)) {
	for i, at := 0, HeaderSize+2; at < len(row); i++ {
		at += bytes.IndexByte(row[at:], 0) + 1 + FieldSize
		f(i, row[at-FieldSize:at])
	}
}

// AppendDescription appends a RowDescription with its columns in the given formats.
func AppendDescription(b []byte, row Message, formats Formats) []byte {
	b = append(b, row...)
	EachField(b[len(b)-len(row):], func(i int, field []byte) { binary.BigEndian.PutUint16(field[fieldFormat:], uint16(formats.At(i))) })
	return b
}

// AppendCopyResponse appends a CopyInResponse or CopyOutResponse.
func AppendCopyResponse(b []byte, kind byte, isBinary bool, columns int) []byte {
	b, start := Begin(b, kind)
	b = binary.BigEndian.AppendUint16(append(b, AppendFormat(nil, isBinary)[1]), uint16(columns))
	for range columns {
		b = AppendFormat(b, isBinary)
	}
	return End(b, start)
}
