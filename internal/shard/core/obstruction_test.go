package core

import (
	"testing"

	"github.com/sluicedb/sluice/internal/shardwire"
)

func TestAWaiterThatKeepsDDLWaitingLeavesALongQueueThatMoves(t *testing.T) {
	r := newRig(t, 64)
	holder := r.client().send(shardwire.Request{}, update(1)).run()
	var waiters [obstructPlace + 3]*client
	for i := range waiters {
		waiters[i] = r.client().send(shardwire.Request{}, update(1))
	}
	probe := func(c *client, age uint64) *client {
		r.step(Event{Kind: Probed, Branch: &c.Branch, Probe: shardwire.Probe{Age: age, Round: uint64(r.probes)}})
		return c
	}
	last := waiters[len(waiters)-1]
	r.pass(obstructTime)
	probe(waiters[obstructPlace+1], shardwire.Youngest).expectWaiting() // as in PostgreSQL, behind one that is idle
	holder.event(HungUp)
	holder.run()
	probe(waiters[obstructPlace-1], shardwire.Youngest).expectWaiting()
	probe(last, 1).expectWaiting()
	probe(last, shardwire.Youngest).run().expect(shardwire.Conflict)
}

func TestAWaiterThatKeepsDDLWaitingGivesUpOnABackend(t *testing.T) {
	r := newRig(t, 16)
	starting := shardwire.Request{Flags: shardwire.Starting}
	for key := range uint64(12) {
		r.client().send(starting, update(key+1)).run()
	}
	c := r.client().send(starting, update(100))
	probe := Event{Kind: Probed, Branch: &c.Branch, Probe: shardwire.Probe{Age: shardwire.Youngest}}
	r.step(probe)
	r.pass(2 * obstructTime)
	c.expectWaiting()
	if r.step(probe); c.run().done == nil || c.done.Failure == shardwire.None {
		t.Error("it has not given up")
	}
}

func TestDDLAsksTheHomesOfAllSlowCommitsAtOnce(t *testing.T) {
	r := newRig(t, 64)
	var all []*client
	for key := range uint64(5) {
		all = append(all, r.client().send(preparing, update(key+1)).run())
	}
	r.pass(pushAfter)
	r.client().send(shardwire.Request{Flags: shardwire.ChangesSchema}, shardwire.Statement{Effect: shardwire.RunsCode}).expectWaiting()
	for i, c := range all {
		if !c.asked {
			t.Errorf("the home of commit %d was not asked", i)
		}
	}
}
