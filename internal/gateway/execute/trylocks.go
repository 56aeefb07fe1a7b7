package execute

import (
	"cmp"
	"strings"

	"github.com/sluicedb/sluice/internal/gateway/txn"
	"github.com/sluicedb/sluice/internal/sqlerr"
)

// minTrips is from how many round trips on it pays to try rows at once, which takes three if one of them is held.
const minTrips = 4

// lockInOrder locks some of the first rows, and returns how many. It never waits for one while it holds a later one.
// Rows are seldom held, so it tries many on all shards at once, and half as many each time that that fails.
func (k *claimer) lockInOrder(rows []candidate) (int, error) {
	// A rollback undoes neither draws nor all that code does, and a backend that waits for a call takes no savepoint of ours.
	undoable := k.query.Access.NoCode() && !k.query.Access.Draws() && k.run.env.caller == nil
	for {
		many := rows[:min(len(rows), cmp.Or(k.stride, len(rows)))]
		// A rival for the same rows has the first, so a try would fail, and have others skip the rest for nothing.
		if !undoable || !k.begun || !k.takeTrips(many, minTrips) {
			k.begun = true
			n := k.sameShard(rows, k.Deal)
			if k.stride > 0 {
				k.stride += n
			}
			return n, k.lock(k.Lock, rows[:n], k.locked)
		}
		if got, err := k.try(many); got || err != nil {
			k.stride *= 2
			return len(many), err
		}
		k.stride = len(many) / 2
	}
}

// takeTrips reports whether locking the rows in order would take at least that many.
func (k *claimer) takeTrips(rows []candidate, trips int) bool {
	for ; trips > 0 && len(rows) > 0; trips-- {
		rows = rows[k.sameShard(rows, k.Deal):]
	}
	return trips == 0
}

// seemHeld looks at some rows without locking any.
func (k *claimer) seemHeld(rows []candidate) (bool, error) {
	step, held := *k.Lock, new(table)
	defer k.run.release(k.run.gathered)
	step.SQL = k.Held
	err := k.lock(&step, rows, held)
	return held.rows > 0, err
}

// try locks all of the rows, or none if any is held. It looks first, since others would skip the rows that it locked in vain.
func (k *claimer) try(rows []candidate) (bool, error) {
	const savepoint = "\x00all at once"
	if held, err := k.seemHeld(rows); held || err != nil {
		return false, err
	}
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
