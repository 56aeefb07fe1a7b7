package session

import (
	"cmp"
	"slices"
	"time"

	"github.com/sluicedb/sluice/internal/catalog"
	"github.com/sluicedb/sluice/internal/gateway/advisory"
	"github.com/sluicedb/sluice/internal/gateway/meter"
	"github.com/sluicedb/sluice/internal/gateway/plan"
	"github.com/sluicedb/sluice/internal/gateway/session/settings"
	"github.com/sluicedb/sluice/internal/gateway/txn"
	"github.com/sluicedb/sluice/internal/sqlerr"
	"github.com/sluicedb/sluice/internal/timestamp"
	"github.com/sluicedb/sluice/internal/wal"
)

const repeatableRead, serializable = "repeatable read", "serializable"

var errFailedBlock = sqlerr.New("25P02", "current transaction is aborted, commands ignored until end of transaction block")

// transaction is the session's transaction as its client sees it. Package txn hears of it only when a shard must.
type transaction struct {
	// open is set by the first statement, block by BEGIN, and failed by an error in a block.
	open, block, failed bool
	// pipelined says that the running statement is not the first.
	pipelined bool
	// queried says that a statement has been given to the shards, so the modes are fixed.
	queried bool
	// committing says that a COMMIT may have gone to the shards with the statements
	// before it, and ending that those have succeeded, so that an error ends the block.
	committing, ending bool
	began              time.Time
	// idle is how long it has waited for its client.
	idle time.Duration
	modes
	// snapshot, unless zero, is a slot's that it must use.
	snapshot timestamp.Timestamp
	// before is what a rollback returns the settings to.
	before settings.State
	// private is the catalog with the transaction's own DDL, if it has run any.
	private *catalog.Catalog
	// position is the feed's that it last asked for, as making a slot does, or zero.
	position wal.LSN
	// withinDDL says that DDL is running a query, which it has checked against that catalog.
	withinDDL bool
	// first is the catalog of the first statement, and committed the latest without its own DDL.
	first, committed *catalog.Catalog
	// statements counts those that have succeeded on the shards.
	statements int
	// writes counts the statements that may have written.
	writes int
	// notifies says that one of those may have sent a notification.
	notifies   bool
	savepoints []savepoint // shared with a checkpoint, so never changed in place
	// channels are those that the session listens on after a commit. They are never changed in place.
	channels []string
	// temporary says that a temporary table was made, and lapsed is the session's after a commit.
	temporary bool
	lapsed    []string
	// postponed is DDL that runs at the commit. It is never changed in place.
	postponed []postponed
	// lent are its advisory locks that are kept with the session's. They are never changed in place.
	lent []advisory.Lock
	// serial numbers the portals, in order of creation.
	serial int
	// unfollowed has, by shard, the OIDs of constraints that code on another has made IMMEDIATE, and that the role may not name.
	unfollowed map[int][]string
}

type modes struct {
	isolation            string
	readOnly, deferrable bool
}

// open starts an implicit transaction if there is none.
func (s *session) open() {
	s.executed++
	s.tx.pipelined = s.tx.open
	if v := s.settings.Current; !s.tx.open {
		s.tx = transaction{open: true, began: s.work.arrived, before: s.settings, channels: s.channels, lapsed: s.lapsed, serial: s.tx.serial, modes: modes{v.Isolation, v.ReadOnly, v.Deferrable}}
	}
}

// level returns the isolation that the client asked for.
func (s *session) level() txn.Level {
	if s.tx.isolation == repeatableRead || s.tx.isolation == serializable {
		return txn.RepeatableRead
	}
	return txn.ReadCommitted
}

// started reports whether anything of the transaction has reached a shard.
func (s *session) started() bool { return s.inTxn && s.txn.Started() }

// join readies txn for a statement. The level counts only if this is the first.
func (s *session) join(level txn.Level) {
	v := s.settings.Current
	backend, readOnly := s.backendSettings(v), s.readOnlyForGood()
	if s.renewed && s.spent {
		s.markRenewal()
	}
	if !s.inTxn {
		id, attempt := s.chooseID()
		s.begun = txn.Options{ID: id, FirstAttempt: attempt, Level: level, ReadOnly: readOnly, Role: s.user, Settings: backend}
		s.begun.PrefersReadCommitted = s.level() == txn.ReadCommitted
		s.txn.Begin(s.begun)
		s.inTxn = true
		s.monitor.running.Store(id.Seq)
	}
	if !s.txn.Started() {
		s.begun.Level, s.begun.ReadOnly = level, readOnly
		s.txn.SetMode(level, s.tx.isolation == serializable, readOnly)
		s.txn.SetSnapshot(s.tx.snapshot)
	}
	s.begun.Settings, s.begun.RetryTimeout, s.begun.LockTimeout = backend, v.RetryTimeout, v.LockTimeout
	s.begun.Role = s.user
	s.txn.SetRole(s.user)
	s.txn.SetSettings(backend)
	s.txn.SetRetryTimeout(v.RetryTimeout)
	s.txn.SetLockTimeout(v.LockTimeout)
	if s.resent > 0 && s.spent {
		s.txn.Resend(s.resent)
	}
}

// commit runs what is queued and commits.
func (s *session) commit() error {
	if err := cmp.Or(s.checkID(), s.subscribe()); err != nil {
		return err
	}
	s.spareID()
	// The commit may travel with the statements only if no portal has work left that could fail.
	s.tx.committing = true
	ran := len(s.work.queue) > 0
	last, err := s.runSteps(!s.tx.temporary && !slices.ContainsFunc(s.portals, (*portal).busy))
	if err != nil {
		return err
	}
	if s.tx.block {
		if err := s.finishStep(last); err != nil {
			return err
		}
		last = nil
	}
	s.tx.ending = true
	// A commit that travelled with its statements had the advisory locks confirmed before those.
	if err = s.settlePortals(); err == nil && !ran && s.tx.writes > 0 {
		err = s.locks.Confirm(s.env.Context)
	}
	if err == nil && s.inTxn {
		err = s.server.executor.CheckDeferred(&s.env)
	}
	if err == nil && s.tx.temporary {
		err = s.dropTemporary()
	}
	if err == nil {
		err = s.runPostponed()
	}
	if err == nil && s.inTxn {
		err = s.txn.Commit()
	}
	if err != nil {
		s.failStep(last, err)
		return err
	}

	s.leaveTxn()
	if s.tx.private != nil && s.tx.private.Changed || s.tx.queried && s.begun.Level == txn.Bare {
		_, _ = s.refresh() // a shard would refuse the old catalog anyway
	}
	for _, p := range s.portals {
		p.held = p.hold
	}
	if s.tx.statements > 0 {
		took := time.Since(s.tx.began)
		meter.Committed(s.tx.statements, took)
		s.txn.Account(took, s.tx.idle)
	}
	s.settings.Commit(s.txn.ReadBack)
	s.lapsed = s.tx.lapsed
	s.keepChannels()
	s.end()
	// The client must not be told of an error now, so its connection is all that is left to lose.
	if s.finishStep(last) != nil {
		return fatal{}
	}
	return nil
}

// rollback undoes the whole transaction. It fails only if a commit that was under way may have happened.
func (s *session) rollback() error {
	defer s.returnLocks(0)
	for _, p := range s.portals { // their names last until the block ends
		if !p.held {
			_ = p.rows.close()
		}
	}
	s.settings.RollBack(s.tx.before)
	s.tx.private, s.tx.savepoints = nil, nil
	s.adopt()
	if !s.inTxn {
		return nil
	}
	s.leaveTxn()
	return s.txn.Rollback()
}

func (s *session) end() {
	s.returnLocks(0)
	s.dropPortals(0)
	s.tx = transaction{}
	s.monitor.signalled.Store(false)
	s.monitor.justSignalled.Store(false)
	s.adopt()
}

// abort does to the transaction what any error does, and returns the error to report.
func (s *session) abort(cause error) *sqlerr.Error {
	s.clearInterrupt()
	tx, e := &s.tx, s.explainLapsed(sqlerr.From(cause))
	if !tx.open {
		return e
	}
	inDoubt := func() bool { return tx.committing && e.Code == sqlerr.CodeUnknown }
	if n := len(tx.savepoints); n > 0 && !tx.ending && !inDoubt() {
		innermost := &tx.savepoints[n-1]
		s.settings.RollBack(innermost.settings)
		tx.failed, tx.committing = true, false
		s.adopt()
		s.txn.UndoFailed(innermost.name)
		s.returnLocks(innermost.lent)
		return e
	}
	if err := s.rollback(); err != nil {
		e = sqlerr.From(err)
	}
	// A block whose outcome is in doubt is over: a ROLLBACK would claim that nothing was committed.
	if tx.failed = tx.block && !tx.ending && !inDoubt(); !tx.failed {
		s.end()
	}
	return e
}

func (s *session) begin(b *plan.Begin) error {
	if s.tx.block {
		if err := s.warn("25001", "there is already a transaction in progress"); err != nil {
			return err
		}
	}
	if err := s.setModes(b.Modes); err != nil {
		return err
	}
	s.tx.block = true
	s.complete(b.Tag)
	return nil
}

// finish runs COMMIT or ROLLBACK.
func (s *session) finish(commit, chain bool) error {
	tag, kept := "ROLLBACK", s.tx.modes
	if commit = commit && !s.tx.failed; commit {
		tag = "COMMIT"
	} else if len(s.tx.savepoints) > 0 { // they are rolled back first
		kept.readOnly = s.tx.savepoints[0].readOnly
	}
	if !commit || !s.tx.block {
		if err := s.runQueue(); err != nil {
			return err
		}
	}
	var err error
	switch {
	case !s.tx.block && chain:
		err = s.needBlock(tag + " AND CHAIN")
	case !s.tx.block:
		err = s.warn("25P01", "there is no transaction in progress")
	}
	switch {
	case err != nil:
	case commit:
		err = s.commit()
	default:
		err = s.rollback()
		s.end()
	}
	if err != nil {
		return err
	}
	s.complete(tag)
	s.nextID()
	if err := s.passCommit(); err != nil || !chain {
		return err
	}
	s.open()
	s.tx.block, s.tx.modes, s.spent = true, kept, true
	s.checkpoint()
	return nil
}

// passCommit puts a transaction's end, and its replies, out of any replay's reach.
func (s *session) passCommit() error {
	if s.emit() != nil {
		return fatal{}
	}
	s.work.ended, s.script.running = true, ""
	s.checkpoint()
	return nil
}

func (s *session) setModes(m plan.Modes) error {
	tx := &s.tx
	refuse := func(message string) error { return sqlerr.New("25001", "%s", message) }
	if m.Isolation != "" && m.Isolation != tx.isolation {
		isolation, err := settings.Isolation("transaction_isolation", m.Isolation)
		switch {
		case err != nil:
			return err
		case isolation == tx.isolation:
		case tx.queried:
			return refuse("SET TRANSACTION ISOLATION LEVEL must be called before any query")
		case len(tx.savepoints) > 0:
			return refuse("SET TRANSACTION ISOLATION LEVEL must not be called in a subtransaction")
		}
		tx.isolation = isolation
	}
	if m.ReadOnly != nil {
		switch {
		case *m.ReadOnly || !tx.readOnly:
		case len(tx.savepoints) > 0:
			return refuse("cannot set transaction read-write mode inside a read-only transaction")
		case tx.queried:
			return refuse("transaction read-write mode must be set before any query")
		}
		tx.readOnly = *m.ReadOnly
	}
	if m.Deferrable != nil {
		if tx.queried {
			return refuse("SET TRANSACTION [NOT] DEFERRABLE must be called before any query")
		}
		tx.deferrable = *m.Deferrable
	}
	return nil
}

func (s *session) needBlock(command string) error {
	if s.tx.block {
		return nil
	}
	return sqlerr.New("25P01", "%s can only be used in transaction blocks", command)
}

// inBlock reports whether the statement runs after BEGIN, as one of several
// in a Query or, from PostgreSQL 18 on, behind another in a pipeline.
func (s *session) inBlock() bool {
	return s.tx.block || s.script.several || s.tx.pipelined && s.server.since18()
}
