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

// Probed takes a deadlock probe that one of the attempt's branches blocks.
func (a *Attempt) Probed(s *Stream, p shardwire.Probe) {
	if s.ended {
		return
	}
	victim := p.Origin == a.id
	if !shardwire.Older(a.history.age, a.id.Key, p.Age, p.Origin.Key) {
		// The youngest in a cycle is its victim, so the search goes on as this attempt's own.
		p.Origin, p.Age = a.id, a.history.age
	}
	this := search{p.Origin.Key, p.Round}
	if _, passed := a.searches[this]; passed && !victim {
		return
	}
	for _, other := range a.streams {
		switch c := other.Running(); {
		case c == nil:
		case !victim:
			a.remember(this)
			other.port.Send(p)
		case !c.victim:
			// Unlike closing the stream, Cancel is safe for a Request that carries the commit.
			c.victim = true
			other.port.Send(shardwire.Cancel{})
		}
	}
}

func (a *Attempt) remember(s search) {
	if a.searches == nil || len(a.searches) >= maxSearches {
		a.searches = map[search]struct{}{}
	}
	a.searches[s] = struct{}{}
}
