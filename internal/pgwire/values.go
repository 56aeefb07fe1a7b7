package pgwire

import (
	"encoding/binary"
	"errors"
)

// AppendValue appends a value behind its length. A nil value is NULL.
func AppendValue(b, value []byte) []byte {
	if value == nil {
		return append(b, 0xff, 0xff, 0xff, 0xff)
	}
	return append(binary.BigEndian.AppendUint32(b, uint32(len(value))), value...)
}

// AppendValues appends a counted list of values, as in Bind and DataRow.
func AppendValues(b []byte, values [][]byte) []byte {
	b = binary.BigEndian.AppendUint16(b, uint16(len(values)))
	for _, value := range values {
		b = AppendValue(b, value)
	}
	return b
}

// AppendRow appends a whole DataRow message.
func AppendRow(b []byte, values ...[]byte) []byte {
	b, start := Begin(b, 'D')
	return End(AppendValues(b, values), start)
}

// CutValue splits what AppendValue wrote off b.
func CutValue(b []byte) (value, rest []byte, ok bool) {
	if len(b) < 4 {
		return nil, nil, false
	}
	n := int(int32(binary.BigEndian.Uint32(b)))
	if n == -1 {
		return nil, b[4:], true
	}
	if n < 0 || n > len(b)-4 {
		return nil, nil, false
	}
	return b[4 : 4+n], b[4+n:], true
}

// CutValues splits what AppendValues wrote off b, and appends it to values.
func CutValues(values [][]byte, b []byte) (_ [][]byte, rest []byte, ok bool) {
	if len(b) < 2 {
		return values, nil, false
	}
	count := binary.BigEndian.Uint16(b)
	for b = b[2:]; count > 0; count-- {
		var value []byte
		if value, b, ok = CutValue(b); !ok {
			return values, nil, false
		}
		values = append(values, value)
	}
	return values, b, true
}

// FirstValue returns the first value of a DataRow that has one, or nil for NULL.
func FirstValue(row Message) []byte {
	value, _, _ := CutValue(row.Body()[2:])
	return value
}

// Rows returns the values of the DataRows among messages.
func Rows(messages []byte) (rows [][][]byte, err error) {
	for m, rest := Cut(messages); m != nil; m, rest = Cut(rest) {
		if m.Type() != 'D' {
			continue
		}
		values, _, ok := CutValues([][]byte{}, m.Body())
		if !ok {
			return nil, errors.New("malformed DataRow")
		}
		rows = append(rows, values)
	}
	return rows, nil
}

// TextBind returns what follows the two names in a Bind whose parameters and results are all in text.
func TextBind(params ...string) []byte {
	values := make([][]byte, len(params))
	for i, p := range params {
		values[i] = append([]byte{}, p...) // an empty string is not NULL
	}
	return append(AppendValues([]byte{0, 0}, values), 0, 0)
}
