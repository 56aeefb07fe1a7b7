package core

import (
	"testing"

	"github.com/sluicedb/sluice/internal/confirm"
	"github.com/sluicedb/sluice/internal/shardwire"
	"github.com/sluicedb/sluice/internal/timestamp"
)

func (r *rig) confirm(round confirm.Round) { r.step(Event{Kind: Confirmed, Round: round}) }

func (c *client) commitAt(at timestamp.Timestamp) {
	c.rig.step(Event{Kind: Decided, Branch: &c.Branch, Decision: shardwire.Decision{Committed: true, At: at}})
	c.run()
}

func TestOtherKeysCostAnAnswerNoSecondRound(t *testing.T) {
	for _, mode := range []shardwire.Mode{shardwire.Latest, shardwire.Late, shardwire.Exact, shardwire.Movable} {
		r := newRig(t, 16)
		other := r.client().send(preparing, update(2)).run()
		r.round = 1
		request := view(mode, timestamp.Timestamp{})
		if mode >= shardwire.Exact {
			request.View.At.Tick = r.tick + 2 // a gateway's clock may lag its snapshot
		}
		c := r.client().send(request, update(1))
		r.round = 2
		r.tick += 2
		r.client().send(releasing, read(accounts, 3))
		other.commitAt(r.fresh())
		c.run().expectWaiting()
		r.confirm(1)
		c.expect(shardwire.None)
	}
}

func TestTheRoundForARowsLastHolderRunsBesideTheStatement(t *testing.T) {
	r := newRig(t, 16)
	holder := r.client().send(preparing, update(1)).run()
	next := r.client().send(view(shardwire.Late, timestamp.Timestamp{}), update(1))
	r.round = 1
	holder.commitAt(r.fresh())
	r.round = 2
	next.run().expectWaiting()
	r.confirm(1)
	next.expect(shardwire.None)
}

func TestACancelledBranchTellsOfItsMovedSnapshotOnlyWithAProof(t *testing.T) {
	for _, upheld := range []bool{true, false} {
		r := newRig(t, 16)
		old := r.fresh()
		moved := r.autocommit(update(1))
		r.round = 1
		c := r.client().send(view(shardwire.Movable, old), update(1)).run()
		c.event(Canceled)
		c.expectWaiting()
		want, wantAt := shardwire.NotPrimary, timestamp.Timestamp{}
		if upheld {
			r.confirm(1)
			want, wantAt = shardwire.Failed, moved
		}
		r.pass(outboxPatience)
		if done := c.run().expect(want); done.At != wantAt {
			t.Errorf("upheld %v: the snapshot is %v, want %v", upheld, done.At, wantAt)
		}
	}
}
