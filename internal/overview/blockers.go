package overview

import "slices"

// conflicts is PostgreSQL's table, with a bit for each of the modes.
var (
	modes = []string{
		"AccessShareLock", "RowShareLock", "RowExclusiveLock", "ShareUpdateExclusiveLock",
		"ShareLock", "ShareRowExclusiveLock", "ExclusiveLock", "AccessExclusiveLock",
	}
	conflicts = [...]byte{0b10000000, 0b11000000, 0b11110000, 0b11111000, 0b11101100, 0b11111100, 0b11111110, 0b11111111}
)

func conflict(a, b string) bool {
	i, j := slices.Index(modes, a), slices.Index(modes, b)
	return i >= 0 && j >= 0 && conflicts[i]>>j&1 == 1
}

// blockers returns, for each of a shard's holders, those that have what it waits for or are ahead of it in the queue.
func blockers(holders []Holder) [][]int {
	type claim struct {
		holder int
		*Lock
	}
	byTag := map[string][]claim{}
	for i, h := range holders {
		for j := range h.Locks {
			key := h.Locks[j].key()
			byTag[key] = append(byTag[key], claim{i, &h.Locks[j]})
		}
	}
	all := make([][]int, len(holders))
	for i, h := range holders {
		all[i] = slices.Clone(h.Behind)
	}
	for _, claims := range byTag {
		for _, waiter := range claims {
			if waiter.Granted {
				continue
			}
			// PostgreSQL puts a holder ahead of the waiters that it keeps out.
			passes := func(other claim) bool {
				return slices.ContainsFunc(holders[waiter.holder].Locks, func(l Lock) bool {
					return l.Granted && conflict(l.Mode, other.Mode) && l.key() == waiter.key()
				})
			}
			for _, other := range claims {
				ahead := other.Granted || !other.Since.IsZero() && (waiter.Since.IsZero() || other.Since.Before(waiter.Since))
				if other.holder != waiter.holder && ahead && conflict(waiter.Mode, other.Mode) && (other.Granted || !passes(other)) {
					all[waiter.holder] = append(all[waiter.holder], other.holder)
				}
			}
		}
	}
	return all
}
