package core

import (
	"testing"

	"github.com/sluicedb/sluice/internal/shardwire"
)

// The holder has changed nothing that the function reads. But what follows the lock must show the ticket, whose commit came before the holder's.
func TestFunctionGetsItsLockOnlyAfterTheCommitsBeforeItsHolders(t *testing.T) {
	r := newRig(t, 16)
	holder := r.client().send(shardwire.Request{}, lock(1)).run()
	call := shardwire.Statement{Effect: shardwire.RunsCode, Access: access(accounts.With(tickets), 1)}
	call.Access.Code, call.Access.Locks = shardwire.AnyCode, accounts
	function := r.client().send(shardwire.Request{}, call)
	seller := r.client().send(committing, insertTicket(1)).run()
	holder.send(committing).expectWaiting()
	r.step(Event{Kind: Inspected, Branch: &function.Branch, Inspection: &Inspection{WasBound: true, HasSnapshot: true, Blocked: true}})
	holder.expectWaiting()
	seller.run().expect(shardwire.None)
	holder.run().expect(shardwire.None)
}

// PostgreSQL gives a query its snapshot when it is bound, and a utility statement only when it is run.
func TestGateOutlastsTheBindingOfAUtilityStatement(t *testing.T) {
	for _, sql := range []string{"COPY accounts TO STDOUT", "explain analyze TABLE accounts", "DECLARE c CURSOR FOR TABLE accounts FOR UPDATE"} {
		r := newRig(t, 16)
		export := read(accounts, 1)
		export.SQL = sql
		reader := r.client().send(shardwire.Request{}, export)
		held := r.client().send(committing, update(1)).run()
		reader.event(Bound)
		held.expectWaiting()
		r.step(Event{Kind: Inspected, Branch: &reader.Branch, Inspection: &Inspection{WasBound: true, HasSnapshot: true}})
		held.run().expect(shardwire.None)
	}
}

// PostgreSQL's word that a statement waits may overtake the news that it has its plan.
func TestGateOutlastsWaitForRowThatIsSeenBeforeBound(t *testing.T) {
	for _, onTable := range []bool{false, true} {
		r := newRig(t, 16)
		holder := r.client().send(shardwire.Request{}, insertTicket(1)).run()
		update := shardwire.Statement{Effect: shardwire.Writes, Access: access(tickets, 1)}
		waiter := r.client().send(shardwire.Request{}, update)
		holder.send(committing).expectWaiting()
		r.step(Event{Kind: Inspected, Branch: &waiter.Branch, Inspection: &Inspection{HasSnapshot: true, Blocked: true, OnTable: onTable}})
		if waiter.sight.Lapsed != onTable {
			t.Fatalf("waiting for a table: %t, lapsed: %t", onTable, waiter.sight.Lapsed)
		}
		if !onTable {
			r.step(Event{Kind: Bound, Branch: &waiter.Branch})
			r.step(Event{Kind: Inspected, Branch: &waiter.Branch, Inspection: &Inspection{WasBound: true, HasSnapshot: true, Blocked: true}})
		}
		holder.run().expect(shardwire.None)
	}
}
