package core

import (
	"slices"

	"github.com/sluicedb/sluice/internal/shardwire"
)

// anchorLimit replaces holdLimit for an anchor's gates, since their lapse restarts a transaction that can no longer be
// replayed. It outlasts any silence that leaves a link whole, and ends before those who wait for a held commit give up.
const anchorLimit = commitPatience - holdLimit

// anchor says how a transaction that has only locked tables will get the snapshot that it then keeps.
type anchor byte

const (
	noAnchor anchor = iota
	// byImport holds no commit back, and is right however long it takes.
	byImport
	// behindGate takes PostgreSQL's own. That allows no import under a savepoint, nor with the xid that ACCESS EXCLUSIVE brings.
	behindGate
)

// anchors reports whether b's Request is there only to take the snapshot that was postponed.
func (b *Branch) anchors() bool {
	return b.txn.anchor != noAnchor && !b.Request.Flags.Has(shardwire.Postponed)
}

func (b *Branch) importsLate() bool {
	return b.anchors() && b.txn.anchor == byImport && b.Request.View.Mode == shardwire.Exact
}

// noteLocking gives up the import if a Job may rule it out.
func (t *transaction) noteLocking(job *Job) {
	if t.anchor != byImport || job.AfterLocks {
		return
	}
	if job.Savepoint != 0 || slices.ContainsFunc(job.Statements, func(s shardwire.Statement) bool {
		return !s.Access.LocksTables() || s.Access.Mode == shardwire.AccessExclusive
	}) {
		t.anchor = behindGate
	}
}
