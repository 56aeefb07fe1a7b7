package commit

import (
	"slices"

	"github.com/sluicedb/sluice/internal/shardwire"
	"github.com/sluicedb/sluice/internal/timestamp"
)

// maxLockedTables bounds the pairs of a table and a weak mode that a term remembers, dropped tables included.
// Past it all are forgotten, which restarts the open writers as a failover would.
const maxLockedTables = 1 << 18

// tableLocks stands in for the weak locks that transactions do not keep until their commit. It remembers when each was last
// kept out by a strong lock, and when it was last held by a commit. See "Table locks" in package shardwire.
type tableLocks struct {
	weak map[weakLock]*lockTimes
	// forgotten is no earlier than any time that is not in weak, such as those of earlier terms.
	forgotten timestamp.Timestamp
	// recovered has the commits of lockers that were prepared in an earlier term, whose tables are known only roughly.
	recovered []*Entry
	// unreadable has when each table was last closed to readers. It only decides which reads are run again.
	unreadable byTable
	// lastStrong is the latest time of any strong lock, and lastHeld of any commit with a weak one.
	lastStrong, lastHeld timestamp.Timestamp
}

type weakLock struct {
	table uint32
	mode  shardwire.LockMode
}

type lockTimes struct {
	// keptOut is the last time of a strong lock, which was that session's. keptOutByOther is the last of any other session.
	keptOut, keptOutByOther timestamp.Timestamp
	session                 uint64
	// held is the last commit that had the weak lock.
	held timestamp.Timestamp
}

// keptOutBy yields the weak locks that conflict with l.
func keptOutBy(l shardwire.TableLock) func(yield func(weakLock) bool) {
	return func(yield func(weakLock) bool) {
		for mode := shardwire.AccessShare; mode.Weak(); mode++ {
			if l.Mode.KeepsOut(mode) && !yield(weakLock{l.Table, mode}) {
				return
			}
		}
	}
}

func (t *tableLocks) times(w weakLock) *lockTimes {
	if times := t.weak[w]; times != nil {
		return times
	}
	if len(t.weak) >= maxLockedTables {
		for _, times := range t.weak {
			t.forgotten = timestamp.Max(t.forgotten, timestamp.Max(times.keptOut, times.held))
		}
		clear(t.weak)
	}
	t.weak[w] = new(lockTimes)
	return t.weak[w]
}

// note records that a session has a lock at some time: a strong one as it announces it, and any as it commits.
func (t *tableLocks) note(session uint64, l shardwire.TableLock, at timestamp.Timestamp) {
	if l.Mode.Weak() {
		times := t.times(weakLock{l.Table, l.Mode})
		times.held, t.lastHeld = timestamp.Max(times.held, at), timestamp.Max(t.lastHeld, at)
		return
	}
	t.lastStrong = timestamp.Max(t.lastStrong, at)
	for w := range keptOutBy(l) {
		switch times := t.times(w); {
		case times.session == session:
			times.keptOut = timestamp.Max(times.keptOut, at)
		case times.keptOut.Less(at):
			times.keptOutByOther, times.keptOut, times.session = times.keptOut, at, session
		default:
			times.keptOutByOther = timestamp.Max(times.keptOutByOther, at)
		}
	}
}

// noteCommit follows the release of an entry. A read that has waited for its locks may have an older snapshot.
func (t *tableLocks) noteCommit(e *Entry) {
	if e.cover != nil && e.LocksTables() {
		t.recovered = append(t.recovered, e)
	}
	closes := e.cover != nil
	for _, l := range e.TableLocks {
		t.note(e.Attempt.Session, l, e.At)
		closes = closes || l.Mode == shardwire.AccessExclusive
	}
	for i := 0; closes && i < len(e.touches); i++ {
		if own := &e.touches[i]; own.Mode == shardwire.AccessExclusive {
			t.unreadable.raise(own.Locks, e.At)
		}
	}
}

// lastLocker returns the last time at which another session kept l out.
func (t *tableLocks) lastLocker(session uint64, l shardwire.TableLock) timestamp.Timestamp {
	last := t.forgotten
	for _, e := range t.recovered {
		if e.keepsOut(l) {
			last = timestamp.Max(last, e.At)
		}
	}
	switch times := t.weak[weakLock{l.Table, l.Mode}]; {
	case times == nil:
		return last
	case times.session == session:
		return timestamp.Max(last, times.keptOutByOther)
	default:
		return timestamp.Max(last, times.keptOut)
	}
}

// lastHolder returns a time no earlier than any commit that had a weak lock which one of these keeps out.
func (t *tableLocks) lastHolder(locks []shardwire.TableLock) (last timestamp.Timestamp) {
	for _, l := range locks {
		for w := range keptOutBy(l) {
			last = timestamp.Max(last, t.forgotten)
			if times := t.weak[w]; times != nil {
				last = timestamp.Max(last, times.held)
			}
		}
	}
	return last
}

// lastHolderOf is lastHolder for one mode on a set of tables.
func (t *tableLocks) lastHolderOf(tables shardwire.Tables, mode shardwire.LockMode) (last timestamp.Timestamp) {
	if tables.Endless() {
		return timestamp.Max(t.forgotten, t.lastHeld)
	}
	for oid := range tables.OIDs() {
		last = timestamp.Max(last, t.lastHolder([]shardwire.TableLock{{Table: oid, Mode: mode}}))
	}
	return last
}

// Announce records a session's strong locks. From now on Passed holds for whoever had a weak lock before them.
// The Sight is for Holders.
func (l *Ledger) Announce(s *Sight, session uint64, strong []shardwire.TableLock) {
	s.arrival.serial = l.serial
	for _, lock := range strong {
		l.Observe(lock.At)
		l.tables.note(session, lock, lock.At)
		if lock.Mode == shardwire.AccessExclusive {
			l.tables.unreadable.raise(shardwire.Table(lock.Table), lock.At)
		}
	}
}

// Holders follows Announce. It returns the last commit for which the locks would have waited, or first an entry that may be one.
func (l *Ledger) Holders(s *Sight, strong []shardwire.TableLock) (last timestamp.Timestamp, await *Entry) {
	for _, e := range l.pending {
		if e.Serial <= s.arrival.serial && (e.cover != nil || shardwire.AnyKeptOut(strong, e.TableLocks)) {
			return last, e
		}
	}
	return l.tables.lastHolder(strong), nil
}

// Passed reports whether another session has had a strong lock that one of these weak ones should have held up. Their
// transaction must then not commit. If that is only for a locker whose commit may yet turn out to be earlier, it is returned too.
func (l *Ledger) Passed(session uint64, locks []shardwire.TableLock) (passed bool, undecided *Entry) {
	for _, weak := range locks {
		if !weak.Mode.Weak() || weak.At.IsZero() {
			continue
		}
		if weak.At.Less(l.tables.lastLocker(session, weak)) {
			return true, nil
		}
		for _, e := range l.pending {
			switch {
			case e.Attempt.Session == session || !e.keepsOut(weak):
			case weak.At.Less(e.At):
				return true, nil
			case e.State == Proposed:
				undecided = e
			}
		}
	}
	return undecided != nil, undecided
}

// keepsOut knows that an entry from an earlier term has lost its TableLocks.
func (e *Entry) keepsOut(weak shardwire.TableLock) bool {
	return e.cover != nil && e.LocksTables() && e.cover.meets(shardwire.Table(weak.Table)) ||
		slices.ContainsFunc(e.TableLocks, func(l shardwire.TableLock) bool { return l.KeepsOut(weak) })
}

// MissedLocker reports whether the statements from a position on may have read a table under a snapshot from before its last lock.
func (l *Ledger) MissedLocker(s *Sight, from int) bool {
	return slices.ContainsFunc(s.parts[min(from, len(s.parts)):], func(p part) bool {
		return !p.blind && l.tables.unreadable.raisedAfter(p.Reads, s.At)
	})
}

// Unlocked returns Done.Unlocked for statements that are about to be looked at.
func (l *Ledger) Unlocked(session uint64, statements []shardwire.Statement, at timestamp.Timestamp) (last timestamp.Timestamp) {
	for i := 0; i < len(statements) && at.Less(l.tables.lastStrong); i++ {
		s := &statements[i]
		if s.Blind() || s.Pins() || !s.Access.Proved() || s.Access.Reads.Endless() {
			continue
		}
		for table := range s.Access.Reads.OIDs() {
			last = timestamp.Max(last, l.tables.lastLocker(session, shardwire.TableLock{Table: table, Mode: shardwire.AccessShare}))
		}
	}
	return above(last, at)
}

// HeldAt returns Done.HeldAt for a branch whose statements have just run.
func (l *Ledger) HeldAt(s *Sight) timestamp.Timestamp {
	return timestamp.Max(s.At, l.tables.lastStrong)
}
