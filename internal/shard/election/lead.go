package election

import "time"

// lead keeps the lease current and admits standbys.
func (m *Member) lead() {
	if m.role == Leader {
		m.touchedAt, m.resigning = m.now, m.resigning || m.leaving
	}
	for i, p := range m.others {
		if m.full {
			Yield{i}.apply(m)
		}
		if m.role == Leader && m.history != nil && m.current(p) && !p.admitting && p.Join.Number > p.admission.Number {
			p.admitting = true
			m.env.Admit(m.term, ID{i, m.roster[i]}, p.Join)
		}
	}
	m.env.Lease(m.lease())
}

// lease returns until when no other member can be appointed without this one's report.
func (m *Member) lease() time.Duration {
	if m.role != Leader || m.resigning {
		return 0
	}
	if m.size == 1 {
		return forever
	}
	var until time.Duration
	for _, p := range m.others {
		until = max(until, p.lease)
	}
	return until
}

// CanYield reports whether this member serves, and the one at index has caught up and has room.
func (m *Member) CanYield(index int) bool {
	if !m.Status().Serving || index == m.id.Index || index < 0 || index >= m.size {
		return false
	}
	p := &m.peers[index]
	return m.current(p) && p.Trusted && p.Attached && !p.Unable && !p.Full
}

// Rejoining reports whether another member is being rewound or copied, or is catching up. A new term would begin that anew.
func (m *Member) Rejoining() bool {
	for _, p := range m.others {
		if m.current(p) && p.Join.Number > 0 && !p.Attached {
			return true
		}
	}
	return false
}

// CatchesUp reports whether the member at index is there, and has yet to catch up. It takes no WAL while it reads its files, or syncs or replays a copy.
func (m *Member) CatchesUp(index int) bool {
	p := &m.peers[index]
	return m.current(p) && (!p.Trusted || p.Unread) && !p.Unable
}

// Hears reports whether the member at index has lately sent anything.
func (m *Member) Hears(index int) bool { return m.now < m.peers[index].staleAt }

func (y Yield) apply(m *Member) {
	if m.CanYield(y.To) {
		m.resigning, m.successor = true, ID{y.To, m.roster[y.To]}
	}
}

// MayStepDown reports whether this member leads, and another could take over. A stalled
// leader cannot hand on the end of its log, so the two others must elect without it.
func (m *Member) MayStepDown(s StepDown) bool {
	if m.role != Leader || m.resigning || m.task.Kind != Lead || s.To == m.id.Index || s.To < 0 || s.To >= m.size {
		return false
	}
	for i, p := range m.others {
		ready := m.current(p) && p.Trusted && !p.Unable && !p.Join.Discard
		if !ready && (s.Stalled || i == s.To) {
			return false
		}
	}
	return !m.peers[s.To].Full
}

func (s StepDown) apply(m *Member) {
	if !m.MayStepDown(s) {
		return
	}
	m.resigning, m.successor, m.unfitUntil = true, ID{s.To, m.roster[s.To]}, m.now+unfitTime
	if s.Stalled {
		m.resign()
	}
}

// abstains reports whether this member withholds its report, so as not to win again
// with a log that nobody else has. It does that only while the others can do without it.
func (m *Member) abstains() bool { return m.now < m.unfitUntil && m.OthersCanElect() }

// OthersCanElect reports whether an election would need no report from this member.
func (m *Member) OthersCanElect() bool {
	for _, p := range m.others {
		if m.now >= p.staleAt || !p.Trusted || p.Unable || p.Unfit {
			return false
		}
	}
	return m.size > 1
}

func (p Promoted) apply(m *Member) {
	if m.task.Term == m.term {
		m.history, m.beatAt = &p.History, m.now
	}
}

func (Serving) apply(m *Member) {
	if m.task.Term == m.term {
		m.serving, m.fruitless = true, 0
	}
}

func (a Admitted) apply(m *Member) {
	if a.Term != m.term || a.Peer.Incarnation != m.roster[a.Peer.Index] {
		return
	}
	// Two members must not each discard their data because the other holds it.
	for i, third := range m.others {
		if i != a.Peer.Index && (!m.current(third) || !third.Trusted || third.Join.Discard) {
			a.Admission.Covered = false
		}
	}
	p := &m.peers[a.Peer.Index]
	p.admitting = false
	if a.Admission.Number == 0 {
		p.staleAt = 0 // try again at its next message, not at once
		return
	}
	p.admission = a.Admission
}

// resign ends this member's term, and with it the lease. It reports only once its Lead task has ended.
func (m *Member) resign() {
	m.role, m.serving, m.history = Resigned, false, nil
	m.suspectAt = m.now
	m.choose(m.successor)
}
