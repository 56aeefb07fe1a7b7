package calls

import (
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/jackc/pgx/v5/pgtype"

	"github.com/sluicedb/sluice/internal/catalog"
	"github.com/sluicedb/sluice/internal/gateway/plan"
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
		garbled := dates && cat.HoldsDates(c.Type) || floats && cat.HoldsFloats(c.Type)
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

// SpellingSQL is the answer for routine.WantSpelling, given the types of the values. It takes them as a record.
func SpellingSQL(cat *catalog.Catalog, types []uint32) (string, error) {
	if !slices.ContainsFunc(types, cat.PrintsInexactly) {
		return "", nil
	}
	var values, columns []string
	for i, oid := range types {
		name := cat.TypeName(oid)
		if t := cat.TypeByOID(oid); t != nil {
			name = catalog.Name{Schema: t.Schema, Name: t.Name}
		} else if name.Name == "" {
			return "", sqlerr.Unsupported("Cast each constant, and use a record's fields.", "stored code cannot pass these values between shards exactly, since one has no type")
		}
		column := "c" + strconv.Itoa(i)
		values, columns = append(values, cat.Exactly(column, oid)), append(columns, column+" "+name.String())
	}
	return fmt.Sprintf("SELECT ROW(%s)::pg_catalog.text FROM sluice.same_record($1) AS fields (%s)", strings.Join(values, ", "), strings.Join(columns, ", ")), nil
}

// IsInexact reports whether the code would get a value that does not read back as it prints.
func (a *Answer) IsInexact(cat *catalog.Catalog) bool {
	return a.limit() > 0 && slices.ContainsFunc(a.Columns, func(c plan.Column) bool { return cat.PrintsInexactly(c.Type) })
}
