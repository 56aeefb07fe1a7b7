package election

import (
	"time"

	"github.com/sluicedb/sluice/internal/shard/floor"
	"github.com/sluicedb/sluice/internal/wal"
)

const (
	// Heartbeat is how often a leader asks for its lease, and a member without one repeats its state.
	Heartbeat = 200 * time.Millisecond
	// LeaseTime runs from the leader's request. A lapse only delays answers.
	LeaseTime = 700 * time.Millisecond
	// Patience is how long a standby waits for a sign of life before it suspects the leader.
	Patience = 1100 * time.Millisecond

	// A standby begins to beat doubtTime before it would suspect the leader. That gives the other time for a reprieve.
	doubtTime = 3 * Heartbeat
	// reprieve is how long a leader has to get through, once the other standby has.
	reprieve = doubtTime - Heartbeat/2
	// grantTime runs from the request's arrival, and allows for clocks whose rates differ by 5%.
	grantTime = LeaseTime + LeaseTime/20
	// freshTime is how long a peer's state counts as current.
	freshTime = 3 * Heartbeat
	// stallTime is a gap between steps that only a pause of this process explains.
	stallTime = 2 * Heartbeat
	// hearingTime is how long after a grant has arrived a leader says that it hears.
	hearingTime = Heartbeat + Heartbeat/2
	// successorTime is how long a candidate waits for the chosen successor's report, when it has enough of the others'.
	successorTime = 3 * time.Second
	// A leader is isolated after loneTime without a lease. Another member is after lostTime without a leader that hears it.
	loneTime = 3 * time.Second
	lostTime = 10 * time.Second
	// unfitTime is how long a member that stepped down leaves the election to the others.
	unfitTime  = 5 * time.Second
	maxBackoff = 5 * time.Second
	forever    = time.Duration(1<<63 - 1)
)

// Member is one run of one member of a shard.
type Member struct {
	env    Env
	id     ID
	size   int
	now    time.Duration
	roster Roster
	peers  [MaxMembers]peer

	term uint64
	termState
	// lastServed is the latest term that is known to have had a serving primary.
	lastServed uint64

	// floor knows whether the disk holds all that this member ever acknowledged.
	floor *floor.Floor
	grant grant
	// touchedAt is when it last led, or heard from a leader that hears it.
	touchedAt time.Duration

	suspectAt  time.Duration
	campaignAt time.Duration
	taking     bool // a TakeTerm is under way
	// fruitless counts the terms since one was seen to serve.
	fruitless int
	// chosen is the member that the last leader named as its successor, or the zero ID.
	chosen     ID
	unfitUntil time.Duration

	work
	full, leaving bool
	sequence      uint64
	beatAt        time.Duration
	wakeAt        time.Duration
	late          lateness
}

// termState is forgotten with each new term.
type termState struct {
	role Role
	// fenced is PostgreSQL's position while it is known to receive nothing.
	fenced *wal.Position
	// fetchedFrom is what it had reported when it began a Fetch, if it has.
	fetchedFrom *wal.Position
	// history is the leader's, be that this member or another.
	history *wal.History

	// As the candidate:
	tookAt     time.Duration
	fetchUntil time.Duration
	winner     ID
	loss       Loss
	// waived is a report from which the operator lets the shard go on, whatever it lacks.
	waived wal.Position

	// As the leader:
	appointedAt time.Duration
	heardAt     time.Duration // when the latest grant arrived
	serving     bool
	resigning   bool
	successor   ID

	// As a standby:
	leader    ID
	granted   time.Duration
	join      Join
	admission Admission
	attached  bool
	// reprieved says that the other standby has been heard since the leader's last sign of life.
	reprieved bool
}

type peer struct {
	State
	sequence uint64
	// staleAt is when State stops counting as current.
	staleAt time.Duration
	sent    State

	// What a leader holds for this peer, in this term:
	lease     time.Duration
	admitting bool
	admission Admission
}

// grant is the last lease that this member gave.
type grant struct {
	holder ID
	term   uint64
	until  time.Duration
}

// New starts a member of a shard of the given size. The record must be one in
// which the meta nodes had just stored id. Times must be positive, and count suspension.
func New(env Env, id ID, size int, record Record, floor *floor.Floor, now time.Duration) *Member {
	m := &Member{env: env, id: id, size: size, floor: floor, now: now, wakeAt: now, touchedAt: now, term: record.Term, lastServed: record.Served, roster: record.Roster}
	// One that led had waited its grants out, and has made none since.
	if size > 1 && record.Term > 0 && !record.Led {
		m.grant.until = now + grantTime // an earlier incarnation may just have granted one
	}
	return m
}

// Handle takes one event. Call it with Tick after New, and whenever Wake has come.
func (m *Member) Handle(now time.Duration, e Event) {
	// A member that was paused does not blame the leader for the time it missed.
	if gap := now - m.now; gap > stallTime && !m.suspects() {
		m.suspectAt += gap - Heartbeat
	}
	m.late.note(now, now-m.wakeAt)
	m.now = now
	e.apply(m)
	m.elect()
	m.lead()
	m.drive()
	m.gossip()
	m.wakeAt = m.Wake()
}

// Wake returns when the member next needs a Tick.
func (m *Member) Wake() time.Duration {
	wake := m.now + Heartbeat + Heartbeat/2
	if m.beats() {
		wake = min(wake, m.beatAt)
	}
	for _, at := range [...]time.Duration{m.suspectAt - doubtTime, m.suspectAt, m.campaignAt, m.retryAt} {
		if at > m.now {
			wake = min(wake, at)
		}
	}
	if m.leader == (ID{}) && m.grant.until > m.now {
		wake = min(wake, m.grant.until)
	}
	return wake
}

// Status is a member's view of itself.
type Status struct {
	Term    uint64
	Task    TaskKind
	Serving bool
	// Leader is the member that this one follows, or the zero ID.
	Leader ID
	// CaughtUp means that the member is trusted, and attached if there is a leader.
	CaughtUp bool
	// Isolated means that it has long been of no use: as a leader for want of a standby, else for want of a leader.
	Isolated bool
	// Unread means that it was the primary, and has not led or followed since a Fence left its files to be read.
	Unread bool
	// Loss is why this member, as the candidate, appoints nobody.
	Loss Loss
	// Replaced means that a later incarnation has started, so this one should stop.
	Replaced bool
}

// Status returns the member's view of itself.
func (m *Member) Status() Status {
	isolated, heard := m.now > m.touchedAt+lostTime, false
	if m.role == Leader {
		isolated = !m.resigning && m.now-loneTime > max(m.lease(), m.appointedAt+LeaseTime)
	}
	for _, p := range m.others {
		heard = heard || m.now < p.staleAt
	}
	// Without a leader it still counts toward an election, if anybody is there to hold one.
	counts := m.role == Leader || !isolated || m.leader == ID{} && heard
	return Status{
		Term: m.term, Task: m.task.Kind, Leader: m.leader, Loss: m.loss, Isolated: isolated, Unread: m.unread && !m.serving,
		Serving:  m.role == Leader && m.serving && !m.resigning,
		CaughtUp: m.floor.Trusted() && !m.unable && counts && (m.leader == ID{} || m.attached),
		Replaced: m.roster[m.id.Index] > m.id.Incarnation,
	}
}

func (Tick) apply(*Member)         {}
func (f DiskFull) apply(m *Member) { m.full = bool(f) }
func (Leave) apply(m *Member)      { m.leaving = true }

func (r Record) apply(m *Member) {
	m.meet(r.Roster)
	m.promise(r.Term)
	m.lastServed = max(m.lastServed, r.Served)
}

// meet learns of new incarnations, and stops counting on the ones they replace.
func (m *Member) meet(roster Roster) {
	for i := range m.size {
		if roster[i] <= m.roster[i] {
			continue
		}
		m.roster[i] = roster[i]
		m.peers[i] = peer{}
		if i == m.id.Index {
			m.leaving = true
		}
		if m.leader != (ID{}) && m.leader.Index == i {
			m.loseLeader()
		}
	}
}

// promise moves to a later term. The steps that follow each event stop the work of the earlier one.
func (m *Member) promise(term uint64) {
	if term <= m.term {
		return
	}
	if m.role == Leader { // its pauses have been dealt with, and should not slow the next failover
		m.late = lateness{}
	}
	m.term, m.termState = term, termState{}
	for i := range m.peers {
		p := &m.peers[i]
		p.lease, p.admitting, p.admission = 0, false, Admission{}
	}
	m.suspectAt, m.retryAt = m.now+Patience, 0
	// Each skipped term leaves a file on every member, so failing elections slow down.
	m.fruitless++
	m.campaignAt = m.now + backoff(m.fruitless-2)
}

func backoff(failures int) time.Duration {
	if failures <= 0 {
		return 0
	}
	return min(50*time.Millisecond<<min(failures, 10), maxBackoff)
}

func (m *Member) others(yield func(int, *peer) bool) {
	for i := range m.size {
		if i != m.id.Index && !yield(i, &m.peers[i]) {
			return
		}
	}
}

// current reports whether p's state is recent and of this term.
func (m *Member) current(p *peer) bool { return p.Term == m.term && m.now < p.staleAt }
