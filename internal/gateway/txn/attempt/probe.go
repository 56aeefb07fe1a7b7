package attempt

import (
	"github.com/sluicedb/sluice/internal/shardwire"
	"github.com/sluicedb/sluice/internal/txid"
)

// maxSearches bounds those that one wait remembers. Past it the attempt starts afresh, which only repeats messages.
const maxSearches = 4096

// search is one look for a cycle of waits.
type search struct {
	origin txid.Key
	round  uint64
}

// Precede makes the transaction count as older than all that have not called it. It is for one that
// others queue behind, as they do for a table's lock, and would have to again after its restart.
func (a *Attempt) Precede() { a.history.precedes = true }

// Precedes reports whether Precede has been called.
func (a *Attempt) Precedes() bool { return a.history.precedes }

// Age returns the transaction's age, as its Requests give it. The youngest in a deadlock is its victim.
func (a *Attempt) Age() uint64 {
	if a.history.precedes {
		return a.history.age / 2 // ticks tell the time, so no live one is half of another
	}
	return a.history.age
}

// Probed takes a deadlock probe that one of the attempt's branches blocks.
func (a *Attempt) Probed(s *Stream, p shardwire.Probe) {
	if !s.ended {
		a.passProbe(p)
	}
}

func (a *Attempt) passProbe(p shardwire.Probe) {
	if p.Origin == a.id {
		a.endWaits(Deadlock())
		return
	}
	p = p.Through(a.id, a.Age())
	this := search{p.Origin.Key, p.Round}
	if _, passed := a.searches[this]; passed {
		return
	}
	for _, s := range a.streams {
		if s.Running() != nil {
			a.remember(this)
			s.port.Send(p)
		}
	}
}

// endWaits fails the running calls with cause. Unlike closing its stream, Cancel is safe for a Request that carries the commit.
func (a *Attempt) endWaits(cause error) {
	for _, s := range a.streams {
		if c := s.Running(); c != nil && c.victim == nil {
			c.victim = cause
			s.port.Send(shardwire.Cancel{})
		}
	}
}

func (a *Attempt) remember(s search) {
	if a.searches == nil || len(a.searches) >= maxSearches {
		a.searches = map[search]struct{}{}
	}
	a.searches[s] = struct{}{}
}
