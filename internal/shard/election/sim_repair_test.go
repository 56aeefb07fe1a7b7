package election

import (
	"testing"
	"time"
)

// searchCalm runs a scenario in many worlds that have come to rest.
func searchCalm(t *testing.T, scenario func(w *world)) {
	t.Helper()
	_, failure := search(*schedules/10, func(seed uint64) *world {
		w := newWorld(seed, MaxMembers, noBug)
		w.settle()
		scenario(w)
		return w
	})
	if failure != nil {
		t.Fatal(failure)
	}
}

func TestDeposedPrimaryRewindsThoughAnotherMemberHasGone(t *testing.T) {
	searchCalm(t, func(w *world) {
		old := w.primary()
		old.side = 1
		old.write()
		w.run(3 * time.Second)
		w.kill(w.current[(old.id.Index+1+w.rand.IntN(2))%MaxMembers])
		w.reconnect()
		before := w.figures
		w.run(5 * time.Second)
		if w.figures.Copies > before.Copies || w.figures.Rejoins != before.Rejoins+1 || w.figures.Commits == before.Commits {
			w.fail("%+v became %+v", before, w.figures)
		}
	})
}

func TestOneDamagedDiskDoesNotStopARestart(t *testing.T) {
	searchCalm(t, func(w *world) {
		w.anyNode().disk.damaged = true
		for _, n := range w.current {
			w.kill(n)
		}
		w.restartDead()
		w.settle()
	})
}

func TestPrimaryThatIsDamagedDuringARewindIsReplaced(t *testing.T) {
	searchCalm(t, func(w *world) {
		old := w.primary()
		old.side = 1
		old.write()
		w.run(3 * time.Second)
		next := w.primary()
		for w.reconnect(); len(old.disk.log) > 0; {
			w.run(time.Millisecond)
		}
		next.disk.damaged = true
		if next.crashPostgres(); w.chance(0.5) {
			w.restart(old, old.disk)
		}
		w.settle()
	})
}

func TestTwoBadDisksStopTheShard(t *testing.T) {
	searchCalm(t, func(w *world) {
		served := w.record.Served
		for _, n := range w.current {
			w.kill(n)
		}
		w.current[0].disk.damaged = true
		*w.current[1].disk = disk{damaged: w.chance(0.5)}
		w.restartDead()
		if w.run(20 * time.Second); w.record.Served != served {
			w.fail("the third member, which may lack writes, serves")
		}
	})
}

func TestMemberThatFailsToServeLeavesTheNextTermToOthers(t *testing.T) {
	searchCalm(t, func(w *world) {
		broken := w.current[(w.primary().id.Index+1)%MaxMembers]
		term := w.record.Term
		w.primary().handle(Yield{broken.id.Index})
		for end := w.now + 2*time.Second; w.now < end; w.run(time.Millisecond) {
			if broken.primaryOf != 0 {
				broken.finish(Finished{Failed: true})
			}
		}
		if w.record.Served != term+2 {
			w.fail("term %d has served and term %d is taken, after term %d", w.record.Served, w.record.Term, term)
		}
	})
}

func TestLeaderThatIsShortOfProcessorTimeStays(t *testing.T) {
	searchCalm(t, func(w *world) {
		leader, term := w.primary(), w.record.Term
		for stall := 400 * time.Millisecond; stall < 2*time.Second; stall += 100 * time.Millisecond {
			w.pause(leader, stall)
			w.run(stall + 20*time.Millisecond + w.upTo(time.Second))
		}
		if w.record.Term != term {
			w.fail("an election took place")
		}
		w.pause(leader, time.Minute)
		if w.run(Patience + maxAllowance + 400*time.Millisecond); w.record.Served != term+1 {
			w.fail("once it stopped for good, it was not replaced in time")
		}
	})
}

func TestNewLeaderOfABusyShardStays(t *testing.T) {
	searchCalm(t, func(w *world) {
		for range 3 {
			for _, n := range w.nodes {
				w.pause(n, 700*time.Millisecond)
			}
			w.run(time.Second)
		}
		old := w.primary()
		old.handle(Yield{To: (old.id.Index + 1) % MaxMembers})
		w.settle()
		term := w.record.Term
		w.pause(w.primary(), 1500*time.Millisecond)
		if w.run(3 * time.Second); w.record.Term != term {
			w.fail("an election took place")
		}
	})
}

func TestStalledNetworkElectsNobody(t *testing.T) {
	searchCalm(t, func(w *world) {
		term := w.record.Term
		for range 10 {
			stall := w.upTo(5 * time.Second)
			w.stalledUntil = w.now + stall
			w.run(stall + time.Second + w.upTo(time.Second))
		}
		if w.record.Term != term {
			w.fail("an election took place")
		}
		w.stalledUntil = w.now + 3*time.Second
		w.pause(w.primary(), time.Minute)
		if w.run(3*time.Second + Patience); w.record.Served != term+1 {
			w.fail("a leader that stopped during a stall was not replaced in time")
		}
	})
}

func TestOnePauseDoesNotSlowTheNextFailover(t *testing.T) {
	searchCalm(t, func(w *world) {
		w.pause(w.anyNode(), w.upTo(3*time.Second))
		w.run(5 * time.Second)
		w.settle()
		term := w.record.Term
		w.pause(w.primary(), time.Minute)
		if w.run(Patience + 400*time.Millisecond); w.record.Served != term+1 {
			w.fail("the failover was slow")
		}
	})
}

func TestMemberCatchesUpFromItsCopyUntilItFollows(t *testing.T) {
	searchCalm(t, func(w *world) {
		leader := w.primary()
		index := (leader.id.Index + 1) % MaxMembers
		w.kill(w.current[index])
		if w.run(time.Second); leader.member.CatchesUp(index) {
			w.fail("a dead member catches up")
		}
		n := w.start(index, &disk{})
		for n.task == nil || n.task.Kind != Rejoin {
			w.run(time.Millisecond)
		}
		for ; !n.floor.Trusted(); w.run(time.Millisecond) {
			if !leader.member.CatchesUp(index) {
				w.fail("the member counts as away while it is %v", n.member.task.Kind)
				return
			}
		}
		if w.settle(); leader.member.CatchesUp(index) {
			w.fail("it never ends")
		}
	})
}
