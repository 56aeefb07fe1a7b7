package admit

import "time"

const (
	// interval is how often the limits move. A queue must stand for a whole one to count.
	interval = 25 * time.Millisecond
	// memory is for how many intervals after congestion a limit grows in small steps.
	memory = 20
	// fading halves the remembered capacity in under a second.
	fading = 0.98
)

// bounds say how a limit may move.
type bounds struct {
	// floor is the least limit, and rest the least without congestion, so that a burst is not held up.
	floor, rest int
	// prompt is the mean time in flight below which a limit is not pushed.
	prompt time.Duration
	// leaps lets the limit grow fast while there is no congestion.
	leaps bool
}

// window finds how many transactions may be in flight at once. It has no clock and no lock.
type window struct {
	bounds
	limit, flying int
	// ended counts the transactions that ended in this interval. rate is its recent mean, and capacity the recent peak of that.
	ended          int
	rate, capacity float64
	// congested is for how many more intervals the last congestion is remembered.
	congested int
}

func newWindow(b bounds) window { return window{bounds: b, limit: b.rest} }

// adjust ends an interval, in which a queue stood behind the window or not. waiting says that some wait before it.
func (w *window) adjust(stood, waiting bool) {
	w.rate += (float64(w.ended) - w.rate) / 4
	w.capacity, w.ended = max(w.rate, w.capacity*fading), 0
	w.congested = max(w.congested-1, 0)
	switch pressed := waiting && w.full(); {
	case stood:
		w.limit, w.congested = min(w.limit, w.flying)*7/8, memory
	case pressed && (w.congested > 0 || !w.leaps):
		w.limit += w.limit/16 + 1
	case pressed:
		w.limit += w.limit / 4 // those in flight wait for something other than capacity, such as locks
	case w.congested == 0:
		w.limit = max(w.rest, min(w.limit, 2*w.flying))
	}
	// By Little's law this many are prompt at full speed. A backlog that takes long
	// to drain would otherwise leave a limit at which the cluster stands partly idle.
	w.limit = max(w.limit, w.floor, int(w.capacity*float64(w.prompt)/float64(interval)))
}

func (w *window) full() bool { return w.flying >= w.limit }
