// Package session is everything that faces a client: the protocol's state
// machine, transactions as the client sees them, and silent replay.
//
// One goroutine owns a session. Others touch only its monitor (see monitor.go).
//
// Statements for the shards are queued, not run, until something needs their
// results (pipeline.go). So a pipeline travels as one batch, with its commit.
// Meanwhile replies are held back and changes to prepared statements are
// journaled, so that a failure leaves just what PostgreSQL would have done.
//
// Every byte for the client goes through a boundary.Output. A replay returns
// to the last checkpoint, which never lies before a commit or after a
// statement of the same transaction has reached a shard (replay.go).
//
// A Server (server.go) logs a client in (connect.go). The loop in this file passes each message to its
// protocol (simple.go, extended.go), which makes a statement and a portal of it for run.go to run. What the
// gateway answers itself is in transaction.go, set.go, prepare.go, cursor.go, listen.go, advisory.go and views.go.
package session

import (
	"cmp"
	"errors"
	"net"
	"time"

	"github.com/sluicedb/sluice/internal/gateway/advisory"
	"github.com/sluicedb/sluice/internal/gateway/boundary"
	"github.com/sluicedb/sluice/internal/gateway/execute"
	"github.com/sluicedb/sluice/internal/gateway/notify"
	"github.com/sluicedb/sluice/internal/gateway/plan"
	"github.com/sluicedb/sluice/internal/gateway/serial"
	"github.com/sluicedb/sluice/internal/gateway/session/frontend"
	"github.com/sluicedb/sluice/internal/gateway/session/login"
	"github.com/sluicedb/sluice/internal/gateway/session/settings"
	"github.com/sluicedb/sluice/internal/gateway/txn"
	"github.com/sluicedb/sluice/internal/pgwire"
	"github.com/sluicedb/sluice/internal/sqlerr"
	"github.com/sluicedb/sluice/internal/txid"
)

type session struct {
	server *Server
	conn   *boundary.Client
	// client and local are the ends of the connection.
	client, local net.Addr
	// These are zero without TLS.
	tlsVersion, tlsCipher uint16
	key                   login.Key
	// user is the present name of the role that logged in. Other sessions may read only its OID.
	user    string
	userOID uint32
	// unconfirmed is the verifier by which it logged in, for as long as only the gateway's cache vouches for that.
	unconfirmed string
	// delegateOID, unless zero, takes its place; see runLoneDDL and become.
	delegateOID uint32

	out *boundary.Output
	txn *txn.Txn
	env execute.Env
	// work is nil while the session waits for its next batch.
	work *workspace

	state
	statements statements
	portals    []*portal
	// stores are the buffers of rows that portals have had since the last checkpoint.
	stores []*boundary.Queue
	replay replay
	// ahead is nil unless reads of later batches have been looked at.
	ahead *readAhead
	// locks is nil until the session asks for an advisory lock.
	locks *advisory.Locks
	// listener is nil until the session listens. channels are those that it has committed to.
	listener *notify.Listener
	channels []string
	// replication is nil for an ordinary session.
	replication *replication
	// lapsed names the temporary tables that went with their transactions, and that PostgreSQL would have kept.
	lapsed []string
	path   searchPath
	keys   serial.Keys

	ids
	// begun is what txn was begun with, if inTxn. A replay keeps both.
	begun txn.Options
	inTxn bool

	// handling is the type of the message being handled.
	handling byte
	// skipping drops messages up to the next Sync, after an error in the extended protocol.
	skipping bool
	// marked are the settings that backends get with a mark during the running statement.
	marked []string
	// inReadOnlyPoint says that it runs in a read-only savepoint of its own.
	inReadOnlyPoint bool
	// copying says that a COPY is reading input, and copied that one has while this message was handled.
	copying, copied bool

	monitor   monitor
	stopwatch stopwatch
	// share is its part of the server's holds, until the end of the batch.
	share  plan.Share
	reader frontend.Reader
}

// state is the part of a session that a checkpoint saves by copying.
type state struct {
	settings settings.State
	tx       transaction
	script   script
	request  request
	// reported and reportedID are what the client's parameter statuses say.
	reported   *settings.Values
	reportedID txid.ID
	// lastDescribed is the last query of one table that the client has had described.
	lastDescribed *statement
	// drew says that the session may have called nextval since it last discarded the values.
	drew bool
	// executed counts the statements that have been begun. A replay gives each its old number.
	executed uint64
}

// fatal is an error that ends the session. The client is told why if there is a reason.
type fatal struct{ reason *sqlerr.Error }

func (f fatal) Error() string { return "the session has ended" }

func fatalf(code, format string, args ...any) fatal { return fatal{sqlerr.New(code, format, args...)} }

func asFatal(err error) error {
	if isFatal(err) {
		return err
	}
	return fatal{sqlerr.From(err)}
}

func isFatal(err error) bool {
	_, ok := errors.AsType[fatal](err)
	return ok || errors.Is(err, boundary.ErrClientGone)
}

// serve handles messages until an error ends the session or its goroutine.
func (s *session) serve() error {
	for {
		m, err := s.nextMessage()
		if err != nil {
			return err
		}
		if err = s.handle(m); err != nil && !isFatal(err) {
			s.noteFailure(m, err)
		}
		for ; err != nil; err = s.recover(err) {
			if isFatal(err) {
				return err
			}
		}
	}
}

func (s *session) handle(m pgwire.Message) error {
	if s.work == nil {
		s.startBatch()
	} else if s.work.ended {
		s.work.arrived, s.work.ended = time.Now(), false
	}
	s.handling, s.copied = m.Type(), false
	switch s.handling {
	case kindRefused:
		s.handling = m.Body()[0]
	case 'B':
		s.noteBind(m.Body())
	}
	if s.skipping && s.handling != 'S' && s.handling != 'H' && s.handling != 'X' {
		s.noteSkipped(m)
		return nil
	}
	if kind := s.handling; kind == 'Q' || kind == 'F' || kind != 'S' && kind != 'H' && s.work.mustRun() {
		// If what is queued fails, this message is skipped like any other before the Sync.
		s.handling = 'E'
		if err := s.runQueue(); err != nil {
			return err
		}
		s.handling = kind
	}
	s.trimJournal()
	if s.settings.Current.Charset != nil {
		var err error
		if m, err = s.decodeMessage(m); err != nil {
			return err
		}
	}
	return s.dispatch(m)
}

func (s *session) dispatch(m pgwire.Message) error {
	switch body := m.Body(); m.Type() {
	case 'Q':
		return s.query(body)
	case 'P':
		return s.parse(body)
	case 'B':
		return s.bind(body)
	case 'D':
		return s.describe(body)
	case 'E':
		return s.execute(body)
	case 'C':
		return s.close(body)
	case 'S':
		s.skipping = false
		return s.sync()
	case 'H':
		if err := s.runQueue(); err != nil {
			return err
		}
		return s.pause(false)
	case 'd', 'c', 'f':
		return nil // kept for a COPY that a replay has seen fail sooner
	case 'F':
		return s.functionCall(body)
	case kindRefused:
		if s.handling == 'd' {
			return nil
		}
		return sqlerr.Decode(body[1:])
	case 'X':
		return fatal{}
	}
	return fatalf(sqlerr.CodeProtocol, "invalid frontend message type %d", m.Type())
}

// recover deals with the failure of the current message, by a replay or by telling the client.
// It returns what went wrong in doing so.
func (s *session) recover(cause error) error {
	s.stopAhead()
	// Statements that are still queued came first, and so does their error.
	if err := s.runQueue(); err != nil {
		return err
	}
	if !s.tx.failed {
		cause = s.txn.Reveal(cause)
	}
	if s.out.HasResults() && isRefusal(cause) {
		cause = txn.Restart(sqlerr.From(cause).Message)
	}
	switch {
	case errors.Is(cause, boundary.ErrDiverged):
		cause = s.abandonReplay()
	case s.inTxn:
		s.keepLocks()
		s.settleSignals()
		outdated := txn.IsOutdated(cause)
		if cause = s.txn.Retry(cause); outdated {
			_ = s.fetchCatalog() // or the next run would fail at the same step
		}
		if cause == nil {
			return s.restore()
		}
	}
	if isFatal(cause) {
		return cause
	}
	report := s.abort(cause)
	err := s.tellError(report)
	if errors.Is(err, boundary.ErrDiverged) {
		// A cancel or timeout is for the statement that the client is waiting for, however far the replay had got.
		if restart := s.abandonReplay(); report.Code != sqlerr.CodeCanceled {
			report = restart
		}
		err = s.tellError(report)
	}
	if sqlerr.Clip(cause); err != nil {
		return fatal{sqlerr.From(err)}
	}
	s.executed = max(s.executed, s.stopwatch.statement) // a replay may have stopped short
	s.passScript()
	switch s.handling {
	case 'Q', 'S', 'F':
		return s.ready()
	case 'H':
		s.skipping = true
		return s.pause(false)
	}
	s.skipping = true
	return nil
}

// isRefusal reports whether err is 53300. That says that nothing was started, so it cannot follow a result.
func isRefusal(err error) bool {
	e, ok := errors.AsType[*sqlerr.Error](err)
	return ok && e.Code == sqlerr.CodeOverloaded
}

// sync ends a batch, and with it a transaction that is not a block.
func (s *session) sync() error {
	var err error
	if s.tx.open && !s.tx.block {
		if err = s.checkResend(); err == nil {
			err = s.commit()
		}
	} else {
		err = s.runQueue()
	}
	if err != nil {
		return err
	}
	return s.ready()
}

// ready tells the client that the session awaits the next batch.
func (s *session) ready() error {
	status := byte('T')
	switch {
	case s.tx.failed:
		status = 'E'
	case !s.tx.block:
		status = 'I'
		s.leaveTxn()
		s.dropPortals(0)
		s.nextID()
	}
	s.passed.spent = s.passed.spent && s.passed.block
	s.script, s.skipped = script{}, nil
	if status == 'I' && s.listener != nil {
		if err := cmp.Or(s.emit(), s.deliver()); err != nil {
			return asFatal(err)
		}
	}
	s.reportStatuses()
	s.reply('Z', status)
	return s.pause(true)
}

// pause sends all output, after which the session waits for its client. The queue must be empty.
func (s *session) pause(ready bool) error {
	s.confirmParsed()
	if err := s.flush(); err != nil {
		return err
	}
	if !s.replay.behind() { // or the client is still waiting, for a later batch
		s.endBatch(ready)
	}
	return nil
}

// flush ends a batch as far as the retry boundary is concerned. The queue must be empty.
func (s *session) flush() error {
	s.letLocksGo()
	err := s.emit()
	if err == nil {
		err = s.out.Flush()
	}
	if errors.Is(err, boundary.ErrDiverged) {
		return err
	} else if err != nil {
		return fatal{sqlerr.From(err)}
	}
	s.noteHeard()
	s.checkpoint()
	return nil
}
