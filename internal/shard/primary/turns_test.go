package primary

import (
	"slices"
	"testing"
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
