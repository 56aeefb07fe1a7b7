package election

// elect takes a term when that looks worthwhile, and as the candidate appoints its winner.
func (m *Member) elect() {
	able := func(s State) bool { return !s.Unable }
	if m.role == Candidate {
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

// quorum returns the members whose state is ok, if they are enough to elect:
// two trusted ones, or all. Either way one of them holds each acknowledged commit.
// A damaged member counts as the one lost disk, if neither other is known to have lost any of its data.
func (m *Member) quorum(ok func(State) bool) []vote {
	var votes []vote
	trusted, damaged, lacking := 0, 0, 0
	for i := range m.size {
		s := m.peers[i].State
		if i == m.id.Index {
			s = m.state()
		} else if !m.current(&m.peers[i]) {
			continue
		}
		if ok(s) {
			votes = append(votes, vote{ID{i, m.roster[i]}, s})
			if s.Trusted {
				trusted++
			}
			if s.Outdated || s.Reported && s.Position.Empty() && !s.Cleared && m.lastServed > 0 {
				lacking++
			}
		} else if s.Damaged {
			damaged++
		}
	}
	if len(votes) == 2 && damaged == 1 && lacking == 0 {
		return votes
	}
	if trusted < 2 && len(votes) < m.size {
		return nil
	}
	return votes
}

func (m *Member) appoint() {
	votes := m.quorum(func(s State) bool { return s.Reported })
	if own := m.state(); votes == nil || m.chosen && !own.Reported && !own.Unable && m.now < m.tookAt+successorTime {
		return
	}
	best := votes[0]
	for _, v := range votes[1:] {
		if m.better(v, best) {
			best = v
		}
	}
	// More disks were lost than a shard can bear. Serving what is left would hide that.
	if m.lost = best.Position.Timeline < m.lastServed; m.lost || m.awaitsFetch(votes, best) {
		return
	}
	m.role, m.winner = Standby, best.ID
	if best.ID == m.id {
		m.accept()
	}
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
	return a.ID == m.id && !a.Position.Empty()
}

// accept makes this member the leader, once in a term, from the position that it reported.
func (m *Member) accept() {
	if m.role == Standby && m.fenced != nil && m.keepsItsReport() {
		m.role, m.appointedAt, m.chosen = Leader, m.now, false
		m.unfitUntil = 0
		if !m.fenced.Empty() {
			m.floor.Trust(*m.fenced)
		}
		m.beatAt = m.now
	}
}
