package shardwire

import (
	"slices"

	"github.com/sluicedb/sluice/internal/timestamp"
)

// TableLock is a lock that one PostgreSQL would keep until the transaction's end.
type TableLock struct {
	// Table is the relation's OID on shard 0.
	Table uint32
	Mode  LockMode
	// At is the time of a strong lock's announcement, or the time since which a weak one must not have been passed.
	// A weak lock with none is not checked. It only makes its transaction a holder, whom later lockers must see.
	At timestamp.Timestamp
}

// KeepsOut reports whether l conflicts with a weak lock.
func (l TableLock) KeepsOut(weak TableLock) bool {
	return l.Table == weak.Table && l.Mode.KeepsOut(weak.Mode)
}

// Turn returns the turn that stands for a lock which is only claimed. A transaction that it has failed queues there before it runs again.
func (l TableLock) Turn() Row { return RowOf(0, 1<<38|uint64(l.Table)) }

// AnyKeptOut reports whether one of some strong locks conflicts with one of some weak ones.
func AnyKeptOut(strong, weak []TableLock) bool {
	return slices.ContainsFunc(strong, func(l TableLock) bool { return slices.ContainsFunc(weak, l.KeepsOut) })
}

// TableUse is a weak lock that a statement may take.
type TableUse struct {
	Table uint32
	Mode  LockMode
	// Unsure says that the statement does not name the table so, and may never come to it: a partition can be pruned, and code can return early.
	Unsure bool
}

// MayLockTables reports whether s runs code that may take strong locks, of which only PostgreSQL can tell.
func (s *Statement) MayLockTables() bool {
	return s.HidesLocks() && !s.Access.Shares() && !s.Access.Blind() && !s.Access.NoCode()
}

// Announces reports whether r only tells the shard of its attempt's strong locks.
func (r *Request) Announces() bool { return r.Then == Release && len(r.TableLocks) > 0 }

func appendTableLocks(b []byte, locks []TableLock) []byte {
	b = appendNumbers(b, uint64(len(locks)))
	for _, l := range locks {
		b = appendTimestamps(appendNumbers(b, uint64(l.Table), uint64(l.Mode)), l.At)
	}
	return b
}

func (d *decoder) tableLocks() (locks []TableLock) {
	for n := d.count(); n > 0 && !d.bad; n-- {
		locks = append(locks, TableLock{Table: uint32(d.number()), Mode: LockMode(d.number()), At: d.timestamp()})
	}
	return locks
}
