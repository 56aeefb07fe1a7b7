// Package simulation runs the real cores of commit, resolution and snapshots
// against a model of PostgreSQL, a network that delays, loses and repeats
// messages, and nodes that crash. A seed reproduces a schedule exactly.
package simulation

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"sort"

	"github.com/sluicedb/sluice/internal/timestamp"
)

const (
	shardCount   = 3
	keysPerShard = 2
	// Clients start, and faults strike, before busyUntil. Everything must have ended by giveUpAt.
	busyUntil = 600
	giveUpAt  = 200_000
)

// bug is a step of the protocol that a schedule leaves out, to prove that the checks notice.
type bug string

type world struct {
	*rand.Rand
	bug    bug
	now    int
	events []event // latest first
	ticks  uint64
	shards []*shard

	writers   []*writer
	reads     []*read
	violation error
}

type event struct {
	at  int
	run func()
}

// later runs f after a delay that is mostly short and sometimes long.
func (w *world) later(f func()) {
	delay := 1 + w.IntN(8)
	if w.IntN(12) == 0 {
		delay += w.IntN(150)
	}
	w.after(delay, f)
}

func (w *world) after(delay int, f func()) {
	at := w.now + delay
	i := sort.Search(len(w.events), func(i int) bool { return w.events[i].at <= at })
	w.events = slices.Insert(w.events, i, event{at, f})
}

// fault reports, rarely and only while the world is busy, that something goes wrong.
func (w *world) fault() bool { return w.now < busyUntil && w.IntN(40) == 0 }

// tick asks the oracle.
func (w *world) tick(then func(timestamp.Timestamp)) {
	w.later(func() {
		w.ticks++
		tick := timestamp.Timestamp{Tick: w.ticks}
		w.later(func() { then(tick) })
	})
}

func (w *world) failf(format string, args ...any) {
	if w.violation == nil {
		w.violation = fmt.Errorf(format, args...)
	}
}

// simulate runs one schedule and returns the world as it ended.
func simulate(seed uint64, planted bug) *world {
	w := &world{Rand: rand.New(rand.NewPCG(seed, 0)), bug: planted}
	for i := range shardCount {
		s := &shard{world: w, index: i, disk: newDisk()}
		w.shards = append(w.shards, s)
		s.start()
	}
	for range 14 {
		w.after(w.IntN(busyUntil), w.startWriter)
		w.after(w.IntN(busyUntil), []func(){w.readSnapshot, w.readSnapshot, w.readHeld, w.lookUp}[w.IntN(4)])
		w.after(w.IntN(busyUntil), w.readLatest)
	}
	for range w.IntN(3) {
		w.after(w.IntN(busyUntil), w.shards[w.IntN(shardCount)].failOver)
	}
	for len(w.events) > 0 && w.violation == nil {
		e := w.events[len(w.events)-1]
		w.events, w.now = w.events[:len(w.events)-1], e.at
		if e.run(); w.now > giveUpAt {
			w.failf("the schedule does not end")
		}
	}
	w.check()
	return w
}
