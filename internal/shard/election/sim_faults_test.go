package election

import (
	"slices"
	"time"

	"github.com/sluicedb/sluice/internal/shard/floor"
)

// bug is a rule that the simulation takes out of the real code or the model, to prove its checks.
type bug string

const (
	noBug            bug = ""
	trustAnyDisk     bug = "a restarted member is trusted"
	forgetPromises   bug = "a restarted member forgets the term"
	ignoreLeases     bug = "members report while their lease runs"
	leakyFence       bug = "a standby connects again during its fence, and goes on acknowledging"
	attachBeyondFork bug = "a standby attaches beyond the fork"
	skipBarrier      bug = "the primary serves before its barrier"
	sharedSlots      bug = "a replaced member keeps its slot"
	discardAnyTime   bug = "a member discards the only other copy"
	trustAnyRestart  bug = "a member stays trusted when its PostgreSQL restarts on a damaged log"
	trustClocks      bug = "a leader answers on its lease alone"
	sendUnverified   bug = "a primary sends its log unverified"
	startUnscrubbed  bug = "a node that starts does not judge its pages"
	copyUnvouched    bug = "a copy counts without a reading of its source"
	claimLostWrite   bug = "a member takes a term for its own after a hung meta node gave no answer"
	answerAnyName    bug = "a node answers to any name"

	forwardBeforeNoting bug = "a node forwards a report before it has noted it"
	noteOnlyWhatPassed  bug = "a node notes no more of a report than the WAL that it has passed on"
	primaryNotesNothing bug = "a primary answers without raising its floor"
	forgetFloorAtFence  bug = "a fence forgets the floor"
	inheritOlderRecord  bug = "a member inherits the record of an older incarnation"
	inheritUntrusted    bug = "a member inherits the floor of one that was not trusted"
	ignoreTimelines     bug = "a disk is compared with the floor without their timelines"
	leadFromLess        bug = "a member leads from less than the report by which it has won"

	// trustEmptyDisks needs two bad disks, and so has a test of its own.
	trustEmptyDisks bug = "an empty member counts as one that has acknowledged nothing"
	// waitForHungMeta costs only time, so it has a test of its own.
	waitForHungMeta bug = "a member waits for a hung meta node"
)

var plantedBugs = []bug{
	trustAnyDisk, forgetPromises, ignoreLeases, leakyFence, attachBeyondFork, skipBarrier, sharedSlots, discardAnyTime, trustAnyRestart, trustClocks,
	sendUnverified, startUnscrubbed, copyUnvouched, claimLostWrite, answerAnyName,
	forwardBeforeNoting, primaryNotesNothing,
}

type faults struct {
	// spoilt is the node that started on an old, empty or damaged disk. There is one at a time, until the shard is whole again.
	spoilt  *node
	backups [MaxMembers][]disk
	// losesMany lifts that limit, but only for disks that show themselves bad. staysUp says that the shard must need no operator.
	losesMany, staysUp bool
	// ambush is a fault that waits for a task of its kind to start, to strike in the middle of it.
	ambush     func(*world, *node)
	ambushKind TaskKind
	// clocksLie says that one has stopped or jumped, or that a living member has seemed Gone, after which a lease proves nothing.
	clocksLie bool
	// dropsDials says that no connection is refused, so that a dead primary's lease must run out.
	dropsDials bool
	hungMeta   hungMeta
	// other is a second shard, whose members have this one's addresses at the indexes that are swapped.
	other   *world
	swapped [MaxMembers]bool
}

var faultKinds = []func(*world, *node){
	func(w *world, n *node) { w.kill(n) },
	func(w *world, n *node) { w.restart(n, n.disk) },
	func(w *world, _ *node) { w.restartDead() },
	func(w *world, _ *node) { w.restartDead(); w.reconnect() },
	func(w *world, _ *node) { w.reconnect() },
	func(w *world, n *node) { w.pause(n, w.upTo(5*time.Second)) },
	func(_ *world, n *node) { n.crashPostgres() },
	func(w *world, n *node) { n.side = w.rand.IntN(3) },
	func(w *world, n *node) { n.deaf, n.mute = w.chance(0.5), w.chance(0.5) },
	func(w *world, _ *node) { w.metaDown = w.chance(0.5) },
	func(w *world, n *node) { to := w.rand.IntN(w.size); n.later(0, func() { n.handle(Yield{to}) }) },
	func(w *world, n *node) {
		step := StepDown{w.rand.IntN(w.size), w.chance(0.5)}
		n.later(0, func() { n.handle(step) })
	},
	func(w *world, n *node) { full := w.chance(0.5); n.later(0, func() { n.handle(DiskFull(full)) }) },
	func(_ *world, n *node) { n.later(0, func() { n.handle(Leave{}) }) },
	func(_ *world, n *node) { n.disk.stranded = n.stream != nil },
	(*world).spoilDisk,
	(*world).cutLog,
	(*world).loseTail,
	(*world).spoilRecord,
	(*world).zeroPage,
	(*world).hangMetaDisk,
	(*world).swapAddresses,
	func(w *world, n *node) { n.diskHangsUntil = w.now + w.upTo(5*time.Second) },
	(*world).replace,
	(*world).stopClock,
	func(w *world, n *node) { w.clocksLie = true; n.offset += w.upTo(5 * time.Second) },
	(*world).refuseConnections,
	func(w *world, _ *node) { // the power fails
		for _, n := range slices.Clone(w.nodes) {
			w.kill(n)
			*n.memory = floor.Record{}
		}
		w.restartDead()
	},
}

// refuseConnections puts a node behind a firewall that answers for it as for a dead one.
func (w *world) refuseConnections(n *node) {
	w.clocksLie, n.deaf, n.mute = true, true, true
	for _, other := range w.nodes {
		if other.id.Index != n.id.Index {
			other.later(0, func() {
				other.handle(Unreachable{n.id.Index})
				other.handle(Gone(n.id))
			})
		}
	}
}

// runFaults runs one schedule: a while of faults, then calm.
func runFaults(seed uint64, planted bug) *world {
	size := MaxMembers
	if seed%20 == 0 {
		size = 1
	}
	w := newWorld(seed, size, planted)
	w.staysUp, w.dropsDials = planted == noBug, seed%3 == 0
	w.runFaults()
	w.settle()
	return w
}

// runFaults adds kinds of its own choice to the given ones, and ends with all members running.
func (w *world) runFaults(kinds ...func(*world, *node)) {
	if w.chance(0.9) {
		w.settle()
	}
	// Each schedule has its own mix, so that rare combinations come up.
	for len(kinds) < 8 {
		kinds = append(kinds, faultKinds[w.rand.IntN(len(faultKinds))])
	}
	level := func(high float64) float64 { return high * float64(w.rand.IntN(3)) / 2 * w.rand.Float64() }
	w.loss, w.lateness, w.slowness, w.taskFailure = level(0.3), level(0.2), level(0.1), level(0.05)
	w.reboots, w.readTime = level(1), time.Duration(level(float64(4*time.Second)))
	gap := 100*time.Millisecond + w.upTo(2*time.Second)
	for i := 0; i < 30 && w.failure == nil; i++ {
		w.strike(kinds[w.rand.IntN(len(kinds))])
		w.ambush, w.ambushKind = kinds[w.rand.IntN(len(kinds))], Fence+TaskKind(w.rand.IntN(int(Fetch)))
		w.run(w.upTo(gap))
	}
	w.ambush = nil
	w.run(100 * time.Millisecond)

	w.loss, w.lateness, w.slowness, w.taskFailure = 0, 0, 0, 0
	w.reconnect()
	w.run(5 * time.Second)
	for _, n := range slices.Clone(w.nodes) {
		if n.member.leaving {
			w.kill(n)
		}
	}
	w.restartDead()
}

func (w *world) strike(fault func(*world, *node)) {
	if w.spoilt != nil && w.healthy() && !w.spoilt.disk.cut && !w.spoilt.disk.hidesDamage() {
		w.spoilt = nil
	}
	if len(w.nodes) == 0 {
		w.restartDead()
	}
	n := w.anyNode()
	w.backups[n.id.Index] = append(w.backups[n.id.Index], disk{log: n.disk.log, cleared: n.disk.cleared})
	if leader := w.primary(); leader != nil && w.chance(0.3) {
		n = leader
	}
	w.figures.Faults++
	fault(w, n)
}

func (w *world) spring(kind TaskKind) {
	if fault := w.ambush; fault != nil && kind == w.ambushKind {
		w.ambush = nil
		w.after(w.upTo(100*time.Millisecond), func() { w.strike(fault) })
	}
}

func (w *world) restart(n *node, d *disk) {
	if w.kill(n); n == w.current[n.id.Index] {
		next := w.start(n.id.Index, d)
		next.side = n.side * w.rand.IntN(2)
	}
}

func (w *world) restartDead() {
	for _, n := range w.current[:w.size] {
		if n.dead {
			w.start(n.id.Index, n.disk)
		}
	}
}

func (w *world) reconnect() {
	w.log("the network heals")
	w.metaDown = false
	for _, n := range w.nodes {
		n.side, n.deaf, n.mute = 0, false, false
	}
	w.announce()
}

func (w *world) maySpoil(n *node) bool {
	return w.size > 1 && !w.losesMany && w.spoilt == nil && n == w.current[n.id.Index]
}

func (w *world) spoilDisk(n *node) {
	if !w.maySpoil(n) {
		return
	}
	d := disk{log: n.disk.log, damaged: true, cleared: n.disk.cleared}
	if backups := append(w.backups[n.id.Index], disk{}); w.chance(0.9) {
		d = backups[w.rand.IntN(len(backups))]
	}
	w.restart(n, &d)
	w.spoilt = w.current[n.id.Index]
}

// cutLog damages a record, at which the replay of the next PostgreSQL ends. The node lives on.
func (w *world) cutLog(n *node) {
	if length := len(n.disk.log); w.maySpoil(n) && length > 1 {
		w.cutTo(n, length-1-w.rand.IntN(min(length-1, 20)))
		w.spoilt = n
	}
}

// replace starts a member on a new machine while the old one still runs, and may not hear of it.
func (w *world) replace(n *node) {
	if w.maySpoil(n) {
		w.pause(n, w.upTo(20*time.Second))
		w.spoilt = w.start(n.id.Index, &disk{})
	}
}

// stopClock pauses a node's whole machine, which then goes on from the time that it last saw.
func (w *world) stopClock(n *node) {
	if w.now < n.pausedUntil {
		return
	}
	d := w.upTo(5 * time.Second)
	w.pause(n, d)
	w.clocksLie, n.offset = true, n.offset-time.Duration(float64(d)*n.rate)
}
