package session

import (
	"bytes"
	"context"
	"slices"

	"github.com/sluicedb/sluice/internal/gateway/execute"
	"github.com/sluicedb/sluice/internal/gateway/meter"
	"github.com/sluicedb/sluice/internal/gateway/plan"
	"github.com/sluicedb/sluice/internal/gateway/session/frontend"
	"github.com/sluicedb/sluice/internal/gateway/txn"
	"github.com/sluicedb/sluice/internal/pgwire"
	"github.com/sluicedb/sluice/internal/shardwire"
)

const (
	// minAhead is how many reads it takes to pay for a snapshot across shards.
	minAhead = 4
	// maxAheadResult is the largest result that is taken from reading ahead.
	maxAheadResult = 64 << 10
)

// readAhead runs a pipeline's reads together, where each has a Sync of its own and would wait for the one before.
//
// All have arrived before the one snapshot is taken, so it is a right one for each. Their messages are
// then handled as ever, and each read finds its result here. Only success is handled: after
// anything else the rest run alone, which a read can, with their own errors and retries.
type readAhead struct {
	// reads are those not yet handled. run is nil if they must run alone.
	reads  []execute.Statement
	run    *execute.Run
	result []byte
}

// isKeyedRead reports whether a plan only reads the rows of some keys, and needs nothing of the session's but its settings.
func isKeyedRead(p *plan.Plan) bool {
	q, ok := p.Statement.(*plan.Query)
	return ok && q.Command == "SELECT" && q.Effect == shardwire.Reads && !q.Rereads && q.Whole.Verbatim &&
		len(q.Whole.Route.Keys) > 0 && !q.Whole.Route.First && !q.Access.Keys.All && !p.AsksTime()
}

// answerAhead gives a step that is a whole transaction its result from reading ahead, and reports whether it could.
func (s *session) answerAhead(st *step) (bool, error) {
	own := st.portal.work(st.describe)
	if s.ahead == nil && !s.startAhead(st, own) {
		return false, nil
	}
	a, began := s.ahead, meter.Now()
	expected := a.reads[0]
	ok := expected.Plan == own.Plan && bytes.Equal(expected.Bind, own.Bind) && slices.Equal(expected.ParamTypes, own.ParamTypes) && a.next(s.work)
	if a.reads = a.reads[1:]; !ok || len(a.reads) == 0 {
		s.stopAhead()
	}
	if len(a.reads) == 0 {
		s.ahead = nil
	}
	if !ok {
		// The txn has used up any interruption.
		cause := context.Cause(s.env.Context)
		return cause != nil, cause
	}
	err := s.admitPortal(st.portal)
	if err == nil && len(a.result) > 0 {
		err = s.stepResult(st, a.result)
	}
	s.measure(st, began, err)
	return true, err
}

// next takes one result, with its final message in w.tag, and reports whether that went well.
func (a *readAhead) next(w *workspace) bool {
	for a.result = a.result[:0]; a.run != nil; {
		messages, last, err := a.run.Next()
		switch {
		case err != nil || len(a.result)+len(messages) > maxAheadResult:
			return false
		case last:
			w.tag = append(w.tag[:0], messages...)
			return true
		}
		a.result = append(a.result, messages...)
	}
	return false
}

// stopAhead frees the session's txn for other work.
func (s *session) stopAhead() {
	if a := s.ahead; a != nil && a.run != nil {
		_ = a.run.Close() // reads leave nothing to report
		_ = s.txn.Rollback()
		a.run = nil
	}
}

func (s *session) startAhead(st *step, own execute.Statement) bool {
	unread := s.reader.Unread()
	if len(unread) == 0 || s.handling != 'S' || s.inTxn || s.replay.behind() || st.describe || st.limit > 0 || !isKeyedRead(own.Plan) {
		return false
	}
	reads, unnamed := []execute.Statement{own}, s.statements.unnamed
	for len(reads) < maxSteps {
		read, rest, ok := s.peekRead(unread, &unnamed)
		if !ok {
			break
		}
		reads, unread = append(reads, read), rest
	}
	if len(reads) < minAhead {
		return false
	}
	for i := range reads {
		reads[i].Bind = bytes.Clone(reads[i].Bind)
	}
	s.join(txn.RepeatableRead)
	s.txn.SetPrompt(true)
	s.leaveTxn()
	s.env.First = nil
	s.ahead = &readAhead{reads: reads, run: s.server.executor.Start(&s.env, reads, true)}
	return true
}

// peekRead reads a whole batch that is one keyed read, of a statement that has been described before.
func (s *session) peekRead(input []byte, unnamed **statement) (read execute.Statement, rest []byte, ok bool) {
	take := func(kind byte) []byte {
		m, after := pgwire.Cut(input)
		if m == nil || m.Type() != kind {
			return nil
		}
		input = after
		return m.Body()
	}
	if body := take('P'); body != nil {
		m, err := frontend.DecodeParse(body)
		if err != nil || len(m.Name) > 0 {
			return read, nil, false
		}
		p, err := s.plan(string(m.SQL))
		if err != nil || p.Params == 0 || s.server.executor.Described(&s.env, p, m.Types) == nil {
			return read, nil, false
		}
		*unnamed = &statement{plan: p, types: m.Types, catalog: s.env.Catalog, path: s.path.schemas}
	}
	portal, name, arguments, err := frontend.DecodeBind(take('B'))
	st := *unnamed
	if len(name) > 0 {
		st = s.statements.named[string(name)]
	}
	if err != nil || len(portal) > 0 || st == nil || st.shape != nil || !s.isCurrent(st) || !isKeyedRead(st.plan) {
		return read, nil, false
	}
	if body := take('D'); body != nil && string(body) != "P\x00" {
		return read, nil, false
	}
	portal, limit, err := frontend.DecodeExecute(take('E'))
	ok = err == nil && len(portal) == 0 && limit == 0 && take('S') != nil
	return execute.Statement{Plan: st.plan, ParamTypes: st.types, Bind: arguments, Unprepared: !st.named}, input, ok
}
