package simulation

import (
	"slices"
	"time"

	"github.com/sluicedb/sluice/internal/gateway/txn/attempt"
	"github.com/sluicedb/sluice/internal/sqlerr"
	"github.com/sluicedb/sluice/internal/txid"
)

// client outlives its gateway, and looks up what it was not told.
type client struct {
	id txid.ID
	// left counts the transactions to come, and pending is the one that has no outcome yet.
	left    int
	pending *transaction
	script  func(*world) script
}

func (w *world) addClient(transactions int, script func(*world) script) {
	w.clients++
	w.lastEnd = w.now
	w.connect(&client{id: txid.ID{Key: txid.Key{Session: uint64(w.moment())}}, left: transactions, script: script})
}

func (w *world) connect(c *client) {
	s := &session{gateway: oneOf(w, w.gateways...), client: c}
	s.core.Init(env{s})
	s.task = w.spawn(&s.gateway.process, func(*task) { s.serve() })
	s.gateway.sessions = append(s.gateway.sessions, s)
}

func (s *session) serve() {
	c := s.client
	var again *script
	for c.pending != nil || c.left > 0 {
		if c.pending != nil {
			lookUp(s.task, c.pending)
			c.pending = nil
			continue
		}
		s.sleep(s.about(s.shape.thinking))
		c.left--
		c.id.Seq++
		txn := s.newTransaction(c.id, again, c.script)
		c.pending, again = txn, nil
		s.meddle(txn)
		err := s.transact(txn)
		s.noteTold(txn, err)
		if err == nil || sqlerr.From(err).Code != sqlerr.CodeUnknown {
			c.pending = nil
		}
		if attempt.IsRestart(err) && s.chance(0.7) {
			again = &txn.script
		}
	}
	s.gateway.sessions = slices.DeleteFunc(s.gateway.sessions, func(other *session) bool { return other == s })
	s.clients--
}

// meddle may cancel a transaction, or look it up, while it runs.
func (s *session) meddle(txn *transaction) {
	const soon = 3 * time.Millisecond
	if s.misfortune(s.shape.meddling) {
		s.after(s.on, s.about(soon), func() {
			s.canceled = s.client.pending == txn
			s.wake()
		})
	}
	if s.misfortune(s.shape.meddling) {
		s.spawn(&s.outside, func(t *task) {
			t.sleep(s.about(soon))
			lookUp(t, txn)
		})
	}
}
