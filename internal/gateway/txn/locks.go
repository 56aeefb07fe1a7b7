package txn

import (
	"github.com/sluicedb/sluice/internal/gateway/txn/attempt"
	"github.com/sluicedb/sluice/internal/shardwire"
	"github.com/sluicedb/sluice/internal/sqlerr"
	"github.com/sluicedb/sluice/internal/txid"
)

// These tie a session's transaction to the one that keeps its advisory locks. All are safe for concurrent use.

// ErrOwnLock ends a session's wait for an advisory lock that it holds at the other level.
var ErrOwnLock = attempt.ErrOwnLock

// Deadlock returns the error of a deadlock's victim.
func Deadlock() error { return attempt.Deadlock() }

// StepAside returns a restart whose replay begins once await has returned. An error of await's is the statement's.
func StepAside(await func() error) error {
	return &attempt.RestartError{Err: sqlerr.Restart("it had to wait for an advisory lock"), Cause: attempt.Aside, Await: await}
}

// Guard makes every later commit that writes depend on the transaction with this key.
func (t *Txn) Guard(keeper txid.Key) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.core.Guard(keeper)
}

// Unguard follows the release of the session's last lock. If the locks had been lost, the work under them cannot commit.
func (t *Txn) Unguard(lost bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.core.Unguard(lost)
}

// OnProbe has f called with each deadlock probe that one of the branches blocks. It runs under the Txn's lock.
func (t *Txn) OnProbe(f func(shardwire.Probe)) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.onProbe = f
}

// ProbedThroughLocks takes a probe that the session's advisory locks block.
func (t *Txn) ProbedThroughLocks(p shardwire.Probe) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.core.ProbedThroughLocks(p)
}

// SendProbe has shard 0 pass a probe to the branch that it names by Via.
func (t *Txn) SendProbe(p shardwire.Probe) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.core.SendProbe(p)
}

// Holding reports whether the transaction may hold anything on any shard, and its age.
func (t *Txn) Holding() (holds bool, age uint64) {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.core.HasStreams(), t.core.Age()
}
