package simulation

import (
	"math"
	"slices"
	"strings"
	"time"

	"github.com/sluicedb/sluice/internal/gateway/txn/proof"
	"github.com/sluicedb/sluice/internal/meta/oracle/beat"
	"github.com/sluicedb/sluice/internal/timestamp"
)

// The meta nodes run the real beat.Post, and their clients the real beat.Asker. The oracle's election
// is modelled, since package beat simulates it. No lease ever ends here, as if every clock could stop.

var (
	metaNames   = []string{"x", "y", "z"}
	metaMembers = strings.Join(metaNames, ",")
)

type metaNode struct {
	process
	post beat.Post
	// stoppedAt, unless zero, is what its clock shows for good.
	stoppedAt time.Duration
	// deafUntil loses the questions that come sooner.
	deafUntil time.Duration
}

// oracle is the meta nodes. Holder has the latest epoch.
type oracle struct {
	metas  []*metaNode
	holder *metaNode
	epoch  uint64
	// lastTick is the highest that anyone has been given.
	lastTick uint64
}

func (w *world) startOracle() {
	for _, name := range metaNames {
		w.metas = append(w.metas, &metaNode{post: beat.Post{Name: name}})
	}
	w.elect(w.metas[0], 0, w.metas...)
}

// elect gives a node the next epoch, which the voters promise.
func (w *world) elect(m *metaNode, first uint64, voters ...*metaNode) {
	w.epoch++
	w.holder, m.stoppedAt, m.post.Tenure = m, 0, beat.NewTenure(w.epoch, first, math.MaxInt64, w.now)
	for _, voter := range voters {
		voter.post.Grantor.Learn(w.epoch, w.now)
		m.post.Tenure.Granted(voter.post.Name, 2*maxTime, metaNames)
	}
}

// deposeOracle has the other two meta nodes elect one of themselves. The old holder is cut off for a while, and never hears of it.
func (w *world) deposeOracle(cutOff time.Duration) {
	old := w.holder
	others := slices.DeleteFunc(slices.Clone(w.metas), func(m *metaNode) bool { return m == old })
	ceiling := old.post.Tenure.Reading(w.now) + uint64(time.Second.Microseconds())
	old.post.Tenure.Raise(ceiling)
	old.stoppedAt, old.deafUntil = w.now, w.now+cutOff
	w.elect(oneOf(w, others...), ceiling, others...)
	w.logf("FAULT the oracle moves from %s, whose clock stops, to %s", old.post.Name, w.holder.post.Name)
}

// restartWitnesses has the nodes that hold no tenure forget their promises, until they have read etcd again.
func (w *world) restartWitnesses(d time.Duration) {
	for _, m := range w.metas {
		if m.post.Tenure == nil {
			w.logf("FAULT meta node %s restarts, and is uninformed for %v", m.post.Name, d)
			m.post.Grantor = beat.NewGrantor(w.now)
			w.after(&m.process, d, func() { m.post.Grantor.Learn(w.epoch, w.now) })
		}
	}
}

// beater stands in for an oracle.Client.
type beater struct {
	*world
	on     *process
	asker  beat.Asker
	keeper *proof.Keeper
	// gap paces its beats, and answersDue is the earliest time at which an answer reaches it.
	gap, answersDue time.Duration
	ringsAt         time.Duration
	waiters         []tickWaiter
}

type tickWaiter struct {
	serial uint64
	// floor is the highest tick that anyone had when it asked.
	floor  uint64
	answer func(timestamp.Timestamp)
}

func (w *world) newBeater(on *process) *beater {
	return &beater{world: w, on: on, gap: w.shape.gap}
}

func (b *beater) askBeat() uint64 {
	defer b.poll()
	return b.asker.Want(false)
}

func (b *beater) askTick(starts bool, answer func(timestamp.Timestamp)) {
	b.waiters = append(b.waiters, tickWaiter{b.asker.Want(starts), b.lastTick, answer})
	b.poll()
}

func (b *beater) poll() {
	move := b.asker.Poll(b.now, b.gap)
	// The first node is known by two addresses.
	for _, m := range slices.Concat(b.metas[:1], b.metas) {
		if move.Question.Serial != 0 && (move.Everyone || slices.Contains(b.asker.Quorum(), m.post.Name)) && !b.misfortune(0.005) {
			b.ask(m, move.Question)
		}
	}
	if move.Late != 0 && b.keeper != nil {
		b.after(b.on, 0, func() { b.keeper.Late(move.Late) })
	}
	if at, due := b.asker.Deadline(b.gap); due && (b.ringsAt == 0 || at < b.ringsAt) {
		b.ringsAt = at
		b.after(b.on, at-b.now, func() {
			if b.ringsAt == at {
				b.ringsAt = 0
				b.poll()
			}
		})
	}
}

func (b *beater) ask(m *metaNode, q beat.Question) {
	b.sent.beats++
	b.after(&m.process, b.about(b.shape.network), func() {
		now := b.now
		if now < m.deafUntil {
			return
		}
		if m.stoppedAt != 0 {
			now = m.stoppedAt
		}
		answer := m.post.Answer(q, now, metaMembers)
		b.after(b.on, max(b.about(b.shape.network), b.answersDue-b.now), func() { b.hear(&answer) })
	})
}

func (b *beater) hear(answer *beat.Answer) {
	if !b.asker.Hear(b.now, answer) {
		return
	}
	serial, latest := b.asker.Confirmed(), b.asker.Latest().Beat
	b.lastTick = max(b.lastTick, latest.Tick)
	if b.poll(); b.keeper != nil {
		b.keeper.Beaten(serial, latest)
	}
	for len(b.waiters) > 0 && b.waiters[0].serial <= serial {
		w := b.waiters[0]
		if b.waiters = b.waiters[1:]; latest.Tick <= w.floor {
			b.broke(ticks, "the tick %d was asked for after %d had been given", latest.Tick, w.floor)
		}
		w.answer(timestamp.Timestamp{Tick: latest.Tick})
	}
}
