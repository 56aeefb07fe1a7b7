package session

import (
	"fmt"
	"slices"

	"github.com/sluicedb/sluice/internal/gateway/advisory"
	"github.com/sluicedb/sluice/internal/gateway/execute"
	"github.com/sluicedb/sluice/internal/gateway/plan"
	"github.com/sluicedb/sluice/internal/gateway/txn"
	"github.com/sluicedb/sluice/internal/pgwire"
	"github.com/sluicedb/sluice/internal/shardwire"
)

// A session's advisory locks and its transaction are on two backends, which PostgreSQL takes for strangers. So a
// transaction-level lock on a key that the session holds is taken beside the session's, and lent to the transaction.

// lendLock answers a statement that asks for such a lock, and reports whether it was one.
func (s *session) lendLock(p *portal, a *plan.AdvisoryLock, limit int, simple bool) (bool, error) {
	if a == nil || !s.locks.Holds(func(string) bool { return true }) {
		return false, nil
	}
	st := p.statement
	if err := s.runQueue(); err != nil {
		return false, err
	}
	s.startStatement(st.text, s.executed)
	if !st.described {
		if err := s.describeFirst(st); err != nil {
			return false, st.locate(err)
		}
	}
	lock, err := s.lockOf(p, a)
	if err != nil || !s.locks.Holds(func(key string) bool { return key == lock.Key }) {
		return false, withoutPosition(err)
	}
	p.started, lock.Lent = true, true
	s.join(s.level())
	if err := s.admit(st); err != nil {
		return true, err
	}
	if s.usesID(st) {
		s.txn.Record()
	}
	got := slices.Contains(s.tx.lent, lock)
	if !got {
		if got, err = s.lock(lock, !a.Try); err != nil {
			return true, err
		}
		if got {
			s.tx.lent = append(slices.Clip(s.tx.lent), lock)
		}
	}
	return true, s.giveRows(p, [][]any{{got}}, "SELECT 1", limit, simple)
}

// returnLocks releases all but the first n locks that the transaction was lent.
func (s *session) returnLocks(n int) {
	for len(s.tx.lent) > n {
		last := len(s.tx.lent) - 1
		s.locks.Unlock(s.env.Context, s.tx.lent[last], false)
		s.tx.lent = s.tx.lent[:last]
	}
}

// checkOwnLock follows a try that has failed. PostgreSQL would have granted a lock that only the session's transaction holds.
func (s *session) checkOwnLock(env *execute.Env, lock advisory.Lock) error {
	if !s.started() || !s.txn.Reached(0) {
		return nil
	}
	s.join(s.level())
	messages, err := env.Ask(0, shardwire.Statement{
		SQL:     fmt.Sprintf("SELECT sluice.holds_alone(ARRAY[%s]::pg_catalog.int8[], %t)", lock.Key, lock.Shared),
		Options: shardwire.Once, Effect: shardwire.RunsCode, Access: shardwire.Access{Proof: shardwire.Proved, Care: shardwire.Traceless, Code: shardwire.NoCode},
	})
	if err != nil {
		return err
	}
	rows, err := pgwire.Rows(messages)
	if err == nil && string(rows[0][0]) == "t" {
		return txn.ErrOwnLock
	}
	return err
}
