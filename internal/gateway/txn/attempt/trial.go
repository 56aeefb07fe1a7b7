package attempt

import (
	"errors"
	"slices"

	"github.com/sluicedb/sluice/internal/gateway/txn/debt"
	"github.com/sluicedb/sluice/internal/shardwire"
	"github.com/sluicedb/sluice/internal/sqlerr"
)

// An addition to a declared column is tried in a wave of its own, and then owed. See package debt, and payment.go.

const (
	// maxTriedBatch is the longest batch whose additions are tried, since each takes a round trip.
	maxTriedBatch = 16
	// maxDefaults is how many runs in a row may fail with their debts before the next locks its rows at once. That holds
	// a hot row for long, and one locker fails all who owe, so the first rerun tries again.
	maxDefaults = 2
)

// cutAtTrial ends a wave before the first addition that may be tried, or after it if it begins the wave.
func (a *Attempt) cutAtTrial(r *Run) {
	w := &r.wave
	for i := w.from; i < w.to; i++ {
		if a.mayTry(r, i) {
			w.trial, w.to = i == w.from, max(i, w.from+1)
		}
	}
}

func (a *Attempt) mayTry(r *Run, i int) bool {
	s := &r.Statements[i]
	if !s.Adds() || !r.standsAlone(i) || !a.mayOwe(r) || !a.debts.MayTry(s.Shard, &s.Statement) {
		return false
	}
	// PostgreSQL would fail the payment on a branch that has imported its snapshot.
	if branch := a.branchOn(s.Shard); branch != nil && branch.kind == imported {
		return false
	}
	// One that has read the row may have chosen the amount by it, and must conflict with other additions.
	return !slices.ContainsFunc(a.view.seen, func(seen sighting) bool { return seen.shard == s.Shard && seen.access.MayRead(&s.Access) })
}

// mayOwe reports whether the attempt can put off any addition of a Run, and would gain by it.
func (a *Attempt) mayOwe(r *Run) bool {
	commitsNow := a.single || r.Commit && !a.debts.Owes()
	plainBatch := r.Alone && !r.Followed && len(r.Statements) <= maxTriedBatch
	plainAttempt := a.level != Bare && len(a.savepoints.open) == 0 && !a.flags.Has(shardwire.ChangesSchema) && !a.options.ReadOnly
	// Another's check of what it has read would find nothing pending on an owed row.
	return !commitsNow && plainBatch && plainAttempt && !a.options.Serializable && !a.history.queued && a.history.defaults < maxDefaults
}

func (a *Attempt) terms(schema uint64) debt.Terms {
	return debt.Terms{Schema: schema, Role: a.options.Role, Settings: a.options.Settings}
}

// book enters a call that is about to be sent.
func (a *Attempt) book(c *Call) {
	r := &c.request
	if c.Run.wave.trial {
		r.Statements = a.debts.Trial(c.shard, &r.Statements[0])
		c.trial, c.Prefix = true, len(r.Statements)-1
	} else {
		for i := range r.Statements {
			a.debts.Ran(c.shard, &r.Statements[i])
		}
	}
	if c.trial || a.debts.OwesOn(c.shard) {
		r.Flags |= shardwire.Native
	}
}

// judgeTrial follows a trial's answer, and returns its error.
func (a *Attempt) judgeTrial(c *Call, done *shardwire.Done) error {
	switch r := &c.request; {
	case done.Completed < c.Prefix && refusedByRow(c.Err):
		return additionDiffers()
	case c.Err == nil:
		a.debts.Owe(c.shard, r.Statements, debt.Terms{Schema: r.Schema, Role: r.Role, Settings: r.Settings}, done)
	}
	return c.Err
}

func additionDiffers() error { return conflict("an addition no longer gives the result that it gave") }

// refusedByRow reports whether err is PostgreSQL's own, and did not just end a wait.
func refusedByRow(err error) bool {
	const lockNotAvailable = "55P03"
	e, failed := errors.AsType[*ShardError](err)
	return failed && e.Err.Code != sqlerr.CodeCanceled && e.Err.Code != lockNotAvailable
}

// mustForgoTrial reports whether a trial has found no row, or needs a move that a branch which imports might not.
func (a *Attempt) mustForgoTrial(c *Call) bool {
	branch := a.branchOn(c.shard)
	mayImport := !a.debts.OwesOn(c.shard) && (branch == nil || branch.kind == unbegun)
	return c.trial && c.state == behind && (c.missed || mayImport)
}

// forgoTrial sends a trial's statement as any other.
func (a *Attempt) forgoTrial(c *Call) error {
	if c.Prefix > 0 {
		return additionDiffers()
	}
	c.Run.wave.trial, c.trial, c.missed, c.state = false, false, false, planned
	c.request = shardwire.Request{Statements: c.oneStatement[:]}
	a.goTo(confirming)
	return a.route(c)
}
