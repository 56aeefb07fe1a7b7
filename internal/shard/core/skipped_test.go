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
