package election

import (
	"testing"
	"time"

	"github.com/sluicedb/sluice/internal/shard/floor"
	"github.com/sluicedb/sluice/internal/wal"
)

// Each node has a real floor.Floor. Its standby's reports pass through it, and its record outlives it unless the machine reboots.

// recall begins a node's floor from what the last one left in its machine's memory.
func (n *node) recall(last *node) {
	n.floor, n.memory = new(floor.Floor), new(floor.Record)
	if last != nil && last.dead && !n.chance(n.reboots) {
		n.memory = last.memory
	}
	found, at := *n.memory, n.disk.position()
	switch n.bug {
	case trustAnyDisk:
		found = floor.Record{Incarnation: n.id.Incarnation - 1, Trusted: true, At: at}
	case inheritOlderRecord:
		found.Incarnation = n.id.Incarnation - 1
	case inheritUntrusted:
		found.Trusted = true
	case ignoreTimelines:
		found.At.Timeline = at.Timeline
	}
	if n.chance(n.reboots / 2) {
		return // it cannot open its file, which keeps the earlier record
	}
	n.floor.Begin(n.id.Incarnation, found, func(r floor.Record) { *n.memory = r })
}

// connection is one of a standby to its primary.
type connection struct {
	// sent is how far the primary has begun to send, and passed how much of that the standby has got.
	sent, passed int
}

// report takes how much a standby's PostgreSQL has flushed through its node, to the primary.
func (n *node) report(j *job, p *node) {
	c, flushed := j.connection, len(n.disk.log)
	n.later(n.delay(time.Millisecond), func() {
		switch gate := j.gate; n.bug {
		case forwardBeforeNoting:
			n.later(n.upTo(20*time.Millisecond), func() { gate.Pass(wal.LSN(flushed)) })
			flushed = j.passes(0, flushed)
		case noteOnlyWhatPassed:
			flushed = j.passes(min(flushed, c.passed), flushed)
		case leakyFence:
			n.floor.Open(*j.History).Pass(wal.LSN(flushed))
		default:
			flushed = j.passes(flushed, flushed)
		}
		p.after(n.delay(time.Millisecond), func() {
			if flushed > 0 && j.connection == c && n.upstream(j) == p {
				p.slots[n.id.Index].flushed = min(flushed, c.sent)
				p.commit(min(flushed, c.sent))
			}
		})
	})
}

// passes notes one length, and returns the other unless the gate is closed.
func (j *job) passes(noted, forwarded int) int {
	if !j.gate.Pass(wal.LSN(noted)) {
		return 0
	}
	return forwarded
}

// loseTail is the worst that can happen to a quorum of two: one member dies, and another's log goes back to its floor, or below it.
func (w *world) loseTail(n *node) {
	if !w.maySpoil(n) || len(n.disk.log) == 0 {
		return
	}
	if other := w.primary(); other != nil && other != n {
		w.kill(other)
	} else {
		w.kill(w.current[(n.id.Index+1+w.rand.IntN(2))%w.size])
	}
	w.cutTo(n, max(int(n.floor.Record().At.LSN)-w.rand.IntN(2)*w.rand.IntN(5), 1))
	if w.chance(0.7) {
		w.restart(n, n.disk)
	}
	w.spoilt = w.current[n.id.Index]
}

func (w *world) cutTo(n *node, length int) {
	n.crashPostgres()
	n.disk.log, n.disk.cut = n.disk.log[:min(length, len(n.disk.log))], true
}

// standbys returns the two members that do not lead, in either order.
func (w *world) standbys() (*node, *node) {
	leader, turn := w.primary().id.Index, w.rand.IntN(2)
	return w.current[(leader+1+turn)%MaxMembers], w.current[(leader+2-turn)%MaxMembers]
}

// commitsWithin reports whether the shard commits again in time.
func (w *world) commitsWithin(d time.Duration) bool {
	w.run(50 * time.Millisecond) // for the reports that were under way
	commits := w.figures.Commits
	w.run(d)
	return w.figures.Commits > commits
}

func TestShardWithOneMemberDownSurvivesRestarts(t *testing.T) {
	searchCalm(t, func(w *world) {
		down := w.anyNode()
		w.kill(down)
		for range 6 {
			for _, n := range w.current {
				// The second restart of a pair may come before the first has fenced.
				for again := n != down && w.chance(0.6); again; again = w.chance(0.3) {
					n = w.current[n.id.Index]
					w.restart(n, n.disk)
					w.run(w.upTo(100 * time.Millisecond))
				}
			}
			if !w.commitsWithin(5 * time.Second) {
				w.fail("two members with sound disks do not serve")
			}
		}
	})
}

func TestRebootedMemberDoesNotCountUntilItHasCaughtUp(t *testing.T) {
	searchCalm(t, func(w *world) {
		first, _ := w.standbys()
		w.kill(w.primary())
		*first.memory = floor.Record{}
		if w.restart(first, first.disk); w.commitsWithin(10 * time.Second) {
			w.fail("a member without a record counts")
		}
		w.restartDead()
		w.settle()
	})
}

// These schedules are too rare for chance. Each must lose a write with its bug, and none without.
var directed = map[bug]func(w *world){
	leadFromLess: leadsFromLessThanItReported,
	// The standby's machine reboots on an old disk, and then only its node restarts.
	inheritUntrusted: func(w *world) {
		ahead, old := w.leaveOneBehind()
		w.kill(ahead)
		*ahead.memory = floor.Record{}
		ahead = w.start(ahead.id.Index, &old)
		for ahead.member.fenced == nil {
			w.run(time.Millisecond)
		}
		w.restart(ahead, ahead.disk)
	},
	// The standby runs elsewhere for a while, and comes back to its first machine and the disk that it had there.
	inheritOlderRecord: func(w *world) {
		ahead, behind := w.standbys()
		w.kill(ahead)
		record, old := *ahead.memory, disk{log: ahead.disk.log}
		ahead = w.start(ahead.id.Index, ahead.disk)
		w.settle()
		w.leaveBehind(behind)
		w.kill(ahead)
		*ahead.memory = record
		w.start(ahead.id.Index, &old)
	},
	// A deposed primary's old disk is longer than its floor, on an earlier timeline.
	ignoreTimelines: func(w *world) {
		deposed := w.primary()
		deposed.side = 1
		for range 500 {
			deposed.write()
		}
		old := disk{log: deposed.disk.log}
		w.run(3 * time.Second)
		w.reconnect()
		w.settle()
		w.leaveBehind(w.current[MaxMembers-deposed.id.Index-w.primary().id.Index])
		w.restart(deposed, &old)
	},
	// The standby's disk is put back while it waits for an election.
	forgetFloorAtFence: func(w *world) {
		w.dropsDials = true
		ahead, old := w.leaveOneBehind()
		for limit := w.now + time.Minute; ahead.member.fenced == nil && w.now < limit; {
			w.run(time.Millisecond)
		}
		w.restart(ahead, &old)
	},
	// A standby's link breaks before its report. It connects again, reports, and then loses what lies above its floor.
	noteOnlyWhatPassed: func(w *world) {
		ahead, behind := w.standbys()
		behind.diskHangsUntil, w.loss = w.now+time.Second, 1
		w.run(300 * time.Millisecond)
		ahead.stream.connection, w.loss = nil, 0
		for commits := w.figures.Commits; w.figures.Commits == commits; {
			w.run(time.Millisecond)
		}
		w.kill(w.primary())
		w.cutTo(ahead, int(ahead.floor.Record().At.LSN))
	},
}

// leaveOneBehind is leaveBehind for either standby. It returns the other, and a copy of its disk from before.
func (w *world) leaveOneBehind() (*node, disk) {
	ahead, behind := w.standbys()
	old := disk{log: ahead.disk.log}
	w.leaveBehind(behind)
	return ahead, old
}

// leaveBehind commits without one standby, and kills the primary.
func (w *world) leaveBehind(behind *node) {
	behind.diskHangsUntil = w.now + time.Second
	w.run(time.Second - time.Millisecond)
	w.kill(w.primary())
}

func TestDirectedSchedules(t *testing.T) {
	for planted, schedule := range directed {
		t.Run(string(planted), func(t *testing.T) {
			run := func(planted bug) error {
				_, failure := search(*schedules/10, func(seed uint64) *world {
					w := newWorld(seed, MaxMembers, planted)
					w.settle()
					schedule(w)
					w.run(10 * time.Second)
					w.restartDead()
					if w.settle(); w.stuck && planted != noBug {
						w.failure = nil
					}
					return w
				})
				return failure
			}
			if failure := run(noBug); failure != nil {
				t.Error(failure)
			}
			failure := run(planted)
			if t.Log(failure); failure == nil {
				t.Error("no schedule failed")
			}
		})
	}
}
