package election

import (
	"time"

	"github.com/sluicedb/sluice/internal/wal"
)

// work is the state of the local PostgreSQL and of the task on it.
type work struct {
	task      Task
	cancelled bool
	failures  int
	retryAt   time.Duration
	joins     uint64

	unable bool // the last Fence failed
	stale  bool // see Finished
	// damaged means that the last Fence failed because of the data, which then counts as lost.
	damaged bool
	cleared bool // see Finished
	unread  bool // see Finished
	// lastCommit is that of State.
	lastCommit wal.Position
}

// drive cancels a task that is no longer wanted, or starts the next one.
func (m *Member) drive() {
	if m.task.Kind != 0 {
		if !m.cancelled && !m.wanted() {
			m.cancelled = true
			m.env.Cancel(m.resigning)
		}
		return
	}
	if m.role == Leader && m.resigning {
		m.resign()
	}
	if m.leaving {
		return
	}
	if task := m.next(); task.Kind != 0 {
		task.Term = m.term
		if m.fenced != nil {
			task.Position = *m.fenced
		}
		m.task, m.cancelled, m.fenced = task, false, nil
		m.env.Start(task)
	}
}

func (m *Member) wanted() bool {
	switch {
	case m.leaving:
		return false
	case m.task.Kind == Fence: // its result is good for any term
		return true
	case m.task.Term != m.term:
		return false
	case m.task.Kind == Lead || m.task.Kind == Found || m.role == Leader:
		return !m.resigning
	case m.task.Kind == Fetch:
		return m.leader == ID{}
	}
	return m.task.Leader == m.leader
}

func (m *Member) next() Task {
	switch {
	case m.role == Leader && m.fenced.Empty():
		return Task{Kind: Found}
	case m.role == Leader:
		return Task{Kind: Lead}
	case m.now < m.retryAt:
		return Task{}
	case m.history != nil && (m.fenced != nil || m.stale && m.unable):
		return m.attach()
	case m.fenced == nil:
		return Task{Kind: Fence}
	}
	return m.fetch()
}

// attach asks the leader for a slot and, once admitted, says how to use it.
func (m *Member) attach() Task {
	empty := !m.stale && m.fenced.Empty()
	// A standby beyond the fork would acknowledge commits that it lacks.
	diverged := !m.stale && !empty && !m.history.Contains(*m.fenced)
	if m.join.Number == 0 {
		m.joins++
		m.join = Join{Number: m.joins, Discard: m.stale || diverged}
	}
	task := Task{Leader: m.leader, History: m.history, Target: m.admission.Target, Diverged: diverged}
	if !m.stale && !empty {
		task.Fork = m.history.ForkFrom(*m.fenced)
	}
	switch {
	case m.admission.Number != m.join.Number:
		return Task{}
	case !empty && !m.join.Discard:
		task.Kind = Follow
	case empty || m.admission.Covered || m.superseded():
		task.Kind, task.Covered = Rejoin, !empty
		m.floor.Distrust()
	default:
		task.Kind = Copy
	}
	return task
}

// superseded reports whether a term has served that this member's log never reached. Its barrier
// then went through the two other members, so both have all that this one acknowledged, even if one is away.
func (m *Member) superseded() bool { return m.fenced != nil && m.fenced.Timeline < m.lastServed }

func (CaughtUp) apply(m *Member) {
	if m.task.Term == m.term && m.history != nil {
		m.attached, m.failures, m.unread = true, 0, false
		m.floor.Trust(wal.Position{System: m.history.System, Timeline: m.term, LSN: m.task.Target})
	}
}

func (f Finished) apply(m *Member) {
	task := m.task
	m.task, m.join, m.admission, m.attached = Task{}, Join{}, Admission{}, false
	switch task.Kind {
	case Fence:
		m.unable, m.damaged, m.cleared, m.unread = f.Failed, f.Failed && f.Stale, f.Cleared, f.Unread
		if m.lastCommit = f.LastCommit; !m.unable {
			m.fenced = &f.Position
			m.floor.Fenced(f.Position)
		}
	case Found, Lead:
		if task.Term == m.term {
			if task.Kind == Found {
				m.successor = m.id
			} else if f.Failed && !m.cancelled && !m.serving {
				m.unfitUntil = m.now + unfitTime // or it would win again with what it has just written
			}
			m.resign()
		}
	case Rejoin, Copy:
		// Whatever became of the data, the next Fence will tell.
		m.stale, m.damaged = false, false
	}
	if !f.Failed || m.cancelled {
		return
	}
	m.stale = m.stale || f.Stale || f.Renew
	m.retryAt = m.now + backoff(m.failures)
	m.failures++
}
