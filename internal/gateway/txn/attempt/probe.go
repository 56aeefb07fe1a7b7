package attempt

import (
	"time"

	"github.com/sluicedb/sluice/internal/shardwire"
	"github.com/sluicedb/sluice/internal/txid"
)

const (
	// maxSearches bounds those that one wait remembers. Past it the attempt starts afresh, which only repeats messages.
	maxSearches = 4096
	// An attempt with precedence begins at most mergedBurst searches in each mergedPeriod. With one, a waiter that
	// always probes just after another would never be heard. See journal/bugs/migration-sets-off-a-storm-of-probes.md.
	mergedBurst, mergedPeriod = 4, 200 * time.Millisecond
	// mergedLife is how long after a period's start its waiters count as still there.
	mergedLife = time.Second
)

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
	leads, due := a.Precedes() && p.Age != shardwire.Youngest, true
	switch {
	case !leads:
		p = p.Through(a.id, a.Age())
	case p.Leader == txid.Key{}:
		p, due = a.merged.add(p, a.env.Now())
		p.Origin, p.Age = a.id, a.Age()
	default: // among those with precedence, the youngest is still the victim
		p.Leader = txid.Key{}
		p = p.Through(a.id, a.Age())
	}
	this := search{p.Origin.Key, p.Round}
	if _, passed := a.searches[this]; passed || !due {
		return
	}
	returns := !leads && p.Leader == a.id.Key
	for _, s := range a.streams {
		if s.Running() == nil || returns && s.Shard != p.Shard {
			continue
		}
		if leads {
			p.Leader, p.Shard = a.id.Key, s.Shard
		}
		a.remember(this)
		s.port.Send(p)
	}
}

// merger makes few searches of many. Any cycle that those would find through an attempt, its own search finds too.
type merger struct {
	// count have begun in the period from since on, and kept is the least Kept since the last.
	since time.Duration
	count int
	kept  uint64
}

// add takes a probe, and returns the one to send in its place, if that is due. The waiters repeat theirs, so none needs a timer.
func (m *merger) add(p shardwire.Probe, now time.Duration) (_ shardwire.Probe, due bool) {
	if m.kept == 0 || now > m.since+mergedLife || p.Kept != 0 && p.Kept < m.kept {
		m.kept = p.Kept
	}
	if now >= m.since+mergedPeriod {
		m.since, m.count = now, 0
	}
	if m.count == mergedBurst {
		return p, false
	}
	p = shardwire.Probe{Round: uint64(m.since) + uint64(m.count), Kept: m.kept}
	m.count, m.kept = m.count+1, 0
	return p, true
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
