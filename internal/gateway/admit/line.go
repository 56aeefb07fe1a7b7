package admit

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

// line is the way to one shard, or to one machine's processors: its window, and the queues before it.
// Reports take no lock, and all else needs the Gate's.
type line struct {
	reads, others delays
	trips         trips
	wire          wire
	strains       strains
	// pressure ranks the lines, as of the last interval.
	pressure atomic.Int64

	window
	// shards is how many it leads to.
	shards int
	// now numbers the interval, and admitted splits those in flight by theirs, from oldest on.
	now, oldest int
	admitted    [lifetime]int
	// Each session waits in at most one place, so the limit on sessions bounds the queues.
	queue, retries []*Place
	newestFirst    bool
	// gaveUp is a fading count of the waiters that have given up, and forsaken counts down the intervals since those were many.
	gaveUp   float64
	forsaken int
	// short is how many may wait during refusals.
	short int
	// arrived counts those that joined the queue in this interval.
	arrived int
	// pressed counts the intervals in a row that have ended with some waiting.
	pressed int
	// readsCongested is as window.congested, for the congestion that reads have met.
	readsCongested int
}

// lines has one for each number that has been named, as a shard's is after a split.
type lines struct {
	first bounds
	mu    sync.Mutex
	known atomic.Pointer[[]*line]
}

func (ls *lines) all() []*line {
	if known := ls.known.Load(); known != nil {
		return *known
	}
	return nil
}

func (ls *lines) at(number int) *line {
	if all := ls.all(); number < len(all) {
		return all[number]
	}
	ls.mu.Lock()
	defer ls.mu.Unlock()
	all := slices.Clip(ls.all())
	for len(all) <= number {
		all = append(all, &line{shards: 1, window: newWindow(ls.first)})
	}
	ls.known.Store(&all)
	return all[number]
}

func (l *line) admits(claim Claim) bool {
	return claim == Holding || claim == Reading && l.readsFindRoom() || !l.full()
}

// refuse turns away p, which is at one end of the queue, and reports whether it may.
// Whatever the Gate's delay has beyond the default, p waits first. That slows a closed loop which is too large even for such a delay.
func (l *line) refuse(p *Place) bool {
	g := p.gate
	if l.congested == 0 || g.allowance <= 0 || time.Since(p.since) < g.maxDelay-DefaultMaxDelay {
		return false
	}
	g.allowance--
	if g.tally.refusals++; p.refusedIn != g.shedding.spells {
		p.refusedIn = g.shedding.spells
		g.tally.refused++
	}
	p.leaveQueue()
	p.answer(ErrCongested)
	return true
}

// readsFindRoom is bounded, since congestion can take a second to show, and thousands of reads would be in flight by then.
func (l *line) readsFindRoom() bool { return l.readsCongested == 0 && l.flying < l.limit+l.open() }

func (l *line) waiting() int { return len(l.queue) + len(l.retries) }

func (l *line) count(admitted, n int) {
	l.admitted[admitted%lifetime] += n
	l.flying += n
}

// serve gives those that fit their turns.
func (l *line) serve() {
	for l.waiting() > 0 && !l.full() {
		var p *Place
		switch {
		case len(l.retries) > 0:
			p = l.retries[0]
		case l.newestFirst:
			p = l.queue[len(l.queue)-1]
		default:
			p = l.queue[0]
		}
		p.leaveQueue()
		p.proceed(l)
	}
}
