package attempt

import (
	"testing"

	"github.com/sluicedb/sluice/internal/shardwire"
)

func TestShardMovesTheSnapshotWhenItHoldsAllThatWasSeen(t *testing.T) {
	s := newScript(t, RepeatableRead)
	s.ran(read(0, tableB))
	s.batch(update(0, 5))
	s.expect("0: movable at=10 seen=1 [update]")
	s.answer(0, shardwire.Done{At: at(20)})
	s.batch(read(1, tableB))
	s.expect("1: exact at=20 [read] release")
}

func TestSnapshotMovesOnlyIfOtherShardsVouch(t *testing.T) {
	for name, verdict := range map[string]shardwire.Failure{"unchanged": shardwire.None, "changed": shardwire.Conflict} {
		t.Run(name, func(t *testing.T) {
			s := newScript(t, RepeatableRead)
			s.ran(read(0, tableB))
			s.ran(update(2, 4)) // a row that it has locked needs only its lock
			r := s.batch(update(1, 5))
			s.answer(1, shardwire.Done{Failure: shardwire.Behind, Floor: at(20)})
			s.expect("1: exact at=10 [update]", "2: confirm", "0: at=10 floor=20 seen=1 release")
			s.succeed(2)
			s.answer(0, shardwire.Done{Failure: verdict})
			if verdict == shardwire.None {
				s.expect("1: exact at=20 [update]")
				return
			}
			s.expect()
			s.wantCode("40001", r.Call(0).Err)
		})
	}
}

func TestMoveChecksACursorThatIsStillOpen(t *testing.T) {
	s := newScript(t, RepeatableRead)
	s.batch(read(0, tableB))
	s.ticked(10)
	s.batch(update(0, 5))
	s.answer(0, shardwire.Done{Failure: shardwire.Behind, Floor: at(20)})
	s.expect("tick", "0: exact at=10 [read] release", "0: exact at=10 [update]", "0: at=10 floor=20 seen=1 release")
}

func TestRowsChangedInsideASavepointCountAsSeen(t *testing.T) {
	s := newScript(t, RepeatableRead)
	s.wantCode("", s.Savepoint("a"))
	s.ran(update(0, 5))
	s.batch(sweep(1))
	s.expect("1: exact at=10 [SAVEPOINT s0] [sweep]")
}

func TestReadAfterALockWaitsToHearOfItsHolders(t *testing.T) {
	s := newScript(t, RepeatableRead)
	r := s.batch(update(0, 5), insert(2), read(1, tableB))
	s.ticked(10)
	s.expect("tick", "0: exact at=10 nowait [update]", "2: exact at=10 nowait [insert]")
	s.answer(0, shardwire.Done{Floor: at(20)})
	s.succeed(2)
	s.Continue(r)
	s.expect("0: confirm", "2: confirm", "1: exact at=10 floor=20 [read] release")
}

func TestWriteThatRanAheadOfALockIsShownOnlyIfItsBranchOutlivedTheHolder(t *testing.T) {
	s := newScript(t, RepeatableRead)
	r := s.batch(update(0, 5), update(1, 6))
	s.ticked(10)
	s.log = nil
	s.succeed(1)
	s.answer(0, shardwire.Done{Floor: at(20)})
	s.expect("0: confirm", "1: confirm")
	s.succeed(0)
	s.wantReleased(r, 0, "")
	s.succeed(1)
	s.wantReleased(r, 2, "")
}

func TestReadLeavesABranchThatCannotSeeTheFloor(t *testing.T) {
	s := newScript(t, RepeatableRead)
	s.batch(update(0, 5))
	s.ticked(10)
	s.answer(0, shardwire.Done{At: at(10), Floor: at(20)})
	s.log = nil
	s.batch(read(0, tableB))
	s.answer(0, shardwire.Done{Failure: shardwire.Behind, Floor: at(20)})
	s.succeed(0, 0)
	s.batch(read(0, tableA))
	s.expect("0: exact at=10 floor=20 [read] release", "0: confirm", "0: exact at=20 [read] release", "0: exact at=20 [read]")
}

func TestMissIsShownOnlyOnceItHoldsAtTheFloor(t *testing.T) {
	s := newScript(t, RepeatableRead)
	r := s.batch(update(0, 5), update(1, 6))
	s.ticked(10)
	s.log = nil
	s.answer(1, shardwire.Done{Missed: true})
	s.answer(0, shardwire.Done{Floor: at(20)})
	s.expect("1: at=10 floor=20 seen=1 release", "0: confirm", "1: confirm")
	s.wantReleased(r, 0, "")
	s.answer(1, shardwire.Done{Failure: shardwire.Conflict})
	s.wantReleased(r, 0, "40001")
}

func TestLeadingLockComesBeforeTheSnapshot(t *testing.T) {
	s := newScript(t, RepeatableRead)
	s.batch(lock(0), joined(lock(1)))
	s.succeed(0, 1)
	s.expect("0: late nowait [lock]", "1: late nowait [lock]")
	s.batch(sweep(0), joined(sweep(1)))
	s.answer(0, shardwire.Done{Clock: at(31)})
	s.succeed(1)
	s.ticked(30)
	s.succeed(0, 1)
	s.expect("tick", "0: hold", "1: hold", "0: confirm keeps-hold", "1: confirm keeps-hold", "0: exact at=31 [sweep]", "1: exact at=31 [sweep]")
}

func TestLateMissIsFollowedByAFreshTick(t *testing.T) {
	s := newScript(t, RepeatableRead)
	s.start(&Run{Batch: Batch{Statements: []Statement{update(0, 5)}}, Late: true})
	s.answer(0, shardwire.Done{Missed: true, At: at(10)})
	s.batch(read(1, tableB))
	s.ticked(20)
	s.expect("0: late [update]", "tick", "1: exact at=10 floor=20 [read] release")
}

func TestSessionLockRaisesTheFloor(t *testing.T) {
	s := newScript(t, RepeatableRead)
	s.ran(read(0, tableB))
	s.SeeCommitted(at(20))
	s.batch(read(0, tableA))
	s.expect("0: movable at=10 floor=20 seen=1 [read] release")
}

func TestReadCommittedHoldsOnlyWhereItNeedsItsBranch(t *testing.T) {
	s := newScript(t, ReadCommitted)
	s.ran(update(0, 5))
	s.batch(read(0, tableB), joined(read(1, tableB)))
	s.ticked(10)
	s.succeed(0, 1)
	s.expect("tick", "0: exact at=10 [read] release", "1: exact at=10 [read] release")
	s.batch(read(0, tableA), joined(read(1, tableA)))
	s.ticked(20)
	s.succeed(0)
	s.expect("tick", "0: hold", "0: given at=20 [read]", "1: exact at=20 [read] release")
}

func TestHoldLastsUntilTheStepThatNeedsIt(t *testing.T) {
	s := newScript(t, ReadCommitted)
	s.start(&Run{Batch: Batch{Statements: []Statement{read(0, tableB)}, More: true, Later: []Statement{sweep(1), sweep(2)}}})
	s.succeed(1, 2)
	s.ticked(10)
	s.succeed(1, 2)
	s.succeed(0)
	s.expect("tick", "1: hold", "2: hold", "1: at=10 keeps-hold", "2: at=10 keeps-hold", "0: exact at=10 [read] release")
	s.batch(joined(sweep(1)))
	s.expect("2: empty", "1: given at=10 [sweep]")
}

func TestReadCommittedKeepsItsOrder(t *testing.T) {
	s := newScript(t, ReadCommitted)
	r := s.batch(update(0, 5), read(0, tableA), update(1, 6))
	s.expect("0: latest [update] [read]")
	s.succeed(0)
	s.Continue(r)
	s.expect("1: latest [update]")
}

func TestAutocommitWriteAcrossShardsFollowsTheSession(t *testing.T) {
	s := newScript(t, Autocommit)
	s.given.PrefersReadCommitted = true
	s.Configure(&s.given)
	s.start(&Run{Batch: Batch{Statements: []Statement{sweep(0), joined(sweep(1))}, Commit: true}})
	s.expect("tick", "0: hold", "1: hold")
}

func TestLeadingTableLocksAreFollowedByASnapshotThatLasts(t *testing.T) {
	s := newScript(t, RepeatableRead)
	s.start(&Run{Batch: Batch{Statements: []Statement{lock(0)}, LocksTables: true}})
	s.succeed(0)
	s.batch(read(1, tableA))
	s.succeed(0)
	s.ticked(10)
	s.succeed(0)
	s.succeed(1)
	s.batch(read(0, tableA))
	s.expect("0: late [lock]", "tick", "0: hold", "0: exact at=10 [SELECT]", "1: exact at=10 [read] release", "0: exact at=10 [read]")
}

// The first row's shard may have failed over, and another transaction may have changed both rows.
func TestLaterStateIsShownOnlyWhileEarlierLocksStand(t *testing.T) {
	for name, late := range map[string]bool{"late": true, "moved": false} {
		for verdict, code := range map[shardwire.Failure]string{shardwire.None: "", shardwire.NotPrimary: "40001"} {
			t.Run(name+code, func(t *testing.T) {
				s := newScript(t, RepeatableRead)
				s.start(&Run{Batch: Batch{Statements: []Statement{update(0, 5)}}, Late: late, Unseeing: true})
				s.ticked(10)
				s.succeed(0)
				r := s.batch(update(1, 6))
				s.log = nil
				s.answer(1, shardwire.Done{At: at(20), Recent: late})
				s.expect("0: confirm")
				s.wantReleased(r, 0, "")
				s.answer(0, shardwire.Done{Failure: verdict})
				s.wantReleased(r, map[string]int{"": 1}[code], code)
			})
		}
	}
}

func TestRowThatNobodyHasChangedLatelyNeedsNoConfirmation(t *testing.T) {
	s := newScript(t, RepeatableRead)
	s.start(&Run{Batch: Batch{Statements: []Statement{update(0, 5)}}, Late: true})
	s.succeed(0)
	r := s.batch(update(1, 6))
	s.answer(1, shardwire.Done{Clock: at(20)})
	s.expect("0: late [update]", "1: late [update]")
	s.wantReleased(r, 1, "")
}

func TestLateSnapshotIsNotTakenOverALostLock(t *testing.T) {
	s := newScript(t, RepeatableRead)
	s.start(&Run{Batch: Batch{Statements: []Statement{update(0, 5)}}, Late: true})
	s.succeed(0)
	s.Closed(s.ports[0].stream, ErrEnded)
	r := s.batch(read(1, tableB))
	s.ticked(10)
	s.expect("0: late [update]", "tick")
	s.wantReleased(r, 0, "40001")
}

func TestRowsAreLockedInParallelOnlyUnderASnapshot(t *testing.T) {
	s := newScript(t, RepeatableRead)
	s.start(&Run{Batch: Batch{Statements: []Statement{update(1, 5)}}, Late: true})
	s.succeed(1)
	s.batch(update(0, 6), insert(1))
	s.ticked(10)
	s.succeed(1)
	s.expect("1: late [update]", "tick", "1: confirm", "0: exact at=10 [update]", "1: exact at=10 [insert]")
}

func TestVictimWhoseCancelCameTooLateCanBeOneAgain(t *testing.T) {
	s := newScript(t, RepeatableRead)
	s.ran(update(0, 4))
	s.batch(update(1, 5), insert(2))
	s.succeed(2)
	deadlock := func() { s.Probed(s.branchOn(0), shardwire.Probe{Origin: s.ID()}) }
	deadlock()
	s.answer(1, shardwire.Done{Failure: shardwire.Behind, Floor: at(20)})
	s.succeed(0, 2)
	s.log = nil
	deadlock()
	s.expect("1: Cancel")
}

func TestALaterStepThatScansCountsAsReadingAfterAWrite(t *testing.T) {
	s := newScript(t, RepeatableRead)
	s.ran(insert(0))
	s.start(&Run{Batch: Batch{Statements: []Statement{update(1, 5)}, More: true}})
	s.succeed(1)
	if s.SawAfterWriting() {
		t.Error("a row that was found by its key counts")
	}
	if s.batch(joined(read(0, tableA))); !s.SawAfterWriting() {
		t.Error("the scan does not count")
	}
}

func TestAStatementThatIsPlannedAnewDoesNotFollowItsOwnWrite(t *testing.T) {
	s := newScript(t, RepeatableRead)
	r := s.batch(sweep(0))
	s.ticked(10)
	s.answer(0, shardwire.Done{Failure: shardwire.StaleSchema})
	if !s.TakeBack(r, 0) {
		t.Fatal("it cannot be sent again")
	}
	if s.ran(sweep(0)); s.SawAfterWriting() {
		t.Error("its like would wait for all commits, thousands of times")
	}
	s = newScript(t, RepeatableRead)
	s.ran(sweep(0))
	if s.ran(sweep(0)); !s.SawAfterWriting() {
		t.Error("a second statement does not count")
	}
}
