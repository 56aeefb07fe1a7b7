package core

import (
	"testing"

	"github.com/sluicedb/sluice/internal/shardwire"
)

func TestAWaiterThatOthersWaitForGetsEveryOtherTurn(t *testing.T) {
	r := newRig(t, 64)
	holder := r.client().send(shardwire.Request{}, update(1)).run()
	var waiters [5]*client
	for i := range waiters {
		waiters[i] = r.client().send(shardwire.Request{}, update(1))
	}
	for _, i := range []int{4, 3, 3} {
		r.step(Event{Kind: Probed, Branch: &waiters[i].Branch, Probe: shardwire.Probe{Round: uint64(i)}})
	}
	for _, i := range []int{3, 0, 4, 1, 2} {
		holder.event(HungUp)
		holder.run()
		holder = waiters[i]
		holder.run().expect(shardwire.None)
	}
}

func TestOnlyTheNextOfThoseThatHoldNothingProbes(t *testing.T) {
	r := newRig(t, 64)
	r.client().send(shardwire.Request{}, update(1)).run()
	for range 20 {
		r.client().send(shardwire.Request{Flags: shardwire.Starting, Then: shardwire.Commit}, update(1))
	}
	if r.pass(firstSearch); r.probes != 1 {
		t.Errorf("%d probes", r.probes)
	}
}
