package calls

import (
	"encoding/json"
	"fmt"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5/pgtype"

	"github.com/sluicedb/sluice/internal/catalog"
	"github.com/sluicedb/sluice/internal/catalog/routine"
	"github.com/sluicedb/sluice/internal/gateway/plan"
	"github.com/sluicedb/sluice/internal/sqltext/tree"
)

// bareTypes are common ones that take no modifier and no collation.
var bareTypes = []uint32{
	pgtype.BoolOID, pgtype.Int2OID, pgtype.Int4OID, pgtype.Int8OID, pgtype.Float4OID, pgtype.Float8OID,
	pgtype.UUIDOID, pgtype.DateOID, pgtype.ByteaOID, pgtype.JSONOID, pgtype.JSONBOID,
}

// NeedsDeclarations reports whether the code may get a column with a domain, length, precision or collation. A record's fields keep those.
func (a *Answer) NeedsDeclarations(cat *catalog.Catalog) bool {
	return a.Wants() && slices.ContainsFunc(a.Columns, func(c plan.Column) bool {
		return !slices.Contains(bareTypes, c.Type) || slices.ContainsFunc(cat.Types(), func(t *catalog.Type) bool { return t.Kind == catalog.Domain && t.Element == c.Type })
	})
}

// declared gives a value of column i, which has its base type, the rest of what the column has.
func (a *Answer) declared(cat *catalog.Catalog, i int, value string) string {
	if domain, ok := a.domain(cat, i); ok { // an outer join's NULL must not be checked
		value = fmt.Sprintf("CASE WHEN pg_catalog.num_nulls(%s) OPERATOR(pg_catalog.=) 0 THEN %[1]s::%[2]s ELSE (SELECT NULL::%[2]s WHERE false) END", value, domain)
	}
	return value + a.modifiers(i)
}

func (a *Answer) modifiers(i int) string {
	if a.Declarations == nil {
		return ""
	}
	return string(a.Declarations[2*i])
}

// domain returns the one to cast column i to. That checks its values again, which PostgreSQL would not, but RETURN QUERY fails without it.
func (a *Answer) domain(cat *catalog.Catalog, i int) (name catalog.Name, ok bool) {
	if a.Declarations == nil || json.Unmarshal(a.Declarations[2*i+1], &name) != nil {
		return name, false
	}
	t := cat.Type(nil, name.Schema, name.Name)
	return name, t != nil && (a.Want == routine.WantReturned || cat.IsSettled(t.OID))
}

// DeclarationsSQL returns a query for what sluice.declaration and sluice.domain_name say of each of a statement's columns.
// A description would not do: it has no domains or collations, and from a backend that waits in a call no modifiers.
func DeclarationsSQL(sql string, columns int) (string, error) {
	var items, names []string
	for i := range columns {
		names = append(names, fmt.Sprintf("c%d", i))
		items = append(items, fmt.Sprintf(
			"sluice.declaration(ROW(c%d), pg_catalog.pg_typeof(c%[1]d), pg_catalog.pg_collation_for(CASE WHEN false THEN pg_catalog.concat(c%[1]d) END))", i),
			fmt.Sprintf("sluice.domain_name(pg_catalog.pg_typeof(c%d))", i))
	}
	probe, err := tree.Probe(sql)
	return fmt.Sprintf("WITH sluice_probe (%s) AS MATERIALIZED (%s) SELECT %s FROM (SELECT) AS one LEFT JOIN sluice_probe ON true",
		strings.Join(names, ", "), probe, strings.Join(items, ", ")), err
}
