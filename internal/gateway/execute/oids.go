package execute

import (
	"encoding/binary"
	"slices"

	"github.com/jackc/pgx/v5/pgtype"

	"github.com/sluicedb/sluice/internal/catalog"
	"github.com/sluicedb/sluice/internal/gateway/plan"
	"github.com/sluicedb/sluice/internal/pgwire"
)

// oidFixer changes the type OIDs inside binary arrays and records to shard 0's.
// Parameters need no such change, since PostgreSQL ignores users' OIDs inside them.
type oidFixer struct {
	catalog *catalog.Catalog
	columns []plan.Column
	formats pgwire.Formats
	// known maps a shard and its OID for a type to shard 0's.
	known map[[2]uint32]uint32
	shard int
}

// embedsOIDs reports whether the binary form of a type can hold a user's type OID.
func embedsOIDs(cat *catalog.Catalog, oid uint32) bool {
	t := cat.TypeByOID(oid)
	if t == nil {
		return oid == pgtype.RecordOID || oid == pgtype.RecordArrayOID
	}
	switch t.Kind {
	case catalog.Array:
		return true
	case catalog.Composite:
		return slices.ContainsFunc(t.Fields, func(field uint32) bool { return field >= catalog.FirstUserOID })
	case catalog.Domain, catalog.Range, catalog.Multirange:
		return embedsOIDs(cat, t.Element)
	}
	return false
}

// fix changes the rows of a shard in place.
func (f *oidFixer) fix(messages []byte, shard int) {
	if f.shard = shard; shard == 0 {
		return
	}
	for m, rest := pgwire.Cut(messages); m != nil; m, rest = pgwire.Cut(rest) {
		if m.Type() != dataRow {
			continue
		}
		values := m.Body()[2:]
		for i, column := range f.columns {
			var value []byte
			if value, values, _ = pgwire.CutValue(values); f.formats.Binary(i) {
				f.value(value, column.Type)
			}
		}
	}
}

// value changes one value, whose type shard 0 knows as oid.
func (f *oidFixer) value(b []byte, oid uint32) {
	kind, element := catalog.Scalar, uint32(0)
	if t := f.catalog.TypeByOID(oid); t != nil {
		kind, element = t.Kind, t.Element
	}
	switch {
	case len(b) < 4:
	case kind == catalog.Array || oid == pgtype.RecordArrayOID:
		dimensions := int(binary.BigEndian.Uint32(b))
		f.values(b[12+8*dimensions:], f.translate(b[8:]))
	case kind == catalog.Composite || oid == pgtype.RecordOID:
		for b = b[4:]; len(b) > 0; {
			field := f.translate(b)
			var value []byte
			value, b, _ = pgwire.CutValue(b[4:])
			f.value(value, field)
		}
	case kind == catalog.Domain:
		f.value(b, element)
	case kind == catalog.Range:
		f.values(b[1:], element)
	case kind == catalog.Multirange:
		f.values(b[4:], element)
	}
}

func (f *oidFixer) values(b []byte, oid uint32) {
	for len(b) > 0 {
		var value []byte
		value, b, _ = pgwire.CutValue(b)
		f.value(value, oid)
	}
}

// translate changes the OID that starts b, and returns the new one.
func (f *oidFixer) translate(b []byte) uint32 {
	local := binary.BigEndian.Uint32(b)
	if local < catalog.FirstUserOID {
		return local
	}
	key := [2]uint32{uint32(f.shard), local}
	oid, ok := f.known[key]
	if !ok {
		if f.known == nil {
			f.known = map[[2]uint32]uint32{}
		}
		oid = f.catalog.TypeFrom(f.shard, local)
		f.known[key] = oid
	}
	binary.BigEndian.PutUint32(b, oid)
	return oid
}
