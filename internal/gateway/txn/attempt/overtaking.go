package attempt

import (
	"errors"

	"github.com/sluicedb/sluice/internal/shardwire"
	"github.com/sluicedb/sluice/internal/sqlerr"
)

// A wave's exempt statements do not wait for the locks that earlier ones take on other shards. One that succeeds keeps its rows,
// and so stays right while its branch lives, which vouch makes sure of. One that fails keeps nothing, and the lock's holder
// may go on to remove the reason for its error.

// overtaken returns a conflict if c's answer shows that an error may have come too early. Of the call
// that failed and the one that locked, it goes to the later, since the error is shown only after both.
func (a *Attempt) overtaken(c *Call, done *shardwire.Done) error {
	if c.Run == nil || c.Commits() || IsRestart(c.Err) {
		return nil
	}
	c.metHolder = done.MetHolder || c.request.View.Floor.Less(done.Floor)
	if !c.metHolder && c.Err == nil {
		return nil
	}
	for _, other := range c.Run.wave.calls {
		if other != c && other.Finished() && (c.failedAheadOf(other) || other.failedAheadOf(c)) {
			return conflict("a statement failed before the lock ahead of it was granted")
		}
	}
	return nil
}

func (c *Call) failedAheadOf(locker *Call) bool {
	e, failed := errors.AsType[*ShardError](c.Err)
	return failed && e.Err.Code != sqlerr.CodeCanceled && locker.metHolder && locker.First < c.Run.Step(c.Last)
}

// untilLoneLock returns the first statement after from, and before to, that only takes a lock, or else to.
// Before the snapshot no shard tells of that lock's holders, so what follows it has to wait.
func (r *Run) untilLoneLock(from, to int) int {
	for i := from + 1; i < to; i++ {
		if s := &r.Statements[i]; s.onlyLocks() && !s.Joined {
			return i
		}
	}
	return to
}
