package attempt

import (
	"errors"
	"testing"
	"time"

	"github.com/sluicedb/sluice/internal/shardwire"
	"github.com/sluicedb/sluice/internal/sqlerr"
)

func TestPipelineIsFusedWithItsCommit(t *testing.T) {
	for _, level := range []Level{RepeatableRead, ReadCommitted} {
		s := newScript(t, level)
		r := s.pipeline(update(0, 5), update(1, 6), insert(1))
		s.ticked(10)
		s.expect("tick", "1: late nowait [update] [insert] prepare")
		s.wantReleased(r, 0, "")
		s.succeed(1)
		s.expect("0: late nowait [update] commit")
		s.succeed(0)
		s.expect("1: committed=true")
		s.wantReleased(r, 3, "")
		s.Commit()
		s.wantCode("", errors.Join(s.Result(), s.Doubt()))
	}
}

func TestFusedParticipantsErrorIsMetAgainInOrder(t *testing.T) {
	s := newScript(t, RepeatableRead)
	r := s.pipeline(update(0, 5), update(1, 6))
	s.answer(1, shardwire.Done{Failure: shardwire.Failed})
	s.wantReleased(r, 0, "40001")
	_, cause := r.Released()
	s.retry(cause)
	s.pipeline(update(0, 5), update(1, 6))
	s.ticked(10)
	s.expect("tick", "0: exact at=10 [update]", "1: exact at=10 [update]")
}

func TestFusedCommitCannotBeAbortedOnceTheHomeHasIt(t *testing.T) {
	s := newScript(t, RepeatableRead)
	s.pipeline(update(0, 5), update(1, 6))
	s.ticked(10)
	s.succeed(1)
	s.log = nil
	s.Abort(ErrEnded)
	for _, effect := range s.log {
		if effect != "0: Cancel" {
			t.Fatalf("Abort did %q", s.log)
		}
	}
	s.log = nil
	s.succeed(0)
	s.expect("1: committed=true")
	s.wantCode(sqlerr.CodeUnknown, s.Doubt())
}

func TestBranchThatOnlyHoldsALockJoinsTheCommit(t *testing.T) {
	s := newScript(t, ReadCommitted)
	s.ran(insert(1))
	s.batch(lock(0))
	s.answer(0, shardwire.Done{Joins: true})
	s.log = nil
	s.Commit()
	s.ticked(10)
	s.expect("tick", "0: prepare")
	s.Closed(s.waiting(0).stream, errors.New("its node died"))
	s.leave()
	s.expect("1: Rollback")
	s.wantCode("40001", s.Result())
}

func TestLocksAloneCommitNothing(t *testing.T) {
	s := newScript(t, ReadCommitted)
	s.batch(lock(0))
	s.answer(0, shardwire.Done{Joins: true})
	s.Commit()
	s.succeed(0)
	s.expect("0: latest [lock]", "0: confirm", "0: Rollback")
	s.leave()
	s.wantCode("", s.Result())
}

func TestNoLocksAreTakenWithoutTheOracle(t *testing.T) {
	s := newScript(t, ReadCommitted)
	s.silent = true
	r := s.batch(update(0, 5))
	s.now += DefaultRetryTimeout + time.Second
	s.Expire()
	s.expect("tick")
	s.wantReleased(r, 0, "40001")
}

func TestRetryTakesItsRowsInOrderAndDecidesWhereItWaited(t *testing.T) {
	s := newScript(t, RepeatableRead)
	statements := []Statement{update(2, 5), update(0, 9), update(1, 6)}
	r := s.pipeline(statements...)
	s.answer(1, shardwire.Done{Failure: shardwire.Conflict, Row: 6})
	_, cause := r.Released()
	s.retry(cause)
	s.PlanTurns(&Batch{Statements: statements, Commit: true}, false)
	s.Queue()
	s.expect("0: turns[9]")
	s.succeed(0)
	s.answer(1, shardwire.Done{Row: 6})
	s.succeed(2)
	s.expect("1: turns[6]", "2: turns[5]")
	s.pipeline(statements...)
	s.expect("tick", "0: late [update] prepare", "2: late [update] prepare")
}

func TestRerunQueuesFirstForTheRowThatItLost(t *testing.T) {
	for name, c := range map[string]struct {
		losers  []Statement
		opening Statement
		want    int
	}{
		"the same statement": {[]Statement{update(0, 4)}, update(0, 4), 1},
		"a new key":          {[]Statement{update(0, 4)}, update(0, 3), 0},
		"a third key":        {[]Statement{update(0, 4), update(0, 3)}, update(0, 2), 1},
		"another statement":  {[]Statement{update(0, 4), update(0, 3)}, sweep(0), 0},
	} {
		s := newScript(t, ReadCommitted)
		age := s.history.age
		for _, first := range c.losers {
			s.PlanTurns(&Batch{Statements: []Statement{first}}, false)
			s.ran(first)
			s.batch(update(1, 5))
			s.answer(1, shardwire.Done{Failure: shardwire.Conflict, Row: 5})
			s.Abort(ErrEnded)
			s.leave()
			s.GiveUp()
			s.now += time.Second
			s.Begin(&s.given)
		}
		if shards := s.PlanTurns(&Batch{Statements: []Statement{c.opening}}, false); len(shards) != c.want || s.history.age != age {
			t.Errorf("a transaction that opens with %s queues on shards %v, at age %d after %d", name, shards, s.history.age, age)
		}
	}
}

func TestTheWaitForASplitUsesNoTimeForRetries(t *testing.T) {
	for _, waited := range []bool{true, false} {
		for _, failure := range []shardwire.Failure{shardwire.None, shardwire.StaleSchema, shardwire.SnapshotGone} {
			s := newScript(t, ReadCommitted)
			s.retry(Restart("whatever starts the clock"))
			s.batch(update(0, 4))
			s.ticked(10)
			s.now += 2 * DefaultRetryTimeout
			s.answer(0, shardwire.Done{Failure: failure, Swept: waited})
			if _, _, again := s.Backoff(&RestartError{Outdated: true}); again != waited {
				t.Errorf("after a long attempt with failure %d and a wait for a split (%v), another is made: %v", failure, waited, again)
			}
		}
	}
}

func TestEachSearchIsPassedOnOnce(t *testing.T) {
	s := newScript(t, ReadCommitted)
	s.ran(update(0, 4))
	s.batch(update(1, 5))
	s.log = nil
	const searches = 100
	for range 2 {
		for round := range uint64(searches) {
			s.Probed(s.ports[0].stream, shardwire.Probe{Age: 1, Round: round})
		}
	}
	if len(s.log) != searches {
		t.Errorf("%d searches were passed on %d times", searches, len(s.log))
	}
}

func TestFusedResultsAreShownOnlyAfterTheCommit(t *testing.T) {
	s := newScript(t, RepeatableRead)
	r := s.pipeline(update(0, 5), update(1, 6))
	s.ticked(10)
	s.succeed(1)
	s.wantReleased(r, 0, "")
	s.answer(0, shardwire.Done{Failure: shardwire.Fenced})
	s.wantReleased(r, 0, "40001")
}

func TestStatementThatMayMissIsFusedOnlyWhileARetryIsSilent(t *testing.T) {
	s := newScript(t, RepeatableRead)
	s.ran(lock(0))
	s.exposed = true
	s.pipeline(update(0, 5))
	s.expect("0: late [update]")
}
