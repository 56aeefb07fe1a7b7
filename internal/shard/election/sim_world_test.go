package election

import (
	"container/heap"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"
)

// world is one simulated shard: real Members around a model of PostgreSQL, the
// meta nodes, the network and clients. All that happens follows from its seed.
type world struct {
	rand  *rand.Rand
	now   time.Duration
	queue queue
	size  int
	bug   bug

	record    Record
	published ID      // the member that served record.Served
	nodes     []*node // all that run, replaced ones too
	current   [MaxMembers]*node

	// How badly things behave. All are zero in a calm world.
	loss, lateness, slowness, taskFailure, reboots float64
	// readTime is how long a former primary reads its files.
	readTime time.Duration
	metaDown bool
	// stalledUntil is when the network delivers the members' messages again.
	stalledUntil time.Duration

	// promised is the log that clients have been told of. It may only grow.
	promised []entry
	promoted map[uint64]bool
	entries  int

	faults
	figures figures
	failure error
	stuck   bool
}

type figures struct{ Faults, Terms, Commits, Reads, Rejoins, Copies, Fetches, Waivers int }

func (f *figures) add(g figures) {
	*f = figures{f.Faults + g.Faults, f.Terms + g.Terms, f.Commits + g.Commits, f.Reads + g.Reads, f.Rejoins + g.Rejoins, f.Copies + g.Copies, f.Fetches + g.Fetches, f.Waivers + g.Waivers}
}

func newWorld(seed uint64, size int, planted bug) *world {
	w := &world{rand: rand.New(rand.NewPCG(seed, 0)), size: size, bug: planted, promoted: map[uint64]bool{}}
	for i := range size {
		w.record.Roster[i] = 1
	}
	for i := range size {
		w.start(i, &disk{cleared: true})
	}
	w.serveClients()
	return w
}

type happening struct {
	at    time.Duration
	order int
	do    func()
}

type queue struct {
	items []happening
	added int
}

func (q *queue) Len() int      { return len(q.items) }
func (q *queue) Swap(i, j int) { q.items[i], q.items[j] = q.items[j], q.items[i] }
func (q *queue) Push(any)      { panic("unused") }
func (q *queue) Pop() any      { q.items = q.items[:len(q.items)-1]; return nil }
func (q *queue) Less(i, j int) bool {
	a, b := &q.items[i], &q.items[j]
	return a.at < b.at || a.at == b.at && a.order < b.order
}

func (w *world) after(d time.Duration, do func()) {
	w.queue.added++
	w.queue.items = append(w.queue.items, happening{w.now + d, w.queue.added, do})
	heap.Fix(&w.queue, w.queue.Len()-1)
}

func (w *world) run(d time.Duration) {
	end := w.now + d
	for w.failure == nil && w.queue.items[0].at <= end {
		next := w.queue.items[0]
		heap.Pop(&w.queue)
		w.now = next.at
		next.do()
	}
	w.now = end
}

func (w *world) chance(p float64) bool { return w.rand.Float64() < p }
func (w *world) upTo(d time.Duration) time.Duration {
	return 1 + time.Duration(w.rand.Int64N(int64(d)))
}
func (w *world) anyNode() *node { return w.nodes[w.rand.IntN(len(w.nodes))] }

// delay is how long a step takes that usually takes up to d.
func (w *world) delay(d time.Duration) time.Duration {
	if w.chance(w.slowness) {
		return w.upTo(3 * time.Second)
	}
	return w.upTo(d)
}

func (w *world) fail(format string, args ...any) {
	if w.failure == nil {
		w.failure = fmt.Errorf("at %v: %s", w.now, fmt.Sprintf(format, args...))
	}
}

func (w *world) log(format string, args ...any) {
	if *trace {
		fmt.Printf("%9.3f %s\n", w.now.Seconds(), fmt.Sprintf(format, args...))
	}
}

// primary returns the member that serves the latest term, if any.
func (w *world) primary() *node {
	for _, n := range w.nodes {
		if s := n.member.Status(); s.Serving && s.Term == w.record.Term && n == w.current[n.id.Index] {
			return n
		}
	}
	return nil
}

func (w *world) healthy() bool {
	return w.primary() != nil && !slices.ContainsFunc(w.current[:w.size], func(n *node) bool {
		s := n.member.Status()
		return n.dead || !s.CaughtUp || s.Term != w.record.Term || s.Task != Lead && s.Task != Follow
	})
}

// settle checks that a calm world comes to rest with all members caught up, and then commits.
func (w *world) settle() {
	for end := w.now + time.Minute; w.failure == nil && w.now < end; {
		commits, term, was := w.figures.Commits, w.record.Term, w.healthy()
		if w.run(500 * time.Millisecond); was && w.healthy() && w.record.Term == term && w.figures.Commits > commits {
			return
		}
	}
	w.stuck = w.failure == nil
	w.fail("the shard did not recover")
}

// serveClients writes and reads on every node that believes it serves, also a paused one.
func (w *world) serveClients() {
	for _, n := range w.nodes {
		if !n.serving {
			continue
		}
		if w.chance(0.7) {
			n.write()
		}
		w.read(n)
		if !w.clocksLie && n.clock() < n.leasedUntil {
			w.figures.Reads++
			if !isPrefix(w.promised, n.disk.log) {
				w.fail("member %v answers a read in term %d without a promised write", n.id, n.primaryOf)
			}
			w.promise(n, n.visible)
		}
	}
	w.after(w.upTo(100*time.Millisecond), w.serveClients)
}

// read sends a node a request, whose answer must show all that had been promised by then.
func (w *world) read(n *node) {
	promised, term := w.promised, n.primaryOf
	answer := func() {
		if !n.serving || n.primaryOf != term || n.clock() >= n.leasedUntil {
			return
		}
		if w.figures.Reads++; !isPrefix(promised, n.disk.log) {
			w.fail("member %v answers in term %d without a write that was promised before it was asked", n.id, term)
		}
		w.promise(n, n.visible)
	}
	n.later(0, func() {
		if w.size == 1 || w.bug == trustClocks {
			answer()
			return
		}
		claim := n.member.Claim(term)
		for index := range w.size {
			for _, peer := range n.linked(index) {
				if peer.id.Index == index && index != n.id.Index && n.reaches(peer) {
					peer.later(w.delay(time.Millisecond), func() {
						if peer.member.Upholds(claim) && peer.reaches(n) {
							n.later(w.delay(time.Millisecond), answer)
						}
					})
				}
			}
		}
	})
}

// promise records that clients know of the first length entries of n's log.
func (w *world) promise(n *node, length int) {
	if n.disk.zeroed && !n.unscrubbed {
		w.fail("member %v answers in term %d from a zeroed page", n.id, n.primaryOf)
	}
	switch log := n.disk.log[:length]; {
	case isPrefix(w.promised, log):
		w.promised = log
	case !isPrefix(log, w.promised):
		w.fail("member %v commits in term %d on a log that lacks a promised write", n.id, n.primaryOf)
	}
}

// announce tells the nodes of the record, some time later, as their watches would.
func (w *world) announce() {
	record := w.record
	for _, n := range w.nodes {
		n.later(w.delay(20*time.Millisecond), func() {
			if !n.deaf && n.reachesMeta() && !w.chance(w.loss) {
				n.handle(n.watched(record))
			}
		})
	}
}
