package core

import (
	"slices"
	"testing"

	"github.com/sluicedb/sluice/internal/shard/commit"
	"github.com/sluicedb/sluice/internal/shardwire"
	"github.com/sluicedb/sluice/internal/timestamp"
)

const sales = 20000

func onSales(mode shardwire.LockMode, at timestamp.Timestamp) []shardwire.TableLock {
	return []shardwire.TableLock{{Table: sales, Mode: mode, At: at}}
}

// buy sends an insert whose transaction has read the sales.
func (c *client) buy(then shardwire.Then, read timestamp.Timestamp) *client {
	c.send(shardwire.Request{}, insertTicket(1)).run().expect(shardwire.None)
	return c.send(shardwire.Request{Then: then, Home: 1, TableLocks: onSales(shardwire.AccessShare, read)})
}

// announce returns the stream on which c's attempt has announced locks.
func (c *client) announce(locks []shardwire.TableLock) *client {
	stream := c.rig.client()
	stream.attempt = c.attempt
	return stream.send(shardwire.Request{Then: shardwire.Release, TableLocks: locks})
}

func (c *client) lockSales() *client {
	return c.announce(onSales(shardwire.AccessExclusive, c.rig.fresh()))
}

func (c *client) commitsAt(at timestamp.Timestamp) {
	c.rig.step(Event{Kind: Decided, Branch: &c.Branch, Decision: shardwire.Decision{Committed: true, At: at}})
	c.run()
}

func TestALockWaitsForAReaderThatHasVotedAlready(t *testing.T) {
	r := newRig(t, 16)
	buyer := r.client().buy(shardwire.Prepare, r.fresh()).run()
	buyer.expect(shardwire.None)
	late := r.fresh()
	late.Tick += 100 // the home has promised to commit later than the seller reads
	r.core.Ledger.Learn(buyer.entry, shardwire.Resolution{Fate: shardwire.Undecided, At: late}, late)

	seller := r.client().lockSales()
	seller.expectWaiting()
	buyer.commitsAt(late)
	if floor := seller.expect(shardwire.None).Floor; floor != late {
		t.Errorf("the seller must see %v, want %v", floor, late)
	}
}

func TestALockFailsAReaderThatIsPreparing(t *testing.T) {
	r := newRig(t, 16)
	buyer := r.client().buy(shardwire.Prepare, r.fresh())
	r.client().lockSales().expect(shardwire.None)
	buyer.run().expect(shardwire.Conflict)
}

func TestAReadersOwnLockHidesNoOther(t *testing.T) {
	r := newRig(t, 16)
	alone, read := r.client(), r.fresh()
	alone.lockSales()
	alone.buy(shardwire.Commit, read).run().expect(shardwire.None)

	passed, read := r.client(), r.fresh()
	r.client().lockSales()
	passed.lockSales()
	passed.buy(shardwire.Commit, read).run().expect(shardwire.Conflict)
}

// Only the decision tells whether the read's snapshot has the locker's commit.
func TestAReaderWaitsForTheDecisionOfALocker(t *testing.T) {
	lockers := map[string]func(r *rig) *client{
		"of this term": func(r *rig) *client {
			return r.client().send(shardwire.Request{Then: shardwire.Prepare, Home: 1, TableLocks: onSales(shardwire.AccessExclusive, r.fresh())}, update(1)).run()
		},
		"of an earlier term": func(r *rig) *client {
			c, footprint := r.client(), commit.Footprint{}
			footprint.Add(commit.Touch{Keys: shardwire.Keys{All: true}, Locks: shardwire.Table(sales), Mode: shardwire.AccessExclusive})
			gid := &commit.GID{Attempt: c.attempt, Home: 1}
			gid.Cover = commit.CoverOf(&footprint)
			r.step(Event{Kind: Recovered, Branch: &c.Branch, GID: gid, Xid: 50})
			return c
		},
	}
	for name, prepare := range lockers {
		t.Run(name, func(t *testing.T) {
			r := newRig(t, 16)
			seller := prepare(r)
			before, at, after := r.fresh(), r.fresh(), r.fresh()
			early, late := r.client().buy(shardwire.Commit, before), r.client().buy(shardwire.Commit, after)
			early.expectWaiting()
			late.expectWaiting()
			seller.commitsAt(at)
			early.run().expect(shardwire.Conflict)
			late.run().expect(shardwire.None)
		})
	}
}

func TestCommitsTakeRealLocksOnlyBesideCodeThatMayLock(t *testing.T) {
	r := newRig(t, 16)
	var buyers []*client
	for range 3 {
		buyers = append(buyers, r.client().send(shardwire.Request{}, insertTicket(1)).run())
	}
	relocks := func(buyer *client, want ...uint32) *client {
		t.Helper()
		buyer.send(shardwire.Request{Then: shardwire.Commit, TableLocks: onSales(shardwire.AccessShare, r.fresh())})
		if !slices.Equal(buyer.Job.Relock, want) {
			t.Fatalf("the commit locks %v, want %v", buyer.Job.Relock, want)
		}
		return buyer
	}
	first := relocks(buyers[0])
	code := r.client().send(shardwire.Request{}, shardwire.Statement{Effect: shardwire.RunsCode})
	code.expectWaiting()
	relocks(buyers[1], sales).run()
	first.run()
	code.run().expect(shardwire.None)
	relocks(buyers[2])
}

func TestForgottenLocksFailOnlyEarlierReaders(t *testing.T) {
	r := newRig(t, 16)
	early := r.fresh()
	locks := onSales(shardwire.AccessExclusive, r.fresh())
	for i := range uint32(100_000) {
		locks = append(locks, shardwire.TableLock{Table: sales + 1 + i, Mode: shardwire.AccessExclusive, At: locks[0].At})
	}
	r.client().announce(locks).expect(shardwire.None)
	r.client().buy(shardwire.Commit, early).run().expect(shardwire.Conflict)
	r.client().buy(shardwire.Commit, r.fresh()).run().expect(shardwire.None)
}

func TestCodeRestartsIfItLocksATableThatACommitHasLeftToDDL(t *testing.T) {
	for locked, want := range map[uint32]shardwire.Failure{sales: shardwire.Conflict, sales + 1: shardwire.None} {
		r := newRig(t, 16)
		code := r.client().send(view(shardwire.Exact, r.fresh()), shardwire.Statement{Effect: shardwire.RunsCode})
		buyer := r.client().buy(shardwire.Commit, r.fresh())
		buyer.Result.TableLocks = onSales(shardwire.AccessShare, timestamp.Timestamp{})
		buyer.run().expect(shardwire.None)
		code.Result.TableLocks = []shardwire.TableLock{{Table: locked, Mode: shardwire.AccessExclusive}}
		code.run().expect(want)
	}
}
