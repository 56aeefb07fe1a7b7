package txn

import (
	"slices"

	"github.com/sluicedb/sluice/internal/shardwire"
)

// probeState holds the latest rounds that the attempt has passed on. Forgetting one only repeats a message.
type probeState struct {
	rounds *[16]uint64
	next   int
}

// probeLocked handles a deadlock probe that one of the attempt's branches blocks. It runs on the
// link's goroutine, so a cycle is found and broken whatever the session is doing.
func (t *Txn) probeLocked(p shardwire.Probe) {
	victim := p.Origin == t.id
	if !victim {
		if t.probes.rounds == nil {
			t.probes.rounds = new([16]uint64)
		}
		if !shardwire.Older(t.age, t.id.Key, p.Age, p.Origin.Key) {
			// The youngest in a cycle is its victim, so the search goes on as this attempt's own.
			p.Origin, p.Age = t.id, t.age
		}
		rounds, search := t.probes.rounds[:], p.Round+p.Origin.Session
		if slices.Contains(rounds, search) {
			return
		}
		rounds[t.probes.next%len(rounds)] = search
		t.probes.next++
	}
	for _, s := range t.streams {
		switch {
		case s.call == nil || s.call.finished:
		case !victim:
			s.link.Send(p)
		case !s.call.victim:
			// Unlike closing the stream, Cancel is safe for a Request that carries the commit.
			s.call.victim = true
			s.link.Send(shardwire.Cancel{})
		}
	}
}
