package ddl

import (
	"regexp"
	"slices"

	"github.com/sluicedb/sluice/internal/catalog"
	"github.com/sluicedb/sluice/internal/pgwire"
	"github.com/sluicedb/sluice/internal/sqlerr"
)

var skippedTable = regexp.MustCompile(`^(?:skipping "(.*)" --- only .*|permission denied to (?:vacuum|analyze) "(.*)", skipping it)$`)

// withoutSkipped drops the warnings of a VACUUM or ANALYZE of everything for the tables that are not users'.
// No client owns the database, so each would be warned of all catalogs. Autovacuum looks after those.
func (c *change) withoutSkipped(messages []byte) (kept []byte) {
	if v := c.Tree.GetVacuumStmt(); v == nil || v.Rels != nil {
		return messages
	}
	for m, rest := pgwire.Cut(messages); m != nil; m, rest = pgwire.Cut(rest) {
		if m.Type() != 'N' || !c.skipsCatalog(sqlerr.Decode(m.Body()).Message) {
			kept = append(kept, m...)
		}
	}
	return kept
}

func (c *change) skipsCatalog(warning string) bool {
	name := skippedTable.FindStringSubmatch(warning)
	return name != nil && !slices.ContainsFunc(c.before.Relations(), func(r *catalog.Relation) bool { return r.Name == name[1]+name[2] })
}
