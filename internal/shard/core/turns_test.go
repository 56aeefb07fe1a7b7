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

func TestAWaitForOrderEndsByItselfAndClosesNoCycle(t *testing.T) {
	r := newRig(t, 64)
	ordering := shardwire.Request{Flags: shardwire.Guessed | shardwire.Orders, Turns: []shardwire.Row{7}}
	r.client().send(ordering).run().expect(shardwire.None)
	waiter := r.client().send(shardwire.Request{}, update(1)).run().send(ordering)
	r.step(Event{Kind: Probed, Branch: &waiter.Branch, Probe: shardwire.Probe{Round: 1}})
	r.pass(guessLease / 2)
	if waiter.expectWaiting(); r.probes > 0 {
		t.Errorf("%d probes", r.probes)
	}
	waiter.event(Canceled)
	waiter.run().expect(shardwire.Failed)
	waiter.send(shardwire.Request{}, update(2)).run().expect(shardwire.None)

	ordering.LockTimeout = guessLease / 10
	waiter.send(ordering)
	r.pass(ordering.LockTimeout)
	waiter.run().expect(shardwire.None)
}

func TestABriefTurnEndsWithItsStatement(t *testing.T) {
	r := newRig(t, 64)
	ordering := shardwire.Request{Flags: shardwire.Guessed | shardwire.Orders | shardwire.Brief, Turns: []shardwire.Row{7}}
	holder := r.client().send(ordering).run()
	stranger := r.client().send(ordering)
	holder.send(shardwire.Request{}, read(accounts, 1)).run()
	stranger.expectWaiting()
	holder.send(shardwire.Request{}, update(1)).run()
	stranger.run().expect(shardwire.None)
}

func TestThoseBehindTheFirstInAQueueProbeSeldom(t *testing.T) {
	probes := func(waiters int) int {
		r := newRig(t, 64)
		r.client().send(shardwire.Request{}, update(1)).run()
		for range waiters {
			r.client().send(shardwire.Request{}, update(1))
		}
		if r.probes != waiters {
			t.Errorf("%d new waits began %d searches", waiters, r.probes)
		}
		for range 1000 {
			r.pass(firstSearch)
		}
		return r.probes
	}
	if first, all := probes(1), probes(11); all-first < 10*3 || all-first > 10*first/2 {
		t.Errorf("the first sent %d probes, and ten more %d", first, all-first)
	}
}
