package session

import (
	"context"
	"slices"
	"time"

	"github.com/sluicedb/sluice/internal/catalog"
	"github.com/sluicedb/sluice/internal/gateway/plan"
	"github.com/sluicedb/sluice/internal/gateway/plan/physical"
	"github.com/sluicedb/sluice/internal/gateway/txn"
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
	passed  passed
	// refusing says that the transaction will join those that were refused, oldest first.
	refused  []refused
	refusing bool
	// resent, unless zero, says how many ids ago the request was refused that the transaction repeats, or may repeat.
	resent uint8
	// renewed says that id has had an earlier spelling, which the client may have noted.
	renewed bool
	// greeted says that the greeting had an id. If not, unheard says that the client may still have none.
	greeted, unheard bool
	// stride leads from one series to the next. It is drawn at the first reset.
	stride uint64
}

var errSeriesEnded error = fatalf("57P01", "terminating connection because it is %d days old", txid.SeriesLife/(24*time.Hour))

func (srv *Server) ids() txid.Cluster { return srv.config.Shards.IDs() }

func (s *session) idText() string { return s.server.ids().Format(s.id) }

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
		return st.Analyze && s.planUsesID(st.Plan) || st.Stores()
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

func isTransactionID(a physical.Arg) bool { return a.Source == physical.TransactionID }

// textUsesID is usesID for a statement that has not been planned.
func (s *session) textUsesID(sql string) bool { return s.textPart(sql).uses }

// scriptUsesID reports whether one of a Query's statements that have not begun uses up an id.
func (s *session) scriptUsesID() bool {
	for part := range s.script.rest.All {
		if s.textUsesID(part.Text) {
			return true
		}
	}
	return false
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

// recordWrite has a block's commit recorded, even if this write fails before it reaches a shard and is rolled back.
func (s *session) recordWrite(p *plan.Plan) {
	q, _ := p.Statement.(*plan.Query)
	if _, copies := p.Statement.(*plan.CopyIn); s.inTxn && s.tx.block && (copies || q != nil && q.Modifies) {
		s.txn.Record()
	}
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
	used := s.passed.used
	if s.spent {
		used++
	}
	if s.renewID(); used > 0 {
		s.id.Seq += used
		s.spent, s.attempts, s.renewed, s.unheard = false, 0, false, false
	}
	s.passed = passed{}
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
