package calls

import (
	"fmt"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5/pgtype"

	"github.com/sluicedb/sluice/internal/gateway/plan"
	"github.com/sluicedb/sluice/internal/sqltext/tree"
)

// bareTypes are common ones that take no modifier and no collation.
var bareTypes = []uint32{
	pgtype.BoolOID, pgtype.Int2OID, pgtype.Int4OID, pgtype.Int8OID, pgtype.Float4OID, pgtype.Float8OID,
	pgtype.UUIDOID, pgtype.DateOID, pgtype.ByteaOID, pgtype.JSONOID, pgtype.JSONBOID,
}

// NeedsDeclarations reports whether the code may get a column with a length, precision or collation. A record's fields keep those.
func (a *Answer) NeedsDeclarations() bool {
	return a.Wants() && a.Command != "CALL" && slices.ContainsFunc(a.Columns, func(c plan.Column) bool { return !slices.Contains(bareTypes, c.Type) })
}

// DeclarationsSQL returns a query for what sluice.declaration says of each of a statement's columns.
// A description would not do: it has no collations, and from a backend that waits in a call no modifiers.
func DeclarationsSQL(sql string, columns int) (string, error) {
	var items, names []string
	for i := range columns {
		names = append(names, fmt.Sprintf("c%d", i))
		items = append(items, fmt.Sprintf(
			"sluice.declaration(ROW(c%d), pg_catalog.pg_typeof(c%[1]d), pg_catalog.pg_collation_for(CASE WHEN false THEN pg_catalog.concat(c%[1]d) END))", i))
	}
	probe, err := tree.Probe(sql)
	return fmt.Sprintf("WITH sluice_probe (%s) AS MATERIALIZED (%s) SELECT %s FROM (SELECT) AS one LEFT JOIN sluice_probe ON true",
		strings.Join(names, ", "), probe, strings.Join(items, ", ")), err
}
