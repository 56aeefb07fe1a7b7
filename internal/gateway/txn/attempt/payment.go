package attempt

import (
	"cmp"
	"slices"

	"github.com/sluicedb/sluice/internal/gateway/txn/debt"
	"github.com/sluicedb/sluice/internal/shardwire"
	"github.com/sluicedb/sluice/internal/timestamp"
)

// Debts are paid with the commit or, one shard after another, before anything that could tell of them.

// Owes reports whether any addition has been answered, and has yet to take its lock.
func (a *Attempt) Owes() bool { return a.debts.Owes() && a.failure == nil }

// MustPay reports whether PayAhead has to come before Commit.
func (a *Attempt) MustPay() bool {
	return a.Owes() && (a.debts.MayDeadlock() || a.debts.Terms() != a.terms(a.debts.Terms().Schema))
}

// Pay applies all that is owed. Result tells how it went.
func (a *Attempt) Pay() { a.operate(paying) }

// PayAhead applies what cannot go with the commit. Result tells how it went.
func (a *Attempt) PayAhead() { a.operate(payingAhead) }

func (a *Attempt) payWhile(due bool) error {
	if due {
		return a.payNext()
	}
	a.goTo(free)
	return nil
}

// payNext makes one payment, after which the stage begins again.
func (a *Attempt) payNext() error {
	a.goTo(a.stage)
	s, err := a.ensureBranch(a.debts.Due()[0].Shard, false)
	switch err = cmp.Or(a.lost, err); {
	case err != nil:
		return err
	case s.busy():
		a.await(s.call)
		return nil
	}
	a.paidEarly = a.paidEarly || a.stage != payingAhead
	sure := a.sureBeside(s)
	c := a.payment(s, a.debts.Next())
	c.request.View.Sure = sure
	if a.level == RepeatableRead {
		c.request.View.At = a.view.at
	}
	a.await(c)
	a.send(c)
	return nil
}

func (a *Attempt) payment(s *Stream, p debt.Payment) *Call {
	terms := a.debts.Terms()
	s.beganExempt = s.beganExempt || s.kind == unbegun
	return &Call{stream: s, shard: s.Shard, changes: true, pays: &terms, request: shardwire.Request{
		Statements: p.Statements, Schema: terms.Schema, Times: a.times, Flags: shardwire.Joint, View: shardwire.View{Mode: shardwire.Late, Tried: p.Tried},
	}}
}

// mustPayBefore reports whether a Run's next wave has to wait for the debts.
func (a *Attempt) mustPayBefore(r *Run) bool {
	if !a.debts.Owes() {
		return false
	}
	trial := r.wave.trial
	takesSnapshot := a.view.postponed() && a.pinsInParallel(r)
	return len(a.savepoints.open) > 0 || r.More || takesSnapshot || a.flags.Has(shardwire.ChangesSchema) ||
		trial && a.debts.Terms() != a.terms(r.Schema) ||
		slices.ContainsFunc(r.statements(), func(s Statement) bool { return a.debts.Tells(s.Shard, &s.Statement, trial) })
}

// mayOutdateDebts reports whether a wave's results must wait for outdatesDebts.
func (a *Attempt) mayOutdateDebts(w *wave) bool {
	return a.debts.Owes() && slices.ContainsFunc(w.calls, func(c *Call) bool { return c.sees })
}

// outdatesDebts reports whether a wave has seen, or is about to see, a state in which an owed row may be gone.
// A row that it has not found must also stay missing until the debts have their locks.
func (a *Attempt) outdatesDebts(w *wave) bool {
	return a.debts.Owes() && !w.checkedDebts && slices.ContainsFunc(w.calls, func(c *Call) bool {
		return c.recent || c.missed || c.state == behind && a.debts.Sure().Less(c.at)
	})
}

// vouchForDebts takes the owed rows' locks. After an error no branch may be able to, and the ledger has to do.
func (a *Attempt) vouchForDebts(w *wave) error {
	if !slices.ContainsFunc(w.calls, func(c *Call) bool { return c.Err != nil }) {
		return a.payNext()
	}
	a.goTo(running)
	w.checkedDebts = true
	for _, p := range a.debts.Due() {
		var rows []shardwire.Access
		for i := range p.Statements {
			rows = append(rows, p.Statements[i].Access)
		}
		if err := a.check(p.Shard, rows, p.Tried, a.env.Clock()); err != nil {
			return err
		}
	}
	return nil
}

// assignDebts gives each branch the payment that goes with its part of the commit.
func (a *Attempt) assignDebts() error {
	for a.debts.Owes() {
		p := a.debts.Next()
		s, err := a.ensureBranch(p.Shard, false)
		if err != nil {
			return err
		}
		s.payment, s.heat = a.payment(s, p), max(s.heat, p.Heat)
		s.adds, s.joins, s.durable = true, true, true
	}
	return nil
}

// judgeDebts follows any answer, and returns its call's error.
func (a *Attempt) judgeDebts(c *Call, done *shardwire.Done) error {
	switch {
	case c.pays != nil:
		return a.judgePayment(c, done)
	case a.level == ReadCommitted && a.debts.Owes():
		c.missed, c.at = done.Missed, done.At
	}
	if c.trial {
		return a.judgeTrial(c, done)
	}
	return c.Err
}

// judgePayment dooms an attempt whose payment has failed. Its client has had the result, so no savepoint undoes that.
func (a *Attempt) judgePayment(c *Call, done *shardwire.Done) error {
	err := c.Err
	switch {
	case done.Failure == shardwire.StaleSchema:
		err = RestartOutdated()
	case done.Missed || done.Completed < len(c.request.Statements) && refusedByRow(err):
		err = additionDiffers()
	case err == nil && !c.Commits():
		a.learnPayment(c, done)
	}
	if err != nil && !c.Commits() {
		a.lost = cmp.Or(a.lost, Unrestored(err))
	}
	if done.Failure == shardwire.Conflict && done.Recent {
		a.history.defaults++
	}
	return err
}

// learnPayment applies the lock rule to a payment after which the transaction goes on.
func (a *Attempt) learnPayment(c *Call, done *shardwire.Done) {
	v := &a.view
	if v.floor = timestamp.Max(v.floor, done.Floor); !done.Recent {
		return
	}
	// The rows may have been gone for a while since their trials, so no snapshot may lie between those and the floor.
	if a.run != nil {
		a.run.wave.repaid = true
	}
	switch {
	case a.level != RepeatableRead || v.at.IsZero():
	case len(v.seen) == 0:
		v.at = timestamp.Max(v.at, done.Floor)
	default:
		v.note(c, true)
	}
}

// noteDefault follows an attempt that has failed. One that had to pay early has gained nothing by its debts, and may have failed for them.
func (a *Attempt) noteDefault() {
	if a.paidEarly {
		a.history.defaults = maxDefaults
	}
}
