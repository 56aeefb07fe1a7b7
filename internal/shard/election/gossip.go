package election

func (msg Message) apply(m *Member) {
	from := msg.From
	if from.Index < 0 || from.Index >= m.size || from.Index == m.id.Index {
		return
	}
	m.meet(msg.Roster)
	p := &m.peers[from.Index]
	if from.Incarnation != m.roster[from.Index] || msg.Sequence <= p.sequence {
		return
	}
	m.promise(msg.Term)
	p.State, p.sequence, p.staleAt = msg.State, msg.Sequence, m.now+freshTime
	if from == m.grant.holder && (msg.Term > m.grant.term || msg.Role == Resigned) {
		m.grant.until = 0 // its holder has given the lease up, so nobody need wait for it
	}
	if msg.Term < m.term {
		return
	}
	if msg.Winner == m.id {
		m.accept()
	}
	switch {
	case m.role == Leader:
		if msg.Granted > 0 && msg.Granted+LeaseTime > p.lease {
			p.lease, m.heardAt = msg.Granted+LeaseTime, m.now
		}
	case msg.Role == Leader:
		m.hearLeader(from, msg)
	case msg.Role == Resigned:
		m.hearResignation(msg.Successor)
	case msg.Role == Candidate && m.leader == ID{}:
		m.suspectAt = m.now + Patience
	case m.leader != ID{}:
		m.hearStandby()
	}
}

// hearStandby learns that the network works. Until then a leader's silence proves nothing, unless its link has broken.
func (m *Member) hearStandby() {
	if linked := m.peers[m.leader.Index].staleAt > 0; linked && !m.reprieved {
		m.suspectAt, m.reprieved = max(m.suspectAt, m.now+reprieve), true
	}
}

func (m *Member) hearLeader(from ID, msg Message) {
	m.leader, m.chosen = from, msg.Successor // one that is slow to stop can be deposed before it resigns
	m.grant = grant{from, m.term, m.now + grantTime}
	m.granted = msg.Asked
	if msg.Hears {
		m.touchedAt = m.now
	}
	// A leader that can send but not hear has no lease, and is no sign of life.
	if msg.Leased {
		m.suspectAt, m.reprieved = m.now+m.patienceWith(msg.Late), false
	}
	if msg.Serving {
		m.fruitless, m.unfitUntil, m.lastServed = 0, 0, m.term
	}
	if msg.History != nil {
		m.history = msg.History
	}
	// Joins are numbered within an incarnation, so the answer must be meant for this one.
	if msg.Roster[m.id.Index] == m.id.Incarnation && msg.Admission.Number == m.join.Number {
		m.admission = msg.Admission
	}
}

func (m *Member) hearResignation(successor ID) {
	if m.suspects() && m.leader == (ID{}) {
		return
	}
	m.loseLeader()
	m.choose(successor)
}

// choose gives the successor a head start as the candidate, which saves a message.
func (m *Member) choose(successor ID) {
	if m.chosen = successor; successor != (ID{}) && successor != m.id {
		m.campaignAt = max(m.campaignAt, m.now+freshTime)
	}
}

func (m *Member) loseLeader() {
	m.leader, m.history, m.attached = ID{}, nil, false
	m.suspectAt = m.now
}

func (c Connected) apply(m *Member) { m.peers[c.Index].sent = State{} }

// A broken link is only a hint: an election still needs a second member's
// suspicion, and the leader's next heartbeat clears this one.
func (u Unreachable) apply(m *Member) {
	m.peers[u.Index].staleAt = 0
	if m.leader != (ID{}) && m.leader.Index == u.Index {
		m.suspectAt = m.now
	}
}

// The dead answer nobody, so their leases need no waiting for. A firewall can refuse connections too. That does
// what a jump of this member's clock would, and is as harmless: no answer rests on a lease alone (claim.go).
func (g Gone) apply(m *Member) {
	if m.grant.holder == ID(g) {
		m.grant.until = 0
		Unreachable{g.Index}.apply(m)
	}
}

func (m *Member) suspects() bool { return m.role != Leader && m.now >= m.suspectAt }

// beats reports whether this member sends on a timer. A content standby only answers its leader.
func (m *Member) beats() bool {
	return m.size > 1 && (m.leader == ID{} || m.now >= m.suspectAt-doubtTime)
}

// state returns what this member tells everyone.
func (m *Member) state() State {
	s := State{
		Roster: m.roster, Term: m.term, Role: m.role, Winner: m.winner, Successor: m.successor,
		Trusted: m.floor.Trusted(), Suspects: m.suspects(), Unable: m.unable || m.leaving, Full: m.full,
		Unfit: m.now < m.unfitUntil, Unread: m.unread, Outdated: m.floor.Record().Outdated && !m.cleared,
	}
	if m.role == Leader {
		s.Serving = m.serving
		s.Leased = m.now < max(min(m.lease(), m.heardAt+hearingTime), m.appointedAt+LeaseTime)
	} else if m.abstains() {
		s.Unable = true
	} else if m.fenced != nil && m.now >= m.grant.until && !m.leaving {
		s.Reported, s.Position, s.Cleared = true, *m.fenced, m.cleared
	}
	if s.Damaged = m.damaged && m.now >= m.grant.until; s.Damaged || s.Outdated && s.Reported {
		s.Shared = m.floor.Record().Shared
	}
	if s.Damaged {
		s.LastCommit = m.lastCommit
	}
	return s
}

// gossip sends the state to those for whom it has changed, and to all on a heartbeat.
func (m *Member) gossip() {
	beat := m.beats() && m.now >= m.beatAt
	if beat {
		m.beatAt = m.now + Heartbeat
	}
	common := m.state()
	for i, p := range m.others {
		msg := Message{From: m.id, State: common}
		if m.role == Leader {
			msg.Asked, msg.Late, msg.Admission = m.now, m.late.repeated(), p.admission
			msg.Hears = m.now < p.staleAt
			if p.Term < m.term || p.Join.Number == 0 {
				msg.History = m.history
			}
		} else if m.leader == (ID{i, m.roster[i]}) {
			msg.Granted, msg.Join, msg.Attached = m.granted, m.join, m.attached
		}
		if beat || msg.State != p.sent {
			m.sequence++
			msg.Sequence, p.sent = m.sequence, msg.State
			m.env.Send(i, msg)
		}
	}
}
