package simulation

import (
	"slices"

	"github.com/sluicedb/sluice/internal/shard/core"
)

// rowLock is what the WAL tells of a lock.
type rowLock struct {
	row   rowID
	xact  *xact
	owner *branch
}

// examine models package takeover, which sometimes cannot tell.
func (b *branch) examine() {
	view := b.Examination.View
	b.after(&b.process, b.about(b.shape.work), func() {
		tookOver := slices.ContainsFunc(b.db.rowLocks, func(own rowLock) bool {
			return own.owner == b && slices.ContainsFunc(b.db.rowLocks, func(other rowLock) bool {
				return other.row == own.row && other.xact.committed != 0 && !view.Shows(other.xact.xid)
			})
		})
		b.report(core.Event{Kind: core.Examined, Cleared: !tookOver && b.chance(0.9)})
	})
}
