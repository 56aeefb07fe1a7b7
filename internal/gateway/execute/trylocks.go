package execute

import (
	"cmp"
	"slices"
	"strings"

	"github.com/sluicedb/sluice/internal/gateway/txn"
	"github.com/sluicedb/sluice/internal/sqlerr"
)

// minTrips is from how many round trips on it pays to try rows at once, which takes three if one of them is held.
const minTrips = 4

// lockInOrder locks some of the first rows, and returns how many. It never waits for one while it holds a later one.
// Rows are seldom held, so it tries many on all shards at once, up to the first that is, and half as many after each that it meets.
func (k *claimer) lockInOrder(rows []candidate) (int, error) {
	// A rollback undoes neither draws nor all that code does, and a backend that waits for a call takes no savepoint of ours.
	undoable := k.query.Access.NoCode() && !k.query.Access.Draws() && k.run.env.caller == nil
	for {
		many := rows[:min(len(rows), cmp.Or(k.stride, len(rows)))]
		// A rival for the same rows has the first, so a try would fail, and have others skip the rest for nothing.
		if !undoable || !k.begun || !k.takeTrips(many, minTrips) {
			return k.lockOnFirstShard(rows)
		}
		free, holder, err := k.look(many)
		if err != nil {
			return 0, err
		}
		if free == 0 {
			k.passed, k.stride = append(k.passed[max(0, len(k.passed)-maxPassed):], holder), len(many)/2
			return k.lockOnFirstShard(rows)
		}
		if many = many[:free]; !k.takeTrips(many, minTrips) {
			return k.lockOnFirstShard(many)
		}
		if got, err := k.try(many); got || err != nil {
			k.stride *= 2
			return len(many), err
		}
		k.stride = len(many) / 2
	}
}

// lockOnFirstShard locks the first rows, as far as they have one shard.
func (k *claimer) lockOnFirstShard(rows []candidate) (int, error) {
	k.begun = true
	n := k.sameShard(rows, k.Deal)
	if k.stride > 0 {
		k.stride += n
	}
	return n, k.lock(k.Lock, rows[:n], k.locked)
}

// maxPassed is about how many holders a claimer remembers.
const maxPassed = 256

// look returns how many of the first rows seem free, and who holds the next. It locks none, since others would skip those that a try locked in vain.
func (k *claimer) look(rows []candidate) (free int, holder string, err error) {
	step, held, holders := *k.Lock, new(table), map[string]string{}
	defer k.run.release(k.run.gathered)
	step.SQL = k.Held
	if err := k.lock(&step, rows, held); err != nil {
		return 0, "", err
	}
	for _, row := range rowsOf(held) {
		if row = row[len(row)-3:]; !slices.Contains(k.passed, string(row[1])) {
			holders[versionOf(row)] = string(row[1])
		}
	}
	for i, row := range rows {
		if holder := holders[versionOf(row)]; holder != "" {
			return i, holder, nil
		}
	}
	return len(rows), "", nil
}

// takeTrips reports whether locking the rows in order would take at least that many.
func (k *claimer) takeTrips(rows []candidate, trips int) bool {
	for ; trips > 0 && len(rows) > 0; trips-- {
		rows = rows[k.sameShard(rows, k.Deal):]
	}
	return trips == 0
}

// try locks all of the rows, or none if any is held.
func (k *claimer) try(rows []candidate) (bool, error) {
	const savepoint = "\x00all at once"
	t, step, locked, gathered := k.run.env.txn, *k.Lock, new(table), k.run.gathered
	if err := t.Savepoint(savepoint); err != nil {
		return false, err
	}
	step.SQL = k.NoWait
	err := k.lock(&step, rows, locked)
	if err == nil {
		for _, row := range rowsOf(locked) {
			k.locked.add(row)
		}
		return true, t.Release(savepoint)
	}
	if txn.IsRestart(err) {
		return false, err
	}
	// A transaction that failed inside a savepoint would keep its earlier locks.
	_ = k.run.endBatch()
	k.run.release(gathered)
	undoing := cmp.Or(t.RollbackTo(savepoint), t.Release(savepoint))
	if e := sqlerr.From(err); e.Code == "55P03" && strings.HasPrefix(e.Message, "could not obtain lock on row") {
		return false, undoing
	}
	return false, err
}
