package catalog

import (
	"regexp"

	"github.com/jackc/pgx/v5/pgtype"
)

var onlyDraws = regexp.MustCompile(`^(sluice\.|pg_catalog\.)?nextval\('([^']|'')*'::regclass\)$`)

// OnlyDraws reports whether c is an integer whose default is one sequence's next value, as it is.
func (c *Column) OnlyDraws() bool {
	return (c.Type == pgtype.Int2OID || c.Type == pgtype.Int4OID || c.Type == pgtype.Int8OID) && onlyDraws.MatchString(c.Default)
}
