package pool

import (
	"slices"
	"sort"
	"time"
)

// maxOvertaken is how many demands may be passed over for a later one that a free backend suits.
const maxOvertaken = 64

// maxMisled bounds Pool.misled, in which a session that has ended leaves its entry.
const maxMisled = 4096

// seasoned is after how many loans a backend has made most of its plans, and mapped most of the shared memory
// that it will use. A stall leaves dozens that have not. They are lent only when the others are busy.
const seasoned = 1000

// usualLoans is about how many loans make up Pool.usual.
const usualLoans = 2048

// fit ranks a backend for a demand, by how little it has to change.
type fit int

const (
	unfit fit = iota
	otherParsing
	sameParsing
	sameSettings
	// own comes first, so that a session does not make ever more backends private.
	own
)

func (b *Backend) fit(d Demand) fit {
	switch {
	case b.role != d.Profile.role || !b.history.serves(d, b.server.declarationsAt(d.Schema)):
		return unfit
	case b.history.private:
		return own
	case b.lasting.settings == d.Profile.settings:
		return sameSettings
	case b.lasting.parsing == d.Profile.parsing:
		return sameParsing
	}
	return otherParsing
}

// takeIdle lends the idle backend that fits d best, or returns nil.
func (p *Pool) takeIdle(d Demand) *Backend {
	d.Fresh = d.Fresh || p.misled[d.Session]
	var best *Backend
	bestFit, private := unfit, p.private
	for i := len(p.idle) - 1; i >= 0; i-- {
		b := p.idle[i]
		if b.history.private {
			private--
		}
		if b.history.outdated(d.Schema) {
			p.closeIdle(i)
		} else if f := b.fit(d); f > bestFit {
			best, bestFit = b, f
		}
		mayFindOwn := private > 0 && d.Session != 0
		if bestFit == own || bestFit == sameSettings && !mayFindOwn {
			break
		}
	}
	if best != nil {
		p.removeIdle(slices.Index(p.idle, best))
		delete(p.misled, d.Session)
		p.busy++
		p.usual += (float64(p.busy) - p.usual) / usualLoans
		best.loans = min(best.loans+1, seasoned)
		p.growAhead(d.Profile)
	}
	return best
}

// idlest returns the place of the backend that has been idle longest.
func (p *Pool) idlest() int {
	return slices.Index(p.idle, slices.MinFunc(p.idle, func(a, b *Backend) int { return a.idleSince.Compare(b.idleSince) }))
}

func (p *Pool) removeIdle(i int) {
	if p.idle[i].history.private {
		p.private--
	}
	p.idle = slices.Delete(p.idle, i, i+1)
}

func (p *Pool) closeIdle(i int) {
	p.idle[i].Close()
	p.removeIdle(i)
	p.open--
}

// offer takes in a backend that nobody uses, and serves whoever can now be served.
func (p *Pool) offer(b *Backend) {
	ownerless := b.history.private && b.history.owner == 0
	if b.loan.misled {
		if len(p.misled) >= maxMisled {
			clear(p.misled)
		}
		p.misled[b.loan.Session] = true
	}
	if b.broken || b.loan.misled || ownerless || b.epoch != p.epoch || p.ctx.Err() != nil {
		b.Close()
		p.open--
	} else {
		b.idleSince = time.Now()
		at := len(p.idle)
		if b.loans < seasoned {
			at = sort.Search(at, func(i int) bool { return p.idle[i].loans > b.loans })
		}
		p.idle = slices.Insert(p.idle, at, b)
		for _, t := range p.waiting[:min(len(p.waiting), 2*maxConnecting)] { // those that grow may look at
			if b.fit(t.Demand) != unfit {
				t.outbid = b.idleSince
			}
		}
		if b.history.private {
			p.private++
		}
	}
	p.serve()
	p.grow()
}

// serve lends idle backends to the waiting demands that they suit. Using a backend as it
// is beats replacing it for the head of the queue, but only until that has waited long.
func (p *Pool) serve() {
	for i := 0; i < min(len(p.waiting), maxOvertaken) && len(p.idle) > 0; {
		t := p.waiting[i]
		switch t.backend = p.takeIdle(t.Demand); {
		case t.backend != nil:
			p.dequeue(t)
			p.answered = append(p.answered, t)
		case !t.covered && p.connecting < maxConnecting && time.Since(t.since) > stuckAfter:
			return
		default:
			i++
		}
	}
}
