package commit

import (
	"slices"

	"github.com/sluicedb/sluice/internal/shardwire"
	"github.com/sluicedb/sluice/internal/timestamp"
)

// Doubts says what to do about commits that perhaps held a row or key which some statements have taken. PostgreSQL can be asked, at a price.
type Doubts byte

const (
	// Cheap doubts are worth that only if they would end the attempt now, and Costly ones also if they would raise its Floor.
	Cheap Doubts = iota
	Costly
	// Premature is Cheap for statements that are still running. It leaves Floor to their end.
	Premature
	// Upheld counts those commits as holders, and Cleared says that none was.
	Upheld
	Cleared
)

// ApplyLockRule follows a Recheck that has said Go. It raises Floor to the commits of the earlier holders of
// the locks just taken, and checks the statements that ran after a lock. After Doubt it has changed nothing.
func (l *Ledger) ApplyLockRule(s *Sight, f Findings, doubts Doubts) Verdict {
	if v := l.findBelatedHolder(s, doubts); v != Go {
		return v
	}
	if !s.Repeatable() {
		return Go
	}
	h, lacks := l.followLocks(s, f, doubts == Cleared)
	raises := timestamp.Max(h.sure, s.Floor).Less(h.possible)
	switch {
	case doubts < Upheld && (lacks && !h.possible.IsZero() || raises && doubts == Costly):
		return Doubt
	case lacks:
		return s.conflict("the transaction's snapshot lacks what the last holder of a lock has committed")
	case doubts == Premature:
		h.possible = timestamp.Timestamp{}
	}
	s.Floor = timestamp.Max(s.Floor, h.last())
	if s.Base != nil {
		s.Base.Reach(s.target())
	}
	return Go
}

// findBelatedHolder is for locks that one server would have taken before some code ran, at any level. It sets Holder, or says Doubt.
func (l *Ledger) findBelatedHolder(s *Sight, doubts Doubts) Verdict {
	if s.CodeSaw.IsZero() || doubts == Premature {
		return Go
	}
	var h holders
	for i := range s.parts {
		h.add(l.log.lastHolders(&s.parts[i].Touch, nil, s.CodeSaw))
	}
	switch {
	case doubts == Cleared:
		s.Holder = h.sure
	case doubts == Upheld || !h.sure.Less(h.possible):
		s.Holder = h.last()
	default:
		return Doubt
	}
	return Go
}

// LacksFrom returns the timestamp after which the holders of the statements' locks count.
func (s *Sight) LacksFrom() timestamp.Timestamp {
	if s.CodeSaw.IsZero() {
		return s.At
	}
	return earlier(s.At, s.CodeSaw)
}

// followLocks returns the last holders of the statements' locks, and whether one has read without seeing those that it must.
// Each reads after it has its tables' locks, and its code perhaps after all its own.
func (l *Ledger) followLocks(s *Sight, f Findings, cleared bool) (h holders, lacks bool) {
	for i := range s.parts {
		p := &s.parts[i]
		before := timestamp.Max(h.last(), l.lastCloser(p, f, s.At))
		if h.add(l.holdersFor(s, p, f)); cleared {
			h.possible = timestamp.Timestamp{}
		}
		floor := h.last()
		if p.code && (p.Locks != "" || p.Seizes != "" || p.Rekeys != "" || p.settles || f.Locks != nil && f.Locks.any() || p.hidden != nil && (f.Granted != nil || f.Told != nil || p.sheds())) {
			before = timestamp.Max(before, floor)
		}
		var could holders
		if f.Raised && p.hidden != nil {
			if could = l.possibleHolders(p.hidden, s.At); cleared {
				could.possible = timestamp.Timestamp{}
			}
			before = timestamp.Max(floor, could.last())
		}
		exempt := p.blind || p.pins && !f.keptNoRow(i)
		if !exempt && (l.mayLack(s, p, p.Reads, before) || p.rereads && l.mayLack(s, p, p.Reads.Without(p.direct), floor)) {
			h.add(could)
			return h, true
		}
		if s.Base != nil && p.mayCatch() && l.mayLack(s, p, p.Refers, floor) {
			return h, true
		}
	}
	return h, false
}

// holdersFor returns the last holders of one statement's locks.
func (l *Ledger) holdersFor(s *Sight, p *part, f Findings) holders {
	h := l.log.lastHolders(&p.Touch, nil, s.At)
	if p.settles {
		h.note(surely, l.lastFreer(s.Earlier, s.At))
	}
	if p.Mode.OnTable() { // its Reads are those of LOCK IN ACCESS SHARE MODE
		h.note(surely, l.tables.unreadable.after(p.Reads, s.At))
	}
	if p.hidden != nil {
		h.add(l.log.lastHolders(&Touch{}, f.Granted, s.At))
	}
	if p.hidden != nil && f.Told != nil {
		h.add(l.toldHolders(f, s.At))
	}
	if p.sheds() {
		h.add(l.shedHolders(p.hidden, s.At))
	}
	if f.Locks != nil && p.meetsLocks {
		for _, t := range f.Locks.touches() {
			h.add(l.log.lastHolders(&t, nil, s.At))
		}
		if f.Locks.Dropped {
			h.add(l.tableHolders(shardwire.AllTables, s.At))
		}
		h.add(l.log.lastHolders(&Touch{}, f.Locks.Advisory, s.At))
		h.note(surely, l.tables.lastHolder(f.TableLocks))
	}
	return h
}

// tableHolders is lastHolders for locks on tables, of any mode, that PostgreSQL does not list. The log lacks those who changed nothing here.
func (l *Ledger) tableHolders(tables shardwire.Tables, from timestamp.Timestamp) holders {
	h := l.log.lastHolders(&Touch{Keys: allKeys, Locks: tables, Mode: shardwire.AccessExclusive}, nil, from)
	h.note(surely, l.tables.lastHolderOf(tables, shardwire.AccessExclusive))
	return h
}

// shedHolders is lastHolders for the locks that a handler's rollback may have taken off PostgreSQL's list.
func (l *Ledger) shedHolders(a *shardwire.Access, from timestamp.Timestamp) holders {
	h := l.tableHolders(a.Sheds, from)
	if all := shardwire.AllTables; a.Waits.Has(shardwire.Undoes) {
		h.add(l.log.lastHolders(&Touch{Keys: allKeys, Locks: all, Mode: shardwire.ForUpdate, Seizes: all}, nil, from))
	}
	return h
}

// toldHolders is lastHolders for the locks on tables that code has told of. A LOCK that has failed may have had any.
func (l *Ledger) toldHolders(f Findings, from timestamp.Timestamp) (h holders) {
	if f.Untold > 0 {
		return l.tableHolders(shardwire.AllTables, from)
	}
	for _, t := range f.Told.touches() {
		h.add(l.log.lastHolders(&t, nil, from))
	}
	for mode, tables := range f.Told.Tables {
		h.note(surely, l.tables.lastHolderOf(tables, shardwire.LockMode(mode)))
	}
	return h
}

// SessionHolder returns the last commit that held any of some advisory locks which a session has got, or zero.
func (l *Ledger) SessionHolder(locks Grants) timestamp.Timestamp {
	return l.log.lastHolder(&Touch{}, locks, timestamp.Timestamp{})
}

// lastCloser is log.lastCloser, by PostgreSQL's list where only that can tell.
func (l *Ledger) lastCloser(p *part, f Findings, from timestamp.Timestamp) timestamp.Timestamp {
	last := l.log.lastCloser(&p.Touch, from)
	if p.listed && f.Locks != nil {
		for _, t := range f.Locks.touches() {
			last = timestamp.Max(last, l.log.lastCloser(&t, from))
		}
	}
	return last
}

// lastFreer is lastHolder for the keys that a branch has stored.
func (l *Ledger) lastFreer(f *Footprint, from timestamp.Timestamp) (last timestamp.Timestamp) {
	for i := range f.touches {
		if t := &f.touches[i]; t.Seizes != "" {
			keys := Touch{Keys: t.Keys, Writes: t.Seizes, Inserts: true, Seizes: t.Seizes, Named: t.Named, Seized: t.Seized}
			last = timestamp.Max(last, l.log.lastHolder(&keys, nil, from))
		}
	}
	return last
}

// possibleHolders is lastHolders for all the locks that a statement which is not Proved could have taken.
func (l *Ledger) possibleHolders(a *shardwire.Access, from timestamp.Timestamp) holders {
	h := l.log.lastHolders(&Touch{Keys: allKeys, Locks: a.Locks}, []Advisory{everyAdvisory}, from)
	if !a.Shares() {
		h.add(l.tableHolders(shardwire.AllTables, from))
	}
	return h
}

// mayLack reports whether what p has read in some tables may differ at floor.
func (l *Ledger) mayLack(s *Sight, p *part, tables shardwire.Tables, floor timestamp.Timestamp) bool {
	return s.At.Less(floor) && (!l.log.lastChange(&p.Touch, tables, s.At, floor).IsZero() ||
		slices.ContainsFunc(l.pending, func(e *Entry) bool { return e.Blocks(floor) && e.Changes(&p.Touch, tables) }))
}
