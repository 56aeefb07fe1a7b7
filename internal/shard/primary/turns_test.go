package primary

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/sluicedb/sluice/internal/shard/turns"
	"github.com/sluicedb/sluice/internal/shardwire"
)

func TestOnlyAWrongGuessLapses(t *testing.T) {
	const right, wrong = 1, 2
	b := &branch{t: &term{turns: turns.NewTable((*branch).older)}}
	b.takeTurns(&shardwire.Request{Turns: []uint64{right, wrong}, Flags: shardwire.Guessed})
	b.takeTurns(&shardwire.Request{Statements: []shardwire.Statement{{Turn: right}}})
	if b.inspect(b.guesses.until.Add(-time.Millisecond)); len(b.turns) != 2 {
		t.Errorf("within the lease it has turns %v", b.turns)
	}
	if b.inspect(b.guesses.until.Add(time.Millisecond)); !slices.Equal(b.turns, []uint64{right}) || b.t.turns.Holder(wrong) != nil {
		t.Errorf("after the lease it has turns %v", b.turns)
	}
}

func TestAGuessDoesNotWaitForever(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const busy, free = 1, 2
		shard := &term{ctx: t.Context(), turns: turns.NewTable((*branch).older)}
		guess := &shardwire.Request{Turns: []uint64{busy, free}, Flags: shardwire.Guessed}
		holder, b := &branch{t: shard, request: &shardwire.Request{}}, &branch{t: shard, request: guess, wake: make(chan struct{}, 1)}
		shard.turns.Take(busy, holder)
		time.AfterFunc(guessLease+watchInterval, func() {
			shard.mu.Lock()
			defer shard.mu.Unlock()
			b.inspect(time.Now())
		})
		shard.mu.Lock()
		defer shard.mu.Unlock()
		if _, f := b.takeTurns(guess); f != nil || !slices.Equal(b.turns, []uint64{free}) || shard.turns.Awaited(busy) {
			t.Errorf("it has turns %v, and failed with %v", b.turns, f)
		}
	})
}
