package core

import (
	"testing"
	"time"

	"github.com/sluicedb/sluice/internal/shardwire"
)

// Once its rows have left it cannot be undone, so its client would get the cancellation.
func TestAStatementWhoseRowsWaitInTheOutboxIsNotParked(t *testing.T) {
	r := newRig(t, 4)
	alter := r.client().send(shardwire.Request{}, shardwire.Statement{Effect: shardwire.RunsCode, Access: shardwire.Access{Sight: shardwire.Blind}}).run()
	r.round++
	c := r.client().send(releasing, read(accounts, 1), read(tickets, 1))
	c.event(Produced)
	if !c.outbox.rows {
		t.Fatal("the rows do not wait for their round")
	}
	r.step(Event{Kind: Inspected, Branch: &c.Branch, Inspection: &Inspection{Blocked: true, OnTable: true, Blockers: []*Branch{&alter.Branch}}})
	r.step(Event{Kind: Confirmed, Round: r.round})
	if c.parking.wanted { // PostgreSQL has been interrupted
		c.running, c.Result = false, Result{Failure: Cancellation(), Open: true}
		c.event(Ran)
	}
	c.run().expect(shardwire.None)
}

// It loses its place in PostgreSQL's queue each time, so lockers who take turns would keep it out for good.
func TestAStatementThatALockerHasOvertakenStaysLongerInTheQueue(t *testing.T) {
	r := newRig(t, 4)
	c := r.client().send(releasing, read(accounts, 1))
	for _, patience := range []time.Duration{0, firstUnpark, 2 * firstUnpark, 4 * firstUnpark} {
		locker := r.client().send(shardwire.Request{}, lock(1)).run()
		blocked := Event{Kind: Inspected, Branch: &c.Branch, Inspection: &Inspection{Blocked: true, OnTable: true, Blockers: []*Branch{&locker.Branch}}}
		if patience > 0 {
			r.pass(patience - 1)
			if r.step(blocked); c.parking.wanted {
				t.Fatalf("it leaves the queue before %v", patience)
			}
			r.pass(1)
		}
		if r.step(blocked); !c.parking.wanted {
			t.Fatalf("it keeps its backend after %v", patience)
		}
		c.running, c.Result = false, Result{Failure: Cancellation(), Open: true}
		c.event(Ran)
		c.run().expectWaiting()
		locker.event(HungUp)
		locker.run()
	}
}

func TestACrowdThatWaitsForRowsLeavesBackendsToOthers(t *testing.T) {
	const backends, crowd = 16, 40
	r := newRig(t, backends)
	holder := r.client().send(shardwire.Request{}, update(1)).run()
	for key := range uint64(backends / 2) { // so that backends are short
		r.client().send(shardwire.Request{}, insertTicket(key)).run()
	}
	unnamed := update(1)
	unnamed.Access.Row = 0
	var waiters []*client
	for i := range crowd {
		c := r.client().send(shardwire.Request{}, unnamed)
		if i == 0 {
			r.pass(firstUnpark)
		}
		if r.step(Event{Kind: Inspected, Branch: &c.Branch, Inspection: &Inspection{Blocked: true, Blockers: []*Branch{&holder.Branch}}}); !c.parking.wanted {
			t.Fatalf("waiter %d keeps its backend", i)
		}
		c.running, c.Result = false, Result{Failure: Cancellation(), Open: true}
		c.event(Ran)
		c.run().expectWaiting()
		waiters = append(waiters, c)
	}
	trying := func() (all []*client) {
		for _, c := range waiters {
			if c.running {
				all = append(all, c)
			}
		}
		return all
	}
	for range 2 * startingPatience / slowestUnpark {
		if r.pass(slowestUnpark); len(trying()) != backends/4 {
			t.Fatalf("%d try again", len(trying()))
		}
	}
	bystander := r.client().send(shardwire.Request{}, insertTicket(99))
	if !bystander.running {
		t.Error("a bystander gets no backend")
	}

	// Each that ends lets the next one try, with no alarm.
	holder.event(HungUp)
	holder.run()
	for range crowd {
		c := trying()[0]
		c.run().expect(shardwire.None)
		c.event(HungUp)
		c.run()
	}
}
