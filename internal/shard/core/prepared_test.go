package core

import (
	"testing"

	"github.com/sluicedb/sluice/internal/shardwire"
)

// prepareAll prepares transactions for one home until one is refused.
func (r *rig) prepareAll(home uint32, flags shardwire.Flags) (all []*client) {
	request := preparing
	request.Home, request.Flags = home, flags
	for len(all) <= maxPrepared {
		c := r.client()
		if c.send(request, update(c.attempt.Session)).run(); c.done.Failure != shardwire.None {
			c.expect(shardwire.Conflict)
			break
		}
		all = append(all, c)
	}
	return all
}

func TestHomesThatHangLeaveRoomForTheOthers(t *testing.T) {
	r := newRig(t, 64)
	const ahead = shardwire.Starting | shardwire.Fresh
	first := r.prepareAll(1, ahead)
	if second := r.prepareAll(2, ahead); len(first) != maxPreparedAhead/2 || len(second) != maxPreparedAhead/4 {
		t.Errorf("one home got %d, and the next %d", len(first), len(second))
	}
	if begun := r.prepareAll(1, 0); len(begun) == 0 {
		t.Error("no transaction that its home has answered could prepare")
	}
	for home := uint32(3); home < 64; home++ {
		r.prepareAll(home, 0)
	}
	if r.core.prepared.all > maxPrepared {
		t.Errorf("%d are prepared", r.core.prepared.all)
	}
	alone := committing
	alone.Flags = ahead
	r.client().send(alone, update(0)).run().expect(shardwire.None)

	for _, c := range first {
		r.step(Event{Kind: Decided, Branch: &c.Branch})
		c.run()
	}
	if len(r.prepareAll(1, ahead)) == 0 {
		t.Error("decisions freed no room")
	}
}

// Each is let in while there is room, and then waits for a backend.
func TestThoseThatQueueForBackendsDoNotPassTheirHomesShare(t *testing.T) {
	r := newRig(t, 64)
	request := preparing
	request.Home, request.Flags = 1, shardwire.Starting|shardwire.Fresh
	var all []*client
	for key := range uint64(maxPrepared) {
		all = append(all, r.client().send(request, update(key)))
	}
	var prepared int
	for _, c := range all {
		if c.run(); c.done != nil && c.done.Failure == shardwire.None {
			prepared++
		}
	}
	if prepared != maxPreparedAhead/2 {
		t.Errorf("%d have prepared", prepared)
	}
}
