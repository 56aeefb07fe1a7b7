package election

import (
	"slices"
	"time"

	"github.com/sluicedb/sluice/internal/shard/floor"
)

// node is one run of a shard node. It is its Member's Env.
type node struct {
	*world
	id     ID
	member *Member
	server
	floor *floor.Floor
	// memory is its machine's.
	memory *floor.Record

	offset      time.Duration
	rate        float64
	wakeAt      time.Duration
	leasedUntil time.Duration

	dead, deaf, mute bool
	side             int // of a partition; the meta nodes are on side 0
	pausedUntil      time.Duration
	diskHangsUntil   time.Duration
	readUntil        time.Duration
	meta             int // the meta node that it asks first
	// unscrubbed excuses its answers between the zeroing of a page and its scrub's next reading, which is a known issue.
	unscrubbed bool

	// Until the next Fence, wrote is the length of the log when its PostgreSQL stopped as a primary.
	wrote int
}

// start runs a member's next incarnation on the given disk.
func (w *world) start(index int, d *disk) *node {
	if w.current[index] != nil {
		w.record.Roster[index]++
	}
	n := &node{
		world: w, id: ID{index, w.record.Roster[index]}, server: server{disk: d},
		offset: w.upTo(time.Hour), rate: 0.98 + 0.04*w.rand.Float64(), meta: w.rand.IntN(metaNodes),
	}
	record := w.record
	record.Led = record.Term > 0 && record.Served == record.Term && w.published == ID{index, n.id.Incarnation - 1}
	if w.bug == forgetPromises {
		record.Term = 0
	}
	if w.bug != startUnscrubbed {
		n.scrub()
	}
	n.recall(w.current[index])
	n.member = New(n, n.id, w.size, record, n.floor, n.clock())
	w.log("%v starts with %d entries", n.id, len(d.log))
	w.announce()
	w.nodes, w.current[index] = append(w.nodes, n), n
	n.handle(Tick{})
	return n
}

func (w *world) kill(n *node) {
	if n.dead {
		return
	}
	w.log("%v is killed", n.id)
	n.dead, n.server = true, server{disk: n.disk}
	n.disk.endAtBadRecord()
	w.nodes = slices.DeleteFunc(w.nodes, func(other *node) bool { return other == n })
	for _, other := range w.nodes {
		if n.reaches(other) && other.id.Index != n.id.Index {
			other.later(2*time.Millisecond+w.delay(time.Millisecond), func() { other.handle(Unreachable{n.id.Index}) })
			if !w.dropsDials {
				other.later(5*time.Millisecond, func() { other.handle(Gone(n.id)) })
			}
		}
	}
}

// pause stops a node, and leaves its PostgreSQL running.
func (w *world) pause(n *node, d time.Duration) {
	w.log("%v pauses for %v", n.id, d)
	n.pausedUntil = max(n.pausedUntil, w.now+d)
}

func (n *node) clock() time.Duration { return n.offset + time.Duration(float64(n.now)*n.rate) }

func (n *node) reaches(to *node) bool { return !n.mute && !to.deaf && n.side == to.side }

// later does something in the node's process: not while that is paused, and never once it is dead.
func (n *node) later(d time.Duration, do func()) {
	n.after(d, func() {
		switch {
		case n.dead:
		case n.now < n.pausedUntil:
			n.later(n.pausedUntil-n.now+n.upTo(time.Millisecond), do)
		default:
			do()
		}
	})
}

func (n *node) handle(e Event) {
	if *trace && e != Event(Tick{}) {
		n.log("%v gets %T%+v", n.id, e, e)
	}
	if n.bug == ignoreLeases {
		n.member.grant.until = 0
	}
	n.member.Handle(n.clock(), e)
	if loss := n.member.loss; loss.Cause != 0 && n.staysUp {
		n.fail("member %v asks for the operator: %+v", n.id, loss)
	}
	wait := n.member.Wake() - n.clock()
	if wait <= 0 {
		n.fail("member %v would spin", n.id)
	}
	at := n.now + time.Duration(float64(wait)/n.rate) + time.Microsecond
	if n.wakeAt > n.now && n.wakeAt <= at {
		return
	}
	n.wakeAt = at
	n.later(at-n.now, func() {
		if n.wakeAt == at {
			n.handle(Tick{})
		}
	})
}

func (n *node) Lease(until time.Duration) { n.leasedUntil = until }

func (n *node) Send(index int, m Message) {
	if n.bug == discardAnyTime {
		m.Admission.Covered = true
	}
	for _, to := range n.linked(index) {
		for again := to.id.Index == index && n.reaches(to); again; again = n.chance(n.lateness) {
			delay := n.upTo(2 * time.Millisecond)
			if n.chance(n.lateness) {
				delay = n.upTo(4 * time.Second)
			}
			if n.now < n.stalledUntil {
				delay += n.stalledUntil - n.now + n.upTo(100*time.Millisecond)
			}
			if !n.chance(n.loss) {
				to.later(delay, func() { to.handle(m) })
			}
		}
	}
}
