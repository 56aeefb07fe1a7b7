package callback

import (
	"encoding/binary"
	"errors"

	"github.com/sluicedb/sluice/internal/pgwire"
)

var errRecord = errors.New("a step's rows are malformed")

// anyWidth is for a record whose fields have not been counted. One without fields then reads as one NULL.
const anyWidth = -1

// appendRows adds a DataRow for each of a step's records.
func appendRows(b []byte, got *outcome, formats pgwire.Formats) ([]byte, error) {
	for n, text := range got.Texts {
		values, ok := cutTextRecord(text, anyWidth)
		if !ok {
			return nil, errRecord
		}
		if n < len(got.Binaries) {
			_, sent, ok := cutBinaryRecord(got.Binaries[n])
			if !ok || len(sent) > len(values) {
				return nil, errRecord
			}
			for i := range sent {
				if formats.Binary(i) {
					values[i] = sent[i]
				}
			}
		}
		b = pgwire.AppendRow(b, values...)
	}
	return b, nil
}

// cutTextRecord reads what record_out writes.
func cutTextRecord(text string, width int) (values [][]byte, ok bool) {
	if len(text) < 2 || text[0] != '(' || text[len(text)-1] != ')' || width == 0 {
		return nil, text == "()"
	}
	var value []byte
	quoted := false
	for i := 1; i < len(text)-1; i++ {
		switch c := text[i]; {
		case c == '\\' || c == '"' && quoted && text[i+1] == '"':
			i++
			value = append(value, text[i])
		case c == '"':
			if quoted = !quoted; value == nil {
				value = []byte{}
			}
		case c == ',' && !quoted:
			values, value = append(values, value), nil
		default:
			value = append(value, c)
		}
	}
	return append(values, value), !quoted && (width == anyWidth || len(values)+1 == width)
}

// cutBinaryRecord reads what record_send writes.
func cutBinaryRecord(b []byte) (types []uint32, values [][]byte, ok bool) {
	const numberSize = 4
	if len(b) < numberSize {
		return nil, nil, false
	}
	for rest := b[numberSize:]; len(rest) > 0; {
		if len(rest) < numberSize {
			return nil, nil, false
		}
		value, after, ok := pgwire.CutValue(rest[numberSize:])
		if !ok {
			return nil, nil, false
		}
		types, values, rest = append(types, binary.BigEndian.Uint32(rest)), append(values, value), after
	}
	return types, values, int(binary.BigEndian.Uint32(b)) == len(types)
}
