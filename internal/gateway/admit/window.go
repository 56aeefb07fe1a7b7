package admit

import "time"

const (
	// interval is how often the limits move. A queue must stand for a whole one to count.
	interval = 25 * time.Millisecond
	// onset is for how many in a row it must stand to begin congestion. A shorter one follows any pause, as for a disk.
	onset = 3
	// hiccup is the pause whose arrivals fit an uncongested window, in multiples of bounds.prompt.
	hiccup = 5
	// memory is for how many intervals after congestion a limit grows in small steps.
	memory = 20
	// These halve the remembered capacity in under a second, and the record in nine.
	fading, slowFading = 0.98, 0.998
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

// sharedBy returns the bounds for one of so many gateways, which together must not flood a shard.
func (b bounds) sharedBy(gateways int) bounds {
	const allFloors, allRests, leastRest = 128, 512, 4
	gateways = max(gateways, 1)
	b.floor, b.rest = min(b.floor, max(allFloors/gateways, 1)), min(b.rest, max(allRests/gateways, leastRest))
	return b
}

// fromAfar returns the bounds for shards that are far away. Those in flight then spend much of their time on the
// way, and with no more of them the shards would stand partly idle. See journal/far-machines.md.
func (b bounds) fromAfar() bounds {
	b.floor += b.floor / 2
	b.rest = max(b.rest, b.floor)
	return b
}

// forMachine returns the bounds for a machine with that many shards. With fewer in flight, each wake-up there would
// find less to do, and cost more for it. But ever more shards add no processors. See journal/machine-windows.md.
func (b bounds) forMachine(shards int) bounds {
	const most = 16
	shards = min(max(shards, 1), most)
	b.floor, b.rest = shards*b.floor, shards*b.rest
	return b
}

// window finds how many transactions may be in flight at once. It has no clock and no lock.
type window struct {
	bounds
	limit, least, flying int
	// peak is the most in flight of late.
	peak float64
	// ended counts the transactions that ended in this interval. rate is its recent mean, and capacity and record are peaks of that.
	ended                  int
	rate, capacity, record float64
	// congested is for how many more intervals the last congestion is remembered, and standing for how many a queue has stood.
	congested, standing int
}

func newWindow(b bounds) window { return window{bounds: b, limit: b.rest} }

// measure ends an interval that has lasted span times as long as it should.
func (w *window) measure(span float64) {
	w.rate += (float64(w.ended)/span - w.rate) / 4
	w.ended = 0
	w.peak = max(float64(w.flying), w.peak*fading)
	w.capacity = max(w.rate, w.capacity*fading)
	w.record = max(w.rate, w.record*slowFading)
}

// room is what an interval has shown of a shard.
type room byte

const (
	// none means that a queue stood.
	none room = iota
	// doubtful means that the load is too new to judge, or that answers were slow or missing while processors were busy.
	doubtful
	ample
)

// adjust moves the limit. waiting says that some wait before the window.
func (w *window) adjust(r room, waiting bool) {
	w.congested = max(w.congested-1, 0)
	open := w.open()
	switch pressed := waiting && w.full(); {
	case r == none && (w.congested > 0 || w.standing >= onset):
		w.limit = min(w.limit, w.flying*7/8) // no faster than attempts end
		w.congested = memory
	case pressed && r != ample:
		w.limit++
	case pressed && w.leaps && w.congested == 0:
		w.limit += w.limit / 4 // those in flight wait for something other than capacity, such as locks
	case pressed, w.congested > 0 && r == ample && w.limit < open:
		w.limit += w.limit/16 + 1
	case w.congested == 0:
		w.limit = min(w.limit, max(open, int(2*w.peak)))
	}
	if w.congested == 0 && !waiting { // a crowd's first quick reads say nothing of its writes
		w.limit = max(w.limit, open)
	}
	// A backlog that takes long to drain would otherwise leave a limit at which the cluster stands partly idle.
	w.least = max(w.floor, int(w.promptAtOnce()))
	w.limit = max(w.limit, w.least)
}

// promptAtOnce returns how many are in flight if they are prompt at full speed, by Little's law.
func (w *window) promptAtOnce() float64 { return w.capacity * float64(w.prompt) / float64(interval) }

// open returns the least limit without congestion.
func (w *window) open() int { return max(w.rest, int(hiccup*w.promptAtOnce())) }

// narrowest reports whether congestion has brought the limit, and those in flight, as low as they go.
func (w *window) narrowest() bool { return w.congested > 0 && max(w.limit, w.flying) <= w.least }

func (w *window) full() bool { return w.flying >= w.limit }
