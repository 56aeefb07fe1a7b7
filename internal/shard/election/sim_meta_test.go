package election

import "time"

const (
	metaNodes = 3
	// nextMetaTime is how long a caller waits for a meta node before it asks the next one too.
	nextMetaTime = 250 * time.Millisecond
	// refusalTime is how long a meta node whose disk hangs goes on telling watchers that there is no news.
	refusalTime = 1250 * time.Millisecond
)

// hungMeta is a meta node whose disk hangs. It keeps the record that it had, and the calls that come meanwhile.
type hungMeta struct {
	index        int
	since, until time.Duration
	record       Record
}

func (w *world) hangMetaDisk(*node) {
	if w.now >= w.hungMeta.until {
		w.hangMeta(w.rand.IntN(metaNodes), w.upTo(8*time.Second))
	}
}

func (w *world) hangMeta(index int, d time.Duration) {
	w.log("meta node %d hangs for %v", index, d)
	w.hungMeta = hungMeta{index, w.now, w.now + d, w.record}
	w.after(min(d, refusalTime), w.announce)
}

func (n *node) asksHungMeta() bool { return n.meta == n.hungMeta.index && n.now < n.hungMeta.until }

// watched is the record that the node's watch gives it.
func (n *node) watched(latest Record) Record {
	if n.asksHungMeta() && n.now < n.hungMeta.since+refusalTime {
		return n.hungMeta.record
	}
	return latest
}

func (n *node) reachesMeta() bool { return !n.metaDown && !n.mute && n.side == 0 }

func (n *node) TakeTerm(from uint64) {
	wait, repeated := n.delay(10*time.Millisecond), n.asksHungMeta()
	if repeated {
		// The hung node may have passed the write on, or does so when it wakes. Nobody hears how that went.
		late := n.hungMeta.until - n.now
		if n.chance(0.5) {
			late = wait
		}
		n.after(late, func() { n.swapTerm(from) })
		if wait += nextMetaTime; n.bug == waitForHungMeta {
			wait = n.hungMeta.until - n.now
		}
		n.meta = (n.meta + 1) % metaNodes
	}
	n.after(wait, func() {
		var took TookTerm
		if n.reachesMeta() {
			took.Won = n.swapTerm(from) || repeated && n.bug == claimLostWrite && n.record.Term == from+1
			took.Record = n.record
		}
		if n.deaf || n.chance(n.loss) {
			took = TookTerm{}
		}
		n.later(n.delay(10*time.Millisecond), func() { n.handle(took) })
	})
}

func (w *world) swapTerm(from uint64) bool {
	if w.record.Term != from {
		return false
	}
	w.record.Term++
	w.figures.Terms++
	w.announce()
	return true
}
