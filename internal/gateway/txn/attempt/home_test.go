package attempt

import (
	"testing"

	"github.com/sluicedb/sluice/internal/shardwire"
)

func addition(shard int, row shardwire.Row) Statement {
	s := update(shard, row)
	s.Access.Addition, s.Access.Code = shardwire.Adds, shardwire.NoCode
	return s
}

func TestARowWithABacklogIsTakenLastAndItsShardDecides(t *testing.T) {
	s := newScript(t, RepeatableRead)
	statements := []Statement{update(1, 6), update(0, 5), update(2, 7)}
	s.PlanTurns(&Batch{Statements: statements, Commit: true}, true)
	s.Queue()
	s.answer(0, shardwire.Done{Skimmed: true})
	s.succeed(1, 2)
	s.answer(0, shardwire.Done{Hottest: 5, Heat: 2})
	s.expect("0: turns[5]", "1: turns[6]", "2: turns[7]", "0: turns[5]")
	s.pipeline(statements...)
	s.expect("tick", "1: late [update] prepare", "2: late [update] prepare")
}

func TestTheHottestDeclaredRowIsHeldForNoRoundTrip(t *testing.T) {
	const hot, cold = 5 << 24, 6 << 24
	s := newScript(t, ReadCommitted)
	s.batch(addition(0, hot))
	s.answer(0, shardwire.Done{HeldAt: at(3), Hottest: hot, Heat: 2})
	s.batch(addition(1, cold))
	s.answer(1, shardwire.Done{HeldAt: at(3)})
	s.Commit()
	s.ticked(10)
	s.succeed(1)
	s.answer(0, shardwire.Done{Hottest: hot, Heat: 2})
	s.expect("0: latest [update] release", "1: latest [update] release",
		"tick", "1: late [update] prepare", "0: late [update] commit", "1: committed=true")

	// A pipeline goes by what the gateway has learnt, even if it takes its other rows first.
	s.Begin(&s.given)
	statements := []Statement{addition(1, cold), addition(0, hot)}
	s.PlanTurns(&Batch{Statements: statements, Commit: true}, true)
	s.Queue()
	s.succeed(1)
	s.pipeline(statements...)
	s.ticked(11)
	s.succeed(1)
	s.expect("1: turns[100663296]", "tick", "1: late [update] prepare", "0: late [update] commit")
}

func TestAHotRowsHolderWaitsForNoLongEpochOnOtherShards(t *testing.T) {
	for heat, want := range map[shardwire.Heat]bool{pressingHeat - 1: false, pressingHeat: true} {
		s := newScript(t, ReadCommitted)
		expect := func(shard int, then shardwire.Then, want bool) {
			t.Helper()
			if r := s.waiting(shard).request; r.Then != then || r.Flags.Has(shardwire.Pressed) != want {
				t.Errorf("at heat %d, shard %d got %q with flags %b", heat, shard, describe(r), r.Flags)
			}
		}
		s.ran(update(0, 5))
		s.batch(update(1, 6))
		s.answer(1, shardwire.Done{Hottest: 6, Heat: heat})
		s.Commit()
		s.ticked(11)
		expect(0, shardwire.Prepare, want)
		s.succeed(0)
		s.succeed(1)

		// A pipeline learns of the row from its participant's vote.
		s.Begin(&s.given)
		s.pipeline(update(0, 5), update(1, 6))
		s.ticked(12)
		expect(1, shardwire.Prepare, false)
		s.answer(1, shardwire.Done{Hottest: 6, Heat: heat})
		expect(0, shardwire.Commit, want)
	}
}
