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

func TestAMoveInAChangeOfTheSchemaOvertakes(t *testing.T) {
	r := newRig(t, 16)
	ddl := shardwire.Statement{Effect: shardwire.Writes, Access: shardwire.Access{Sight: shardwire.Blind}}
	mover := r.client().send(shardwire.Request{Flags: shardwire.ChangesSchema}, ddl, move(1)).run()
	slow := r.client().send(shardwire.Request{}, updateSome(1))
	slow.Job.Watched = 0
	slow.event(Bound)
	r.step(Event{Kind: Inspected, Branch: &slow.Branch, Inspection: &Inspection{WasBound: true, HasSnapshot: true}})
	mover.send(committing).run().expect(shardwire.None)
	slow.run().expect(shardwire.Conflict)
}

// Its name does not say whether it moved a row.
func TestAMoveThatAnEarlierTermPreparedOvertakes(t *testing.T) {
	gid := newRig(t, 16).client().send(preparing, move(1)).Job.GID
	r := newRig(t, 16)
	recovered := r.client()
	r.step(Event{Kind: Recovered, Branch: &recovered.Branch, GID: gid, Xid: 50})
	slow := r.client().send(shardwire.Request{}, updateSome(1))
	r.pass(pushAfter)
	answer := func(fate shardwire.Fate) {
		r.step(Event{Kind: Answered, Branch: &recovered.Branch, Resolution: &shardwire.Resolution{Fate: fate, At: r.fresh()}})
	}
	answer(shardwire.Undecided) // to the question from before the statement
	r.pass(askRetry)
	answer(shardwire.Undecided)
	if !slow.running {
		t.Fatal("the statement still waits")
	}
	r.step(Event{Kind: Inspected, Branch: &slow.Branch, Inspection: &Inspection{WasBound: true, HasSnapshot: true}})
	r.pass(askRetry)
	answer(shardwire.Committed)
	recovered.run()
	slow.run().expect(shardwire.Conflict)
}
