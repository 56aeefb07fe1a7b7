package execute

import (
	"slices"

	"github.com/sluicedb/sluice/internal/gateway/plan"
	"github.com/sluicedb/sluice/internal/gateway/txn"
)

// sift spares a part of q the wait for a split's deletion, if it can be kept from the other half's rows. It reports whether it changed the text.
func (r *Run) sift(q *plan.Query, s *txn.Statement, t target) (rewritten bool) {
	switch {
	case !slices.Contains(r.env.Catalog.Halves, t.shard) || q == nil: // COPY FROM has no query
	case q.AvoidsDistributed(): // the shard's sets of tables are too coarse to tell
		s.Access.Sifted = true
	case s.Access.Blind:
	case !t.keys.All && !t.keys.Borders:
		s.Access.Sifted = t.keys.Hashes != nil && q.KeepsKeys()
	default:
		if sifted, ok := q.Sift(s.SQL); ok {
			s.SQL, s.Access.Sifted = sifted, true
			return true
		}
	}
	return false
}
