package commit

import (
	"slices"

	"github.com/sluicedb/sluice/internal/shardwire"
)

// maxTouches is how many touches a Footprint tells apart. Later ones are merged, by their Mode.
const maxTouches = 64

// maxKeyed is how many rows of those it can name, which takes 128 KiB.
const maxKeyed = 1 << 14

// Footprint is what a transaction has written and locked on a shard.
type Footprint struct {
	touches []Touch
	// writes and locks sum the touches up, so that most comparisons end at once.
	writes, locks shardwire.Tables
	advisory      []Advisory
	// unlocked is the end of advisory: the locks that its code has taken for the session, and so may have given up after working under them.
	unlocked Grants
	// keyed has the rows that merged touches have locked by their keys. Past maxKeyed it stands for all.
	keyed []shardwire.Row
	// emptied has the tables that its code may have truncated.
	emptied shardwire.Tables
	// cover, if set, is all that is known of a transaction from an earlier term, and confines the sets.
	cover *Cover
}

// Add widens f by a statement's touch.
func (f *Footprint) Add(t Touch) {
	if !t.takesLocks() {
		return
	}
	f.writes.Add(t.Writes)
	f.locks.Add(t.Locks)
	f.locks.Add(t.Refers)
	for i := maxTouches; i < len(f.touches); i++ {
		if merged := &f.touches[i]; merged.Mode == t.Mode && merged.unproved == t.unproved {
			f.keepKeyed(merged.keyed)
			f.keepKeyed(t.keyed)
			*merged = merged.widened(&t)
			return
		}
	}
	f.touches = append(f.touches, t)
}

func (f *Footprint) keepKeyed(row shardwire.Row) {
	if row != 0 && len(f.keyed) <= maxKeyed {
		f.keyed = append(f.keyed, row)
	}
}

// AddLocks widens f by all the locks that its transaction holds now.
func (f *Footprint) AddLocks(l *Locks) {
	for _, t := range l.touches() {
		f.Add(t)
	}
	f.advisory = slices.Concat(l.Advisory, f.unlocked)
	f.emptied.Add(l.Emptied)
}

// Kept returns the locks of a branch that only keeps a session's, after it has got and given up some. A list of PostgreSQL's would take as long as the shard has locks.
func (f *Footprint) Kept(granted, released Grants) *Locks {
	kept := slices.Concat(f.advisory, granted)
	for _, lock := range released { // it has one twice if the session's transaction has asked for it too
		if i := slices.Index(kept, lock); i >= 0 {
			kept = slices.Delete(kept, i, i+1)
		}
	}
	return &Locks{Advisory: kept}
}

// AddUnlocked widens f by session-level locks of its code.
func (f *Footprint) AddUnlocked(locks Grants) {
	held := f.advisory[:len(f.advisory)-len(f.unlocked)]
	f.unlocked.Add(locks...)
	f.advisory = slices.Concat(held, f.unlocked)
}

// Listed says that AddLocks has been given all the locks of the statements so far.
func (f *Footprint) Listed() {
	for i := range f.touches {
		f.touches[i].listed = f.touches[i].unproved
	}
}

// Deferred returns a statement that reads all that f's deferred constraints and triggers may.
func (f *Footprint) Deferred() shardwire.Statement {
	access := shardwire.Access{Proof: shardwire.Proved}
	for i := range f.touches {
		access.Keys.Add(f.touches[i].Keys)
		access.Reads.Add(f.touches[i].Reads.With(f.touches[i].Refers))
	}
	return shardwire.Statement{Access: access}
}

// HoldsLocks reports whether f may have locks that need no xid: on whole tables, or advisory ones.
func (f *Footprint) HoldsLocks() bool { return len(f.advisory) > 0 || f.LocksTables() }

// LocksTables reports whether f may have locks on whole tables.
func (f *Footprint) LocksTables() bool {
	for i := range f.touches {
		if f.touches[i].Mode.OnTable() {
			return true
		}
	}
	return false
}

// Altering returns f for a transaction that has changed the schema. If one of its statements was not Proved, that may be any change.
func (f *Footprint) Altering() Footprint {
	wide := *f
	wide.touches = slices.Clone(f.touches)
	changed := shardwire.Catalogs.With(shardwire.UnknownTables)
	if f.writes.Covers(Everything.Writes) {
		changed = shardwire.AllTables
	}
	wide.writes.Add(changed)
	wide.touches = append(wide.touches, Touch{Keys: allKeys, Writes: changed, listed: true})
	return wide
}

// Concerns reports whether f, which Altering gave, may have changed what a statement's plan rests on.
func (f *Footprint) Concerns(s shardwire.Statement) bool {
	a := &s.Access
	return !a.NoCode() || s.Options&shardwire.Describe != 0 || f.Alters(s)
}

// Alters reports whether f, which Altering gave, may have changed one of the tables that a statement reaches, or any code.
func (f *Footprint) Alters(s shardwire.Statement) bool {
	if a := &s.Access; a.Shares() && a.NoCode() && a.Blind() { // it names all its tables, and beyond them can only lock
		a.Proof = max(a.Proof, shardwire.Proved)
	}
	t := touchOf(&s.Access)
	return !s.Access.Proved() || f.alters(&t)
}

func (f *Footprint) alters(t *Touch) bool {
	altersAll := f.writes == shardwire.AllTables && (f.cover == nil || f.cover.Tables == everyTable)
	return altersAll || f.WritesAny(t.Reads) || f.WritesAny(t.targets()) || f.WritesAny(t.Refers)
}

// WritesAny reports whether f may have written one of the tables.
func (f *Footprint) WritesAny(tables shardwire.Tables) bool {
	return f.writes.Meets(tables) && (f.cover == nil || f.cover.meets(tables))
}

// WithoutWrites returns f for a transaction that turned out to write nothing.
func (f *Footprint) WithoutWrites() Footprint {
	locks := Footprint{advisory: f.advisory, keyed: f.keyed}
	for _, t := range f.touches {
		t.Writes = ""
		locks.Add(t)
	}
	return locks
}

// Changes reports whether f may have written what t touches in the given tables.
func (f *Footprint) Changes(t *Touch, tables shardwire.Tables) bool {
	if !f.writes.Meets(tables) {
		return false
	}
	for i := range f.touches {
		if f.touches[i].changes(t, tables) {
			return true
		}
	}
	return false
}

// changesAny reports whether f may have written what any of the touches reads.
func (f *Footprint) changesAny(touches []Touch) bool {
	for i := range touches {
		if f.Changes(&touches[i], touches[i].Reads) {
			return true
		}
	}
	return false
}

// heldLockOf is Touch.heldLockOf for all of f.
func (f *Footprint) heldLockOf(taker *Touch, taken []claim) (most overlap) {
	if f.locks == "" && taker.Seizes == "" && !taker.Mode.OnTable() {
		return apart
	}
	for i := range f.touches {
		most = max(most, f.touches[i].heldLockOf(taker, taken))
	}
	return most
}

// mayHaveHeld reports whether f may have held a lock that t takes.
func (f *Footprint) mayHaveHeld(t *Touch) bool { return f.heldLockOf(t, t.taken(new(claims))) != apart }

func (f *Footprint) heldAdvisory(locks []Advisory) bool {
	const few = 64
	if min(len(locks), len(f.advisory)) <= few {
		return slices.ContainsFunc(locks, func(lock Advisory) bool { return slices.ContainsFunc(f.advisory, lock.conflicts) })
	}
	// Comparing all pairs of thousands would hold up the shard.
	held := make(map[Advisory]bool, len(f.advisory))
	for _, lock := range f.advisory {
		held[lock] = true
	}
	return held[everyAdvisory] || slices.ContainsFunc(locks, func(lock Advisory) bool {
		return lock == everyAdvisory || held[Advisory{Key: lock.Key}] || !lock.Shared && held[Advisory{Key: lock.Key, Shared: true}]
	})
}

// MayBlock reports whether a statement that touches t may have to wait for f's locks.
func (f *Footprint) MayBlock(t *Touch) bool {
	unknown := t.Reads == shardwire.AllTables
	locksParents := f.locks.Meets(t.Refers) && (f.cover == nil || f.cover.meets(t.Refers))
	// Its plain reads have locked their tables too, and the name of a prepared transaction does not say which.
	return t.Mode.OnTable() || f.Changes(t.applied(), t.targets().With(t.Refers)) || f.mayHaveHeld(t) || locksParents || unknown && f.HoldsLocks()
}

func (f *Footprint) movesFrom(t *Touch) bool {
	return slices.ContainsFunc(f.touches, func(own Touch) bool { return own.Moves && own.changes(t, t.targets()) })
}
