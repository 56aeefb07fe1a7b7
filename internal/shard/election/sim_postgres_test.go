package election

import (
	"slices"
	"time"

	"github.com/sluicedb/sluice/internal/shard/floor"
	"github.com/sluicedb/sluice/internal/wal"
)

// The model of PostgreSQL keeps the behaviour that makes failover hard: a
// standby goes on streaming while its node is paused, and one that lies beyond
// the fork acknowledges its own length, and so commits that it lacks.

type entry struct {
	timeline uint64
	serial   int
}

// isPrefix needs to compare one entry: each is written once, and copied only after all before it.
func isPrefix(a, b []entry) bool {
	return len(a) <= len(b) && (len(a) == 0 || a[len(a)-1] == b[len(a)-1])
}

type disk struct {
	// Logs share memory. Only a primary appends to one, after taking its own copy.
	log               []entry
	damaged, stranded bool
	// cut says that the log has lost its end, and that no Fence has looked at it since.
	cut     bool
	cleared bool
	// led says that it was last a primary's.
	led bool
	// bad is the place of a record that cannot be read again, or zero.
	bad int
	// zeroed says that a page holds zeros, and seen that the scrub knows that it once did not.
	zeroed, seen bool
}

func (d *disk) position() wal.Position {
	if len(d.log) == 0 {
		return wal.Position{}
	}
	return wal.Position{System: uint64(d.log[0].serial), Timeline: d.log[len(d.log)-1].timeline, LSN: wal.LSN(len(d.log))}
}

func (d *disk) history() wal.History {
	at := d.position()
	h := wal.History{System: at.System, Timeline: at.Timeline}
	for i := 1; i < len(d.log); i++ {
		if d.log[i].timeline != d.log[i-1].timeline {
			h.Forks = append(h.Forks, wal.Fork{Timeline: d.log[i-1].timeline, At: wal.LSN(i)})
		}
	}
	return h
}

type server struct {
	disk    *disk
	running bool
	hung    bool // it does not stop when told to
	task    *job
	// stream is the Follow task whose upstream is configured.
	stream *job

	primaryOf uint64
	serving   bool
	// visible is how much of the log a read shows: all that was inherited, and what a standby has since acknowledged.
	visible int
	slots   [MaxMembers]struct {
		incarnation uint64
		flushed     int
	}
}

type job struct {
	Task
	// gate is open from a standby's attachment or a promotion until the task ends.
	gate       *floor.Gate
	connection *connection
	caughtUp   bool
}

func (n *node) write() {
	n.entries++
	n.disk.log = append(n.disk.log, entry{max(n.primaryOf, 1), n.entries})
}

func (n *node) stopPostgres() {
	if n.primaryOf != 0 {
		n.wrote = len(n.disk.log)
	}
	n.server = server{disk: n.disk, task: n.task}
	n.disk.endAtBadRecord()
}

func (n *node) crashPostgres() {
	n.log("%v loses PostgreSQL", n.id)
	n.stopPostgres()
	if j := n.task; j != nil && (j.Kind == Lead || j.Kind == Follow) {
		n.step(j, time.Millisecond, func() { n.finish(Finished{Failed: true}) })
	}
}

// step goes on with a task after a while, unless that has finished or now fails.
func (n *node) step(j *job, usual time.Duration, do func()) {
	n.later(n.delay(usual), func() {
		switch {
		case n.task != j:
		case n.now < n.diskHangsUntil:
			n.later(n.diskHangsUntil-n.now, func() { n.step(j, usual, do) })
		case n.chance(n.taskFailure):
			n.finish(Finished{Failed: true})
		default:
			do()
		}
	})
}

func (n *node) finish(f Finished) {
	if n.task.Kind == Lead {
		n.stopPostgres()
	}
	if n.task.gate != nil {
		n.task.gate.Close()
	}
	n.task = nil
	n.handle(f)
}

func (n *node) Cancel(gently bool) {
	j := n.task
	if n.hung {
		return
	}
	n.step(j, 10*time.Millisecond, func() {
		for _, standby := range n.nodes {
			if s := standby.stream; gently && n.disk.bad == 0 && s != nil && standby.upstream(s) == n && isPrefix(standby.disk.log, n.disk.log) {
				standby.disk.log = n.disk.log
			}
		}
		n.finish(Finished{Failed: true})
	})
}

func (n *node) Start(task Task) {
	n.log("%v starts %v %+v", n.id, task.Kind, task)
	if n.task != nil {
		n.fail("member %v runs two tasks", n.id)
	}
	j := &job{Task: task}
	n.task = j
	n.spring(task.Kind)
	switch task.Kind {
	case Fence:
		n.step(j, 30*time.Millisecond, n.fence)
	case Found:
		n.step(j, time.Second, func() {
			n.stopPostgres()
			n.disk.log = nil
			n.write()
			n.finish(Finished{})
		})
	case Lead:
		n.afterReading(j, 30*time.Millisecond, func() { n.promote(j) })
	case Fetch:
		n.step(j, 100*time.Millisecond, func() { n.fetch(j) })
	case Follow:
		n.afterReading(j, 20*time.Millisecond, func() {
			if !n.running {
				n.finish(Finished{Failed: true})
				return
			}
			n.stream, n.disk.cleared, j.gate = j, false, n.floor.Open(*j.History)
			n.disk.led = false
			n.replicate(j)
		})
	case Rejoin, Copy:
		n.step(j, 10*time.Millisecond, func() { n.rebuild(j) })
	}
}

func (n *node) fence() {
	if n.bug == trustAnyRestart {
		n.floor.Torn(wal.LSN(len(n.disk.log)))
	} else {
		n.disk.damaged = n.disk.damaged || len(n.disk.log) < n.wrote
	}
	n.wrote, n.disk.cut = 0, false
	if n.disk.damaged {
		n.finish(Finished{Failed: true, Stale: true})
		return
	}
	if n.running = true; n.bug != leakyFence {
		n.stream = nil
	} else if n.stream != nil {
		n.stream.connection = nil
	}
	if n.finish(Finished{Position: n.disk.position(), Cleared: n.disk.cleared || n.bug == trustEmptyDisks, Unread: n.unread()}); n.bug == forgetFloorAtFence {
		n.memory.At.Timeline = 0
	}
}

func (n *node) promote(j *job) {
	if !n.running {
		n.finish(Finished{Failed: true})
		return
	}
	if n.promoted[j.Term] {
		n.fail("timeline %d is made twice", j.Term)
	}
	n.promoted[j.Term], n.primaryOf, n.stream = true, j.Term, nil
	n.disk.log, n.disk.cleared, n.disk.led, n.readUntil = slices.Clone(n.disk.log), false, true, 0
	n.write()
	n.visible = len(n.disk.log)
	history := n.disk.history()
	j.gate = n.floor.Open(n.disk.history())
	if n.bug == attachBeyondFork {
		for i := range history.Forks {
			history.Forks[i].At = 1 << 30
		}
	}
	n.handle(Promoted{history})
	n.write()
	n.barrier(j, len(n.disk.log))
}

func (n *node) barrier(j *job, end int) {
	n.later(n.upTo(20*time.Millisecond), func() {
		switch {
		case n.task != j || !n.running:
		case n.visible < end && n.size > 1 && n.bug != skipBarrier:
			n.barrier(j, end)
		default:
			n.serving = true
			n.publish(j)
		}
	})
}

func (n *node) publish(j *job) {
	n.step(j, 20*time.Millisecond, func() {
		switch {
		case !n.reachesMeta():
			n.publish(j)
		case n.record.Term != j.Term || n.record.Roster[n.id.Index] != n.id.Incarnation:
			n.finish(Finished{Failed: true})
		default:
			n.record.Served, n.published = j.Term, n.id
			n.announce()
			n.handle(Serving{})
			n.commitAlone(j)
		}
	})
}

func (n *node) commitAlone(j *job) {
	if n.size == 1 && n.task == j && n.running {
		n.commit(len(n.disk.log))
		n.later(100*time.Millisecond, func() { n.commitAlone(j) })
	}
}

func (n *node) commit(length int) {
	length = min(length, len(n.disk.log))
	if length > n.visible && (n.size == 1 || n.bug == primaryNotesNothing || n.task.gate.Pass(wal.LSN(length))) {
		if n.visible = length; n.serving {
			n.figures.Commits++
			n.promise(n, length)
		}
	}
}

// upstream returns the primary that holds j's replication slot, if it can be reached.
func (n *node) upstream(j *job) *node {
	for _, p := range n.nodes {
		slot := p.slots[n.id.Index].incarnation
		if p.primaryOf == j.Term && p.reaches(n) && n.reaches(p) && (slot == n.id.Incarnation || slot > 0 && n.bug == sharedSlots) {
			return p
		}
	}
	return nil
}

func (n *node) replicate(j *job) {
	if n.dead || n.stream != j {
		return
	}
	n.after(n.delay(60*time.Millisecond), func() { n.replicate(j) })
	p := n.upstream(j)
	if p == nil || n.chance(n.loss/4) {
		j.connection = nil
	}
	if p == nil || n.now < n.diskHangsUntil {
		return
	}
	if n.disk.stranded {
		n.step(j, time.Millisecond, func() { n.finish(Finished{Failed: true, Stale: true}) })
		return
	}
	// A receiver that connects asks for its segment from the start, and writes that over its own copy. It first reports what it has.
	from, connects := len(n.disk.log), j.connection == nil
	if connects {
		from -= from % segmentLength
		j.connection = &connection{passed: from}
	}
	if isPrefix(n.disk.log, p.disk.log) && !p.sends(from) {
		return
	}
	if j.connection.sent = len(p.disk.log); connects {
		n.report(j, p)
		return
	}
	if isPrefix(n.disk.log, p.disk.log) {
		length := len(p.disk.log)
		if n.chance(n.slowness * 4) {
			length -= n.rand.IntN(length - len(n.disk.log) + 1)
		}
		n.disk.log = p.disk.log[:length]
		if bad := p.disk.bad; bad > 0 && from <= bad && bad < length {
			n.disk.bad = bad
		}
	}
	if !n.chance(n.loss) {
		j.connection.passed = len(n.disk.log)
		n.report(j, p)
	}
	if !j.caughtUp && n.disk.position().LSN >= j.Target {
		j.caughtUp = true
		n.step(j, 5*time.Millisecond, func() { n.handle(CaughtUp{}) })
	}
}

func (n *node) rebuild(j *job) {
	n.stopPostgres()
	if j.Kind == Rejoin {
		*n.disk = disk{cleared: j.Covered || n.disk.cleared}
		n.figures.Rejoins++
	} else {
		n.figures.Copies++
	}
	n.step(j, time.Second, func() {
		p := n.upstream(j)
		copied := p != nil && p.sends(0) && p.vouches()
		if copied {
			*n.disk = disk{log: p.disk.log, cleared: n.disk.cleared, bad: p.disk.bad, zeroed: p.disk.zeroed}
		}
		n.finish(Finished{Failed: !copied})
	})
}

func (n *node) Admit(term uint64, peer ID, join Join) {
	n.later(n.delay(20*time.Millisecond), func() {
		admitted := Admitted{Term: term, Peer: peer}
		if slot := &n.slots[peer.Index]; n.primaryOf == term && slot.incarnation <= peer.Incarnation && !n.chance(n.taskFailure) {
			slot.incarnation, slot.flushed = peer.Incarnation, 0
			admitted.Admission = Admission{Number: join.Number, Target: wal.LSN(len(n.disk.log))}
		}
		n.later(n.delay(40*time.Millisecond), func() {
			for i, slot := range n.slots {
				if a := &admitted.Admission; i != peer.Index && n.primaryOf == term && join.Discard && slot.flushed >= int(a.Target) {
					a.Covered = true
				}
			}
			n.handle(admitted)
		})
	})
}
