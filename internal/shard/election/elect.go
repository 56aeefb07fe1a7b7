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
	if votes == nil || m.awaitsChosen() {
		return
	}
	best := votes[0]
	for _, v := range votes[1:] {
		if m.better(v, best) {
			best = v
		}
	}
	// More disks were lost than a shard can bear. Serving what is left would hide that.
	if m.lost = best.Position.Timeline < m.lastServed || m.lacksShared(votes, best); m.lost || m.awaitsFetch(votes, best) {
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

// lacksShared reports whether a damaged member has shared more than the best holds. Then a second disk
// is bad, or the verdict is false. Two trusted members hold each acknowledged commit even so.
func (m *Member) lacksShared(votes []vote, best vote) bool {
	if len(votes) != 2 || votes[0].Trusted && votes[1].Trusted || m.lastServed == 0 {
		return false
	}
	lacks := best.Position.Compare(m.state().Shared) < 0
	for _, p := range m.others {
		lacks = lacks || best.Position.Compare(p.Shared) < 0
	}
	return lacks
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
