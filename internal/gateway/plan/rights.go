package plan

import (
	"cmp"
	"slices"

	"github.com/sluicedb/sluice/internal/catalog"
	"github.com/sluicedb/sluice/internal/gateway/plan/tree"
	"github.com/sluicedb/sluice/internal/gateway/sqltext"
	"github.com/sluicedb/sluice/internal/sqlerr"
)

// Most steps use the statement's own tables in the statement's own way, so PostgreSQL checks the same rights.
// A rewrite that does otherwise must guard both ways. It calls checkOriginal, so that it allows no more than
// the statement would. And it calls borrow, so that a caller who lacks what only the rewrite needs gets another plan.

// Right is a privilege on a whole relation, as GRANT names it. UPDATE is only for locking rows, so that of any column will do.
type Right struct{ Schema, Relation, Privilege string }

// borrow notes rights that a rewrite needs and the statement may not. It reports false if the rewrite must not be used.
func (b *builder) borrow(r *catalog.Relation, privileges ...string) bool {
	if b.caller.Restricted {
		return false
	}
	for _, privilege := range privileges {
		if right := (Right{r.Schema, r.Name, privilege}); !slices.Contains(b.rights, right) {
			b.rights = append(b.rights, right)
		}
	}
	return true
}

// checkOriginal has PostgreSQL check the rights of the client's own statement before any step runs.
func (b *builder) checkOriginal() error {
	const explain = "EXPLAIN (COSTS OFF) "
	if b.check != "" {
		return nil
	}
	if b.foreign {
		return sqlerr.Unsupported("Get the values of schema sluice with a SELECT of their own.", "the rights of this statement cannot be checked across shards")
	}
	statements, err := sqltext.Parse(cmp.Or(b.abridged.sql, b.sql))
	if err != nil {
		return err
	}
	copyOut := statements[0].Stmt.GetCopyStmt()
	if copyOut == nil {
		b.check = explain + b.sql
		return nil
	}
	sql, err := tree.Print(b.copiedQuery(copyOut))
	b.check = explain + sql
	return err
}
