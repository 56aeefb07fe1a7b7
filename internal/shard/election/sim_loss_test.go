package election

import (
	"slices"
	"testing"
	"time"
)

// runLosses runs a schedule in which any number of disks are emptied or damaged. A write may go only with the operator's consent.
func runLosses(seed uint64, planted bug) *world {
	w := newWorld(seed, MaxMembers, planted)
	w.losesMany = true
	w.runFaults((*world).loseDisk, (*world).loseDisk, (*world).acceptLoss)
	for end := w.now + time.Minute; w.now < end && w.failure == nil && !w.healthy(); w.run(time.Second) {
		w.acceptLoss(nil)
	}
	if slices.ContainsFunc(w.current[:], (*node).hasData) {
		w.settle()
	}
	return w
}

func (n *node) hasData() bool { return len(n.disk.log) > 0 && !n.disk.damaged }

// loseDisk waits until gateways can have found the shard. It mostly spares the last disk with data.
func (w *world) loseDisk(n *node) {
	isLast := !slices.ContainsFunc(w.current[:], func(other *node) bool { return other != n && other.hasData() })
	if n != w.current[n.id.Index] || w.record.Served == 0 || isLast && w.chance(0.95) {
		return
	}
	if w.chance(0.5) {
		w.restart(n, &disk{})
	} else {
		w.restart(n, &disk{log: n.disk.log, damaged: true, cleared: n.disk.cleared})
	}
}

// acceptLoss is the operator, who gives up the writes that the named member lacks.
func (w *world) acceptLoss(*node) {
	for _, n := range w.nodes {
		loss := n.member.Status().Loss
		if loss.Cause == 0 || w.now < n.pausedUntil {
			continue
		}
		for kept := w.current[loss.Best].disk.log; loss.Cause != NoData && !isPrefix(w.promised, kept); {
			w.promised = w.promised[:len(w.promised)-1]
		}
		if n.handle(AcceptLoss(loss)); loss.Cause != NoData {
			w.figures.Waivers++
		}
	}
}

func TestNoWriteIsLostWithoutTheOperator(t *testing.T) {
	sum, failure := search(*schedules, func(seed uint64) *world { return runLosses(seed, noBug) })
	if t.Logf("%d schedules: %+v", *schedules, sum); failure != nil {
		t.Fatal(failure)
	}
	if _, failure := search(100_000, func(seed uint64) *world {
		w := runLosses(seed, trustEmptyDisks)
		if w.stuck {
			w.failure = nil
		}
		return w
	}); failure == nil {
		t.Errorf("it went unnoticed that %s", trustEmptyDisks)
	}
}

// waitsFor checks that nothing is committed, and that a candidate says why.
func (w *world) waitsFor(cause Cause) {
	w.reconnect()
	if w.commitsWithin(10 * time.Second) {
		w.fail("the shard serves")
	}
	if !slices.ContainsFunc(w.nodes, func(n *node) bool { return n.member.Status().Loss.Cause == cause }) {
		w.fail("no member gives cause %d", cause)
	}
}

func TestConsentCountsOnce(t *testing.T) {
	searchCalm(t, func(w *world) {
		for range 2 {
			primary := w.primary()
			standby, behind := w.standbys()
			behind.side = 1
			w.run(time.Second)
			w.kill(standby)
			w.restart(primary, &disk{})
			w.start(standby.id.Index, &disk{})
			w.waitsFor(TwoBadDisks)
			w.acceptLoss(nil)
			if w.settle(); w.failure != nil {
				return
			}
		}
	})
}

// Only the emptied member's machine remembers that there was more.
func TestEmptyMemberShowsUpAnOldDisk(t *testing.T) {
	searchCalm(t, func(w *world) {
		primary := w.primary()
		standby, behind := w.standbys()
		behind.side = 1
		old := disk{log: standby.disk.log}
		w.run(time.Second)
		w.kill(standby)
		standby.memory.Incarnation = 0
		w.restart(primary, &disk{})
		w.start(standby.id.Index, &old)
		w.waitsFor(LacksShared)
	})
}

func TestShardThatHasNeverServedStartsOnEmptyDisks(t *testing.T) {
	w := newWorld(1, MaxMembers, noBug)
	for _, n := range w.current {
		w.restart(n, &disk{})
	}
	w.reconnect()
	if w.settle(); w.failure != nil {
		t.Fatal(w.failure)
	}
}

func TestNewShardSurvivesALostDiskBeforeItsThirdMemberHasData(t *testing.T) {
	_, failure := search(*schedules/10, func(seed uint64) *world {
		w := newWorld(seed, MaxMembers, noBug)
		for w.record.Term < 2 {
			w.run(time.Millisecond)
		}
		slow := w.current[slices.IndexFunc(w.current[:], func(n *node) bool { return len(n.disk.log) == 0 })]
		for slow.task == nil || slow.task.Kind != Rejoin {
			w.run(time.Millisecond)
		}
		slow.diskHangsUntil = w.now + time.Hour
		if !w.commitsWithin(5 * time.Second) {
			w.fail("two members do not serve")
			return w
		}
		w.restart(w.primary(), &disk{})
		w.restart(slow, slow.disk)
		w.settle()
		return w
	})
	if failure != nil {
		t.Fatal(failure)
	}
}
