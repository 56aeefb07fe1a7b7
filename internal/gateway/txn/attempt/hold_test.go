package attempt

import "testing"

func TestSoundShardsHoldNoCommitsBackForASilentOne(t *testing.T) {
	s := newScript(t, RepeatableRead)
	s.start(&Run{Batch: Batch{Statements: []Statement{lock(0), joined(lock(1))}, LocksTables: true}})
	s.succeed(0, 1)
	s.log = nil
	s.batch(read(0, tableA))
	s.ticked(10)
	s.succeed(0)
	s.expect("tick", "0: hold", "1: hold")
	s.now = s.Deadline()
	s.Expire()
	s.expect("0: empty")

	s.succeed(0, 1)
	s.expect("tick", "0: hold", "1: hold")
	s.ticked(11)
	s.succeed(0, 1)
	s.expect("0: exact at=11 [SELECT]", "1: exact at=11 [SELECT]")
}

func TestAStatementGivesWayToASlowOracleOnlySoOften(t *testing.T) {
	s := newScript(t, ReadCommitted)
	s.batch(sweep(0), joined(sweep(1)))
	for range maxHoldRounds {
		s.succeed(0, 1)
		s.expect("tick", "0: hold", "1: hold")
		s.now = s.Deadline()
		s.Expire()
		s.expect("0: empty", "1: empty")
		s.succeed(0, 1)
		s.ticked(10)
	}
	s.succeed(0, 1)
	s.now += DefaultRetryTimeout / 2
	s.Expire()
	s.ticked(11)
	s.expect("tick", "0: hold", "1: hold", "0: given at=11 nowait [sweep]", "1: given at=11 nowait [sweep]")
}
