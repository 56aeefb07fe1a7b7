package txn

import (
	"cmp"
	"errors"
	"slices"

	"github.com/sluicedb/sluice/internal/shardwire"
)

// idle waits for the shards on behalf of the SQL statement that starts at step, unless one has failed it.
func (r *Run) idle(step int) error {
	if r.troubled.Load() {
		if progress, err := r.failure(step); progress || err != nil {
			return err
		}
	}
	if err := r.txn.wait(); err != nil {
		return r.interrupt(err)
	}
	return nil
}

// failure looks for a failed call that concerns step. An error in a later statement waits its
// turn, as it would on one server, but a restart undoes the earlier ones anyway.
func (r *Run) failure(step int) (progress bool, err error) {
	for _, c := range r.calls {
		if !c.over && c.failing() {
			_, _, err := c.pump(-1)
			return true, err
		}
		if !c.failsRun() || !IsRestart(c.err) && r.results[c.failedAt()].step > step {
			continue
		}
		if errors.Is(c.err, ErrStaleSchema) {
			return false, r.stale(r.results[c.failedAt()].step)
		}
		return false, c.err
	}
	return false, nil
}

func (c *call) failing() bool {
	c.stream.txn.mu.Lock()
	defer c.stream.txn.mu.Unlock()
	return c.finished && c.done.Failure != shardwire.None
}

// failsRun is false for a carried commit that failed after its statements: Txn.Commit reports that.
func (c *call) failsRun() bool {
	return c.err != nil && (c.request.Then != shardwire.Commit || c.at >= 0)
}

func (c *call) failedAt() int {
	if c.at < 0 {
		return c.last
	}
	return c.at
}

// stale returns ErrStaleSchema if the statements from step on can simply be sent again, and else a restart.
func (r *Run) stale(step int) error {
	t, restart := r.txn, Restart(ErrStaleSchema.Error())
	if step == 0 && r.batch.Statements[0].Joined ||
		slices.ContainsFunc(r.results[step:], func(res result) bool { return res.shown }) {
		return restart
	}
	for _, c := range r.calls {
		if c.request.Then == shardwire.Release {
			continue
		}
		if !c.over && !c.copyEnded && r.batch.Statements[c.last].Options&shardwire.CopiesIn != 0 {
			// If this shard has begun the COPY, it waits for input that will not come.
			c.stream.link.Send(shardwire.CopyData(nil))
			if c.copyEnded = true; !errors.Is(c.complete(), ErrStaleSchema) {
				return restart
			}
			continue
		}
		err := c.complete()
		if ran := !errors.Is(err, ErrStaleSchema); ran && (err != nil || c.last >= step || c.request.Flags&shardwire.Whole != 0) {
			return cmp.Or(err, restart)
		}
	}
	t.carried = nil // it ran nothing, so the next batch may carry the commit
	if r.opens && step == 0 && !slices.ContainsFunc(t.streams, func(s *stream) bool { return s.begun }) {
		t.unstart()
	}
	return ErrStaleSchema
}

// interrupt passes cause on, unless the batch carries the commit. Then only the shard can tell what happened.
func (r *Run) interrupt(cause error) error {
	c := r.txn.carried
	if c == nil || c.run != r || cause == nil {
		return cause
	}
	c.cancel()
	r.txn.awaitCarried(c)
	if c.failsRun() && c.done.Failure == shardwire.Failed {
		return cause
	}
	return nil
}

func (r *Run) failIf(err error) {
	if err != nil {
		r.fail(err)
	}
}

func (r *Run) fail(err error) {
	if !errors.Is(err, ErrStaleSchema) {
		err = r.txn.fail(err)
	}
	r.stop(err)
	r.err = err
}

// stop gives up on the Run's calls. Those on branches that live on are left to RollbackTo.
func (r *Run) stop(why error) {
	r.err = cmp.Or(r.err, why)
	r.discardAll()
	if r.unheard > 0 && !IsRestart(r.err) {
		r.txn.leaveGate()
	}
	for _, c := range r.calls {
		if c.stream != nil && !c.over && (r.txn.doomed || !c.stream.branch) {
			c.retire()
			c.stream.rollBack()
			if c == r.txn.floating {
				r.txn.floating = nil
			}
		}
	}
	r.deactivate()
}

func (r *Run) discardAll() {
	for i := range r.results {
		r.results[i].discard = true
		r.results[i].backlog.Truncate(0)
	}
}
