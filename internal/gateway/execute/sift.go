package execute

import (
	"slices"
	"strings"

	"github.com/sluicedb/sluice/internal/gateway/plan"
	"github.com/sluicedb/sluice/internal/gateway/relocate"
	"github.com/sluicedb/sluice/internal/gateway/txn"
	"github.com/sluicedb/sluice/internal/shardwire"
)

// sift spares a part of q the wait for a split's deletion, if it can be kept from the other half's rows. It reports whether it changed the text.
func (r *Run) sift(q *plan.Query, s *txn.Statement, t target) (rewritten bool) {
	if !r.mayHaveStrays(t.shard) || q == nil { // COPY FROM has no query
		return false
	}
	if w := r.keyWrites; w != nil && w.relocating && s.Changes() {
		if *r.env.strayedAt == r.env.Catalog.Shards {
			return false
		}
		w.movesAmongStrays = true
	}
	switch {
	case q.AvoidsStrays(t.shard):
		s.Access.Care |= shardwire.Sifted
	case !t.keys.All && !t.shared && !q.Merges && (t.keys.Hashes != nil || !q.Access.Keys.All):
		s.Access.Care |= shardwire.If(q.KeepsKeys(), shardwire.Sifted)
	default:
		first, last := r.env.Catalog.Ranges.Bounds(t.shard)
		if sifted, ok := q.Sift(s.SQL, first, last); ok {
			if strings.HasSuffix(s.SQL, relocate.Allow("")) { // printing drops comments
				sifted = relocate.Allow(sifted)
			}
			s.SQL = sifted
			s.Access.Care |= shardwire.Sifted
			return true
		}
	}
	return false
}

// mayHaveStrays also covers the transaction's snapshot, which keeps them after the split has ended.
func (r *Run) mayHaveStrays(shard int) bool {
	now, first := r.env.Catalog, r.env.First
	return slices.Contains(now.Halves, shard) || first != nil && (first.Shards != now.Shards || slices.Contains(first.Halves, shard))
}
