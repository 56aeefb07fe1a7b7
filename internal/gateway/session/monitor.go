package session

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/sluicedb/sluice/internal/gateway/advisory"
	"github.com/sluicedb/sluice/internal/sqlerr"
	"github.com/sluicedb/sluice/internal/txid"
)

const (
	// lastWords is how long a session that must end may take to tell its client.
	lastWords = time.Second
	// abandonAfter is how long a batch runs before the gateway looks whether its client is still there.
	// Work that nobody waits for would keep its locks and its place in queues, ahead of its own rerun.
	abandonAfter = time.Second
)

var (
	errCanceled         = sqlerr.New(sqlerr.CodeCanceled, "canceling statement due to user request")
	errStatementTimeout = sqlerr.New(sqlerr.CodeCanceled, "canceling statement due to statement timeout")

	errTerminated         error = fatalf("57P01", "terminating connection due to administrator command")
	errIdleTimeout        error = fatalf("57P05", "terminating connection due to idle-session timeout")
	errIdleInTransaction  error = fatalf("25P03", "terminating connection due to idle-in-transaction timeout")
	errTransactionTimeout error = fatalf("25P04", "terminating connection due to transaction timeout")

	// errRest ends the goroutine of an idle session, and so gives back a grown stack.
	errRest = errors.New("the session is resting")
)

// monitor is the part of a session that other goroutines watch and interrupt.
type monitor struct {
	// poked asks the session to attend before it reads.
	poked atomic.Bool
	// running is the Seq of the id by which the shards know the transaction, or zero.
	running atomic.Uint64
	// signalled says that the transaction may have sent a signal, and justSignalled that the statements last sent may have.
	signalled, justSignalled atomic.Bool

	mu sync.Mutex
	activity
	// attempt tells the work on the shards from that which a replay has left behind. Only the session writes it.
	attempt uint32
	// cause is the pending interruption. A fatal one is never cleared.
	cause  error
	cancel context.CancelCauseFunc
	// alarm interrupts with alarmCause at alarmAt, unless that is zero.
	alarm      *time.Timer
	alarmAt    time.Time
	alarmCause error
	// rested says that the session has had its chance to rest since its last batch.
	rested, closed bool
}

// activity is what a session is doing. Only the session writes it.
type activity struct {
	connected time.Time
	// since is when active last changed, and began is when the open transaction did, or zero.
	since, began       time.Time
	active, failed     bool
	id                 txid.ID
	retries            int
	isolation          string
	application, query string
	// asked is when its last batch arrived.
	asked time.Time
	locks *advisory.Locks
}

// interrupt fails the running statement with cause, or ends the session if that is fatal.
func (s *session) interrupt(cause error) {
	s.monitor.mu.Lock()
	defer s.monitor.mu.Unlock()
	s.interruptLocked(cause)
}

func (s *session) interruptLocked(cause error) {
	m := &s.monitor
	switch {
	case m.closed || isFatal(m.cause):
		return
	case isFatal(cause):
		s.conn.LimitWrites(lastWords)
	case !m.active:
		return
	}
	m.cause = cause
	m.cancel(cause)
	s.txn.Interrupt(cause)
	s.pokeLocked()
}

// pokeLocked wakes the session if it is waiting for its client.
func (s *session) pokeLocked() {
	s.monitor.poked.Store(true)
	s.conn.Wake()
}

// attend does what a poke was for.
func (s *session) attend() error {
	m := &s.monitor
	m.mu.Lock()
	m.poked.Store(false)
	s.conn.Woken()
	cause := m.cause
	m.mu.Unlock()

	idle := s.work == nil && !s.tx.open && !s.spent
	switch {
	case isFatal(cause) || cause != nil && s.copying:
		return cause
	case idle && s.server.draining.Load():
		return errTerminated
	case idle && s.server.aging(s.id):
		// The next answer announces it, since some drivers take no ParameterStatus while idle. This is no batch, and leaves the idle timeout running.
		s.renewID()
		m.mu.Lock()
		s.showLocked()
		m.mu.Unlock()
	}
	if !idle || s.listener == nil {
		return nil
	}
	err := cmp.Or(s.deliver(), s.out.Flush())
	s.out.Begin()
	return err
}

// mayRest is called after a read was woken. It reports whether the session is idle, with no input at hand.
func (s *session) mayRest() bool {
	m := &s.monitor
	m.mu.Lock()
	defer m.mu.Unlock()
	m.rested = !m.active
	return m.rested && s.reader.Rest()
}

// rest waits until there is input or a poke, on a new goroutine's small stack and with no buffer. Then the session goes on.
func (s *session) rest() {
	if !s.monitor.poked.Load() {
		s.conn.AwaitInput()
	}
	s.retire(s.guard(s.serve))
}

// clearInterrupt drops an interruption that has been reported or came too late.
func (s *session) clearInterrupt() {
	s.monitor.mu.Lock()
	defer s.monitor.mu.Unlock()
	s.clearInterruptLocked()
}

func (s *session) clearInterruptLocked() {
	if m := &s.monitor; m.cause != nil && !isFatal(m.cause) {
		m.cause = nil
		s.env.Context, m.cancel = context.WithCancelCause(context.Background())
		s.txn.ClearInterrupt()
	}
}

// startBatch is called for the first message after a pause.
func (s *session) startBatch() {
	s.txn.Resume()
	s.work = workspaces.Get().(*workspace)
	s.work.arrived = time.Now()
	s.adopt()
	m := &s.monitor
	m.mu.Lock()
	defer m.mu.Unlock()
	if s.tx.open {
		s.tx.idle += s.work.arrived.Sub(m.since)
		s.replay.state.tx.idle = s.tx.idle
	}
	m.active, m.since, m.asked, m.rested = true, s.work.arrived, s.work.arrived, false
	s.setAlarmLocked(time.Time{}, nil)
}

// stopwatch holds the statement_timeout of the furthest statement that any attempt has begun.
// What a silent retry runs again takes that statement's time, since its client is waiting for it.
type stopwatch struct {
	statement uint64
	deadline  time.Time
}

// startStatement shows the statement with the given number as running, and starts its timeout.
func (s *session) startStatement(sql string, number uint64) {
	if number > s.stopwatch.statement {
		s.stopwatch = stopwatch{number, deadlineIn(s.settings.Current.StatementTimeout)}
	}
	s.showStatement(sql, s.stopwatch.deadline)
}

// startDescribing is startStatement for one that is only being described.
func (s *session) startDescribing(sql string) {
	if s.work.running || s.executed < s.stopwatch.statement {
		s.showStatement(sql, s.stopwatch.deadline)
		return
	}
	s.monitor.justSignalled.Store(false)
	s.showStatement(sql, deadlineIn(s.settings.Current.StatementTimeout))
}

// deadlineIn returns when a timeout that starts now ends, or zero if it is off.
func deadlineIn(timeout time.Duration) time.Time {
	if timeout == 0 {
		return time.Time{}
	}
	return time.Now().Add(timeout)
}

func (s *session) showStatement(sql string, deadline time.Time) {
	s.out.NextStatement()
	m := &s.monitor
	m.mu.Lock()
	defer m.mu.Unlock()
	m.query = sql
	s.showLocked()
	s.setAlarmLocked(deadline, errStatementTimeout)
}

// endBatch shows the session as idle. As in PostgreSQL, its idle timeouts run only once it is ready for a query.
func (s *session) endBatch(ready bool) {
	if s.work.pinned {
		s.work.pinned = false
		s.locks.Unpin()
	}
	s.work.release()
	s.work = nil
	s.shedArguments()
	s.reader.Settle()
	s.server.holds.Release(&s.share)
	if !slices.ContainsFunc(s.portals, func(p *portal) bool { return p.rows.run != nil }) {
		s.txn.EndStatements()
	}
	s.txn.Idle()
	m := &s.monitor
	m.mu.Lock()
	defer m.mu.Unlock()
	m.active, m.since = false, time.Now()
	if len(m.query) > maxShownQuery {
		m.query = shorten(m.query)
	}
	s.showLocked()
	s.clearInterruptLocked()
	switch v := s.settings.Current; {
	case !ready:
		s.setAlarmLocked(time.Time{}, nil)
	case s.tx.open:
		s.setAlarmLocked(deadlineIn(v.IdleInTransactionTimeout), errIdleInTransaction)
	default:
		s.setAlarmLocked(deadlineIn(v.IdleTimeout), errIdleTimeout)
	}
	if !s.tx.open && s.server.draining.Load() {
		m.poked.Store(true)
	}
}

func (s *session) showLocked() {
	m := &s.monitor
	if !m.began.Equal(s.tx.began) {
		m.retries = 0
	}
	m.id, m.began, m.failed, m.isolation = s.id, s.tx.began, s.tx.failed, s.tx.isolation
	m.application = s.settings.Current.ApplicationName
}

func (m *monitor) showQuery(sql string) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.query = sql
}

func (m *monitor) retried() {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.retries++
}

// setAlarmLocked arranges an interruption at the deadline, if there is one, or at the transaction's own.
func (s *session) setAlarmLocked(deadline time.Time, cause error) {
	m := &s.monitor
	m.alarmAt, m.alarmCause = deadline, cause
	if limit := s.settings.Current.TransactionTimeout; limit > 0 && s.tx.open {
		if at := s.tx.began.Add(limit); m.alarmAt.IsZero() || at.Before(m.alarmAt) {
			m.alarmAt, m.alarmCause = at, errTransactionTimeout
		}
	}
	switch {
	case m.alarmAt.IsZero():
	case m.alarm == nil:
		m.alarm = time.AfterFunc(time.Until(m.alarmAt), s.ring)
	default:
		m.alarm.Reset(time.Until(m.alarmAt))
	}
}

func (s *session) ring() {
	m := &s.monitor
	m.mu.Lock()
	defer m.mu.Unlock()
	if !m.alarmAt.IsZero() && !time.Now().Before(m.alarmAt) {
		s.interruptLocked(m.alarmCause)
	}
}

// inspect enforces the gateway's own limits, and wakes an idle session that has housekeeping to do.
func (s *session) inspect(now time.Time) {
	m, limits := &s.monitor, &s.server.config.Limits
	m.mu.Lock()
	defer m.mu.Unlock()
	open := !m.began.IsZero()
	switch {
	case open && now.Sub(m.began) > limits.TransactionAge:
		s.interruptLocked(fatalf("25P04", "terminating connection because its transaction is older than the gateway's limit of %v", limits.TransactionAge))
	case m.active && now.Sub(m.since) > abandonAfter && s.conn.HungUp():
		s.interruptLocked(fatal{})
	case m.active:
	case open && now.Sub(m.since) > limits.IdleInTransaction:
		s.interruptLocked(fatalf("25P03", "terminating connection because it was idle in a transaction for longer than the gateway's limit of %v", limits.IdleInTransaction))
	case !m.rested && now.Sub(m.since) > restAfter, !open && (s.server.draining.Load() || s.server.aging(m.id)):
		s.pokeLocked()
	}
}

// why returns the reason that ctx ended, if err is due to that.
func why(ctx context.Context, err error) error {
	if err != nil && ctx.Err() != nil {
		return context.Cause(ctx)
	}
	return err
}
