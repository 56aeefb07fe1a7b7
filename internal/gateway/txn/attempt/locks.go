package attempt

import (
	"slices"

	"github.com/sluicedb/sluice/internal/shardwire"
	"github.com/sluicedb/sluice/internal/sqlerr"
	"github.com/sluicedb/sluice/internal/txid"
)

// A session's advisory locks are kept by a second transaction, on lockShard. This file ties the session's own transactions to it.
const lockShard = 0

// ErrOwnLock ends a session's wait for an advisory lock that it holds at the other level.
var ErrOwnLock = sqlerr.Unsupported("Use one level for each key, or release the lock first.",
	"a session cannot hold one advisory lock at both the session's level and the transaction's")

// Guard makes every later commit that writes depend on the transaction with this key, which keeps the session's locks.
func (a *Attempt) Guard(keeper txid.Key) { a.guard = keeper }

// Unguard follows the release of the session's last lock. If the locks had been lost, the work under them cannot commit.
func (a *Attempt) Unguard(lost bool) {
	if a.guard = (txid.Key{}); lost && a.wrote && a.lost == nil {
		a.lost = Restart("the session's advisory locks were lost")
	}
}

func (a *Attempt) guarded() bool { return a.guard != txid.Key{} }

// guardCommit makes the locks' shard the home. Only there can the decision and the end of the locks be put in one order.
func (a *Attempt) guardCommit(members []*Stream) ([]*Stream, error) {
	if !a.guarded() || !slices.ContainsFunc(members, func(s *Stream) bool { return s.durable }) {
		return members, nil
	}
	home, err := a.ensureBranch(lockShard, false)
	if err == nil && !slices.Contains(members, home) {
		members = append(members, home)
	}
	a.commit.home, a.commit.homeIsFixed, a.commit.guard = home, true, a.guard
	return members, err
}

// ProbedThroughLocks takes a probe that the session's locks block. They stay until this attempt has moved on.
func (a *Attempt) ProbedThroughLocks(p shardwire.Probe) {
	if p.Origin == a.id && !p.Passed {
		a.endWaits(ErrOwnLock)
	} else {
		a.passProbe(p)
	}
}

// SendProbe has the locks' shard pass a probe to the branch that it names by Via.
func (a *Attempt) SendProbe(p shardwire.Probe) {
	if s := a.branchOn(lockShard); s != nil && !s.ended {
		s.port.Send(p)
	}
}
