package attempt

import (
	"cmp"
	"slices"

	"github.com/sluicedb/sluice/internal/shardwire"
	"github.com/sluicedb/sluice/internal/timestamp"
)

// maxMoves is how often one wave may move the snapshot. A row's turn makes one move enough, but a busy table keeps changing.
const maxMoves = 3

func (a *Attempt) startWave(r *Run) {
	a.goTo(clearing)
	a.run = r
	a.tick = timestamp.Timestamp{}
	a.view.retired = false
	r.wave = wave{from: r.wave.to, calls: r.oneIndex[:0]}
	r.wave.to = a.cutWave(r)
	a.cutAtTrial(r)
	r.wave.last = r.wave.to == len(r.Statements) && len(a.savepoints.open) == 0 && (r.Commit || a.single && !r.More && !r.Followed)
	a.advance()
}

// cutWave returns the end of the statements that can run at once.
func (a *Attempt) cutWave(r *Run) (to int) {
	switch from := r.wave.from; {
	case a.level == ReadCommitted:
		to = a.cutCommitted(r)
	case a.level != RepeatableRead:
		return len(r.Statements)
	case a.view.postponed() && r.stepsWhile(from, (*Statement).onlyLocks) > from:
		return r.stepsWhile(from, (*Statement).onlyLocks)
	case a.view.postponed() && r.stepsWhile(from, (*Statement).exempt) > from:
		return r.untilLoneLock(from, r.stepsWhile(from, (*Statement).exempt))
	default:
		to = r.untilLockMatters(from)
	}
	for to < len(r.Statements) && r.Statements[to].Joined {
		to++
	}
	return to
}

// untilLockMatters returns the first statement that may have to see the earlier holders of a lock on another
// shard. It must wait to hear who they were. Within one Request, the shard applies the lock rule itself.
func (r *Run) untilLockMatters(from int) int {
	const none, several = -1, -2
	locked, counted, tables := none, from, false
	for i := from; i < len(r.Statements); i++ {
		for ; counted < r.parts[i].step; counted++ {
			tables = tables || r.Statements[counted].MayLockTables()
			if s := &r.Statements[counted]; s.Changes() && locked == none {
				locked = s.Shard
			} else if s.Changes() && locked != s.Shard {
				locked = several
			}
		}
		// A row that is not found is vouched for with its wave, which is too early for an announcement.
		if s := &r.Statements[i]; (!s.exempt() || tables && s.Pins()) && locked != none && locked != s.Shard {
			return r.parts[i].step
		}
	}
	return len(r.Statements)
}

// stepsWhile returns the end of the SQL statements from i on whose parts all pass a test.
func (r *Run) stepsWhile(i int, test func(*Statement) bool) int {
	for ; i < len(r.Statements); i++ {
		if !test(&r.Statements[i]) {
			return r.parts[i].step
		}
	}
	return i
}

// clearWay waits for the earlier calls that are in the wave's way, and ends the holds of an earlier statement.
func (a *Attempt) clearWay() error {
	r := a.run
	if a.failure != nil {
		return ErrFailed
	}
	if r.wave.trial = r.wave.trial && a.mayTry(r, r.wave.from); a.mustPayBefore(r) {
		return a.payNext()
	}
	r.wave.last = r.wave.last && !r.wave.trial && !a.debts.Owes()
	if a.view.anchor == locking && !r.LocksTables {
		a.holdForAnchor()
		return nil
	}
	if a.view.anchor == locking && a.options.Settings != a.view.settings {
		return errSettingsBetweenLocks
	}
	a.goTo(planning)
	a.view.informed = a.view.informed && !r.beginsStatement()
	if a.level == ReadCommitted && r.beginsStatement() {
		a.view = a.view.emptied()
		a.releaseHolds(nil)
	}
	if len(a.streams) == 0 {
		return nil
	}
	for _, parts := range [][]Statement{r.statements(), r.Later} {
		for i := range parts {
			a.clearShard(&parts[i])
		}
	}
	if a.level == ReadCommitted {
		a.sendReleases(r.statements())
	}
	return nil
}

// beginsStatement is false for a later step of a statement, and for a description, which may come between two steps.
func (r *Run) beginsStatement() bool {
	parts := r.statements()
	return !parts[0].Joined && slices.ContainsFunc(parts, func(s Statement) bool { return !s.describes() })
}

// clearShard waits for the calls on a statement's shard that are in its way: the branch's, the oldest cursors
// beyond the session's share of backends, and those whose tables it may lock, since they run on other backends.
func (a *Attempt) clearShard(next *Statement) {
	room := shardwire.MaxSessionBackends - 2 // the wave may need the branch and a stream beside it
	for _, s := range slices.Backward(a.streams) {
		if s.Shard != next.Shard || !s.busy() {
			continue
		}
		if !s.branch {
			room--
		}
		if (s.branch || room < 0 || next.mayLockOut(s.call)) && !slices.Contains(a.awaited, s.call) {
			a.await(s.call)
		}
	}
}

// planWave gives each statement its call and each call its stream, and asks for the timestamps that they need.
func (a *Attempt) planWave() error {
	r, w := a.run, &a.run.wave
	a.goTo(stamping)
	if a.lost != nil {
		return a.lost
	}
	if err := a.chooseSight(r); err != nil {
		return err
	}
	for i := w.from; i < w.to; i++ {
		a.assign(r, i)
	}
	for _, c := range w.calls {
		if err := a.route(c); err != nil {
			return err
		}
	}
	switch {
	case len(w.gated) > 0:
		a.goTo(holding)
		a.sendSavepoints(w.gated)
	case a.needsTick(w) || a.wouldLockInVain(r):
		a.askTick()
	}
	return nil
}

// wouldLockInVain reports whether r is about to take the attempt's first locks while no commit could get its tick.
func (a *Attempt) wouldLockInVain(r *Run) bool {
	_, silent := a.env.Oracle()
	return silent && r.Changes() && !slices.ContainsFunc(a.streams, func(s *Stream) bool { return s.holds })
}

// pauses reports whether the wave may have more rows than its client takes at once.
func (r *Run) pauses() bool {
	return r.Pauses && slices.ContainsFunc(r.statements(), func(s Statement) bool { return !s.Access.Pointed() })
}

// assign adds statement i to its shard's call, or to a second one if it runs apart from the branch.
func (a *Attempt) assign(r *Run, i int) {
	s, w := &r.Statements[i], &r.wave
	apart := a.runsApart(r, s)
	var c *Call
	if at := slices.IndexFunc(w.calls, func(c *Call) bool { return c.shard == s.Shard && c.apart == apart }); at >= 0 {
		c = w.calls[at]
		r.parts[c.Last].next = i
	} else {
		c = &r.oneCall
		if i > 0 {
			c = new(Call)
		}
		c.Run, c.First = r, i
		c.shard, c.apart = s.Shard, apart
		c.request.Statements = c.oneStatement[:0]
		w.calls = append(w.calls, c)
	}
	c.Last = i
	c.changes = c.changes || s.Changes()
	c.sees = c.sees || !s.Blind()
	c.request.Statements = append(c.request.Statements, s.Statement)
	r.parts[i].call = c
}

// route gives a call its stream: the branch, or one that ends with the answer.
func (a *Attempt) route(c *Call) (err error) {
	r := c.Run
	s := a.branchOn(c.shard)
	// A description must not decide the kind of a branch that only holds turns.
	if c.apart || r.wave.trial || s != nil && s.kind == unbegun && !c.changes && !c.sees && !s.held && !slices.Contains(r.wave.gated, s) {
		s = nil
	}
	if s != nil {
		err = s.unfit()
	} else {
		s, err = a.openStream(c.shard, r.Flags.Has(shardwire.Bulk), c.changes && a.level != Bare && !r.wave.trial)
	}
	c.stream = s
	return err
}

// takeSnapshot follows the timestamps that a wave has asked for.
func (a *Attempt) takeSnapshot() error {
	r := a.run
	a.takeTick(r)
	a.goTo(confirming)
	if r.wave.sight == shared {
		return a.confirmLocks(a.view.at)
	}
	return nil
}

// sendWave fills in the Requests, and sends them or hands them to the commit.
func (a *Attempt) sendWave() {
	r, w := a.run, &a.run.wave
	a.goTo(running)
	flags := r.Flags&(shardwire.Bulk|shardwire.Large|shardwire.Urgent|shardwire.Joint) | a.waitFlags(r)
	if r.pauses() {
		flags |= shardwire.Pauses
	}
	if a.view.unseeing {
		flags |= shardwire.Unseeing
	}
	if len(w.calls) > 1 || r.More || r.Statements[w.from].Joined {
		flags |= shardwire.Joint
	}
	for _, c := range w.calls {
		req := &c.request
		req.Schema, req.Shards, req.Times, req.Flags = r.Schema, r.Shards, r.Times, flags|a.importFlag(c)
		req.View, req.Times.Batch = a.viewFor(c), uint64(a.trips)
		req.View.Since = a.since(c)
		if w.sight != shared && !w.last {
			// An idle shard's clock lags, and these statements would seem to have run before another shard's failover.
			last, _ := a.env.Oracle()
			req.Clock = timestamp.Timestamp{Tick: last}
		}
		if w.last || !c.stream.branch {
			req.Flags |= shardwire.Whole
		}
		if a.needsList(c) {
			req.Flags |= shardwire.ListsLocks
		}
		if a.renewable(c) {
			req.Flags |= shardwire.Renewable
		}
		if a.book(c); c.stream.branch {
			a.addSavepoints(c)
		} else {
			req.Then = shardwire.Release
		}
	}
	a.markBelated(r)
	a.noteSteps(r)
	a.passHolds(r)
	w.unheard = len(w.calls)
	if a.fuse(r) {
		return
	}
	w.withheld = a.needsVouching(w) || w.trial || a.mayOutdateDebts(w) || w.code != nil
	floats := w.withheld || len(a.awaited) > 0 || slices.ContainsFunc(w.calls, a.floats)
	for _, c := range w.calls {
		a.await(c)
		a.send(c)
	}
	if !w.withheld {
		r.released = w.to
	}
	if !floats && a.run == r {
		a.goTo(free)
	}
}

// waitFlags returns the flags that say how a wave's Requests wait.
func (a *Attempt) waitFlags(r *Run) (flags shardwire.Flags) {
	if !a.env.Replayable() {
		return 0
	}
	if r.opens && r.wave.from == 0 && !a.history.queued {
		flags = a.startingFlag()
		// Waiting on several shards at once, in no order, is how batches deadlock.
		if len(r.wave.calls) > 1 && a.history.tries == 0 && a.mayRetry() {
			flags |= shardwire.NoWait
		}
	}
	if a.retryTimeout() >= minPatience {
		flags |= shardwire.Fresh
	}
	return flags
}

func (a *Attempt) startingFlag() shardwire.Flags {
	if a.options.Role == "" {
		return 0
	}
	return shardwire.Starting
}

// judgeWave follows the last answer of a wave that could affect the snapshot.
func (a *Attempt) judgeWave() error {
	w := &a.run.wave
	if a.mustForgoTrial(w.calls[0]) {
		return a.forgoTrial(w.calls[0])
	}
	if a.outdatesDebts(w) {
		return a.vouchForDebts(w)
	}
	for _, c := range w.calls {
		if c.state == behind {
			return a.move(w)
		}
	}
	a.goTo(vouching)
	if w.withheld {
		return a.vouch(w)
	}
	return nil
}

func (a *Attempt) endWave() {
	if r := a.run; r.wave.withheld {
		r.released = r.wave.to
		a.env.Wake(false)
	}
	a.goTo(free)
}

// noteFailure follows the failure of a call in the running wave.
func (a *Attempt) noteFailure(c *Call) {
	switch r := c.Run; {
	case IsRestart(c.Err):
		a.stop(c.Err)
	case r.wave.withheld && c.First == r.wave.from && c.Last == c.First:
		r.released = r.wave.to // no result comes before that error, which must not wait for other shards
	}
}

// cancelUnsent fails the calls of a Run that no shard has.
func (a *Attempt) cancelUnsent(r *Run, cause error) {
	for _, c := range r.wave.calls {
		if c.state != planned && c.state != behind {
			continue
		}
		c.Err = cmp.Or(c.Err, cause)
		a.finish(c, &shardwire.Done{Failure: shardwire.Behind})
		if s := c.stream; s != nil && !s.branch {
			a.close(s)
		}
	}
}
