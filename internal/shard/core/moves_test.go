package core

import (
	"testing"

	"github.com/sluicedb/sluice/internal/shardwire"
)

// move takes an account to another shard.
func move(key uint64) shardwire.Statement {
	s := updateSome(key)
	s.Options = shardwire.Moves
	return s
}

// updateSome changes rows of a key without naming one, so that it takes no turn.
func updateSome(key uint64) shardwire.Statement {
	a := access(accounts, key)
	a.Writes = accounts
	return shardwire.Statement{Effect: shardwire.Writes, Access: a}
}

func TestAMoveIsRememberedOnceTheLogHasMovedOn(t *testing.T) {
	for moved, want := range map[uint64]shardwire.Failure{1: shardwire.Conflict, 3: shardwire.None} {
		r := newRig(t, 16)
		slow := r.client().send(shardwire.Request{}, updateSome(1))
		r.step(Event{Kind: Inspected, Branch: &slow.Branch, Inspection: &Inspection{WasBound: true, HasSnapshot: true}})
		r.autocommit(update(1))
		r.autocommit(move(moved))
		for range 10_000 {
			r.autocommit(update(2))
		}
		slow.run().expect(want)
	}
}

func TestAMoveThatBeginsToLandWhileAStatementWaitsOvertakesIt(t *testing.T) {
	r := newRig(t, 16)
	open := func(s shardwire.Statement) *client { return r.client().send(shardwire.Request{}, s).run() }
	first, second, mover := open(updateSome(1)), open(updateSome(1)), open(move(1))
	first.send(committing)
	waiter := r.client().send(shardwire.Request{}, update(1))
	second.send(committing)
	first.run() // the waiter now aims at the second
	mover.send(committing)
	waiter.expectWaiting()
	second.run()
	mover.run()
	waiter.run().expect(shardwire.Conflict)
}
