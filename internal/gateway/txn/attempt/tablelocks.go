package attempt

import (
	"cmp"
	"slices"

	"github.com/sluicedb/sluice/internal/shardwire"
	"github.com/sluicedb/sluice/internal/timestamp"
)

// tableLocks has the locks on whole tables that the attempt would hold on one PostgreSQL: at most one for each
// relation and mode. See "Table locks" in package shardwire.
type tableLocks struct {
	// held is sorted by table and mode.
	held []heldLock
	// unannounced says that some strong lock has no time yet.
	unannounced bool
	// count says that the attempt is more than DDL that leaves all rows alone. Until then nobody needs to know of its locks.
	count bool
}

// emptied keeps a little memory for the next attempt.
func (t *tableLocks) emptied() tableLocks {
	if cap(t.held) > 4 {
		return tableLocks{}
	}
	return tableLocks{held: t.held[:0]}
}

type heldLock struct {
	shardwire.TableLock
	// since is the time from which a read counts in place of At, once the snapshot has moved there.
	since timestamp.Timestamp
	// savepoint is the serial of the last one that was set before the lock.
	savepoint uint64
	// local says that code has taken it, on its own shard alone. nominal is as in Locking.
	local, nominal bool
	// undone says that code has given it up again, so it lasts only until it has been announced.
	undone bool
}

func (l heldLock) compare(other heldLock) int {
	return cmp.Or(cmp.Compare(l.Table, other.Table), cmp.Compare(l.Mode, other.Mode))
}

func (l heldLock) unannounced() bool { return l.Mode.Strong() && l.At.IsZero() }

// add keeps the earliest time of a weak lock that is taken again.
func (t *tableLocks) add(l heldLock) {
	l.since = timestamp.Max(l.since, l.At)
	i, found := slices.BinarySearchFunc(t.held, l, heldLock.compare)
	if !found {
		t.held = slices.Insert(t.held, i, l)
		t.unannounced = t.unannounced || l.unannounced()
	} else if old := &t.held[i]; old.undone {
		*old = l
	} else if old.At.IsZero() {
		old.At, old.since = l.At, l.since
	} else if !l.At.IsZero() {
		old.At, old.since = earlier(old.At, l.At), earlier(old.since, l.since)
	}
}

// announced gives a strong lock its time.
func (t *tableLocks) announced(l shardwire.TableLock) {
	if i, found := slices.BinarySearchFunc(t.held, heldLock{TableLock: l}, heldLock.compare); found && t.held[i].undone {
		t.held = slices.Delete(t.held, i, i+1)
	} else {
		t.add(heldLock{TableLock: l})
	}
}

func earlier(a, b timestamp.Timestamp) timestamp.Timestamp {
	if a.Less(b) {
		return a
	}
	return b
}

func (t *tableLocks) has(use shardwire.TableUse) bool {
	i, found := slices.BinarySearchFunc(t.held, heldLock{TableLock: shardwire.TableLock{Table: use.Table, Mode: use.Mode}}, heldLock.compare)
	return found && !t.held[i].At.IsZero()
}

// rollBack gives up the locks taken since a savepoint. The client still knows what it has read.
func (t *tableLocks) rollBack(serial uint64) {
	t.held = slices.DeleteFunc(t.held, func(l heldLock) bool { return l.savepoint >= serial && l.Mode != shardwire.AccessShare })
	t.unannounced = slices.ContainsFunc(t.held, heldLock.unannounced)
}

func (t *tableLocks) list(keep func(heldLock) bool) (locks []shardwire.TableLock) {
	for _, l := range t.held {
		if keep(l) {
			locks = append(locks, l.TableLock)
		}
	}
	return locks
}

func (t *tableLocks) nominal() []shardwire.TableLock {
	return t.list(func(l heldLock) bool { return l.nominal })
}

func (a *Attempt) addLock(table uint32, mode shardwire.LockMode, at timestamp.Timestamp) {
	a.tables.add(heldLock{TableLock: shardwire.TableLock{Table: table, Mode: mode, At: at}, savepoint: a.savepoints.lastSerial})
}

// HeldSince adds a weak lock that no statement has taken.
func (a *Attempt) HeldSince(l shardwire.TableLock) { a.addLock(l.Table, l.Mode, l.At) }

// Locking is what a statement other than a query has done to whole tables.
type Locking struct {
	// Locks are the strong ones that it has taken.
	Locks []shardwire.TableLock
	// OnlyDDL says that it is DDL that has removed and rewritten no rows.
	OnlyDDL bool
	// Nominal says that no shard really has them, as for a materialized view that is refreshed beside its readers.
	Nominal bool
}

// Locked follows such a statement. Announce may then be due.
func (a *Attempt) Locked(locking Locking) {
	for _, l := range locking.Locks {
		a.tables.add(heldLock{TableLock: l, savepoint: a.savepoints.lastSerial, nominal: locking.Nominal})
	}
	a.tables.count = a.tables.count || !locking.OnlyDDL
}

func (b *Batch) usesTables() bool {
	return slices.ContainsFunc(b.Statements, func(s Statement) bool { return len(s.Access.Uses) > 0 && !s.describes() || s.MayLockTables() })
}

// noteLocks follows the end of a call, with or without an answer.
func (a *Attempt) noteLocks(c *Call, done *shardwire.Done) {
	hasResults := c.heard || done.Failure == shardwire.None || done.Failure == shardwire.Failed
	// A transaction of one batch that only reads is the commonest, and has no commit.
	if c.Run == nil || !hasResults || c.Commits() || !a.wrote && c.Run.wave.last {
		return
	}
	read := a.readAt(c, done)
	a.noteReads(c, done, read)
	if done.Failure == shardwire.None {
		a.noteBranchLocks(c, done, read)
	}
}

// mayWrite reports whether the transaction of a Run can end in a commit that checks its reads.
func (a *Attempt) mayWrite(r *Run) bool {
	return !a.OnlyReads() || !r.wave.last && !a.single && !a.options.ReadOnly
}

// reads yields the locks that a call's searches take, and that may lapse.
func (c *Call) reads(yield func(shardwire.TableUse) bool) {
	for i := range c.request.Statements {
		s := &c.request.Statements[i]
		if s.Blind() || s.Pins() {
			continue
		}
		for _, use := range s.Access.Uses {
			// FOR UPDATE may begin with a step that lists its rows, and end there if it finds none.
			lists := use.Mode == shardwire.RowShare && !use.Unsure && !s.Changes()
			if (use.Mode == shardwire.AccessShare || lists) && !yield(use) {
				return
			}
		}
	}
}

// surelyReads reports whether a call has read all the tables that it may.
func (c *Call) surelyReads() (sure bool) {
	for use := range c.reads {
		if sure = !use.Unsure; !sure {
			break
		}
	}
	return sure
}

// needsList reports whether only PostgreSQL can tell which further tables a call reads.
func (a *Attempt) needsList(c *Call) bool {
	if !a.mayWrite(c.Run) {
		return false
	}
	for use := range c.reads {
		if use.Unsure && !a.tables.has(use) {
			return true
		}
	}
	return false
}

// noteReads adds all that a call may have read, less what its answer, if it has one, shows that it has not.
func (a *Attempt) noteReads(c *Call, done *shardwire.Done, at timestamp.Timestamp) {
	var locked map[uint32]bool
	if done != nil && done.Failure == shardwire.None && c.request.Flags.Has(shardwire.ListsLocks) {
		locked = map[uint32]bool{}
		for _, l := range done.TableLocks {
			locked[l.Table] = true
		}
	}
	l := heldLock{savepoint: a.savepoints.lastSerial}
	if done != nil && done.Failure == shardwire.None && a.level == RepeatableRead && at.Less(done.Unlocked) && c.surelyReads() {
		l.since, a.view.unlocked = done.Unlocked, timestamp.Max(a.view.unlocked, done.Unlocked)
	}
	for use := range c.reads {
		if !use.Unsure || locked == nil || locked[use.Table] {
			l.TableLock = shardwire.TableLock{Table: use.Table, Mode: use.Mode, At: at}
			a.tables.add(l)
		}
	}
}

// noteBranchLocks adds those that a branch keeps, unless its commit will tell its shard of them. One that has matched no row has no commit.
func (a *Attempt) noteBranchLocks(c *Call, done *shardwire.Done, read timestamp.Timestamp) {
	for i := range c.request.Statements {
		s := &c.request.Statements[i]
		for _, use := range s.Access.Uses {
			switch {
			case s.Access.LocksTables(): // LOCK
				a.addLock(use.Table, use.Mode, done.HeldAt)
			case use.Mode == shardwire.AccessShare || !s.Changes() || done.HasXid:
			case use.Unsure:
				a.addLock(use.Table, use.Mode, timestamp.Timestamp{})
			default:
				a.addLock(use.Table, use.Mode, done.HeldAt)
			}
		}
	}
	if !slices.ContainsFunc(c.request.Statements, func(s shardwire.Statement) bool { return s.MayLockTables() }) {
		return
	}
	for _, l := range done.Undone {
		if !c.Run.Flags.Has(shardwire.ChangesSchema) {
			a.tables.add(heldLock{TableLock: l, savepoint: a.savepoints.lastSerial, undone: true})
		}
	}
	for _, l := range done.TableLocks {
		switch {
		case l.Mode == shardwire.AccessShare:
			a.addLock(l.Table, l.Mode, read)
		case l.Mode.Weak() && !done.HasXid:
			a.addLock(l.Table, l.Mode, done.HeldAt)
		case l.Mode.Strong() && !c.Run.Flags.Has(shardwire.ChangesSchema): // DDL calls Locked
			a.tables.add(heldLock{TableLock: l, savepoint: a.savepoints.lastSerial, local: true})
		}
	}
}

// readAt returns the time up to which a call has seen what the lockers of its tables committed.
func (a *Attempt) readAt(c *Call, done *shardwire.Done) timestamp.Timestamp {
	r := &c.request
	at := timestamp.Max(timestamp.Max(r.View.At, r.View.Floor), done.At)
	// Such a statement takes its snapshot once it has its locks, or its shard checks that it might as well have.
	followsLocks := r.View.Mode == shardwire.Latest || r.View.Mode == shardwire.Given && c.changes && r.View.Since.IsZero()
	if followsLocks {
		at = timestamp.Max(at, done.HeldAt)
	}
	return cmp.Or(at, r.Clock) // a call that is given up has no answer
}

// locksToCommit returns Request.TableLocks for a call that prepares or commits.
func (a *Attempt) locksToCommit(c *Call) []shardwire.TableLock {
	// Its own statements keep their locks until the commit, so only a snapshot from before them can have missed a locker.
	a.noteReads(c, nil, timestamp.Max(c.request.View.At, c.request.View.Floor))
	for i := range a.tables.held {
		if l := &a.tables.held[i]; !a.view.at.Less(l.since) {
			l.At = l.since
		}
	}
	writes := a.wroteRows || a.flags.Has(shardwire.ChangesSchema)
	return a.tables.list(func(l heldLock) bool {
		return l.Mode.Weak() && writes || l.Mode == shardwire.AccessExclusive && !l.unannounced()
	})
}
