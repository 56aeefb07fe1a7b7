package attempt

import (
	"slices"
	"testing"

	"github.com/sluicedb/sluice/internal/shardwire"
	"github.com/sluicedb/sluice/internal/sqlerr"
)

var errTimeout = sqlerr.New(sqlerr.CodeCanceled, "timeout")

// committing has begun the commit of two inserts, and awaits shard 1's vote.
func committing(t *testing.T) *script {
	s := newScript(t, ReadCommitted)
	s.ran(insert(0))
	s.ran(insert(1))
	s.Commit()
	s.ticked(10)
	s.expect("tick", "1: prepare")
	return s
}

// The caller aborts only after it has let go of the attempt, so the last vote may come first.
func TestACommitThatMayBeFailedIsNeverSentToItsHome(t *testing.T) {
	s := committing(t)
	if !s.Interrupt(errTimeout) {
		t.Fatal("it is past recall")
	}
	s.succeed(1)
	if slices.Contains(s.log, "0: commit") {
		t.Fatalf("the attempt did %q", s.log)
	}
	s.Abort(errTimeout)
	s.leave()
	s.wantCode(sqlerr.CodeCanceled, s.Result())
}

func TestAFailedStatementIsStoppedBeforeItsSavepointIsReturnedTo(t *testing.T) {
	s := newScript(t, ReadCommitted)
	s.wantCode("", s.Savepoint("s"))
	r := s.batch(update(0, 5))
	s.log = nil
	s.Fail(errTimeout)
	s.Drop(r)
	s.now += cancelGrace
	s.Expire()
	s.expect("0: Cancel")
}

func TestASavepointCountsThoughItsReplyWasDropped(t *testing.T) {
	for completed, want := range []string{sqlerr.CodeRestart, ""} {
		s := newScript(t, ReadCommitted)
		s.batch(insert(0)) // or the branch could simply be dropped
		s.succeed(0)
		s.wantCode("", s.Savepoint("s"))
		r := s.batch(insert(0))
		s.answer(0, shardwire.Done{Failure: shardwire.Failed, Completed: completed})
		s.Fail(errTimeout)
		s.Drop(r)
		s.wantCode("", s.RollbackTo("s"))
		if s.stage == rewinding {
			s.succeed(0)
		}
		s.wantCode(want, s.Result())
	}
}

func TestAnAbortThatComesTooLateLeavesTheCommitKnown(t *testing.T) {
	s := committing(t)
	s.succeed(1)
	s.Abort(errTimeout)
	s.succeed(0)
	if !s.Committed() {
		t.Error("its caller would report an error")
	}
}

func TestAnErrorUndoesItsSavepointOnOtherShardsOnce(t *testing.T) {
	s := newScript(t, ReadCommitted)
	s.wantCode("", s.Savepoint("s"))
	s.ran(insert(0))
	s.batch(insert(1))
	s.answer(1, shardwire.Done{Failure: shardwire.Failed, Completed: 1})
	s.Fail(errTimeout)
	s.log = nil
	s.UndoFailed("s")
	s.expect("0: latest [ROLLBACK TO s0]", "1: latest [ROLLBACK TO s0]")
	s.succeed(0, 1)
	s.wantCode(sqlerr.CodeCanceled, s.Failure())
	s.wantCode("", s.RollbackTo("s"))
	s.expect()
	s.wantCode("", s.Failure())
}
