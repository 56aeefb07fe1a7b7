package primary

import (
	"slices"
	"time"

	"github.com/sluicedb/sluice/internal/shardwire"
)

// guessLease is the longest that a wrong guess keeps others from a row, or its own branch waiting.
const guessLease = 100 * time.Millisecond

// guesses are the turns that a branch has taken for statements that it has not sent, and may never.
type guesses struct {
	turns []uint64
	until time.Time
}

// takeTurns takes the request's own turns in their global order, then the
// statements' in the order in which PostgreSQL would lock the rows. It returns
// those taken for exactly one statement. All functions in this file need t.mu.
func (b *branch) takeTurns(r *shardwire.Request) (single []uint64, f *failure) {
	slices.Sort(r.Turns)
	if r.Flags&shardwire.Guessed != 0 {
		// The holder may be waiting for this client, which has not asked for the row and would not wait on one PostgreSQL.
		b.deadline = time.Now().Add(guessLease)
		defer func() { b.deadline = time.Time{} }()
	}
	for _, turn := range r.Turns {
		if f := b.takeTurn(r, turn); f != nil {
			return nil, f
		}
	}
	if r.Flags&shardwire.Guessed != 0 {
		b.guesses = guesses{slices.Clone(r.Turns), time.Now().Add(guessLease)}
	}
	for i := range r.Statements {
		switch turn := r.Statements[i].Turn; {
		case turn == 0 || r.Statements[i].Options&shardwire.Describe != 0:
		case b.t.turns.Holder(turn) == b:
			single, b.guesses.turns = without(single, turn), without(b.guesses.turns, turn)
		default:
			if f := b.takeTurn(r, turn); f != nil {
				return nil, f
			}
			single = append(single, turn)
		}
	}
	return single, nil
}

func (b *branch) takeTurn(r *shardwire.Request, turn uint64) *failure {
	table := b.t.turns
	switch holder := table.Holder(turn); {
	case holder == b:
		return nil
	case holder != nil && r.Flags&shardwire.NoWait != 0 && !b.mayAwait(holder):
		b.t.heat.Collide(turn, r, holder.request)
		return busy(turn)
	}
	if !table.Take(turn, b) {
		turnWaits.Inc()
		b.t.heat.Collide(turn, r, table.Holder(turn).request)
		b.waits.turn, b.queued = turn, true
		began := time.Now()
		defer func() { b.waits.turn = 0 }()
		// Turns taken in order, or by one that holds nothing, seldom close a cycle. Those are left to the watchdog.
		if len(r.Statements) > 0 && (r.Flags&shardwire.Starting == 0 || len(b.turns) > 0) {
			b.probe(began)
		}
		for table.Holder(turn) != b {
			if f := b.stopped(); f != nil {
				table.Leave(turn, b)
				return f
			}
			if b.doomed(time.Now()) {
				table.Leave(turn, b)
				return busy(turn)
			}
			if r.Flags&shardwire.Guessed != 0 && time.Now().After(b.deadline) {
				table.Leave(turn, b)
				return nil
			}
			b.pause()
		}
		if b.waits.since = time.Now(); table.Waiting(turn) >= table.Waiting(b.contested) {
			b.contested = turn
		}
		turnSeconds.Observe(b.waits.since.Sub(began).Seconds())
	}
	b.turns = append(b.turns, turn)
	return nil
}

func busy(turn uint64) *failure {
	f := fail(shardwire.Conflict, "a row is being changed by a concurrent transaction")
	f.turn = turn
	return f
}

const (
	doomedQueue    = 16
	doomedPatience = 500 * time.Millisecond
)

// doomed reports whether the branch should leave a long queue. Its snapshot is fixed, so it fails if any one
// before it commits. Meanwhile it keeps its other rows and backends, and the queue spreads to those.
func (b *branch) doomed(now time.Time) bool {
	r, w := b.request, &b.waits
	return w.turn != 0 && r.Isolation == shardwire.AtSnapshot && len(r.Statements) > 0 &&
		now.Sub(w.since) > doomedPatience && b.t.turns.Waiting(w.turn) >= doomedQueue
}

// mayAwait reports whether even NoWait should wait for holder: it is letting
// go, or its commit belongs in the snapshot, so there is no conflict to avoid.
func (b *branch) mayAwait(holder *branch) bool {
	if e := holder.entry; e != nil {
		return !b.request.Snapshot.Less(e.At)
	}
	return holder.closed
}

func (b *branch) leaveTurn(turn uint64) {
	if next, passed := b.t.turns.Leave(turn, b); passed {
		next.waits.since = time.Now()
		next.signal()
	}
}

func (b *branch) leaveTurns() {
	for _, turn := range b.turns {
		b.leaveTurn(turn)
	}
	b.turns = b.turns[:0]
}

// returnTurn gives back a turn whose statement locked no row.
func (b *branch) returnTurn(turn uint64) {
	if i := slices.Index(b.turns, turn); i >= 0 {
		b.turns = slices.Delete(b.turns, i, i+1)
		b.leaveTurn(turn)
	}
}

func (b *branch) dropGuesses(now time.Time) {
	if g := b.guesses; len(g.turns) > 0 && now.After(g.until) {
		b.guesses = guesses{}
		for _, turn := range g.turns {
			b.returnTurn(turn)
		}
	}
}

func without(turns []uint64, turn uint64) []uint64 {
	return slices.DeleteFunc(turns, func(other uint64) bool { return other == turn })
}
