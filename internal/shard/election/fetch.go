package election

import (
	"time"

	"github.com/sluicedb/sluice/internal/wal"
)

// A former primary must read its changed files before it leads or follows, which takes as long as they are large.
// After a whole shard's crash its log is mostly the longest, so it would win. The others therefore fetch the end
// of that log, report again, and win the tie. That acknowledges nothing, so it breaks no promise to the term.
//
// They also fetch the last commits of a former primary that is damaged. The verdict may be false, and one of their own disks an old one.

// fetchTime is how long a candidate waits for them to begin.
const fetchTime = 2 * time.Second

// canFetch reports whether a member could make its log as long as that of an unread source.
func canFetch(s, source State) bool {
	return s.Reported && !s.Unread && source.Reported && source.Unread && isBehind(s.Position, source.Position)
}

func isBehind(from, to wal.Position) bool {
	return from.System == to.System && from.Timeline == to.Timeline && from.LSN < to.LSN
}

// owesFetch reports whether a member lacks such commits, and no others. Of two trusted members, one has all that were acknowledged.
func (m *Member) owesFetch(s State) bool {
	trusted, lacks := 0, false
	for _, other := range m.states {
		if other.Trusted && !other.Damaged {
			trusted++
		}
		lacks = lacks || isBehind(s.Position, other.LastCommit) && s.Position.Compare(other.Shared) >= 0
	}
	return s.Reported && lacks && trusted < 2
}

// allAble reports whether the shard could do without any one member. If not, it waits for that reading whoever wins.
func (m *Member) allAble() bool {
	return len(m.quorum(func(s State) bool { return !s.Unable })) == m.size
}

// fetch returns the Fetch that this member should begin, if any. It tries once in a term.
func (m *Member) fetch() Task {
	for i, p := range m.others {
		if m.fetchedFrom != nil || m.leader != (ID{}) || !m.current(p) {
			continue
		}
		target := p.Position
		if own := m.state(); isBehind(own.Position, p.LastCommit) && m.owesFetch(own) {
			target = p.LastCommit
		} else if !canFetch(own, p.State) || !m.allAble() {
			continue
		}
		m.fetchedFrom = m.fenced
		return Task{Kind: Fetch, Leader: ID{i, m.roster[i]}, Target: target.LSN}
	}
	return Task{}
}

// awaitsFetch reports whether a candidate should give the others a moment to draw level with the best, or with a damaged member.
func (m *Member) awaitsFetch(votes []vote, best vote) bool {
	for _, v := range votes {
		if canFetch(v.State, best.State) && m.allAble() || m.owesFetch(best.State) {
			if m.fetchUntil == 0 {
				m.fetchUntil = m.now + fetchTime
			}
			return m.now < m.fetchUntil
		}
	}
	return false
}

// keepsItsReport reports whether a fenced member still has all that it has reported in this term, since it may have won by that.
func (m *Member) keepsItsReport() bool {
	return m.fetchedFrom == nil || m.fenced.Compare(*m.fetchedFrom) >= 0
}
