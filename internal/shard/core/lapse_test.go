package core

import (
	"testing"

	"github.com/sluicedb/sluice/internal/shardwire"
)

func TestALockMeetsAReaderThatHasVotedAlready(t *testing.T) {
	r := newRig(t, 16)
	prepare := shardwire.Request{Then: shardwire.Prepare, Home: 1, Lapsed: []shardwire.Lapse{{Tables: accounts, Since: r.fresh()}}}
	buyer := r.client().send(prepare, insertTicket(1)).run()
	buyer.expect(shardwire.None)
	late := r.fresh()
	late.Tick += 100 // the home has promised to commit later than the seller reads
	r.core.Ledger.Learn(buyer.entry, shardwire.Resolution{Fate: shardwire.Undecided, At: late}, late)

	lock := shardwire.Access{Proved: true, Blind: true, Exclusive: true, NoCode: true, Keys: shardwire.Keys{All: true}, Locks: accounts}
	seller := r.client().send(shardwire.Request{}, shardwire.Statement{Effect: shardwire.Writes, Access: lock}).run()
	seller.expect(shardwire.None)
	seller.send(shardwire.Request{}, read(tickets, 1)).run().expect(shardwire.Conflict)
}
