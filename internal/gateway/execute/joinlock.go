package execute

import (
	"cmp"
	"slices"
	"strconv"

	"github.com/jackc/pgx/v5/pgtype"

	"github.com/sluicedb/sluice/internal/gateway/plan/physical"
)

// joinLock runs a physical.JoinLock.
type joinLock struct{ *physical.JoinLock }

// Under ANALYZE all its steps run with the first.
func (l joinLock) explain(x *explainer) error {
	err := x.showEarlier(l.List, func() error {
		err := l.run(x.execution)
		x.joined = x.joined && !x.run.env.txn.ReadsCommitted() // the steps that are shown next have not been announced
		return err
	})
	for i := 0; i < len(l.Tables) && err == nil; i++ {
		err = x.showEarlier(l.Tables[i].Step, func() error { return nil })
	}
	return err
}

func (joinLock) allowsCursor() bool { return false }

// run leaves the locked rows as the List's table. They all come from one list, in which each had the version that
// was then locked. So the result is PostgreSQL's for a statement that began with that list, and met no change.
func (l joinLock) run(e *execution) error {
	offset, limit := l.Offset, l.Limit
	if l.Counts != nil {
		row := rowsOf(e.tables[*l.Counts])[0]
		limit, offset = countOf(row[0]), countOf(row[1])
	}
	wanted, err := e.run.params.rowsToLock(offset, limit)
	if err != nil {
		return err
	}
	k := &joinLocker{execution: e, JoinLock: l.JoinLock, latest: e.run.env.txn.ReadsCommitted(), list: len(e.tables), wanted: wanted, limited: limit != nil}
	if slices.Contains(l.Again, nil) {
		k.kept = e.run.gathered
	}
	for range l.Tables {
		k.rows = append(k.rows, lockedRows{map[string]verdict{}, map[string]int{}})
	}
	locked, err := k.lockEnough()
	if err != nil {
		return err
	}
	e.tables[k.list] = tableOf(locked)
	for range l.Tables {
		e.tables = append(e.tables, new(table))
	}
	if !k.latest {
		return nil
	}
	// The rest of the statement takes a snapshot now, on which it needs its inputs too.
	e.joined = false
	var inputs []*physical.Step
	for _, g := range l.Again[:len(l.Inputs)] {
		if g != nil {
			inputs = append(inputs, g.Step)
		}
	}
	return e.gatherAgain(inputs, e.steps[len(e.tables):])
}

// countOf returns a LIMIT or OFFSET that a step has computed, or nil for NULL.
func countOf(text []byte) *physical.Value {
	if text == nil {
		return nil
	}
	return &physical.Value{Text: string(text), Type: pgtype.Int8OID}
}

// verdict is what came of locking a listed version of a row.
type verdict byte

const (
	untried verdict = iota
	// unchanged and changed rows are locked.
	unchanged
	changed
	// A missed version is gone, held by another, or hidden by a policy.
	missed
)

// lockedRows is what is known of one table's rows.
type lockedRows struct {
	versions map[string]verdict
	// heldSince has, by its name, the number of the list with which a row was first locked.
	heldSince map[string]int
}

// joinLocker is a JoinLock under way.
type joinLocker struct {
	*execution
	*physical.JoinLock
	// latest says that each list sees a later state than the one before.
	latest bool
	// limited says that wanted comes from a LIMIT.
	wanted  int
	limited bool
	// kept covers the bytes of the steps that are not repeated.
	kept int64
	// list is the position of the List among the steps, and lists how often it has run.
	list, lists int
	rows        []lockedRows
	// stale says that a later list may differ from this one in a row that it was time to lock.
	stale bool
}

func (k *joinLocker) lockEnough() ([]candidate, error) {
	for {
		if err := cmp.Or(k.checkDateStyle(k.List), k.gather(k.List, nil)); err != nil {
			return nil, err
		}
		listed := rowsOf(k.tables[k.list])
		k.lists, k.stale = k.lists+1, false
		locked, err := k.lockFirst(listed)
		short := len(locked) < k.wanted && k.limited && int64(len(listed)) >= int64(k.wanted)+physical.SpareCandidates+k.candidates
		if err != nil || !short && !k.stale {
			return locked, err
		}
		if short {
			k.candidates += 3 * int64(len(listed))
		}
		if err := k.startOver(); err != nil {
			return nil, err
		}
	}
}

// startOver runs the steps before the List again, but for those that keep their rows.
func (k *joinLocker) startOver() error {
	old, spilled := k.tables, false
	for i, g := range k.Again {
		spilled = spilled || g == nil && old[i].spilled != nil
	}
	k.tables, k.joined = nil, k.joined && !k.latest
	if k.run.release(k.kept); !spilled {
		k.run.scratch.free()
	}
	for i, g := range k.Again {
		if g == nil {
			k.tables = append(k.tables, old[i])
		} else if err := (gather{g}).run(k.execution); err != nil {
			return err
		}
	}
	return nil
}

// lockFirst locks the first of the rows that can be had, as many as are wanted. One that has changed keeps
// its place until the next list tells whether it still qualifies, so that no row is locked in its stead.
func (k *joinLocker) lockFirst(rest []candidate) (locked []candidate, err error) {
	rest = slices.DeleteFunc(rest, k.wasMissed)
	for len(rest) > 0 && len(locked) < k.wanted {
		n := min(len(rest), k.wanted-len(locked))
		if k.InOrder {
			n = k.inOneGo(rest[:n])
		}
		batch := rest[:n]
		rest = rest[n:]
		for i, lock := range k.Tables {
			if err := k.lock(i, batch); err != nil {
				return nil, err
			}
			batch = slices.DeleteFunc(batch, func(row candidate) bool {
				v := k.verdictOn(i, row)
				// A row that is missed without having been skipped may have a new key.
				doubtful := v == changed || v == missed && k.latest && (!lock.Skips || lock.SharesKey)
				if k.stale = k.stale || doubtful; doubtful {
					locked = append(locked, row)
				}
				return v != unchanged
			})
		}
		locked = append(locked, batch...)
	}
	return locked, nil
}

// inOneGo returns how many of the first rows can be locked together without leaving their order.
func (k *joinLocker) inOneGo(rows []candidate) int {
	switch {
	case len(k.Tables) > 1:
		return 1
	case k.Tables[0].Deal == nil:
		return len(rows)
	}
	return k.sameShard(rows, k.Tables[0].Deal)
}

func (k *joinLocker) wasMissed(row candidate) bool {
	for i := range k.Tables {
		if k.verdictOn(i, row) == missed {
			return true
		}
	}
	return false
}

func (k *joinLocker) verdictOn(i int, row candidate) verdict {
	lock := k.Tables[i]
	// FOR KEY SHARE lets others change a row, so it is enough that the lock is older than the list.
	if since, held := k.rows[i].heldSince[spell(row, lock.Name)]; lock.SharesKey && held && since < k.lists {
		return unchanged
	}
	return k.rows[i].versions[spell(row, lock.Name, lock.Version)]
}

// lock finds the verdicts on one table's part of some rows.
func (k *joinLocker) lock(i int, rows []candidate) error {
	lock, known := k.Tables[i], k.rows[i]
	var asked []candidate
	for _, row := range rows {
		if k.verdictOn(i, row) == untried {
			row[k.Position] = strconv.AppendInt(nil, int64(len(asked)), 10)
			known.versions[spell(row, lock.Name, lock.Version)], asked = missed, append(asked, row)
		}
	}
	if asked == nil {
		return nil
	}
	k.tables[k.list], k.job.changed = tableOf(asked), true
	parts, err := k.addStep(lock.Step, nil)
	if err != nil {
		return err
	}
	return k.drain(parts, func(answer [][]byte) {
		at, _ := strconv.Atoi(string(answer[0]))
		name, v := spell(asked[at], lock.Name), changed
		if string(answer[1]) == "t" {
			v = unchanged
		}
		known.versions[spell(asked[at], lock.Name, lock.Version)] = v
		if _, held := known.heldSince[name]; !held {
			known.heldSince[name] = k.lists
		}
	})
}

// spell joins some columns of a row. No text holds a zero byte.
func spell(row candidate, columns ...[]int) string {
	var text []byte
	for _, i := range slices.Concat(columns...) {
		if text = append(append(text, row[i]...), 0); row[i] == nil {
			text = append(text, 0)
		}
	}
	return string(text)
}

func tableOf(rows []candidate) *table {
	t := new(table)
	for _, row := range rows {
		t.add(row)
	}
	return t
}
