package callback

import (
	"bytes"
	"encoding/json"
	"strings"

	"github.com/sluicedb/sluice/internal/pgwire"
	"github.com/sluicedb/sluice/internal/shardwire"
	"github.com/sluicedb/sluice/internal/sqlerr"
	"github.com/sluicedb/sluice/internal/sqltext"
)

// report is a notice of pg_sluice.tell.
type report struct {
	Kind, Ticket string
	// State is pg_sluice.state.
	State [11]int64
	Xid   uint64 `json:",string"`
	Noted bool
	Body  struct {
		shardwire.Call
		Cue    shardwire.Cue
		Batch  int64
		Firing *shardwire.Firing
		Packed struct {
			Text   string
			Binary []byte
			// Declarations has what sluice.declaration says of each variable.
			Declarations []string
		}
		outcome
		// Height is that of the savepoint which has caught Error.
		Height int
		Error  *sqlerr.Error
	}
}

func (r *report) callback() *shardwire.Callback {
	return &shardwire.Callback{Standing: r.State[1], Entered: r.State[2], Written: r.State[6] != 0, Noted: r.Noted, Row: int(r.State[9]), Queued: int(r.State[10])}
}

// call unpacks a report's arguments. It reports false if code has made them up.
func (r *report) call() (shardwire.Call, bool) {
	c, packed := r.Body.Call, &r.Body.Packed
	types, _, ok := cutBinaryRecord(packed.Binary)
	values, spelled := sqltext.CutRecord(packed.Text, len(types))
	c.SQL, c.Types, c.Values = withDeclarations(c.SQL, packed.Declarations), types, make([]*string, len(values))
	for i, value := range values {
		if value != nil {
			c.Values[i] = new(string(value))
		}
	}
	return c, ok && spelled
}

// IsReport reports whether a backend's message is for its Line.
func IsReport(m pgwire.Message) bool { return m.Type() == 'N' && isFrom(m, "tell") }

// Refuse fails the call of a statement that may make none.
func (l *Line) Refuse(m pgwire.Message) error { return l.hear(m) }

// Buffered reports whether Next can return without waiting.
func (l *Line) Buffered() bool {
	return len(l.out) > 0 || l.skipping || l.ticket != "" && l.pending == nil || l.backend.Buffered()
}

// Next returns the exchange's next reply, which is valid until the next call.
func (l *Line) Next() (m pgwire.Message, err error) {
	for len(l.out) == 0 {
		if l.ticket != "" {
			l.proceed()
			continue
		}
		if m, err = l.backend.Next(); err != nil {
			l.desk.Withdraw(l.posted)
			l.stack = nil
			return nil, err
		}
		if IsReport(m) {
			err = l.hear(m)
		} else if isPost(m) {
			err = l.keepPost(m)
		} else if m = l.pass(m); m != nil {
			return m, nil
		}
		if err != nil {
			return nil, err
		}
	}
	m, l.out = pgwire.Cut(l.out)
	return m, nil
}

// proceed gives a waiting backend the exchange's next order, or else ends the exchange.
func (l *Line) proceed() {
	switch {
	case len(l.pending) > 0:
		next := l.pending[0]
		if l.pending = l.pending[1:]; len(l.pending) == 0 {
			l.pending = nil
		}
		next()
	case len(l.stack) == 1 && l.top().hosted:
		l.stack, l.skipping = nil, true
		l.post(order{Kind: "resume"})
	default:
		l.out = pgwire.Append(l.out, 'Z', []byte{'T'})
	}
}

// pass returns what becomes of one of PostgreSQL's own messages, or nil.
func (l *Line) pass(m pgwire.Message) pgwire.Message {
	switch kind := m.Type(); {
	case kind == 'E':
		l.stack, l.pending, l.tag = nil, nil, nil
		return withoutMachinery(m)
	case kind == 'Z':
		l.desk.Withdraw(l.posted)
		l.stack, l.skipping, l.before = nil, false, 0
	case l.skipping || l.tag != nil:
		return nil
	case kind == 'N':
		return withoutMachinery(m)
	case kind == 'G' && l.Waiting(): // its input has been sent
		return nil
	case kind == 'C' && l.before > 0:
		l.before--
	case kind == 'C' && len(l.stack) == 1 && l.top().mayCall:
		l.tag = bytes.Clone(m)
		return nil
	}
	return m
}

func (l *Line) hear(m pgwire.Message) error {
	var r report
	if err := json.Unmarshal([]byte(sqlerr.Decode(m.Body()).Message), &r); err != nil && r.Ticket == "" {
		return l.abandon(err)
	} else if err != nil { // code has called with arguments of its own making
		r.Kind = "garbled"
	}
	l.desk.Withdraw(l.posted)
	l.ticket, l.xid = r.Ticket, r.Xid
	running := l.Waiting() && l.top().savepoint == ""
	switch inStep := running && int(r.State[0]) == l.depth(); {
	case r.Kind == "end":
		l.ended(&r)
	case r.Kind == "ready" && running && l.top().hosted, r.Kind == "release":
	case r.Kind == "save":
		l.out = pgwire.AppendTag(l.out, "SAVEPOINT")
	case r.Kind == "caught" && r.Body.Height < len(l.stack):
		l.caught(&r)
	case r.Kind == "step" && inStep && l.top().step != nil:
		return l.stepped(&r)
	case r.Kind == "call" && inStep && l.top().mayCall:
		return l.called(&r)
	case l.Waiting() && !inStep:
		return l.abandon(errOutOfStep)
	default:
		l.refuse()
	}
	return nil
}

// ended ignores a report that the statement's own code has made.
func (l *Line) ended(r *report) {
	if l.ticket = ""; l.tag != nil {
		end := r.callback()
		end.Ended = true
		l.out, l.tag, l.skipping = append(end.Append(l.out), l.tag...), nil, true
	}
}

func (l *Line) caught(r *report) {
	e := r.Body.Error
	e.Severity, e.SeverityUnlocalized, e.Where = "ERROR", "ERROR", usersContext(e.Where)
	l.stack, l.fallen, l.pending = l.stack[:r.Body.Height], l.stack[r.Body.Height].savepoint, nil
	l.out = sqlerr.Append(l.out, e)
}

func (l *Line) stepped(r *report) error {
	s := l.top().step
	l.pop()
	out, tag, err := s.appendReplies(l.out, &r.Body.outcome)
	if err != nil {
		return l.abandon(err)
	}
	if s.mayCall {
		end := r.callback()
		end.Ended = true
		out = end.Append(out)
	}
	if l.out = out; tag != "" {
		l.out = pgwire.AppendTag(l.out, tag)
	}
	return nil
}

func (l *Line) called(r *report) (err error) {
	call, ok := r.call()
	if !ok && r.Body.Cue == "" {
		l.refuse()
		return nil
	}
	c, tag := r.callback(), "CALL"
	c.Firing = r.Body.Firing
	if c.Cue, c.Batch, c.Call = r.Body.Cue, r.Body.Batch, call; c.Cue == shardwire.CueExchange {
		if l.out, err = appendRows(l.out, &r.Body.outcome, nil); err != nil {
			return l.abandon(err)
		}
		tag = tagOf("SELECT", r.Body.Count)
	}
	l.out = pgwire.AppendTag(c.Append(l.out), tag)
	return nil
}

func (l *Line) refuse() {
	l.post(order{Kind: "fail", Reply: shardwire.Reply{Error: errRefused}})
}

const (
	machinery       = "PL/pgSQL function pg_sluice."
	quotedMachinery = `PL/pgSQL function "pg_sluice".`
)

// withoutMachinery takes the lines of the functions that run steps out of an error or notice.
func withoutMachinery(m pgwire.Message) pgwire.Message {
	if !bytes.Contains(m, []byte(machinery)) && !bytes.Contains(m, []byte(quotedMachinery)) {
		return m
	}
	e := sqlerr.Decode(m.Body())
	e.Where, e.InternalQuery, e.InternalPosition = usersContext(e.Where), "", 0
	trimmed := sqlerr.Append(nil, e)
	trimmed[0] = m.Type()
	return trimmed
}

// usersContext returns the part of a context that lies within the innermost step.
func usersContext(where string) string {
	where, _, _ = strings.Cut(where, machinery)
	where, _, _ = strings.Cut(where, quotedMachinery)
	return strings.TrimSuffix(where[:max(0, strings.LastIndex(where, `SQL statement "`))], "\n")
}
