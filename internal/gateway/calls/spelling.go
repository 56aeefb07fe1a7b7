package calls

import (
	"slices"

	"github.com/jackc/pgx/v5/pgtype"

	"github.com/sluicedb/sluice/internal/catalog"
	"github.com/sluicedb/sluice/internal/pgwire"
	"github.com/sluicedb/sluice/internal/sqlerr"
)

// Some settings have shards write text that does not read back as it was. Such columns come in binary format, and are spelled here.
var (
	floatTypes = []uint32{pgtype.Float4OID, pgtype.Float8OID, pgtype.Float4ArrayOID, pgtype.Float8ArrayOID}
	timeTypes  = []uint32{pgtype.DateOID, pgtype.TimestampOID, pgtype.TimestamptzOID, pgtype.DateArrayOID, pgtype.TimestampArrayOID, pgtype.TimestamptzArrayOID}
)

// ChooseFormats returns those that the rows must have. Dates and floats say which text cannot be trusted.
func (a *Answer) ChooseFormats(cat *catalog.Catalog, dates, floats bool) (pgwire.Formats, error) {
	if !a.Wants() || !dates && !floats {
		return nil, nil
	}
	for _, c := range a.Columns {
		garbled := dates && cat.HoldsDates(c.Type) || floats && cat.Holds(c.Type, floatTypes...)
		if garbled && (a.Command == "CALL" || !slices.Contains(floatTypes, c.Type) && !slices.Contains(timeTypes, c.Type)) {
			return nil, sqlerr.Unsupported("RESET DateStyle and extra_float_digits.", "stored code cannot get these values from other shards under the present settings")
		}
		a.formats = pgwire.AppendFormat(a.formats, garbled)
	}
	a.codecs = pgtype.NewMap()
	return a.formats, nil
}

// spell returns a copy of column i's value, as text.
func (a *Answer) spell(i int, value []byte) ([]byte, error) {
	if value == nil || !a.formats.Binary(i) {
		return slices.Clone(value), nil
	}
	oid := a.Columns[i].Type
	var target any
	switch oid {
	case pgtype.Float4OID:
		target = &pgtype.Float4{}
	case pgtype.Float8OID:
		target = &pgtype.Float8{}
	case pgtype.DateOID:
		target = &pgtype.Date{}
	case pgtype.TimestampOID:
		target = &pgtype.Timestamp{}
	case pgtype.TimestamptzOID:
		target = &pgtype.Timestamptz{}
	case pgtype.Float4ArrayOID:
		target = &pgtype.Array[pgtype.Float4]{}
	case pgtype.Float8ArrayOID:
		target = &pgtype.Array[pgtype.Float8]{}
	case pgtype.DateArrayOID:
		target = &pgtype.Array[pgtype.Date]{}
	case pgtype.TimestampArrayOID:
		target = &pgtype.Array[pgtype.Timestamp]{}
	default:
		target = &pgtype.Array[pgtype.Timestamptz]{}
	}
	if err := a.codecs.Scan(oid, pgtype.BinaryFormatCode, value, target); err != nil {
		return nil, err
	}
	return a.codecs.Encode(oid, pgtype.TextFormatCode, target, nil)
}
