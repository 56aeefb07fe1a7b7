package session

import (
	"context"
	"maps"
	"strconv"

	"github.com/jackc/pgx/v5/pgtype"

	"github.com/sluicedb/sluice/internal/gateway/advisory"
	"github.com/sluicedb/sluice/internal/gateway/execute"
	"github.com/sluicedb/sluice/internal/gateway/plan"
	"github.com/sluicedb/sluice/internal/gateway/session/frontend"
	"github.com/sluicedb/sluice/internal/gateway/txn"
	"github.com/sluicedb/sluice/internal/pgwire"
	"github.com/sluicedb/sluice/internal/shardkey"
	"github.com/sluicedb/sluice/internal/shardwire"
	"github.com/sluicedb/sluice/internal/sqlerr"
)

// lockHistory lets a replay treat advisory locks, which no rollback undoes, as its first attempt found them.
type lockHistory struct {
	// released has the results of the unlocks that came before anything else. Nothing ran under
	// those locks, so they stay released. This attempt has passed the first repeated of them.
	released []bool
	repeated int
	// before is what the session held when this attempt made its first other call, or nil.
	before advisory.Held
	// awaited says that a lock was taken between two attempts, and lingers for the second.
	awaited bool
}

// lock takes a lock. The transaction then sees all that its earlier holders committed.
func (s *session) lock(lock advisory.Lock, wait bool) (bool, error) {
	s.noteLocks()
	s.keepLocks() // or one of them could lapse, and be taken anew unnoticed
	got, err := s.locks.Lock(s.env.Context, s.lockOptions(), lock, wait)
	if got && s.inTxn {
		s.txn.SeeCommitted(s.locks.LastHolder())
	}
	return got, err
}

func (s *session) lockOptions() txn.Options {
	v := s.settings.Current
	return txn.Options{ID: s.id, Role: s.user, RetryTimeout: v.RetryTimeout, LockTimeout: v.LockTimeout}
}

// pinLocks comes before a statement runs. One that takes session-level locks is told their backend at
// its start, so that a try at the transaction's level can tell them from a stranger's. That lasts for the batch.
func (s *session) pinLocks(p *plan.Plan) error {
	if q, ok := p.Statement.(*plan.Query); !ok || !q.LocksForSession {
		return nil
	}
	s.needLocks()
	s.work.pinned = true
	return s.locks.Pin(s.env.Context, s.lockOptions())
}

// unlock runs a call that releases locks, and returns its result.
func (s *session) unlock(call func(linger bool) bool) bool {
	h := &s.replay.locks
	if h.repeated < len(h.released) {
		h.repeated++
		return h.released[h.repeated-1]
	}
	replayable := s.replay.keeping && s.replay.input.Complete()
	if h.before == nil && !s.started() && replayable {
		had := call(false)
		h.released, h.repeated = append(h.released, had), h.repeated+1
		return had
	}
	s.noteLocks()
	return call(replayable && !s.out.Exposed() && len(h.before) > 0)
}

// keepLocks rules out a replay if others may have had a lock that the attempt began with,
// since what ran under it cannot run under it again. Otherwise those that linger stay for now.
func (s *session) keepLocks() {
	if before := s.replay.locks.before; before != nil && !s.locks.Keep(before) {
		s.replay.input.Bar()
	}
}

// letLocksGo comes when the locks that the session has released can be of no use to a replay.
func (s *session) letLocksGo() {
	if h := &s.replay.locks; h.before != nil || h.awaited {
		s.locks.LetGo(s.env.Context)
	}
}

func (s *session) noteLocks() {
	if h := &s.replay.locks; h.before == nil {
		h.before = s.locks.Held()
		maps.DeleteFunc(h.before, func(_ advisory.Lock, count int) bool { return count == 0 })
	}
}

// rewindLocks gives back the locks that an attempt took, so that the next waits for them again, in the same order.
func (s *session) rewindLocks() {
	h := &s.replay.locks
	if h.before != nil {
		s.locks.ReturnTo(s.env.Context, h.before)
	}
	h.before, h.repeated = nil, 0
}

func (s *session) unlockAll() {
	s.needLocks()
	s.unlock(func(linger bool) bool {
		s.locks.UnlockAll(s.env.Context, linger)
		return true
	})
}

// reachLocks precedes a release, which cannot be taken back. It waits, as long as the statement may, until shard 0 answers.
func (s *session) reachLocks() error {
	if s.locks.Confirm(s.env.Context) != nil { // that they are lost is for the release to report
		return context.Cause(s.env.Context)
	}
	return nil
}

func (s *session) needLocks() {
	if s.locks == nil {
		s.locks = s.server.locks.NewLocks(s.txn)
		s.monitor.mu.Lock()
		defer s.monitor.mu.Unlock()
		s.monitor.locks = s.locks
	}
}

func (s *session) describeLock(a *plan.AdvisoryLock, types []uint32) ([]uint32, pgwire.Message, error) {
	key, err := s.newStatement(a.Key, "", types, nil)
	if err == nil {
		err = s.describeFirst(key)
	}
	if err != nil {
		return nil, nil, err
	}
	if a.Try || a.Unlock {
		return key.params, oneColumn(a.Column, pgtype.BoolOID), nil
	}
	return key.params, oneColumn(a.Column, voidOID), nil
}

// lockKey returns the messages of the query that computes a lock's key.
func (s *session) lockKey(p *portal, a *plan.AdvisoryLock) ([]byte, error) {
	args, _ := frontend.DecodeArguments(p.bind) // checked when it was bound
	types, bind := p.statement.params, args.WithResultFormats(nil)
	key, err := s.newStatement(a.Key, "", types, nil)
	if err != nil {
		return nil, err
	}
	// A key that needs no snapshot must not take one, which would then be older than the lock.
	q, _ := key.plan.Statement.(*plan.Query)
	if q != nil && q.Effect == shardwire.Reads && q.Whole.Blind && q.Whole.Verbatim && !q.AsksTime {
		return s.ask(0, s.settings.Current, shardwire.Statement{SQL: a.Key, ParamTypes: types, Bind: bind, Access: q.Access.Traces()})
	}
	return s.collect(a.Key, types, bind)
}

// plainKey returns a lock's key if its arguments are integers that fit, which takes no shard.
func plainKey(p *portal, a *plan.AdvisoryLock) (key []int64, ok bool) {
	args, _ := frontend.DecodeArguments(p.bind) // checked when it was bound
	for _, o := range a.Operands {
		n, err := strconv.ParseInt(o.Text, 10, 64)
		ok = err == nil
		if i := o.Param - 1; i >= 0 && i < min(args.Count, len(p.statement.params)) && args.Value(i) != nil {
			v := shardkey.Value{Data: args.Value(i), Binary: args.ParamFormats.Binary(i), OID: p.statement.params[i]}
			n, ok = shardkey.Integer(v)
			ok = ok && (v.OID == pgtype.Int8OID || v.OID == pgtype.Int4OID && n == int64(int32(n)) || v.OID == pgtype.Int2OID && n == int64(int16(n)))
		}
		if !ok || len(a.Operands) == 2 && n != int64(int32(n)) {
			return nil, false
		}
		key = append(key, n)
	}
	return key, true
}

// lockOf returns the lock that a call names. It has no key if an argument is NULL.
func (s *session) lockOf(p *portal, a *plan.AdvisoryLock) (lock advisory.Lock, err error) {
	if key, ok := plainKey(p, a); ok {
		return advisory.NewLock(key, a.Shared), nil
	}
	messages, err := s.lockKey(p, a)
	if err != nil {
		return lock, err
	}
	rows, err := pgwire.Rows(messages)
	if err != nil || len(rows) != 1 {
		return lock, sqlerr.Unsupported("Lock one key in each statement.", "an advisory lock's key must be a single value")
	}
	var key []int64
	for _, value := range rows[0] {
		if value == nil {
			return lock, nil
		}
		n, _ := strconv.ParseInt(string(value), 10, 64) // PostgreSQL has cast it
		key = append(key, n)
	}
	return advisory.NewLock(key, a.Shared), nil
}

func (s *session) advisoryLock(p *portal, a *plan.AdvisoryLock) (any, error) {
	lock, err := s.lockOf(p, a)
	if err != nil || lock.Key == "" {
		return nil, err
	}
	if err := s.txn.Pay(); err != nil {
		return nil, err
	}
	s.monitor.showQuery(p.statement.text) // and not that of the key
	done, warning, err := s.callLock(&s.env, a, lock)
	if warning != nil {
		err = s.result(warning)
	}
	return done, err
}

// AdvisoryLock implements execute.Host.
func (h host) AdvisoryLock(env *execute.Env, a *plan.AdvisoryLock, key []int64) (bool, []byte, error) {
	lock, try := advisory.NewLock(key, a.Shared), *a
	try.Try = true
	done, warning, err := h.callLock(env, &try, lock)
	if done || err != nil || a.Try || a.Unlock {
		return done, warning, err
	}
	// The calling statement has a backend of shard 0, which the lock's holder may need.
	if h.mayStepAside() {
		return false, nil, txn.StepAside(func() error { return h.awaitAside(lock) })
	}
	done, err = h.locks.Park(func() (bool, error) { return h.lock(lock, true) })
	return done, nil, err
}

// mayStepAside reports whether the attempt can be undone unnoticed, even if the wait then fails: no savepoint
// would survive that. One that has taken other locks keeps them, or two such could undo each other for ever.
func (s *session) mayStepAside() bool {
	r := &s.replay
	return r.keeping && r.input.Complete() && !s.out.Exposed() && len(s.tx.savepoints) == 0 &&
		!s.monitor.signalled.Load() && !s.monitor.justSignalled.Load() && maps.Equal(r.locks.before, s.locks.Held())
}

// awaitAside waits for a lock between two attempts. It only lingers then, since the replay may come to another key.
func (s *session) awaitAside(lock advisory.Lock) error {
	s.locks.Unpin()
	if _, err := s.locks.Lock(s.env.Context, s.lockOptions(), lock, true); s.out.HasResults() && isRefusal(err) {
		return txn.Restart(sqlerr.From(err).Message)
	} else if err != nil {
		return err
	}
	s.locks.Unlock(s.env.Context, lock, true)
	s.replay.locks.before, s.replay.locks.awaited = nil, true
	return nil
}

func (s *session) callLock(env *execute.Env, a *plan.AdvisoryLock, lock advisory.Lock) (done bool, warning []byte, err error) {
	s.needLocks()
	if !a.Unlock {
		if done, err = s.lock(lock, !a.Try); !done && err == nil {
			err = s.checkOwnLock(env, lock)
		}
		return done, nil, err
	}
	if err := s.reachLocks(); err != nil {
		return false, nil, err
	}
	if s.unlock(func(linger bool) bool { return s.locks.Unlock(s.env.Context, lock, linger) }) {
		return true, nil, nil
	} else if s.env.Context.Err() != nil {
		return false, nil, context.Cause(s.env.Context)
	}
	mode := "ExclusiveLock"
	if a.Shared {
		mode = "ShareLock"
	}
	return false, appendReport(nil, 'N', "WARNING", sqlerr.New("01000", "you don't own a lock of type %s", mode)), nil
}
