package core

import (
	"testing"

	"github.com/sluicedb/sluice/internal/shardwire"
)

func TestADrawIsLocatedAgainIfTheSchemaChangedMeanwhile(t *testing.T) {
	r := newRig(t, 16)
	r.core.config.HasSequences = true
	insert := insertTicket(1)
	insert.Access.Sequences |= shardwire.Draws
	drawer := r.client().send(view(shardwire.Exact, r.fresh()), insert)
	drawer.Request.Schema = 0 // it stands for a statement that outlives the change
	r.client().send(shardwire.Request{Flags: shardwire.ChangesSchema, Then: shardwire.Commit}, update(2)).run()
	drawer.finishJob()
	if job := drawer.Job; !drawer.running || !job.WantsDrawn || !job.LacksSequences {
		t.Fatalf("PostgreSQL is not asked again: %+v", job)
	}
	r.lsn++
	drawer.Result.Drawn = r.lsn
	drawer.finishJob()
	drawer.expectWaiting()
	r.replicate()
	drawer.expect(shardwire.None)
}
