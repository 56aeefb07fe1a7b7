package session

import (
	"github.com/sluicedb/sluice/internal/gateway/plan"
	"github.com/sluicedb/sluice/internal/gateway/txn"
	"github.com/sluicedb/sluice/internal/shardwire"
	"github.com/sluicedb/sluice/internal/sqlerr"
)

// Shards learn the read-only mode with a block's first statement, and for good. Under a mode that came later, or that
// a savepoint may end, each statement that may write gets a read-only savepoint of its own. PostgreSQL judges either way.

// readOnlyForGood reports whether the transaction is read-only in a way that shards know, or would be told now.
func (s *session) readOnlyForGood() bool {
	if s.started() {
		return s.begun.ReadOnly
	}
	return s.tx.readOnly && (len(s.tx.savepoints) == 0 || s.tx.savepoints[0].readOnly)
}

// needsReadOnlyPoint reports whether a statement could write in spite of the mode.
func (s *session) needsReadOnlyPoint(p *plan.Plan) bool {
	return s.tx.readOnly && !s.inReadOnlyPoint && !s.readOnlyForGood() && modeMatters(p)
}

func modeMatters(p *plan.Plan) bool {
	switch st := p.Statement.(type) {
	case *plan.Query:
		return st.Effect != shardwire.Reads && !storesNothing(st) && !onlyChecksKeys(st)
	case *plan.Explain:
		return st.Analyze && modeMatters(st.Plan)
	case *plan.DDL:
		return st.Tree.GetLockStmt() == nil
	}
	return true
}

// storesNothing reports whether a query does no more than take advisory locks and change settings.
func storesNothing(q *plan.Query) bool {
	a := &q.Access
	return q.Command == "SELECT" && !q.WritesInWith && (!q.Modifies || a.Proof == shardwire.Shallow) && !q.Stores && !a.Draws() && a.Shares() && a.Locks == ""
}

// onlyChecksKeys reports whether all that a query stores is the notes and entries of earlier writes.
func onlyChecksKeys(q *plan.Query) bool {
	return q.Command == "SET CONSTRAINTS" && q.ChangesGlobalKeys && !q.Stores && !q.Access.Draws() && q.Access.Writes == ""
}

// checkReadOnly refuses writes where the shards would not.
func (s *session) checkReadOnly(p *plan.Plan) error {
	if d, ok := p.Statement.(*plan.DDL); ok && s.tx.readOnly && s.begun.Level == txn.Bare {
		switch {
		case d.Tree.GetIndexStmt() != nil:
			return errReadOnly("CREATE INDEX")
		case d.Tree.GetDropStmt() != nil:
			return errReadOnly("DROP INDEX")
		}
	}
	if s.needsReadOnlyPoint(p) {
		return txn.Restart("the schema has changed, and the statement may now write")
	}
	return nil
}

func errReadOnly(command string) error {
	return sqlerr.New("25006", "cannot execute %s in a read-only transaction", command)
}
