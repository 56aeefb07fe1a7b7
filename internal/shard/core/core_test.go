package core

import (
	"bytes"
	"testing"
	"time"

	"github.com/sluicedb/sluice/internal/shard/commit"
	"github.com/sluicedb/sluice/internal/shardwire"
)

func TestNothingThatRevealsACommitLeavesBeforeItIsDurable(t *testing.T) {
	r := newRig(t, 16)
	writer := r.client().send(committing, update(1))
	writer.finishJob()
	writer.finishJob()
	reader, bystander := r.client().send(releasing, read(accounts, 1)), r.client().send(releasing, read(accounts, 2))
	reader.finishJob()
	bystander.finishJob()
	writer.expectWaiting()
	reader.expectWaiting()
	bystander.expect(shardwire.None)
	r.replicate()
	writer.expect(shardwire.None)
	reader.expect(shardwire.None)
}

func TestAnAnswerWaitsForARoundThatBeganAfterItsRequest(t *testing.T) {
	r := newRig(t, 16)
	r.round = 1
	early := r.client().send(releasing, read(accounts, 1))
	r.round = 2
	late := r.client().send(releasing, read(accounts, 2))
	late.finishJob()
	early.finishJob()
	early.expectWaiting()
	r.step(Event{Kind: Confirmed, Round: 1})
	early.expect(shardwire.None)
	late.expectWaiting()
	r.pass(outboxPatience)
	late.expect(shardwire.NotPrimary)
}

func TestWaitsForAStandbyOrTheLeaseEnd(t *testing.T) {
	r := newRig(t, 16)
	writer := r.client().send(committing, update(1))
	writer.finishJob()
	writer.finishJob()
	r.leased = false
	reader := r.client().send(releasing, read(accounts, 2))
	reader.finishJob()
	canceled := r.client().send(committing, update(3))
	canceled.finishJob()
	canceled.expectWaiting()
	canceled.event(Canceled)
	canceled.finishJob()
	if canceled.expect(shardwire.Failed); canceled.Job.End != Rollback {
		t.Error("a commit without the lease was not rolled back")
	}
	r.pass(outboxPatience)
	writer.expect(shardwire.Unknown)
	reader.expect(shardwire.NotPrimary)
}

func TestTheSnapshotMovesOnlyWhileWhatWasSeenIsUnchanged(t *testing.T) {
	r := newRig(t, 16)
	at := r.fresh()
	changed := r.autocommit(update(1))

	if done := r.client().send(view(shardwire.Exact, at), update(1)).expect(shardwire.Behind); done.Floor != changed {
		t.Errorf("it is to move to %v, want %v", done.Floor, changed)
	}
	changed = r.autocommit(update(2))
	request := view(shardwire.Movable, at)
	request.View.Seen = []shardwire.Access{access(accounts, 3)}
	if done := r.client().send(request, update(2)).run().expect(shardwire.None); done.At != changed {
		t.Errorf("it moved to %v, want %v", done.At, changed)
	}
	r.autocommit(update(4))
	request.Flags = shardwire.Native
	request.View.Seen = []shardwire.Access{access(accounts, 4)}
	r.client().send(request, update(4)).expect(shardwire.Conflict)
}

func TestWhoeverTakesALockSeesItsEarlierHoldersCommits(t *testing.T) {
	r := newRig(t, 16)
	request := view(shardwire.Exact, r.fresh())
	buyer := r.client().send(request, read(accounts, 1)).run()
	other := r.client().send(request, read(accounts, 1)).run()
	sold := r.autocommit(lock(1), insertTicket(1))

	if floor := other.send(request, lock(2)).run().expect(shardwire.None).Floor; !floor.IsZero() {
		t.Errorf("another row's lock raised the floor to %v", floor)
	}
	if request.View.Floor = buyer.send(request, lock(1)).run().expect(shardwire.None).Floor; request.View.Floor != sold {
		t.Fatalf("the floor is %v, want %v", request.View.Floor, sold)
	}
	buyer.send(request, update(5), insertTicket(1), read(tickets, 2)).run().expect(shardwire.None)
	buyer.send(request, read(tickets, 1)).run().expect(shardwire.Conflict)
}

func TestCodeThatLocksAndThenReadsMustHaveSeenTheLastHolder(t *testing.T) {
	code := shardwire.Statement{Effect: shardwire.RunsCode}
	for _, held := range []uint64{7, 8} {
		r := newRig(t, 16)
		late := r.client().send(view(shardwire.Exact, r.fresh()), code)
		first := r.client().send(committing, code)
		first.Result.Locks = &commit.Locks{Advisory: []commit.Advisory{{Key: held}}}
		first.run().expect(shardwire.None)
		late.Result.Locks = &commit.Locks{Advisory: []commit.Advisory{{Key: 7}}}
		late.run().expect(map[uint64]shardwire.Failure{7: shardwire.Conflict, 8: shardwire.None}[held])
	}
}

func TestAReadCommittedStatementWaitsForWhatWasPreparedWhileTheOneBeforeItRan(t *testing.T) {
	r := newRig(t, 16)
	pipeline := r.client().send(shardwire.Request{}, update(1), read(accounts, 2))
	participant := r.client().send(preparing, update(2)).run()
	pipeline.finishJob()
	pipeline.expectWaiting()
	r.step(Event{Kind: Decided, Branch: &participant.Branch, Decision: shardwire.Decision{Committed: true, At: r.fresh()}})
	pipeline.expectWaiting()
	participant.run()
	pipeline.run().expect(shardwire.None)
}

func TestAStatementHoldsBackOnlyCommitsOnWhatItReadsAndNotForLong(t *testing.T) {
	r := newRig(t, 16)
	reader := r.client().send(shardwire.Request{}, read(accounts, 1))
	r.autocommit(update(2))
	r.autocommit(insertTicket(1))
	held := r.client().send(committing, update(1)).run()
	held.expectWaiting()
	reader.event(Bound)
	held.run().expect(shardwire.None)

	holder := r.client().send(shardwire.Request{Flags: shardwire.Hold}, read(accounts, 1))
	given := view(shardwire.Given, holder.expect(shardwire.None).Clock)
	held = r.client().send(committing, update(1)).run()
	held.expectWaiting()
	r.pass(holdLimit)
	held.run().expect(shardwire.None)
	holder.send(given, read(accounts, 1)).expect(shardwire.Behind)
}

func TestAWaitForATurnObeysLockTimeoutAndAge(t *testing.T) {
	r := newRig(t, 16)
	old := r.client()
	holder := r.client().send(shardwire.Request{}, update(1)).run()
	hasty := r.client().send(shardwire.Request{LockTimeout: 100 * time.Millisecond}, update(1))
	young := r.client().send(shardwire.Request{}, update(1))
	old.send(shardwire.Request{}, update(1))
	r.pass(99 * time.Millisecond)
	hasty.expectWaiting()
	r.pass(time.Millisecond)
	if done := hasty.expect(shardwire.Failed); !bytes.Contains(done.Error, []byte("C55P03")) {
		t.Errorf("the error is %q", done.Error)
	}
	holder.event(HungUp)
	holder.run()
	old.run().expect(shardwire.None)
	young.expectWaiting()
}

func TestOnlyThoseThatKeepBackendsFindAQueueFull(t *testing.T) {
	r := newRig(t, 8)
	r.client().send(shardwire.Request{}, update(1)).run()
	for range 4 {
		r.client().send(shardwire.Request{}, update(1)).expectWaiting()
	}
	refused := r.client().send(shardwire.Request{}, update(1))
	pass := refused.expect(shardwire.Conflict).Row
	rerun := r.client()
	rerun.attempt.Session = refused.attempt.Session
	rerun.send(shardwire.Request{Turns: []shardwire.Row{pass}}).expect(shardwire.None)
	rerun.send(shardwire.Request{}, update(1)).expectWaiting()
	r.client().send(shardwire.Request{Turns: []shardwire.Row{update(1).Access.Row}}).expectWaiting()
	r.client().send(shardwire.Request{Flags: shardwire.Starting}, update(1)).expectWaiting()
}

func TestSearchingForDeadlocksCostsAProbeForEachWaiter(t *testing.T) {
	const waiters = 100
	r := newRig(t, 256)
	holder := r.client().send(shardwire.Request{}, insertTicket(1)).run()
	// As in PostgreSQL, the first waits for the holder, and each of the others for all that came before it.
	queue := []*Branch{}
	for range waiters {
		c := r.client().send(shardwire.Request{}, insertTicket(1))
		seen := &Inspection{Blocked: true, Blockers: append([]*Branch{}, queue...)}
		if len(queue) == 0 {
			seen.Blockers = []*Branch{&holder.Branch}
		}
		r.step(Event{Kind: Inspected, Branch: &c.Branch, Inspection: seen})
		queue = append(queue, &c.Branch)
	}
	if r.probes != waiters {
		t.Errorf("%d waiters sent %d probes", waiters, r.probes)
	}
}

func TestIdleWritersLeaveBackendsToReadsAndToWorkBegun(t *testing.T) {
	r := newRig(t, 16)
	starting := shardwire.Request{Flags: shardwire.Starting}
	for key := range uint64(12) {
		r.client().send(starting, update(key)).run().expect(shardwire.None)
	}
	refused := r.client().send(starting, update(100))
	r.client().send(releasing, read(accounts, 101)).run().expect(shardwire.None)
	r.client().send(shardwire.Request{}, update(102)).run().expect(shardwire.None)
	r.pass(startingPatience)
	refused.expect(shardwire.Overloaded)
}

func TestOneSessionGetsOnlyItsShareOfTheBackends(t *testing.T) {
	r := newRig(t, 128)
	first := r.client().send(releasing, read(accounts, 1))
	open := func() *client {
		c := r.client()
		c.attempt = first.attempt
		return c.send(releasing, read(accounts, 1))
	}
	for range shardwire.MaxSessionBackends - 1 {
		open()
	}
	extra := open()
	extra.expectWaiting()
	first.run()
	extra.run().expect(shardwire.None)
}

func TestWhatAnEarlierTermPreparedHoldsUpOnlyItsOwnKeys(t *testing.T) {
	name := newRig(t, 16).client().send(preparing, update(1)).Job.GID.String()
	gid, err := commit.ParseGID(name)
	if err != nil {
		t.Fatal(err)
	}
	r := newRig(t, 16)
	recovered := r.client()
	r.step(Event{Kind: Recovered, Branch: &recovered.Branch, GID: &gid, Xid: 50})
	r.client().send(releasing, read(accounts, 2)).run().expect(shardwire.None)
	r.client().send(releasing, read(tickets, 1)).run().expect(shardwire.None)
	stuck := r.client().send(releasing, read(accounts, 1))
	r.pass(commitPatience)
	if stuck.expect(shardwire.Unavailable); !recovered.asked {
		t.Error("the home was not asked")
	}
}

func TestAPinnedSnapshotOutlivesTheHistory(t *testing.T) {
	r := newRig(t, 16)
	pinned, other := r.fresh(), r.fresh()
	r.core.Ledger.Pin(pinned, r.now+time.Minute)
	for range 10 {
		r.autocommit(update(1))
	}
	r.core.Ledger.Trim(r.now, pinned, 2)
	r.client().send(view(shardwire.Exact, pinned), read(accounts, 1)).run().expect(shardwire.None)
	r.client().send(view(shardwire.Exact, other), read(accounts, 1)).expect(shardwire.SnapshotGone)
}

func TestAnOldSnapshotIsJudgedByTableAndKeyOnceTheLogHasMovedOn(t *testing.T) {
	r := newRig(t, 16)
	at := r.fresh()
	r.autocommit(update(1))
	for range 10_000 {
		r.autocommit(update(2))
	}
	check := func(seen shardwire.Access) *client {
		return r.client().send(shardwire.Request{
			Then: shardwire.Release, View: shardwire.View{Mode: shardwire.Exact, At: at, Floor: r.fresh(), Seen: []shardwire.Access{seen}},
		})
	}
	check(access(accounts, 1)).expect(shardwire.Conflict)
	check(access(accounts, 3)).expect(shardwire.None)
	check(access(tickets, 1)).expect(shardwire.None)
}

func TestThoseBehindALockOnATableKeepNoBackend(t *testing.T) {
	r := newRig(t, 4)
	alter := r.client().send(shardwire.Request{}, shardwire.Statement{Effect: shardwire.RunsCode, Access: shardwire.Access{Sight: shardwire.Blind}}).run()
	meetLock := func(request shardwire.Request) *client {
		c := r.client().send(request, read(accounts, 1))
		r.step(Event{Kind: Inspected, Branch: &c.Branch, Inspection: &Inspection{Blocked: true, OnTable: true, Blockers: []*Branch{&alter.Branch}}})
		c.running, c.Result = false, Result{Failure: Cancellation(), Open: true}
		c.event(Ran)
		c.run().expectWaiting()
		return c
	}
	var readers []*client
	for range 10 {
		readers = append(readers, meetLock(releasing))
	}
	hasty := meetLock(shardwire.Request{Then: shardwire.Release, LockTimeout: 50 * time.Millisecond})
	r.autocommit(insertTicket(1))
	r.pass(50 * time.Millisecond)
	hasty.expect(shardwire.Failed)
	alter.event(HungUp)
	alter.run()
	for _, c := range readers {
		c.run().expect(shardwire.None)
	}
}
