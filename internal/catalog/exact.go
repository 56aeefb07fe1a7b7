package catalog

import (
	"fmt"
	"strings"

	"github.com/jackc/pgx/v5/pgtype"

	"github.com/sluicedb/sluice/internal/sqltext"
)

const tsqueryOID, tsqueryArrayOID = 3615, 3645

// PrintsInexactly reports whether a type's output may not read back as the same value:
// that of xml leaves out a declaration, and that of tsquery some parentheses.
func (c *Catalog) PrintsInexactly(oid uint32) bool {
	return c.Holds(oid, pgtype.XMLOID, pgtype.XMLArrayOID, tsqueryOID, tsqueryArrayOID)
}

// Exactly returns SQL for a value whose output does read back as that of an expression, which it evaluates once.
func (c *Catalog) Exactly(expr string, oid uint32) string {
	if !c.PrintsInexactly(oid) {
		return expr
	}
	oid = c.BaseType(oid)
	t := c.TypeByOID(oid)
	if oid == tsqueryArrayOID {
		t = &Type{Kind: Array, Element: tsqueryOID}
	}
	var parts string
	switch {
	case oid == pgtype.XMLOID:
		return "(" + expr + ")::pg_catalog.text"
	case oid == tsqueryOID:
		return "sluice.spell_query(" + expr + ")"
	case t == nil:
		return "(" + expr + ")::pg_catalog.text[]"
	case t.Kind != Array && t.Kind != Composite:
		return expr
	case t.Kind == Array:
		parts = fmt.Sprintf("sluice.reshape(ARRAY(SELECT (%s)::pg_catalog.text FROM (SELECT pg_catalog.unnest(sluice_v)) AS sluice_items (sluice_item)), "+
			"pg_catalog.concat(sluice_v)::pg_catalog.text[])", c.Exactly("sluice_item", t.Element))
	default:
		fields := make([]string, len(t.Fields))
		for i := range fields {
			fields[i] = c.Exactly("(sluice_v)."+sqltext.Quote(t.FieldNames[i]), t.Fields[i])
		}
		parts = "sluice.spell(ROW(" + strings.Join(fields, ", ") + "))"
	}
	return fmt.Sprintf("(SELECT %s FROM (SELECT %s OFFSET 0) AS sluice_value (sluice_v) WHERE sluice_v IS DISTINCT FROM NULL)", parts, expr)
}
