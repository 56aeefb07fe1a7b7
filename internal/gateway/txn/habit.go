package txn

import (
	"hash/maphash"
	"sync/atomic"
)

const (
	// trusted is how many commits must have done without a snapshot before interactive transactions leave theirs till later.
	trusted = 16
	// After one has needed its snapshot, that many commits pass before the next try. A wrong guess costs
	// a pipeline a silent retry. It can cost an interactive transaction a 40001, if it reads a busy table that it has written.
	pipelineDistrust, interactiveDistrust = 64, 4096
	// crowded is the crowding from which a pipeline takes its rows in order at once. That costs a round
	// trip for each shard, while meeting a busy row costs the work done on all the others.
	crowded = 1024 / 8
)

// habit counts the commits in a row that needed no snapshot, among transactions with the same
// first statement. Statements may share one, which only makes them more careful.
type habit struct {
	score atomic.Int32
	// crowding is the recent share of them, in 1/1024, that met a busy row in their first attempt.
	crowding atomic.Int32
	// threshold is the score from which the snapshot is left till later, and distrust the fall after a mistake.
	threshold, distrust int32
}

// habits has a table for interactive transactions, and one for those that come as one batch.
// In unseeing, the interactive ones count their commits that read nothing once they had written.
type habits struct {
	seed                            maphash.Seed
	interactive, pipeline, unseeing [4096]habit
	// lockers is of the statements that lock several keys' rows, by their tables.
	lockers [1024]tangle
}

func newHabits() *habits {
	h := &habits{seed: maphash.MakeSeed()}
	for i := range h.interactive {
		h.interactive[i].threshold, h.interactive[i].distrust = trusted, interactiveDistrust
		h.unseeing[i].threshold, h.unseeing[i].distrust = trusted, interactiveDistrust
		h.pipeline[i].distrust = pipelineDistrust
	}
	return h
}

// consultHabit reports whether a transaction that opens with b will probably never need a snapshot, and whether it may well meet a busy row.
func (t *Txn) consultHabit(b *Batch) (late, contested bool) {
	level := t.options.Level
	t.habit = nil
	whole := b.Commit && (len(b.Statements) > 1 || level == RepeatableRead)
	writesFirst := !b.Commit && level == RepeatableRead && b.Statements[0].Changes() && b.Exempt()
	if !whole && !writesFirst {
		return false, false
	}
	all := t.manager.habits
	table := &all.interactive
	if b.Commit {
		table = &all.pipeline
	}
	t.habit = &table[maphash.String(all.seed, b.Statements[0].SQL)%uint64(len(table))]
	return t.habit.score.Load() >= t.habit.threshold, b.Commit && t.habit.crowding.Load() >= crowded
}

// consultUnseeing reports whether a transaction that opens with b will probably read nothing once it has written.
func (t *Txn) consultUnseeing(b *Batch) bool {
	if t.unseeing = nil; b.Commit || t.options.Level != RepeatableRead || t.options.ReadOnly {
		return false
	}
	all := t.manager.habits
	t.unseeing = &all.unseeing[maphash.String(all.seed, b.Statements[0].SQL)%uint64(len(all.unseeing))]
	return t.unseeing.score.Load() >= t.unseeing.threshold
}

func (h *habit) note(mistaken, committed bool) {
	switch {
	case mistaken:
		h.score.Store(-h.distrust)
	case committed && h.score.Load() < h.threshold:
		h.score.Add(1)
	}
}

// noteHabit follows the end of an attempt.
func (t *Txn) noteHabit(committed bool) {
	if t.unseeing != nil {
		t.unseeing.note(t.core.SawAfterWriting(), committed)
		t.unseeing = nil
	}
	h := t.habit
	if h == nil {
		return
	}
	t.habit = nil
	if was := h.crowding.Load(); t.core.Collided() {
		h.crowding.Store(was + (1024-was)/64)
	} else if was > 0 && t.core.Tries() == 0 {
		h.crowding.Store(was - (was+63)/64)
	}
	read, missed := t.core.Needed()
	h.note(read || missed && h.threshold == 0, committed)
}
