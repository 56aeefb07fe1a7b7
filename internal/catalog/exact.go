package catalog

import (
	"fmt"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5/pgtype"

	"github.com/sluicedb/sluice/internal/sqltext"
)

// Values pass between shards as text, which their types' input functions read. See journal/exact-values.md.

const tsqueryOID, tsqueryArrayOID = 3615, 3645

// ExactTypes names the extensions' types whose output is known to lose nothing. Only an extension can make a base type.
var ExactTypes = []string{"citext", "cube", "geography", "geometry", "halfvec", "hstore", "lquery", "ltree", "ltxtquery", "query_int", "raster", "sparsevec", "vector"}

// passage says what it takes for a type's values to arrive as they were.
type passage byte

const (
	asPrinted passage = iota
	// readBack has the sender read its own output, and refuse a value that has changed.
	readBack
	// respelled has it write another text than the output.
	respelled
)

// builtinArrays stand in for the built-in arrays that need more than their output.
var builtinArrays = map[uint32]*Type{pgtype.XMLArrayOID: {Kind: Array, Element: pgtype.XMLOID}, tsqueryArrayOID: {Kind: Array, Element: tsqueryOID}}

// passageOf returns the most that any part of a type needs.
func (c *Catalog) passageOf(oid uint32) passage {
	t := c.TypeByOID(oid)
	switch {
	case oid == pgtype.XMLOID, oid == tsqueryOID, t == nil && builtinArrays[oid] != nil:
		return respelled
	case t == nil, t.Kind == Scalar && slices.Contains(ExactTypes, t.Name):
		return asPrinted
	case t.Kind == Scalar && slices.Contains([]string{"box2d", "box3d", "seg"}, t.Name):
		return respelled
	case t.Kind == Scalar:
		return readBack
	}
	most := c.passageOf(t.Element)
	for _, field := range t.Fields {
		most = max(most, c.passageOf(field))
	}
	return most
}

// PrintsInexactly reports whether a type's output may not read back as the same value.
func (c *Catalog) PrintsInexactly(oid uint32) bool { return c.passageOf(oid) != asPrinted }

// Exactly returns SQL for a value whose output does read back as that of an expression, which it evaluates once.
// The SQL fails with 0A000 for a value that has no such text. It is the same for every shard.
func (c *Catalog) Exactly(expr string, oid uint32) string {
	if !c.PrintsInexactly(oid) {
		return expr
	}
	oid = c.BaseType(oid)
	t := c.TypeByOID(oid)
	switch {
	case oid == pgtype.XMLOID: // its output leaves out a declaration
		return "(" + expr + ")::pg_catalog.text"
	case oid == tsqueryOID:
		return "sluice.spell_query(" + expr + ")"
	case t == nil:
		t = builtinArrays[oid]
	case t.Kind == Scalar && c.passageOf(oid) == readBack: // COALESCE drops a domain, whose checks must not run
		return "sluice.read_back(COALESCE(" + expr + ", NULL))"
	}
	return fmt.Sprintf("(SELECT %s FROM (SELECT %s OFFSET 0) AS sluice_value (sluice_v) WHERE sluice_v IS DISTINCT FROM NULL)", c.fromParts(t), expr)
}

// fromParts is Exactly for a value called sluice_v, which is not NULL.
func (c *Catalog) fromParts(t *Type) string {
	const items = " FROM (SELECT pg_catalog.unnest(sluice_v)) AS sluice_items (sluice_item)"
	switch t.Kind {
	case Scalar:
		if t.Name == "seg" {
			return fmt.Sprintf("sluice.read_back(COALESCE(sluice_v, NULL), sluice.spell_segment(pg_catalog.concat(sluice_v), "+
				"%[1]s.seg_lower(sluice_v::%[1]s.seg), %[1]s.seg_upper(sluice_v::%[1]s.seg)))", sqltext.Quote(t.Schema))
		}
		return spellBox(t)
	case Composite:
		fields := make([]string, len(t.Fields))
		for i := range fields {
			fields[i] = c.Exactly("(sluice_v)."+sqltext.Quote(t.FieldNames[i]), t.Fields[i])
		}
		return "sluice.spell(ROW(" + strings.Join(fields, ", ") + "))"
	case Range:
		return fmt.Sprintf("sluice.spell_range(sluice_v, sluice.spell(%s), sluice.spell(%s))",
			c.Exactly("pg_catalog.lower(sluice_v)", t.Element), c.Exactly("pg_catalog.upper(sluice_v)", t.Element))
	}
	item := c.Exactly("sluice_item", t.Element)
	switch {
	case t.Kind == Multirange:
		return "pg_catalog.concat('{', pg_catalog.array_to_string(ARRAY(SELECT " + item + items + "), ','), '}')"
	case c.passageOf(t.Element) == readBack: // it stays as it is, since such a type may have another delimiter than text
		return "CASE WHEN (SELECT pg_catalog.count(" + item + ")" + items + ") IS NOT NULL THEN sluice_v END"
	}
	return "sluice.reshape(ARRAY(SELECT (" + item + ")::pg_catalog.text" + items + "), pg_catalog.concat(sluice_v)::pg_catalog.text[])"
}

// spellBox is fromParts for PostGIS's boxes, which print 15 digits and read all.
func spellBox(t *Type) string {
	schema := sqltext.Quote(t.Schema)
	corner := func(end string, axes ...string) string {
		for i, axis := range axes {
			axes[i] = fmt.Sprintf("sluice.spell(%[1]s.st_%s%s(sluice_v::%[1]s.box3d))", schema, axis, end)
		}
		return "pg_catalog.concat_ws(' ', " + strings.Join(axes, ", ") + ")"
	}
	if t.Name == "box2d" {
		return "pg_catalog.concat('BOX(', " + corner("min", "x", "y") + ", ',', " + corner("max", "x", "y") + ", ')')"
	}
	// No text has room for its SRID.
	return "sluice.read_back(COALESCE(sluice_v, NULL), pg_catalog.concat('BOX3D(', " + corner("min", "x", "y", "z") + ", ',', " + corner("max", "x", "y", "z") + ", ')'))"
}

var floatTypes = []uint32{pgtype.Float4OID, pgtype.Float8OID, pgtype.Float4ArrayOID, pgtype.Float8ArrayOID,
	pgtype.PointOID, pgtype.LsegOID, pgtype.PathOID, pgtype.BoxOID, pgtype.PolygonOID, pgtype.LineOID, pgtype.CircleOID,
	pgtype.PointArrayOID, pgtype.LsegArrayOID, pgtype.PathArrayOID, pgtype.BoxArrayOID, pgtype.PolygonArrayOID, pgtype.LineArrayOID, pgtype.CircleArrayOID}

// HoldsFloats reports whether an extra_float_digits below 1 rounds a type's output.
func (c *Catalog) HoldsFloats(oid uint32) bool {
	t := c.TypeByOID(oid)
	if t == nil {
		return slices.Contains(floatTypes, oid)
	}
	return t.Kind == Scalar && t.Name == "cube" || c.HoldsFloats(t.Element) || slices.ContainsFunc(t.Fields, c.HoldsFloats)
}
