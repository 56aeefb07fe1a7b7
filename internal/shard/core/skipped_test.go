package core

import (
	"testing"

	"github.com/sluicedb/sluice/internal/shardwire"
)

func TestImportWaitsForASlowCommitOnOtherKeys(t *testing.T) {
	r := newRig(t, 16)
	slow := r.client().send(shardwire.Request{}, update(1)).run().send(committing)
	at := r.fresh()
	importer := r.client().send(view(shardwire.Exact, at), update(2))
	r.pass(anchorLimit)
	importer.expectWaiting()
	slow.run().expect(shardwire.None)
	importer.run().expect(shardwire.None)
	importer.send(view(shardwire.Exact, at), read(accounts, 1)).run().expect(shardwire.None)
}

func TestImportWaitsForACommitOnOtherKeysWhileItsAttemptHoldsOthersBack(t *testing.T) {
	r := newRig(t, 16)
	slow := r.client().send(shardwire.Request{}, update(1)).run().send(committing)
	at := r.fresh()
	holding := view(shardwire.Exact, at)
	holding.Flags = shardwire.Holding
	importer := r.client().send(holding, update(2))
	importer.expectWaiting()
	slow.run().expect(shardwire.None)
	importer.run().expect(shardwire.None)
	importer.send(view(shardwire.Exact, at), read(accounts, 1)).run().expect(shardwire.None)

	r.client().send(shardwire.Request{}, update(3)).run().send(committing)
	holding.View.At = r.fresh()
	impatient := r.client().send(holding, update(4))
	r.pass(holdingPatience)
	impatient.run().expect(shardwire.None)
}
