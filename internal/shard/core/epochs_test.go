package core

import (
	"slices"
	"testing"
	"time"

	"github.com/sluicedb/sluice/internal/shardwire"
)

const epoch = 5 * time.Millisecond

// busyRig has company enough for epochs, one of which has just begun.
func busyRig(t *testing.T) *rig {
	r := newRig(t, 64)
	r.core.Pace(epoch, epoch)
	for key := range uint64(epochCompany) {
		r.client().send(shardwire.Request{}, update(100+key)).run()
	}
	r.autocommit(update(200))
	r.wants = nil
	return r
}

func (r *rig) commitUnflushed(key uint64) *client {
	c := r.client().send(committing, update(key))
	c.finishJob()
	if !c.Job.Unflushed {
		r.Fatal("the home's commit waits for the disk")
	}
	c.finishJob()
	return c
}

func TestOneFlushAndOneTripServeAnEpoch(t *testing.T) {
	r := busyRig(t)
	home := r.commitUnflushed(1)
	first, second := r.client().send(preparing, update(2)), r.client().send(preparing, update(3))
	first.expectWaiting()
	r.pass(epoch)
	if first.finishJob(); len(r.wants) > 0 {
		t.Errorf("the WAL was asked for up to %v before the epoch's end", r.wants)
	}
	second.finishJob()
	home.expectWaiting()
	if !slices.Contains(r.wants, r.lsn) {
		t.Errorf("the WAL was asked for up to %v, and ends at %v", r.wants, r.lsn)
	}
	r.replicate()
	for _, c := range []*client{home, first, second} {
		c.expect(shardwire.None)
	}
}

func TestAPrepareThatWaitsForALockDoesNotKeepCommitsFromTheDisk(t *testing.T) {
	r := busyRig(t)
	r.commitUnflushed(1)
	r.client().send(preparing, update(2))
	if r.pass(2 * epoch); !slices.Contains(r.wants, r.lsn) {
		t.Errorf("the WAL was asked for up to %v, and ends at %v", r.wants, r.lsn)
	}
}

func TestARowThatOthersWaitForHurriesTheEpoch(t *testing.T) {
	r := busyRig(t)
	holder := r.client().send(shardwire.Request{}, update(1)).run()
	r.client().send(shardwire.Request{}, update(1))
	holder.send(preparing).expectWaiting()
	if r.pass(hurriedEpoch); !holder.running {
		t.Error("the holder still waits to prepare")
	}
}

func TestALoneClientWaitsForNoEpoch(t *testing.T) {
	r := newRig(t, 64)
	r.core.Pace(epoch, epoch)
	for key := range uint64(3) {
		if c := r.client().send(committing, update(key)).run(); c.Job.Unflushed {
			t.Error("its commit was left to an epoch")
		}
	}
}

func TestALongTransactionHurriesTheEpoch(t *testing.T) {
	for flags, want := range map[shardwire.Flags]bool{0: false, shardwire.Pressed: true} {
		r, request := busyRig(t), preparing
		request.Flags |= flags
		c := r.client().send(request, update(1))
		if r.pass(hurriedEpoch); c.running != want {
			t.Errorf("with flags %b the prepare runs: %v", flags, c.running)
		}
	}
}

func TestACommitAfterAPauseOpensTheEpochAndFlushesForIt(t *testing.T) {
	r := busyRig(t)
	r.pass(2 * epoch)
	first := r.client().send(committing, update(1))
	if first.finishJob(); !first.running || first.Job.Unflushed {
		t.Fatalf("its commit runs: %v, and leaves the flush to another: %v", first.running, first.Job.Unflushed)
	}
	r.commitUnflushed(2)
}

func TestOnlyPatientRequestsWaitForALongEpoch(t *testing.T) {
	patient := func(request shardwire.Request) shardwire.Request {
		request.Flags |= shardwire.Patient
		return request
	}
	r := busyRig(t)
	r.core.Pace(epoch, 2*epoch)
	first := r.client().send(patient(preparing), update(1))
	if r.pass(epoch); first.running {
		t.Fatal("a patient prepare has opened a short epoch")
	}
	home := r.client().send(patient(committing), update(2))
	if home.finishJob(); !home.Job.Unflushed {
		t.Fatal("a patient commit has flushed before a long epoch is over")
	}
	home.finishJob()
	if r.pass(epoch); !first.running {
		t.Fatal("a patient prepare waits for longer than a long epoch")
	}

	r = busyRig(t)
	r.core.Pace(epoch, 2*epoch)
	first = r.client().send(patient(preparing), update(1))
	r.commitUnflushed(2)
	if r.pass(epoch); !first.running {
		t.Error("a commit that is not patient waits for a long epoch")
	}
}
