package ddl

import (
	"cmp"
	"slices"
	"strconv"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/sluicedb/sluice/internal/catalog"
	"github.com/sluicedb/sluice/internal/sqltext/tree"
)

// maxIdentifier is the length in bytes to which PostgreSQL cuts names.
const maxIdentifier = 63

// nameIndex returns the index's name, and whether shard 0 has that name already. If the statement gives
// none, it makes up the one that PostgreSQL would, since a later migration may drop the index by it.
func (c *change) nameIndex(table *catalog.Relation, s *pg.IndexStmt) (name string, taken bool, err error) {
	columns := strings.Join(indexColumns(s), "_")
	for label, n := "idx", 1; ; label, n = "idx"+strconv.Itoa(n), n+1 {
		name = cmp.Or(s.Idxname, joinNames(table.Name, columns, label))
		found, err := c.ask(sql("SELECT pg_catalog.to_regclass($1)", catalog.Name{Schema: table.Schema, Name: name}.String()))
		if taken = found.value() != ""; err != nil || !taken || s.Idxname != "" {
			return name, taken, err
		}
	}
}

// indexColumns names an index's columns. An expression is named as in a select list, and a repeated name gets a number.
func indexColumns(s *pg.IndexStmt) (names []string) {
	for _, n := range slices.Concat(s.IndexParams, s.IndexIncludingParams) {
		stem := tree.ColumnName(&pg.ResTarget{Name: n.GetIndexElem().Name, Val: n.GetIndexElem().Expr})
		if stem == "?column?" {
			stem = "expr"
		}
		name := stem
		for i := 1; slices.Contains(names, name); i++ {
			name = stem + strconv.Itoa(i)
		}
		names = append(names, name)
	}
	return names
}

// joinNames shortens the longer of a and b until the whole fits.
func joinNames(a, b, label string) string {
	left, right := len(a), len(b)
	for left+right+len(label)+2 > maxIdentifier {
		if left > right {
			left--
		} else {
			right--
		}
	}
	return strings.ToValidUTF8(a[:left], "") + "_" + strings.ToValidUTF8(b[:right], "") + "_" + label
}
