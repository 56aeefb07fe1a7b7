package primary

import (
	"slices"

	"github.com/sluicedb/sluice/internal/shard/commit"
	"github.com/sluicedb/sluice/internal/shardwire"
)

// A row leaves a shard by a DELETE. A statement on PostgreSQL's own snapshot that meets the row after that
// has committed would pass over it, where one server follows it to its new key. So the statement restarts.
// Under an imported snapshot PostgreSQL raises the conflict itself.

// moves sums up the rows that a branch has taken away.
type moves struct {
	tables shardwire.Tables
	keys   shardwire.Keys
}

func (m *moves) add(s *shardwire.Statement) {
	m.tables |= s.Locks
	m.keys.Add(s.Keys)
}

// overtake marks the other branch if its running request may look for one of b's moved rows. It needs t.mu.
func (b *branch) overtake(other *branch) {
	other.overtaken = other.overtaken || other.snapshot.IsZero() && slices.ContainsFunc(other.request.Statements, func(s shardwire.Statement) bool {
		return s.Locks&b.moved.tables != 0 && s.Keys.Overlaps(b.moved.keys)
	})
}

// overtakeRunning is called before b's commit can be visible. It needs t.mu.
func (b *branch) overtakeRunning() {
	if b.moved.tables == 0 {
		return
	}
	for other := range b.t.branches {
		if other.executing != nil {
			b.overtake(other)
		}
	}
}

// watchMoves is called before b's statements start. It needs t.mu.
func (b *branch) watchMoves() {
	b.overtaken = false
	for _, e := range b.t.ledger.Pending() {
		if owner := b.t.committing[e]; e.State == commit.Landing && owner.moved.tables != 0 {
			owner.overtake(b)
		}
	}
}

// checkMoves fails a request whose output so far may lack a moved row. It needs t.mu.
func (b *branch) checkMoves() *failure {
	if b.overtaken {
		return fail(shardwire.Conflict, "a row to be locked may have been moved to another shard by a concurrent update")
	}
	return nil
}
