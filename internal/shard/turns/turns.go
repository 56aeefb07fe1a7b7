// Package turns queues transactions for rows before they reach PostgreSQL.
//
// A transaction that waits here holds no backend and has not yet taken its
// snapshot, so it will not conflict with the one that it waits for. Turns only
// order work: PostgreSQL's row locks still decide what is correct.
//
// The package does no I/O, and its caller serialises all calls.
package turns

import "slices"

// Table holds the turns of one shard. O identifies an owner.
type Table[O comparable] struct {
	older  func(a, b O) bool
	queues map[uint64]queue[O]
}

type queue[O comparable] struct {
	holder  O
	waiting []O // oldest first
}

// NewTable returns a table that serves waiters in the order given by older.
func NewTable[O comparable](older func(a, b O) bool) *Table[O] {
	return &Table[O]{older: older, queues: map[uint64]queue[O]{}}
}

// Holder returns who has the turn, or the zero O.
func (t *Table[O]) Holder(turn uint64) O { return t.queues[turn].holder }

// Waiting returns how many wait for the turn.
func (t *Table[O]) Waiting(turn uint64) int { return len(t.queues[turn].waiting) }

// Awaited reports whether anyone waits for the turn.
func (t *Table[O]) Awaited(turn uint64) bool { return t.Waiting(turn) > 0 }

// Take gives o the turn and reports true if it is free. Otherwise o joins the queue.
func (t *Table[O]) Take(turn uint64, o O) bool {
	q, busy := t.queues[turn]
	if !busy {
		t.queues[turn] = queue[O]{holder: o}
		return true
	}
	i := len(q.waiting)
	for i > 0 && t.older(o, q.waiting[i-1]) {
		i--
	}
	q.waiting = slices.Insert(q.waiting, i, o)
	t.queues[turn] = q
	return false
}

// Leave ends o's hold on the turn, or its wait. It returns the new holder, if the turn changed hands.
func (t *Table[O]) Leave(turn uint64, o O) (next O, passed bool) {
	q := t.queues[turn]
	switch {
	case q.holder != o:
		q.waiting = slices.DeleteFunc(q.waiting, func(w O) bool { return w == o })
	case len(q.waiting) == 0:
		delete(t.queues, turn)
		return next, false
	default:
		next, passed = q.waiting[0], true
		q = queue[O]{next, q.waiting[1:]}
	}
	t.queues[turn] = q
	return next, passed
}

// Queues calls yield with each contended turn and the number waiting for it.
func (t *Table[O]) Queues(yield func(turn uint64, waiting int) bool) {
	for turn, q := range t.queues {
		if len(q.waiting) > 0 && !yield(turn, len(q.waiting)) {
			return
		}
	}
}
