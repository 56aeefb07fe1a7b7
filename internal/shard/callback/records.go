package callback

import (
	"encoding/binary"
	"errors"

	"github.com/sluicedb/sluice/internal/pgwire"
	"github.com/sluicedb/sluice/internal/sqltext"
)

var errRecord = errors.New("a step's rows are malformed")

// appendRows adds a DataRow for each of a step's records.
func appendRows(b []byte, got *outcome, formats pgwire.Formats) ([]byte, error) {
	for n, text := range got.Texts {
		values, ok := sqltext.CutRecord(text, sqltext.AnyWidth)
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
