package attempt

import (
	"cmp"
	"slices"

	"github.com/sluicedb/sluice/internal/shardwire"
	"github.com/sluicedb/sluice/internal/timestamp"
)

// Statement is one statement for one shard.
type Statement struct {
	shardwire.Statement
	Shard int
	// Joined marks a further part of the same SQL statement as the Statement before it, or,
	// for a Batch's first, as the previous Batch's last. All parts see one snapshot.
	Joined bool
}

func (s *Statement) describes() bool { return s.Options&shardwire.Describe != 0 }

func (s *Statement) copiesIn() bool { return s.Options&shardwire.CopiesIn != 0 }

// exempt reports whether s is right at any later snapshot, provided that it finds its row.
func (s *Statement) exempt() bool { return s.Blind() || s.Pins() }

// onlyLocks reports whether s is there to take table or advisory locks, as LOCK and DDL are.
// A transaction that starts with it takes its snapshot only when it first reads.
func (s *Statement) onlyLocks() bool {
	return s.Changes() && s.Access.Blind() && (s.Access.LocksTables() || !s.Access.Lockless() && s.Access.Writes == "")
}

func (s *Statement) mayWrite() bool {
	return s.Changes() && (!s.Access.Proved() || s.Access.Writes != "")
}

// mayLockOut reports whether s may lock the whole of a table that a call reads.
func (s *Statement) mayLockOut(c *Call) bool {
	if own := &s.Access; !own.Proved() {
		return s.Changes() && !own.Shares()
	}
	tables := s.Access.Locks.With(s.Access.Writes)
	return s.Access.LocksTables() && slices.ContainsFunc(c.request.Statements, func(reader shardwire.Statement) bool {
		return !reader.Access.Proved() || reader.Access.Reads.Meets(tables) || tables == "" // DDL names its tables only afterwards
	})
}

// Batch is consecutive statements of one transaction. They go out together as far as the
// level allows, in one Request for each shard.
type Batch struct {
	// Statements, and what they point to, must not change until the Run is closed.
	Statements []Statement
	// Schema is the catalog version that they were planned for. Zero skips the check.
	Schema uint64
	// Shards is for a statement that must reach all shards, and names no Schema; see shardwire.Request.
	Shards int
	// Flags may hold shardwire.Bulk, Large, Urgent, Joint, Deferrable, ChangesSchema, ChangesCode and SessionLocks.
	Flags shardwire.Flags
	// Times is for statements that may ask a shard for the time.
	Times shardwire.Times
	// More says that the last SQL statement goes on in another Batch, with Joined.
	More bool
	// Followed says that Blind parts may follow the statement although More is not set. Unlike More, it has no say in the level.
	Followed bool
	// Later lists the Shard, Access and Effect of each part that is not Blind in those further batches. Only READ COMMITTED needs it.
	Later []Statement
	// CopySees says that a COPY reads rows by the statement's own snapshot.
	CopySees bool
	// ChecksKeys says that a statement may check a foreign key, and so see what others have committed although it is Blind.
	ChecksKeys bool
	// Belated marks the work on keys across shards that follows a statement's code.
	Belated bool
	// CodeFirst says that this code need not have seen the holders of those keys.
	CodeFirst bool
	// Pauses says that the results may stay open while other batches run, as a cursor's do.
	Pauses bool
	// LocksTables says that the statements are LOCK TABLE, for which PostgreSQL takes no snapshot.
	LocksTables bool
	// OnlyDDL says that they are LOCK or DDL that runs no query.
	OnlyDDL bool
	// Calls says how the statement's code may call back. Savepoints is then how many were open when it began.
	Calls      Calls
	Savepoints int
	// Commit says that the commit comes next if all statements succeed, so that it may travel with them.
	Commit bool
}

// Exempt reports whether no statement needs a snapshot, provided that each finds its row.
func (b *Batch) Exempt() bool {
	return !slices.ContainsFunc(b.Statements, func(s Statement) bool { return !s.exempt() })
}

// Runs reports whether b does more than describe statements.
func (b *Batch) Runs() bool {
	return slices.ContainsFunc(b.Statements, func(s Statement) bool { return !s.describes() })
}

// Changes reports whether any statement may write or lock.
func (b *Batch) Changes() bool {
	return slices.ContainsFunc(b.Statements, func(s Statement) bool { return s.Changes() })
}

// SequenceShard hands out the values of sequences. A statement that draws one on another shard waits for it on its backend.
const SequenceShard = 0

// draws leaves out stored code, which mostly only might.
func draws(s *shardwire.Statement) bool {
	return s.Access.Draws() && s.Access.Proved() && s.Access.NoCode()
}

// Draws reports whether a statement is likely to wait for the SequenceShard.
func (b *Batch) Draws() bool {
	for i := range b.Statements {
		if draws(&b.Statements[i].Statement) {
			return true
		}
	}
	return false
}

func (b *Batch) spansShards() bool {
	return slices.ContainsFunc(b.Statements, func(s Statement) bool { return s.Shard != b.Statements[0].Shard })
}

// standsAlone reports whether statement i is a whole SQL statement.
func (b *Batch) standsAlone(i int) bool {
	all := b.Statements
	if i == len(all)-1 {
		return !all[i].Joined && !b.More
	}
	return !all[i].Joined && !all[i+1].Joined
}

// Run follows one Batch, which goes out in waves. The caller fills the exported fields.
type Run struct {
	Batch
	// Owner is the caller's own.
	Owner any
	// Alone says that no other Run has results left to fetch.
	Alone bool
	// Late, in a transaction's first Run, says that transactions like it have not read on a branch that began with exempt statements.
	// If it begins with such statements, it then takes no snapshot until it reads.
	Late bool
	// Unseeing, likewise, says that they have had only exempt statements after their first write.
	Unseeing bool

	parts []part
	opens bool
	wave  wave
	// released is the end of the statements whose results may be shown.
	released int
	// err is a failure that belongs to none of those.
	err     error
	dropped bool
	// outdated says that a call's snapshot was older than the lock that it waited for.
	outdated bool

	onePart  [1]part
	oneCall  Call
	oneIndex [1]*Call
}

// part places one statement. step is the index of the first part
// of its SQL statement, and next that of its call's next statement, or -1.
type part struct {
	call       *Call
	step, next int
}

// wave is the statements of a batch that run at once.
type wave struct {
	from, to int
	calls    []*Call
	sight    sight
	// last says that the transaction has no statements after these.
	last bool
	// trial says that its one statement is an addition to be tried.
	trial bool
	// checkedDebts says that shards have vouched for the owed rows, and repaid that one which has since been paid may have been gone for a while.
	checkedDebts, repaid bool
	// unheard counts the calls whose shards have not answered at all.
	unheard int
	// withheld keeps its results back until they have been vouched for.
	withheld bool
	// gated lists the branches that are to hold commits back for the wave's statement.
	gated []*Stream
	// code is set if its locks are Belated, and overtaken is then their last holder's commit.
	code      *codeReads
	overtaken timestamp.Timestamp
	// moves counts how often the wave has been Behind, and target is where the snapshot is moving.
	moves  int
	target timestamp.Timestamp
}

// Released returns the end of the statements whose results may be shown, and the error, if any, that stops the next.
func (r *Run) Released() (int, error) {
	if r.wave.to > r.released || r.wave.to == 0 {
		return r.released, r.err
	}
	return r.released, nil
}

// Call returns the call of a released statement.
func (r *Run) Call(i int) *Call { return r.parts[i].call }

// Step returns the index of the first part of the SQL statement that i belongs to.
func (r *Run) Step(i int) int {
	if i >= len(r.parts) {
		return i
	}
	return r.parts[i].step
}

// Following returns the statement after i in the same call, or -1.
func (r *Run) Following(i int) int { return r.parts[i].next }

func (r *Run) statements() []Statement { return r.Statements[r.wave.from:r.wave.to] }

// heavy is from how many bytes a statement's text and values are not left to the end of its transaction.
const heavy = 4 << 10

func isHeavy(s *shardwire.Statement) bool { return len(s.SQL)+len(s.Bind) >= heavy }

// IsHeavy reports whether Shed would free anything.
func (r *Run) IsHeavy() bool {
	for i := range r.Statements {
		if isHeavy(&r.Statements[i].Statement) {
			return true
		}
	}
	return false
}

// Shed lets go of the texts and values of a Run that has been closed. Its calls stay with their branches until the commit.
func (a *Attempt) Shed(r *Run) {
	if a.commit.begun() || slices.ContainsFunc(r.parts, func(p part) bool { return p.call != nil && !p.call.Finished() }) {
		return
	}
	r.Statements = slices.Clone(r.Statements) // they are the caller's
	for i, p := range r.parts {
		r.Statements[i].SQL, r.Statements[i].Bind = "", nil
		if c := p.call; c != nil && i == c.First {
			c.oneStatement[0].SQL, c.oneStatement[0].Bind = "", nil
			for k := range c.request.Statements {
				c.request.Statements[k].SQL, c.request.Statements[k].Bind = "", nil
			}
		}
	}
}

// Send starts a Run that has statements.
func (a *Attempt) Send(r *Run) error {
	a.trips++
	a.times = cmp.Or(r.Times, a.times)
	a.times.Batch = uint64(a.trips)
	if a.failure != nil || a.commit.begun() {
		return ErrFailed
	}
	r.parts = r.onePart[:]
	if len(r.Statements) > 1 {
		r.parts = make([]part, len(r.Statements))
	}
	wroteBefore := a.wrote
	for i := range r.Statements {
		s, p := &r.Statements[i], &r.parts[i]
		p.step, p.next = i, -1
		if i > 0 && s.Joined {
			p.step = r.parts[i-1].step
		}
		if a.savepoints.resumable() {
			// A rollback to the savepoint unlocks the row, while its turn would stay.
			if !s.Adds() {
				s.Access.Keyed = cmp.Or(s.Turn(), s.Access.Keyed)
			}
			s.Access.Row = 0
			s.Access.Grip &^= shardwire.Pointed
		}
		a.view.sawLater = a.view.sawLater || (wroteBefore || a.wrote && !s.Joined) && !s.exempt()
		a.wrote, a.wroteRows = a.wrote || s.Changes(), a.wroteRows || s.mayWrite() && !r.OnlyDDL && !s.onlyLocks()
		a.history.ask(s)
	}
	a.flags |= r.Flags & (shardwire.Deferrable | shardwire.ChangesSchema | shardwire.ChangesCode | shardwire.SessionLocks)
	a.tables.count = a.tables.count || r.usesTables()
	a.commit.tick = timestamp.Timestamp{}
	if !a.started && r.Runs() {
		a.open(r)
	}
	a.startWave(r)
	return nil
}

// Continue starts the next wave of a Run whose last has ended well.
func (a *Attempt) Continue(r *Run) {
	a.startWave(r)
}

// open settles how a transaction runs, given its first statements.
func (a *Attempt) open(r *Run) {
	a.started, r.opens = true, true
	if a.level == Autocommit {
		a.single = true
		a.level = a.autocommitLevel(&r.Batch)
	}
	// A whole transaction of keyed writes and inserts locks all that it sees, so both levels give the same.
	whole := r.Commit && !a.single && a.mayGamble() && r.Exempt() && r.Changes()
	if whole && r.Late && a.level == ReadCommitted && r.spansShards() && !r.ChecksKeys {
		a.level = RepeatableRead
	}
	if a.level != RepeatableRead || a.isFixed() {
		return
	}
	a.view.unseeing = r.Unseeing
	first := &r.Statements[0]
	habitual := r.Late && (whole || !r.Commit && !a.single)
	definesTemporary := r.OnlyDDL && first.Access.Writes == shardwire.UnknownTables
	a.view.late = first.onlyLocks() || definesTemporary || habitual && first.exempt() && first.Changes()
	if a.view.late && r.LocksTables {
		a.view.anchor, a.view.settings = locking, a.options.Settings
	}
}

// autocommitLevel gives a statement its shard's own snapshot where that is enough, and else one for all shards.
func (a *Attempt) autocommitLevel(b *Batch) Level {
	sees := slices.ContainsFunc(b.Statements, func(s Statement) bool { return !s.Blind() })
	writes := b.Changes() || slices.ContainsFunc(b.Later, func(s Statement) bool { return s.Changes() })
	if a.needsSerialSnapshot(b) {
		return RepeatableRead
	}
	if !b.More && b.Calls == NoCalls && (len(b.Statements) == 1 || !sees) || writes && a.options.PrefersReadCommitted {
		return ReadCommitted
	}
	return RepeatableRead
}

// Drop gives up what is left of a Run. Calls on branches go on, since the transaction may.
func (a *Attempt) Drop(r *Run) {
	r.dropped = true
	if a.run == r && a.stage < ending && !a.commit.pending() {
		a.stop(ErrClosed)
	}
	for _, c := range r.wave.calls {
		if c.state == sent && !c.stream.branch {
			a.close(c.stream)
		}
	}
	a.advance()
}

// TakeBack follows a Run's StaleSchema, once its calls that Matter have finished. It reports whether the
// statements from step on have left no trace, so that they can be planned again and sent as a new Run.
func (a *Attempt) TakeBack(r *Run, step int) bool {
	if step == 0 && r.Statements[0].Joined || a.commit.fused && len(r.wave.calls) > 1 {
		return false
	}
	for _, c := range r.wave.calls {
		ran := c.request.Then != shardwire.Release && c.failure != shardwire.StaleSchema && (c.changes || c.Commits())
		if ran && (c.Last >= step || c.request.Flags.Has(shardwire.Whole)) {
			return false
		}
	}
	startsOver := r.opens && step == 0 && !slices.ContainsFunc(a.streams, func(s *Stream) bool { return s.kind != unbegun })
	if r.outdated && a.level == RepeatableRead && !startsOver && a.mayGamble() {
		return false // only a new attempt gets a new snapshot
	}
	a.Drop(r)
	a.commit.reset()
	a.replanned = true
	if startsOver {
		// The snapshot must follow the next catalog.
		a.started, a.single = false, false
		a.view = a.view.emptied()
	}
	return true
}
