package commit

import (
	"slices"

	"github.com/sluicedb/sluice/internal/shardwire"
	"github.com/sluicedb/sluice/internal/timestamp"
)

// claim is a lock in one mode that a Touch may have, on some tables or on its rows or keys there.
type claim struct {
	tables shardwire.Tables
	mode   shardwire.LockMode
	// onParents says that the rows are the Touch's Parents, and not its Row.
	onParents bool
}

// claims has room for all of one Touch.
type claims [6]claim

// locking returns the claims that count for both a holder and a taker.
func (t *Touch) locking(room *claims) []claim {
	all := room[:0]
	if t.Writes != "" && !t.listed {
		all = append(all, claim{tables: t.Writes, mode: shardwire.RowExclusive})
	}
	if t.Locks != "" {
		all = append(all, claim{tables: t.Locks, mode: t.Mode})
	}
	if t.Refers != "" {
		all = append(all, claim{tables: t.Refers, mode: shardwire.ForKeyShare, onParents: true})
	}
	return all
}

// held returns the locks whose next takers must see t's commit. That of a changed row is not among them:
// whoever locks such a row under an older snapshot fails, or moves past the change.
func (t *Touch) held(room *claims) []claim {
	all := t.locking(room)
	if freed := t.Removes.Within(t.Writes); freed != "" {
		all = append(all, claim{tables: freed, mode: shardwire.FreesKey})
	}
	return all
}

// taken returns the locks that t may wait for.
func (t *Touch) taken(room *claims) []claim {
	all := t.locking(room)
	if t.Writes != "" && !t.Inserts {
		all = append(all, claim{tables: t.Writes, mode: shardwire.ForNoKeyUpdate})
	}
	if t.Rekeys != "" {
		all = append(all, claim{tables: t.Rekeys, mode: shardwire.ForUpdate})
	}
	if t.Seizes != "" {
		all = append(all, claim{tables: t.Seizes, mode: shardwire.StoresKey})
	}
	return all
}

// awaits returns the modes that keep one of t's claims out. Once its tables' locks are listed, those stand for themselves.
func (t *Touch) awaits(c claim) shardwire.Modes {
	if t.listed {
		return c.mode.WaitsFor() &^ shardwire.TableModes
	}
	return c.mode.WaitsFor()
}

// overlap says how surely two claims are on the same thing.
type overlap byte

const (
	apart overlap = iota
	// perhaps is for rows and keys that the statements do not name. PostgreSQL can tell.
	perhaps
	surely
)

// heldLockOf reports whether t has held a lock that taker takes.
func (t *Touch) heldLockOf(taker *Touch, taken []claim) (most overlap) {
	var room claims
	for _, own := range t.held(&room) {
		for _, wanted := range taken {
			if taker.awaits(wanted).Has(own.mode) && t.meets(own.tables, wanted.tables) {
				most = max(most, t.overlap(own, taker, wanted))
			}
		}
	}
	return most
}

// overlap takes two claims in conflicting modes that have a table in common.
func (t *Touch) overlap(own claim, taker *Touch, wanted claim) overlap {
	switch {
	case own.mode.OnTable() || wanted.mode.OnTable():
		return surely
	case !t.sharesKeys(taker):
		return apart
	case t.cover != nil: // its records are an earlier term's
		return surely
	case own.mode == shardwire.FreesKey:
		common := own.tables.Within(wanted.tables)
		if t.Named.Covers(common) && taker.Named.Covers(common) && t.Freed.Excludes(taker.Seized) {
			return apart
		}
		return perhaps
	case own.onParents && !t.mayReferTo(taker.Row), wanted.onParents && !taker.mayReferTo(t.Row):
		return apart
	case own.onParents || wanted.onParents: // an update that assigns a key may leave it as it is
		return perhaps
	case t.Row.Differs(taker.Row):
		return apart
	case t.Row == taker.Row && t.Row != 0:
		return surely
	}
	return perhaps
}

func (t *Touch) mayReferTo(row shardwire.Row) bool {
	return len(t.Parents) == 0 || slices.ContainsFunc(t.Parents, func(parent shardwire.Row) bool { return !parent.Differs(row) })
}

// holders has the last commits that held some locks: surely, and perhaps.
type holders struct{ sure, possible timestamp.Timestamp }

func (h *holders) note(how overlap, at timestamp.Timestamp) {
	switch how {
	case surely:
		h.sure = timestamp.Max(h.sure, at)
	case perhaps:
		h.possible = timestamp.Max(h.possible, at)
	}
}

func (h *holders) add(other holders) {
	h.note(surely, other.sure)
	h.note(perhaps, other.possible)
}

func (h holders) last() timestamp.Timestamp { return timestamp.Max(h.sure, h.possible) }
