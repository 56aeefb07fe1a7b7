package election

// elect takes a term when that looks worthwhile, and as the candidate appoints its winner.
func (m *Member) elect() {
	able := func(s State) bool { return !s.Unable }
	if m.loss = (Loss{}); m.role == Candidate {
		if m.quorum(able) != nil {
			m.suspectAt = m.now + Patience
		}
		if m.suspects() || m.leaving {
			m.role = Standby
		} else {
			m.appoint()
		}
	}
	// Taking a term deposes the leader, so a quorum must want it first.
	if m.suspects() && !m.taking && !m.leaving && m.now >= m.campaignAt &&
		m.quorum(func(s State) bool { return able(s) && s.Suspects }) != nil {
		m.taking = true
		m.env.TakeTerm(m.term)
	}
}

func (t TookTerm) apply(m *Member) {
	m.taking = false
	t.Record.apply(m)
	if t.Won && t.Record.Term == m.term {
		m.role, m.tookAt = Candidate, m.now
		m.suspectAt = m.now + Patience
	} else {
		m.campaignAt = max(m.campaignAt, m.now+Heartbeat/2)
	}
}

type vote struct {
	ID
	State
}

// states yields this member's state, and those of the others that are current.
func (m *Member) states(yield func(int, State) bool) {
	for i := range m.size {
		p := &m.peers[i]
		if i == m.id.Index && !yield(i, m.state()) || i != m.id.Index && m.current(p) && !yield(i, p.State) {
			return
		}
	}
}

// quorum returns the members whose state is ok, if they are enough to judge by: two trusted ones,
// or all but the damaged. Either way one of them holds each acknowledged commit, unless two disks are bad.
func (m *Member) quorum(ok func(State) bool) []vote {
	var votes []vote
	trusted, damaged := 0, 0
	for i, s := range m.states {
		if ok(s) {
			votes = append(votes, vote{ID{i, m.roster[i]}, s})
			if s.Trusted {
				trusted++
			}
		} else if s.Damaged {
			damaged++
		}
	}
	if trusted < 2 && len(votes)+damaged < m.size {
		return nil
	}
	return votes
}

func (m *Member) appoint() {
	votes := m.quorum(func(s State) bool { return s.Reported })
	if votes == nil || m.awaitsChosen() {
		return
	}
	best := votes[0]
	for _, v := range votes[1:] {
		if m.better(v, best) {
			best = v
		}
	}
	m.loss = m.lossWith(best)
	if m.loss.Cause == LacksLast && m.awaitsFetch(votes, best) {
		m.loss = Loss{}
		return
	}
	if m.loss.Cause != 0 || m.awaitsFetch(votes, best) {
		return
	}
	m.role, m.winner = Standby, best.ID
	if best.ID == m.id {
		m.accept()
	}
}

// awaitsChosen reports whether the chosen successor has yet to report, and still may.
func (m *Member) awaitsChosen() bool {
	if m.chosen == (ID{}) || m.chosen.Incarnation != m.roster[m.chosen.Index] || m.now >= m.tookAt+successorTime {
		return false
	}
	if m.chosen == m.id {
		own := m.state()
		return !own.Reported && !own.Unable
	}
	p := &m.peers[m.chosen.Index]
	reachable, reported := p.staleAt > 0, m.current(p) && p.Reported
	return reachable && !reported && !p.Unable
}

// better ranks by position. Only ties leave room for preferences.
func (m *Member) better(a, b vote) bool {
	if c := a.Position.Compare(b.Position); c != 0 {
		return c > 0
	}
	if a.Full != b.Full {
		return b.Full
	}
	if a.Unread != b.Unread {
		return b.Unread
	}
	if (a.ID == m.chosen) != (b.ID == m.chosen) {
		return a.ID == m.chosen
	}
	return a.ID == m.id && !a.Position.Empty()
}

// accept makes this member the leader, once in a term, from the position that it reported.
func (m *Member) accept() {
	if m.role == Standby && m.fenced != nil && m.keepsItsReport() {
		m.role, m.appointedAt, m.chosen = Leader, m.now, ID{}
		m.unfitUntil = 0
		if !m.fenced.Empty() {
			m.floor.Trust(*m.fenced)
		}
		m.beatAt = m.now
	}
}
