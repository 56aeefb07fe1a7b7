package txn

import "sync"

// maxReused bounds the Runs that a transaction keeps from the collector, in order to give them back.
const maxReused = 32

var spareRuns = sync.Pool{New: func() any { return new(Run) }}

// reuse lists a transaction's Runs, which were half of all that a gateway allocated. Its
// branches point to their last calls, so none can serve another transaction before the commit.
type reuse struct {
	latest *Run
	count  int
}

func (u *reuse) take() *Run {
	r := spareRuns.Get().(*Run)
	if u.count++; u.count <= maxReused {
		r.earlier, u.latest = u.latest, r
	}
	return r
}

// takeBack undoes the last take, for a Run that was never sent.
func (u *reuse) takeBack(r *Run) {
	if u.latest == r {
		u.latest, u.count = r.earlier, u.count-1
		*r = Run{}
		spareRuns.Put(r)
	}
}

// giveBack follows a commit. A Run that is still being read may look at the commit, and so at any other.
func (u *reuse) giveBack() {
	latest, listed := u.latest, u.count <= maxReused
	*u = reuse{}
	for r := latest; r != nil; r = r.earlier {
		listed = listed && r.freed
	}
	for r := latest; r != nil && listed; r = latest {
		latest = r.earlier
		*r = Run{}
		spareRuns.Put(r)
	}
}

// Free is Close for a caller that keeps neither r nor any bytes that it gave.
func (r *Run) Free() error {
	err := r.Close()
	r.freed = true
	return err
}
