package election

import "time"

// swapAddresses restarts a member and one of another shard at each other's addresses. Until the
// others hear of that, all that they send to either, and all that those two answer, reaches the wrong shard.
func (w *world) swapAddresses(n *node) {
	index := n.id.Index
	if w.size == 1 || w.swapped[index] || n != w.current[index] {
		return
	}
	if w.other == nil {
		w.startOtherShard()
	}
	w.log("%v swaps addresses with another shard's member", n.id)
	w.setSwapped(index, true)
	w.restart(n, n.disk)
	stranger := w.other.current[index]
	w.other.restart(stranger, stranger.disk)
	w.after(w.upTo(8*time.Second), func() { w.setSwapped(index, false) })
}

func (w *world) setSwapped(index int, swapped bool) {
	w.swapped[index], w.other.swapped[index] = swapped, swapped
}

// startOtherShard runs a calm shard in step with this one.
func (w *world) startOtherShard() {
	const stride = 20 * time.Millisecond
	other := newWorld(w.rand.Uint64(), w.size, w.bug)
	other.settle()
	w.other, other.other = other, w
	var advance func()
	advance = func() {
		if other.run(stride); other.failure != nil {
			w.fail("in the other shard, %v", other.failure)
		}
		w.after(stride, advance)
	}
	advance()
}

// linked returns the nodes among which n's link to the member at index ends. A link names its far end, so another shard's refuse it.
func (n *node) linked(index int) []*node {
	switch {
	case !n.swapped[index] && !n.swapped[n.id.Index]:
		return n.nodes
	case n.bug == answerAnyName:
		return n.other.nodes
	}
	return nil
}
