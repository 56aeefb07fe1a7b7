package attempt

import (
	"cmp"
	"slices"

	"github.com/sluicedb/sluice/internal/shardwire"
	"github.com/sluicedb/sluice/internal/timestamp"
)

// maxSeen is how many statements a view lists. Past that it notes only their shards.
const maxSeen = 256

// view is the state of the cluster that the attempt sees or, at READ COMMITTED, its current statement.
type view struct {
	// at is the snapshot, and floor what the lock rule makes later statements see as well.
	at, floor timestamp.Timestamp
	// unlocked is the latest Done.Unlocked, and passing the one that the snapshot is being moved to.
	unlocked, passing timestamp.Timestamp
	// altering is from before the attempt's first change of the schema, and lookedUp from before all that the functions of its DDL have read.
	altering, lookedUp timestamp.Timestamp
	// late leaves the snapshot to the first statement that needs one.
	late bool
	// anchor follows a transaction that starts with LOCK TABLE, and settings are those that it locked with.
	anchor   anchor
	settings shardwire.Settings
	// stale says that the floor must first be raised to a fresh tick.
	stale bool
	// unshared says that the current statement has used a shard's own snapshot, which no later step can share.
	unshared bool
	// informed says that one of its steps has read tables. If that was unshared, it has seen all commits up to own.
	informed bool
	own      timestamp.Timestamp
	// inherited says that the snapshot is a calling statement's, and ungated that no branch holds commits back for it.
	// A branch then restarts the transaction if what it reads has changed since.
	inherited, ungated bool
	// dated says that a beat has begun and come back since the first query at REPEATABLE READ. The snapshot need be no later than that.
	dated bool
	// retired says that no later Request will need the snapshot.
	retired bool
	// read says that such a branch went on to a statement that is not exempt, and missed that one found no row.
	read, missed bool
	// unseeing is Run.Unseeing, and sawLater says that it was or would have been wrong.
	unseeing, sawLater bool

	// sightings has what must be unchanged for the snapshot to move.
	sightings
}

// sightings lists reads. Their keys point into hashes.
type sightings struct {
	seen   []sighting
	hashes []uint64
}

type sighting struct {
	shard  int
	access shardwire.Access
}

// sight says how a wave's statements come to see one state of the cluster.
type sight byte

const (
	// own needs no agreement: each statement sees its shard's latest state.
	own sight = iota
	// unneeded is REPEATABLE READ before the snapshot.
	unneeded
	// shared is the snapshot of the transaction or, at READ COMMITTED, of the statement.
	shared
)

// emptied keeps a little memory for the next view. A calling statement's serves all the statements of its call.
func (v *view) emptied() view {
	if v.inherited {
		return *v
	}
	if cap(v.seen) > 4 || cap(v.hashes) > 16 {
		return view{}
	}
	return view{sightings: sightings{v.seen[:0], v.hashes[:0]}}
}

func (v *view) postponed() bool { return v.late && v.at.IsZero() }

func (v *view) floored() bool { return v.at.Less(v.floor) }

func (v *sightings) see(shard int, access shardwire.Access) {
	if len(v.seen) >= maxSeen {
		access = shardwire.Access{}
	}
	if !access.Proved() && slices.ContainsFunc(v.seen, func(s sighting) bool { return s.shard == shard && !s.access.Proved() }) {
		return
	}
	from := len(v.hashes)
	v.hashes = append(v.hashes, access.Keys.Hashes...)
	access.Keys.Hashes = slices.Clip(v.hashes[from:])
	v.seen = append(v.seen, sighting{shard, access})
}

// note adds what a call has seen, or may have if it is still running.
func (v *view) note(c *Call, missed bool) {
	for i := range c.request.Statements {
		if s := &c.request.Statements[i]; !s.Blind() && (missed || !s.Pins()) {
			v.see(c.shard, s.Access)
		}
	}
}

// shards returns those on which anything was seen.
func (v *sightings) shards() (shards []int) {
	for _, s := range v.seen {
		if !slices.Contains(shards, s.shard) {
			shards = append(shards, s.shard)
		}
	}
	return shards
}

func (v *sightings) seenOn(shard int) (seen []shardwire.Access) {
	for _, s := range v.seen {
		if s.shard == shard {
			seen = append(seen, s.access)
		}
	}
	return seen
}

// Pinned returns the snapshot that may still reach a shard, or zero.
func (a *Attempt) Pinned() timestamp.Timestamp {
	if at := a.pinnedOutside(); !at.IsZero() {
		return at
	}
	if a.view.retired {
		return timestamp.Timestamp{}
	}
	return a.view.at
}

// Horizon returns the timestamp up to which the later statements of a free attempt are sure to see all commits.
// It is zero if they will see all that is committed by now, for which a snapshot that has shown nothing is renewed.
func (a *Attempt) Horizon() timestamp.Timestamp {
	v := &a.view
	if !a.started || a.level != RepeatableRead || v.at.IsZero() {
		v.dated = false
		return timestamp.Timestamp{}
	}
	if v.stale = v.stale || len(v.seen) == 0 && !a.HasStreams(); v.stale {
		return timestamp.Timestamp{}
	}
	return timestamp.Max(a.Pinned(), v.floor)
}

// TookSnapshot reports whether the view has a snapshot, Pinned or not.
func (a *Attempt) TookSnapshot() bool { return !a.view.at.IsZero() }

// EndStatements notes that no statement so far will send another Batch. At READ COMMITTED the next one has its own snapshot.
func (a *Attempt) EndStatements() { a.view.retired = a.view.retired || a.level == ReadCommitted }

// Needed reports what would make Run.Late a mistake: a read on a branch that began with exempt statements, or a row not found.
func (a *Attempt) Needed() (read, missed bool) { return a.view.read, a.view.missed }

// SawAfterWriting reports what would make Run.Unseeing a mistake. A statement that is sent anew seems to follow
// its own write, which says nothing of others like it. See journal/bugs/migration-spoils-a-habit.md.
func (a *Attempt) SawAfterWriting() bool { return a.view.sawLater && !a.replanned || a.view.missed }

// SeeCommitted applies the lock rule to a lock that was taken elsewhere: later statements
// see the commits up to that of its last holder, or the transaction restarts.
func (a *Attempt) SeeCommitted(holder timestamp.Timestamp) {
	if a.level == RepeatableRead && !a.view.at.IsZero() {
		a.view.floor = timestamp.Max(a.view.floor, holder)
	}
}

// LastHolder returns what to pass to SeeCommitted for the SessionLocks that this attempt got last.
func (a *Attempt) LastHolder() timestamp.Timestamp { return a.lastHolder }

// Heard notes that a call's shard has taken its snapshot.
func (a *Attempt) Heard(c *Call) {
	if c.heard || c.Run == nil {
		return
	}
	c.heard = true
	r := c.Run
	r.wave.unheard--
	if r.wave.unheard == 0 && r.Alone && (r.wave.last || a.level == ReadCommitted && !r.More && r.Calls == NoCalls && !a.view.inherited) {
		a.view.retired = true
	}
}

func (a *Attempt) chooseSight(r *Run) error {
	w := &r.wave
	switch {
	case a.level == ReadCommitted:
		return a.chooseCommittedSight(r)
	case a.level != RepeatableRead || !a.started:
		w.sight = own
		return nil
	}
	exempt := r.stepsWhile(w.from, (*Statement).exempt) >= w.to
	// After advisory locks alone, only a habit or a lock that is likely to wait is reason to put the snapshot off further.
	advised := !a.view.unseeing && (!r.Statements[w.from].onlyLocks() || r.locksWeakly()) && slices.ContainsFunc(a.streams, a.mayRestart)
	if exempt && a.view.postponed() && !a.pinsInParallel(r) && !advised && !a.mayUndo(r) {
		w.sight = unneeded
		return nil
	}
	w.sight = shared
	a.restartBranches()
	if exempt || !a.view.late || len(a.view.seen) > 0 || !r.Alone {
		return nil
	}
	// Any new snapshot will do. A native branch that cannot move there by itself holds commits back meanwhile.
	parts := r.statements()
	spans := slices.ContainsFunc(parts, func(s Statement) bool { return s.Shard != parts[0].Shard })
	for i := range parts {
		s := a.branchOn(parts[i].Shard)
		if s == nil || s.kind != native || parts[i].exempt() || a.runsApart(r, &parts[i]) {
			continue
		}
		if (spans || a.holdsBeside(s)) && !slices.Contains(w.gated, s) {
			w.gated = append(w.gated, s)
		}
	}
	return nil
}

// locksWeakly reports whether a wave is LOCK in a mode that waits for no reader or writer of rows.
func (r *Run) locksWeakly() bool {
	return r.LocksTables && !slices.ContainsFunc(r.statements(), func(s Statement) bool { return s.Access.Mode > shardwire.RowExclusive })
}

// pinsInParallel reports whether a wave locks rows on several shards, and is not fused with its commit. An error on one
// shard frees the rows there, and without a snapshot the others could then show what their next writer did.
func (a *Attempt) pinsInParallel(r *Run) bool {
	parts := r.statements()
	spans := slices.ContainsFunc(parts, func(s Statement) bool { return s.Shard != parts[0].Shard })
	fuses := r.endsWithCommit() && a.preparesAtOnce(r)
	return spans && !fuses && slices.ContainsFunc(parts, func(s Statement) bool { return s.Pins() })
}

// runsApart reports whether a statement goes on a stream of its own, although its shard may have a branch.
// There it can import any snapshot, while a branch is bound to the one that it began with, or to the latest.
func (a *Attempt) runsApart(r *Run, s *Statement) bool {
	if r.wave.sight != shared {
		return false
	}
	branch := a.branchOn(s.Shard)
	if a.view.ungated {
		return !s.Blind() && a.imports(s)
	}
	if a.level == ReadCommitted {
		return !s.Blind() && (branch == nil || !branch.held && !slices.Contains(r.wave.gated, branch))
	}
	if branch != nil && branch.holds && s.Blind() { // it needs no snapshot, and may ask for what only that backend has
		return false
	}
	if branch == nil || branch.kind == unbegun || branch.kind == imported && branch.base == a.view.at && !a.view.floored() && !a.view.stale {
		return false
	}
	return !slices.ContainsFunc(r.statements(), func(other Statement) bool { return other.Shard == s.Shard && branch.neededBy(&other) })
}

func (a *Attempt) needsTick(w *wave) bool {
	return w.sight == shared && (a.view.at.IsZero() || a.view.stale)
}

// takeTick puts a tick that the wave has asked for to its uses.
func (a *Attempt) takeTick(r *Run) {
	v, tick := &a.view, a.tick
	if tick.IsZero() {
		return
	}
	a.tick = timestamp.Timestamp{}
	switch {
	case r.wave.sight != shared:
	case v.at.IsZero():
		v.at = cmp.Or(a.options.Snapshot, tick)
	case v.stale:
		v.floor = timestamp.Max(v.floor, tick)
		v.stale = false
	}
	v.dated = v.dated || a.level == RepeatableRead && r.wave.sight == shared
	if r.Commit {
		a.commit.tick = tick // the whole batch came before it
	}
}

// viewFor returns the View that a call runs with.
func (a *Attempt) viewFor(c *Call) shardwire.View {
	v, w := &a.view, &c.Run.wave
	switch {
	case a.level == Bare:
		return shardwire.View{Mode: shardwire.Bare}
	case a.level == ReadCommitted && c.stream.held, v.ungated && w.sight == shared && c.sees && !c.apart:
		return shardwire.View{Mode: shardwire.Given, At: v.at}
	case a.level == ReadCommitted && c.apart:
		return shardwire.View{Mode: shardwire.Exact, At: v.at}
	case a.level == ReadCommitted || w.sight == own:
		return shardwire.View{Mode: shardwire.Latest}
	case !c.sees && !c.stream.branch:
		return shardwire.View{Mode: shardwire.Latest, Pinned: v.at.Tick}
	case w.sight == unneeded:
		return shardwire.View{Mode: shardwire.Late, Sure: a.sureBeside(c.stream)}
	}
	view := shardwire.View{Mode: shardwire.Exact, At: v.at}
	if v.floored() {
		view.Floor = v.floor
	}
	// A result that may be large cannot wait for confirmLocks.
	if a.mayMove(c) && !w.trial && !a.debts.Owes() && !a.importedBeside(c.stream) && a.holdsAllSeen(c) && (c.exempt() || !a.holdsBeside(c.stream)) {
		view.Mode, view.Seen = shardwire.Movable, v.seenOn(c.shard)
	}
	return view
}

// since returns View.Since for a call. Its shard cannot check what the statement's other steps read, which at READ COMMITTED includes the later ones.
func (a *Attempt) since(c *Call) timestamp.Timestamp {
	v, r := &a.view, c.Run
	readsLater := a.level == ReadCommitted && r.wave.to == len(r.Statements) && len(r.Later) > 0
	if !c.changes || !v.informed && !readsLater {
		return timestamp.Timestamp{}
	}
	return timestamp.Max(v.at, v.own)
}

// noteSteps follows the filling in of a wave's Requests.
func (a *Attempt) noteSteps(r *Run) {
	v := &a.view
	if r.wave.to < len(r.Statements) || !r.More || v.informed {
		return
	}
	v.informed = slices.ContainsFunc(r.Statements[r.Step(len(r.Statements)-1):], func(s Statement) bool { return !s.Blind() })
	if v.informed && v.unshared {
		v.own = a.env.Clock()
	}
}

// importFlag returns Native for a call that is to begin its branch without an import.
func (a *Attempt) importFlag(c *Call) shardwire.Flags {
	s := c.stream
	if !s.branch || a.level != RepeatableRead {
		return 0
	}
	exempt := c.exempt()
	if s.kind != unbegun {
		a.view.read = a.view.read || s.beganExempt && !exempt
		return 0
	}
	s.beganExempt = exempt
	// DDL waits for its table's writers, and a branch that has imported before that can never see their commits.
	if a.history.altered {
		return shardwire.Native
	}
	return 0
}

func (a *Attempt) isFixed() bool { return !a.options.Snapshot.IsZero() }

// mayMove reports whether a call at REPEATABLE READ could need a later snapshot.
func (a *Attempt) mayMove(c *Call) bool {
	return c.sees && !a.isFixed() && (c.changes || a.view.floored() || c.stream.kind == native)
}

// importedBeside reports whether a branch is about to begin while another has imported the snapshot. That one could not
// follow a move, so the shard must not make one just in case. It says Behind if a move is surely needed.
func (a *Attempt) importedBeside(s *Stream) bool {
	return s.kind != native && !a.view.unseeing && slices.ContainsFunc(a.streams, func(other *Stream) bool { return other != s && other.kind == imported })
}

// holdsAllSeen reports whether c's shard can check by itself that the snapshot may move.
func (a *Attempt) holdsAllSeen(c *Call) bool {
	return len(c.Run.wave.calls) == 1 &&
		!slices.ContainsFunc(a.view.seen, func(s sighting) bool { return s.shard != c.shard }) &&
		!slices.ContainsFunc(a.streams, (*Stream).busy)
}

// floats reports whether c's answer may change the view, so that nothing else can be sent before it.
func (a *Attempt) floats(c *Call) bool {
	if a.level != RepeatableRead {
		return false
	}
	// The Floor of a COPY is not waited for, since its input has yet to come.
	return a.mayMove(c) || c.changes && !c.copiesIn()
}

// learn takes what an answer says of the view.
func (a *Attempt) learn(c *Call, done *shardwire.Done) {
	v := &a.view
	if v.unshared && v.informed && c.sees && c.Run == a.run {
		v.own = timestamp.Max(v.own, done.At)
	}
	a.noteCode(c, done)
	if a.flags.Has(shardwire.SessionLocks) {
		a.lastHolder = cmp.Or(done.Floor, a.lastHolder)
	}
	if c.Run == nil {
		a.learnHolders(c, done)
	}
	if a.level != RepeatableRead || c.Run == nil || done.Failure == shardwire.Behind {
		return
	}
	v.floor = timestamp.Max(v.floor, done.Floor)
	v.missed = v.missed || done.Missed
	v.dated = v.dated || c.request.Datable() && c.stream.port.Beaten()
	c.missed, c.at = done.Missed, timestamp.Max(c.request.View.At, done.At)
	c.recent = done.Recent
	switch mode := c.request.View.Mode; {
	case mode == shardwire.Movable:
		v.at = timestamp.Max(v.at, done.At)
	case mode == shardwire.Late && done.Missed:
		// That is only the shard's clock, which may lack what others have committed elsewhere.
		v.at = timestamp.Max(v.at, done.At)
		v.stale = true
	}
	w := &c.Run.wave
	mayMove := !w.last || len(w.calls) > 1 || !c.Run.Alone || v.at.Less(v.unlocked)
	if done.Failure != shardwire.StaleSchema && (mayMove || a.options.Serializable) {
		v.note(c, done.Missed)
	}
	if done.Failure != shardwire.StaleSchema && a.options.Serializable {
		a.noteUndone(c, done.Failure == shardwire.Failed)
		a.noteLookups(c)
	}
}

// move checks that the snapshot can move to where the calls that are behind need it.
func (a *Attempt) move(w *wave) error {
	w.moves++
	if a.level != RepeatableRead || w.moves > maxMoves {
		return conflict("the statement's rows kept changing before it could take its snapshot")
	}
	for _, c := range w.calls {
		if c.state == behind {
			w.target = timestamp.Max(w.target, c.at)
		}
	}
	a.goTo(moving)
	return a.checkSeen(w.target)
}

// checkSeen has the shards confirm that all which the attempt has seen is the same at target.
func (a *Attempt) checkSeen(target timestamp.Timestamp) error {
	v := &a.view
	if a.isFixed() {
		return FinalRestart("it needs a later snapshot than the one that it has imported")
	}
	// PostgreSQL has let go of a failed branch's rows, so they no longer count as unchanged.
	if len(a.savepoints.open) == 0 && slices.ContainsFunc(a.streams, func(s *Stream) bool { return s.failure != nil }) {
		return conflict("a row has changed, and a later statement has failed")
	}
	a.noteRunning()
	if err := a.confirmLocks(target); err != nil {
		return err
	}
	for _, shard := range v.shards() {
		if err := a.check(shard, v.seenOn(shard), v.at, target); err != nil {
			return err
		}
	}
	return nil
}

// noteRunning adds to the view what the calls that have not ended may have seen.
func (a *Attempt) noteRunning() {
	for _, s := range a.streams {
		if s.busy() && s.call.Run != nil {
			a.view.note(s.call, true)
		}
	}
}

// check has a shard confirm that what was seen at one timestamp is the same at a later one.
func (a *Attempt) check(shard int, seen []shardwire.Access, at, upTo timestamp.Timestamp) error {
	s, err := a.openStream(shard, false, false)
	if err == nil {
		a.errand(s, shardwire.Request{View: shardwire.View{Mode: shardwire.Exact, At: at, Floor: upTo, Seen: seen}, Then: shardwire.Release})
	}
	return err
}

// resendBehind follows the checks of a move.
func (a *Attempt) resendBehind() {
	w := &a.run.wave
	a.view.at = timestamp.Max(a.view.at, w.target)
	a.goTo(running)
	for _, c := range w.calls {
		if c.state != behind {
			continue
		}
		if c.stream.ended && !c.stream.branch {
			s, err := a.openStream(c.shard, c.request.Flags.Has(shardwire.Bulk), false)
			if err != nil {
				a.stop(err)
				return
			}
			c.stream = s
		}
		informed, codeSaw := !c.request.View.Since.IsZero(), c.request.View.CodeSaw
		if c.request.View = a.viewFor(c); informed {
			c.request.View.Since = a.view.at
		}
		c.request.View.CodeSaw = codeSaw
		a.await(c)
		a.send(c)
	}
}
