package core

import (
	"testing"

	"github.com/sluicedb/sluice/internal/link"
	"github.com/sluicedb/sluice/internal/shardwire"
)

var readEverything = shardwire.Statement{SQL: "SELECT", Access: shardwire.Access{Care: shardwire.Traceless, Code: shardwire.NoCode}}

// beginAnchor returns a client that has locked a table in the given mode, and then asked for a hold.
func (r *rig) beginAnchor(mode shardwire.LockMode, before ...shardwire.Statement) *client {
	lock := shardwire.Statement{Effect: shardwire.Writes, Access: access("", 0)}
	lock.Access.Sight, lock.Access.Mode, lock.Access.Locks = shardwire.Blind, mode, tickets
	postponed := shardwire.Request{Flags: shardwire.Postponed, View: shardwire.View{Mode: shardwire.Late}}
	locker := r.client().send(postponed, append(before, lock)...).run()
	locker.expect(shardwire.None)
	locker.send(shardwire.Request{Flags: shardwire.Hold}, readEverything).expect(shardwire.None)
	return locker
}

func TestSnapshotAfterAWeakLockIsImportedWhateverCommitsMeanwhile(t *testing.T) {
	r := newRig(t, 16)
	locker, at := r.beginAnchor(shardwire.RowExclusive), r.fresh()
	r.fresh()
	r.autocommit(update(1))
	locker.send(view(shardwire.Exact, at), readEverything)
	if job := locker.Job; job.Begin != BeginImported || !job.AfterLocks {
		t.Fatalf("it does not import: %+v", job)
	}
	r.autocommit(update(2))
	locker.run().expect(shardwire.None)
	locker.send(view(shardwire.Exact, at), update(3)).run().expect(shardwire.None)
}

func TestAnchorThatCannotImportHoldsCommitsForAsLongAsALinkLasts(t *testing.T) {
	savepoint := shardwire.Statement{SQL: "SAVEPOINT s1", Effect: shardwire.Writes, Access: shardwire.Access{Proof: shardwire.Proved, Sight: shardwire.Blind}}
	for mode, before := range map[shardwire.LockMode][]shardwire.Statement{shardwire.AccessExclusive: nil, shardwire.RowExclusive: {savepoint}} {
		for _, abandoned := range []bool{false, true} {
			r := newRig(t, 16)
			locker, at := r.beginAnchor(mode, before...), r.fresh()
			writer := r.client().send(committing, update(1)).run()
			r.pass(link.SilenceLimit)
			if writer.expectWaiting(); abandoned {
				r.pass(anchorLimit - link.SilenceLimit)
			} else {
				locker.send(view(shardwire.Exact, at), readEverything).run().expect(shardwire.None)
			}
			writer.run().expect(shardwire.None)
		}
	}
}
