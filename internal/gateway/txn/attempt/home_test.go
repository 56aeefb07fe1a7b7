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
