package trace

import "time"

// NoShard stands for a shard in a Wait that concerns none.
const NoShard = -1

// Path is a transaction's critical path: of waits that overlap, the one that ended last gets their common time.
// Waits must be noted in the order in which they end. Times may count from any fixed moment. The zero value is empty.
type Path struct {
	// parts has the time before latest, by shard.
	parts []part
	// latest may yet lose some of its time to a later wait.
	latest span
	// first is the shard of the first trip, if visited, and several says that a later one went elsewhere.
	first            int
	visited, several bool
}

type part struct {
	shard  int
	micros [Waits]uint32
}

// span is one wait from its beginning to its end. All of it but the stay counts as rest.
type span struct {
	from, to time.Duration
	shard    int
	stay     Stay
	rest     Wait
	// settled is where the time ends that earlier spans have got.
	settled time.Duration
}

// Reset empties the Path.
func (p *Path) Reset() { *p = Path{parts: p.parts[:0]} }

// Waited notes a wait in the gateway.
func (p *Path) Waited(w Wait, shard int, from, to time.Duration) {
	p.note(span{from: from, to: to, shard: shard, rest: w})
}

// Trip notes a Request's round trip.
func (p *Path) Trip(shard int, from, to time.Duration, stay *Stay) {
	if !p.visited {
		p.first, p.visited = shard, true
	}
	p.several = p.several || shard != p.first
	p.note(span{from: from, to: to, shard: shard, stay: *stay, rest: Link})
}

func (p *Path) note(next span) {
	next.settled = p.settle(next.from)
	p.latest = next
}

// settle gives the latest span its time before until, shared among its waits as its whole time was. It returns where that ends.
func (p *Path) settle(until time.Duration) time.Duration {
	s := &p.latest
	from, to := max(s.from, s.settled), min(s.to, until)
	if to <= from {
		return s.settled
	}
	stayed := s.stay.Total()
	share := float64(to-from) / float64(max(s.to-s.from, stayed))
	into := p.partOf(s.shard)
	for w, micros := range s.stay {
		if micros != 0 {
			into[w] = add(into[w], time.Duration(share*float64(duration(micros))))
		}
	}
	into[s.rest] = add(into[s.rest], time.Duration(share*float64(s.to-s.from-stayed)))
	return to
}

func (p *Path) partOf(shard int) *[Waits]uint32 {
	for i := range p.parts {
		if p.parts[i].shard == shard {
			return &p.parts[i].micros
		}
	}
	p.parts = append(p.parts, part{shard: shard})
	return &p.parts[len(p.parts)-1].micros
}

// end completes the Path of a transaction that took so long, of which it was idle for so long.
func (p *Path) end(took, idle time.Duration) {
	p.settle(p.latest.to)
	for i := range p.parts {
		for _, micros := range &p.parts[i].micros {
			took -= duration(micros)
		}
	}
	own := p.partOf(NoShard)
	own[Client], own[Gateway] = add(0, min(idle, took)), add(0, took-idle)
}
