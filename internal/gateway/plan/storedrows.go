package plan

import (
	"fmt"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5/pgtype"

	"github.com/sluicedb/sluice/internal/catalog"
	"github.com/sluicedb/sluice/internal/gateway/plan/scope"
	"github.com/sluicedb/sluice/internal/sqltext"
	"github.com/sluicedb/sluice/internal/sqltext/tree"
)

// StoredRows returns a query that reads a table's rows as gathered rows are read, for a statement with so many parameters already.
// It also returns the types of its own: an array of text for each column, or one for none, and then some that must be NULL.
func StoredRows(cat *catalog.Catalog, columns []catalog.Column, params int) (sql string, types []uint32, err error) {
	types = slices.Repeat([]uint32{pgtype.TextArrayOID}, max(1, len(columns)))
	b := &builder{analysis: &analysis{source: source{catalog: cat, params: params + len(types)}, bound: new(scope.Statement)}}
	var items, arrays []string
	for i := range types {
		arrays = append(arrays, fmt.Sprintf("pg_catalog.unnest($%d::pg_catalog.text[])", params+1+i))
	}
	for i, c := range columns {
		item, err := b.storedValue(inputColumn(i), c)
		if err != nil {
			return "", nil, err
		}
		items = append(items, item+" AS "+sqltext.Quote(c.Name))
	}
	for _, sample := range b.extra {
		types = append(types, sample.Type)
	}
	return fmt.Sprintf("SELECT %s FROM ROWS FROM (%s) AS sluice_rows (%s)",
		strings.Join(items, ", "), strings.Join(arrays, ", "), strings.Join(inputColumns(len(arrays)), ", ")), types, nil
}

// storedValue reads a column's value from a text. Code can make such rows up, so nothing may spare them a domain's check.
// Where that check would show, the value has the domain's base type.
func (b *builder) storedValue(text string, c catalog.Column) (string, error) {
	value, err := b.readText(tree.Ref(text), b.catalog.BaseType(c.Type))
	if c.Type != c.Base.OID && !b.recheckShows(c.Type) {
		value, err = b.fromText(tree.Ref(text), c.Type, b.catalog.TypeByOID(c.Type))
	}
	if err != nil {
		return "", err
	}
	sql, err := tree.Print(tree.Node(tree.Select("SELECT $1", value)))
	sql = "(" + strings.TrimPrefix(sql, "SELECT ") + ")"
	if c.Type < catalog.FirstUserOID && strings.Contains(c.TypeName, "(") {
		sql += "::" + c.TypeName
	}
	if c.Collation != "" {
		sql += " COLLATE " + c.Collation
	}
	return sql, err
}
