package core

import (
	"testing"

	"github.com/sluicedb/sluice/internal/shardwire"
)

// The holder has changed nothing that the function reads. But what follows the lock must show the ticket, whose commit came before the holder's.
func TestFunctionGetsItsLockOnlyAfterTheCommitsBeforeItsHolders(t *testing.T) {
	r := newRig(t, 16)
	holder := r.client().send(shardwire.Request{}, lock(1)).run()
	call := shardwire.Statement{Effect: shardwire.RunsCode, Access: access(accounts|tickets, 1)}
	call.Access.NoCode, call.Access.Locks = false, accounts
	function := r.client().send(shardwire.Request{}, call)
	seller := r.client().send(committing, insertTicket(1)).run()
	holder.send(committing).expectWaiting()
	r.step(Event{Kind: Inspected, Branch: &function.Branch, Inspection: &Inspection{WasBound: true, HasSnapshot: true, Blocked: true}})
	holder.expectWaiting()
	seller.run().expect(shardwire.None)
	holder.run().expect(shardwire.None)
}
