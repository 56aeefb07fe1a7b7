package txn

import (
	"cmp"
	"errors"

	"github.com/sluicedb/sluice/internal/shardwire"
)

// idle waits for the shards on behalf of the SQL statement that starts at step, unless one has failed it.
func (r *Run) idle(step int) error {
	if r.txn.troubled.Load() {
		if progress, err := r.failure(step); progress || err != nil {
			return err
		}
	}
	return r.txn.wait()
}

// failure looks for a failed call that concerns step. An error in a later statement waits its
// turn, as it would on one server, but a restart undoes the earlier ones anyway.
func (r *Run) failure(step int) (progress bool, err error) {
	for _, a := range r.answers {
		if _, _, failed := a.peek(); failed && !a.over {
			_, _, err := a.pump(-1)
			return true, err
		}
		if !a.failsRun() {
			continue
		}
		failedStep := r.core.Step(a.failedAt())
		switch {
		case !IsRestart(a.err) && failedStep > step:
		case errors.Is(a.err, ErrStaleSchema):
			return false, r.stale(failedStep)
		default:
			return false, a.err
		}
	}
	return false, nil
}

// stale returns ErrStaleSchema if the statements from step on can simply be sent again, and else a restart.
func (r *Run) stale(step int) error {
	restart := RestartOutdated()
	for i := step; i < len(r.results); i++ {
		if r.results[i].shown { // a copy of the result would read its inbox, which the links write
			return restart
		}
	}
	for _, a := range r.answers {
		if !a.call.Matters() {
			continue
		}
		copying := !a.over && !a.copyEnded && r.core.Statements[a.call.Last].Options&shardwire.CopiesIn != 0
		if copying {
			// If this shard has begun the COPY, it waits for input that will not come.
			a.call.Port().Send(shardwire.CopyData(nil))
			a.copyEnded = true
		}
		switch err := a.complete(); {
		case err == nil, errors.Is(err, ErrStaleSchema):
		case copying:
			return restart
		case a.over && !IsRestart(err) && r.core.Step(a.failedAt()) > step:
			return restart // that error must come after this statement's result, and has failed its branch
		default:
			return err
		}
	}
	t := r.txn
	t.mu.Lock()
	defer t.unlock()
	t.configure()
	if !t.core.TakeBack(&r.core, step) {
		return restart
	}
	return ErrStaleSchema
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
	if r.err == nil && !r.allRead() {
		r.txn.mu.Lock()
		r.txn.core.Drop(&r.core)
		r.txn.unlock()
	}
	r.err = cmp.Or(r.err, why)
	r.discardAll()
	for i := range r.results {
		r.results[i].own.shrink()
	}
	r.deactivate()
}

func (r *Run) discardAll() {
	for i := range r.results {
		r.results[i].discard = true
		r.results[i].backlog.Truncate(0)
	}
}
