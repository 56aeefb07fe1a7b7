package session

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/sluicedb/sluice/internal/catalog"
	"github.com/sluicedb/sluice/internal/gateway/plan"
	"github.com/sluicedb/sluice/internal/gateway/session/frontend"
	"github.com/sluicedb/sluice/internal/gateway/txn"
	"github.com/sluicedb/sluice/internal/pgwire"
	"github.com/sluicedb/sluice/internal/sqltext"
	"github.com/sluicedb/sluice/internal/txid"
)

// ids numbers a session's transactions.
//
// A client notes or predicts the announced id of a transaction before it sends it. So whether one is
// used up depends on what the client sent, not on what became of it: a statement that failed or was
// skipped counts too. Other transactions run under unlisted ids, since even a reader may have to commit.
type ids struct {
	// id is the announced one. It is spent once its transaction has a statement that uses it up.
	id    txid.ID
	spent bool
	// attempts counts those made under id by transactions that might have used it up, and did not.
	attempts uint32
	unlisted uint64
	// born is when the series began, in the cluster's running time.
	born uint32
	// skipped is nil unless the batch has failed.
	skipped *skipped
	// resent says that the transaction repeats the statement that is in refused.
	refused *refused
	resent  bool
	// renewed says that id has had an earlier spelling, which the client may have noted.
	renewed bool
}

// skipped says, of the statements and portals that a failed batch would have had, whether they use up an id.
type skipped struct{ statements, portals map[string]bool }

var errSeriesEnded error = fatalf("57P01", "terminating connection because it is %d days old", txid.SeriesLife/(24*time.Hour))

// usesID reports whether a statement uses up its transaction's id.
func (s *session) usesID(st *statement) bool { return s.planUsesID(st.plan) || s.checksWrite(st.types) }

// checksWrite reports whether parameters of these declared types may run a domain's check that writes.
func (s *session) checksWrite(types []uint32) bool {
	return s.env.Catalog.DomainsStore && slices.ContainsFunc(types, func(oid uint32) bool { return oid >= catalog.FirstUserOID })
}

func (s *session) planUsesID(p *plan.Plan) bool {
	switch st := p.Statement.(type) {
	case *plan.Begin, *plan.CopyIn, *plan.DDL, *plan.Notify:
		return true
	case *plan.Call:
		return st.Function == "transaction_id"
	case *plan.Query:
		return st.Modifies || st.Stores || st.Whole != nil && slices.ContainsFunc(st.Whole.Args, isTransactionID)
	case *plan.Explain:
		return st.Analyze && s.planUsesID(st.Plan)
	case *plan.Declare:
		return s.textUsesID(st.SQL)
	case *plan.Execute:
		target := s.statements.named[st.Name]
		if target == nil {
			return false
		}
		_, nested := target.plan.Statement.(*plan.Execute)
		return !nested && s.usesID(target)
	}
	return false
}

func isTransactionID(a plan.Arg) bool { return a.Source == plan.TransactionID }

// textUsesID is usesID for a statement that has not been planned, and perhaps cannot be.
func (s *session) textUsesID(sql string) bool {
	p, err := s.server.plans.Plan(s.env.Catalog, s.path.schemas, sql)
	if err != nil {
		return sqltext.Changes(sql)
	}
	return s.planUsesID(p)
}

// scriptUsesID reports whether one of a Query's statements that have not begun uses up an id.
func (s *session) scriptUsesID() bool {
	return slices.ContainsFunc(s.script.rest, func(part sqltext.Statement) bool { return s.textUsesID(part.Text) })
}

// chooseID returns the id under which a transaction goes to the shards, and the number of its first attempt.
func (s *session) chooseID() (txid.ID, uint32) {
	// In the extended protocol, a transaction may get a statement that writes until it commits.
	onlyReads := !s.spent && (s.tx.committing || s.handling == 'Q' && !s.scriptUsesID())
	if !onlyReads {
		return s.id, s.attempts
	}
	return s.nextUnlisted(), 0
}

func (s *session) nextUnlisted() txid.ID {
	s.unlisted++
	return txid.ID{Key: s.id.Unlisted(s.unlisted), Issued: s.id.Issued}
}

// spareID precedes a commit. A transaction that turned out only to read gives the announced id back,
// since one that has locked a row or drawn a value gets an outcome row too.
func (s *session) spareID() {
	if !s.inTxn || s.spent || s.runsUnlisted() {
		return
	}
	s.attempts = s.txn.Attempt().N + 1
	s.begun.ID = s.nextUnlisted()
	s.txn.Rename(s.begun.ID)
	s.monitor.running.Store(s.begun.ID.Seq)
}

// runsUnlisted reports whether the shards know the transaction by an id that clients are not told.
func (s *session) runsUnlisted() bool { return s.inTxn && s.begun.ID.Key != s.id.Key }

// claimID is called for each statement that goes to the shards, whose plan may have changed since it was queued.
func (s *session) claimID(st *statement) error {
	if !s.usesID(st) {
		return nil
	}
	s.spent = true
	return s.checkID()
}

// checkID restarts a transaction that was taken for a reader, before a change of schema or search path showed that it writes.
func (s *session) checkID() error {
	if s.spent && s.runsUnlisted() {
		return txn.Restart("it began as a reader, and has come to a statement that writes")
	}
	return nil
}

// leaveTxn notes that the shards have ended the transaction.
func (s *session) leaveTxn() {
	if s.inTxn && !s.runsUnlisted() {
		s.attempts = s.txn.Attempt().N + 1
	}
	s.inTxn = false
	s.monitor.running.Store(0)
}

// nextID follows a transaction. It moves on to the next id if this one is spent.
func (s *session) nextID() {
	s.forgetRefusal()
	if s.renewID(); s.spent {
		s.id.Seq++
		s.spent, s.attempts, s.renewed = false, 0, false
	}
}

// renewID keeps the announced id young, so that its outcome is kept for nearly the whole retention.
func (s *session) renewID() {
	if !s.server.aging(s.id) {
		return
	}
	now := s.server.now()
	if time.Duration(now-s.born)*time.Second >= txid.SeriesLife {
		s.interrupt(errSeriesEnded)
		return
	}
	s.id.Issued, s.renewed = now, true
}

// markRenewal lets a lookup by an earlier spelling of the id, which may have expired, learn that it was not used before now.
// If this fails, such a lookup answers expired where it could have said aborted.
func (s *session) markRenewal() {
	s.renewed = false
	renewal, _ := s.id.Renewal()
	t := s.server.config.Txns.NewTxn(nil, nil)
	defer t.Close()
	ctx := s.env.Context
	defer context.AfterFunc(ctx, func() { t.Interrupt(context.Cause(ctx)) })()
	t.Begin(txn.Options{ID: renewal, RetryTimeout: time.Second})
	t.Record()
	_ = t.Commit()
}

// noteFailure follows a message whose handling has failed, for its own sake or for that of a queued statement.
func (s *session) noteFailure(m pgwire.Message, cause error) {
	if s.spent { // it may be a COPY, whose input has taken m's place
		return
	}
	// A request that gives up keeps its id to ask later, even if it has got no further than preparing its write.
	if s.noteSkipped(m); errors.Is(cause, errCanceled) {
		s.spent = s.spent || s.preparesWrite(m)
	}
}

// preparesWrite reports whether m is a Parse, Bind or Describe of a statement that uses up an id.
func (s *session) preparesWrite(m pgwire.Message) bool {
	var name []byte
	switch body := m.Body(); m.Type() {
	case 'P':
		parse, err := frontend.DecodeParse(body)
		return err == nil && s.textUsesID(string(parse.SQL))
	case 'B':
		_, name, _, _ = frontend.DecodeBind(body)
	case 'D':
		_, name, _ = frontend.DecodeTarget(body)
	default:
		return false
	}
	st := s.statements.get(string(name))
	return st != nil && s.usesID(st)
}

// noteSkipped follows a message that is dropped.
func (s *session) noteSkipped(m pgwire.Message) {
	if s.spent {
		return
	}
	switch body := m.Body(); m.Type() {
	case 'P':
		if parse, err := frontend.DecodeParse(body); err == nil {
			s.skipStatement(string(parse.Name), s.textUsesID(string(parse.SQL)) || s.checksWrite(parse.Types))
		}
	case 'B':
		if portal, statement, _, err := frontend.DecodeBind(body); err == nil {
			uses, known := s.skippedNames().statements[string(statement)]
			if st := s.statements.get(string(statement)); !known && st != nil {
				uses = s.usesID(st)
			}
			s.skipPortal(string(portal), uses)
		}
	case 'E':
		if name, _, err := frontend.DecodeExecute(body); err == nil {
			uses, known := s.skippedNames().portals[string(name)]
			if p := s.portal(name); !known && p != nil {
				uses = s.usesID(p.statement)
			}
			s.spent = uses
		}
	case kindRefused:
		// What is too long to read most likely carries data.
		s.spent = body[0] != 'd'
	}
}

func (s *session) skippedNames() *skipped {
	if s.skipped == nil {
		s.skipped = &skipped{map[string]bool{}, map[string]bool{}}
	}
	return s.skipped
}

func (s *session) skipStatement(name string, uses bool) {
	if names := s.skippedNames().statements; name == "" || len(names) < maxSteps {
		names[name] = uses
	}
}

func (s *session) skipPortal(name string, uses bool) {
	if names := s.skippedNames().portals; name == "" || len(names) < maxSteps {
		names[name] = uses
	}
}
