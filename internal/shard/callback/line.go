// Package callback is a shard's half of the calls that stored code makes to the gateway.
//
// To the shard's core a call ends a statement, and another statement later takes it up again. Meanwhile the backend
// waits inside sluice.call. It alone sees what its transaction has written, so it runs the branch's other statements
// there, as steps (step.go). A Line makes all that look like the replies of a backend that is not waiting.
//
// The backend reports by notices, which keeps its reports in order with its other messages. It fetches
// the node's orders through dblink (orders.go). Its code is in catalog/sql/6_callbacks.sql.
package callback

import (
	"encoding/json"
	"errors"
	"slices"

	"github.com/sluicedb/sluice/internal/pgwire"
	"github.com/sluicedb/sluice/internal/shardwire"
	"github.com/sluicedb/sluice/internal/sqlerr"
)

// Backend is a connection to PostgreSQL.
type Backend interface {
	Next() (pgwire.Message, error)
	Buffered() bool
	Interrupt()
	Close()
}

// Desk is where a backend gets its orders, such as Orders.
type Desk interface {
	Post(ticket string, order []byte)
	Withdraw(ticket string)
}

var (
	errOutOfStep = errors.New("a backend that called back has not done as it was told")
	// No handler catches these two but by name.
	errUnwinding = sqlerr.New(sqlerr.CodeCanceled, "the statement has been given up")
	errRefused   = &sqlerr.Error{
		Code: "P0004", SchemaName: "sluice", Message: "code that uses rows of other shards cannot run here",
		Hint: "Call it from a query or write whose rows are fetched at once, and not from DDL, a constraint or a policy.",
	}
)

// Line follows one backend's calls. Each of Expect, Host, Resume, Run, Save and Release begins an
// exchange, whose replies Next then gives up to a ReadyForQuery. It belongs to whoever has the backend.
type Line struct {
	backend Backend
	desk    Desk
	// stack is what the backend is in the middle of, outermost first. Fallen is the savepoint that an error has last ended.
	stack  []level
	fallen string
	// ticket is set while the backend waits for an order, and posted from then until its next message.
	ticket, posted string
	xid            uint64

	// pending are the orders that the exchange has yet to give, and out the replies that Next has yet to.
	pending []func()
	out     []byte
	// tag, from a statement's end until its last report, is its CommandComplete. After that the line is skipping to ReadyForQuery.
	tag      []byte
	skipping bool
	// before counts the statements that come ahead of an expected one.
	before int
	// sites has those of the posts so far, by their text.
	sites map[string]site
}

// level is a savepoint, or else a running statement.
type level struct {
	savepoint string
	mayCall   bool
	// step is nil for a statement that came by the protocol.
	step *step
	// hosted marks AttendSQL.
	hosted bool
}

// NewLine returns the Line of a backend that is not waiting.
func NewLine(backend Backend, desk Desk) *Line { return &Line{backend: backend, desk: desk} }

// Waiting reports, between exchanges, whether the backend is in a call. A nil Line is not.
func (l *Line) Waiting() bool { return l != nil && len(l.stack) > 0 }

// Xid returns the transaction's id as of the last report, or zero.
func (l *Line) Xid() uint64 { return l.xid }

// These are for the pipeline of an expected or hosted statement.
const (
	// AllowSQL takes Nesting.Cued, Nesting.Posting and the token, and the others the token.
	AllowSQL  = "SELECT sluice.allow_calls($1, $2, $3)"
	EndSQL    = "SELECT sluice.end_calls($1)"
	AttendSQL = "SELECT sluice.attend($1)"
)

// Expect is for a pipeline of some statements that end with AllowSQL, then one that may call, and EndSQL. The last gives no replies.
func (l *Line) Expect(before int) {
	l.stack, l.before = append(l.stack, level{mayCall: true}), before
}

// Host is for a pipeline that ends with AttendSQL, whose replies become those of s.
func (l *Line) Host(s *shardwire.Statement, in Context) error {
	steps, err := stepsOf(s, in)
	if err != nil {
		return err
	}
	l.stack = append(l.stack, level{hosted: true})
	l.queue(steps)
	return nil
}

// Run has a waiting backend run a statement. Several may be given before their replies are read.
func (l *Line) Run(s *shardwire.Statement, in Context) error {
	steps, err := stepsOf(s, in)
	l.queue(steps)
	return err
}

func (l *Line) queue(steps []*step) {
	for _, s := range steps {
		l.pending = append(l.pending, func() {
			l.stack = append(l.stack, level{mayCall: s.mayCall, step: s})
			s.order.Depth = l.depth()
			l.post(s.order)
		})
	}
}

func (l *Line) depth() (steps int) {
	for _, at := range l.stack {
		if at.step != nil {
			steps++
		}
	}
	return steps
}

// Resume answers the innermost call. The replies are those of the rest of its statement.
func (l *Line) Resume(encoded []byte, in Context) error {
	var reply shardwire.Reply
	if err := json.Unmarshal(encoded, &reply); err != nil {
		return err
	}
	for l.top().savepoint != "" {
		l.pop()
	}
	l.post(order{Kind: "resume", Reply: reply, Told: in.Clock})
	return nil
}

// Save sets a savepoint on a waiting backend.
func (l *Line) Save(name string) {
	l.pending = append(l.pending, func() {
		l.post(order{Kind: "save", Height: len(l.stack)})
		l.stack = append(l.stack, level{savepoint: name})
	})
}

// Release ends one that was set during the same call, and those after it.
func (l *Line) Release(name string) error {
	at := l.find(name)
	if at < 0 || slices.ContainsFunc(l.stack[at:], func(above level) bool { return above.savepoint == "" }) {
		return errOutOfStep
	}
	for range l.stack[at:] {
		l.pending = append(l.pending, func() {
			l.pop()
			l.post(order{Kind: "release"})
		})
	}
	l.pending = append(l.pending, func() { l.out = pgwire.AppendTag(l.out, "RELEASE") })
	return nil
}

func (l *Line) find(savepoint string) int {
	return slices.IndexFunc(l.stack, func(at level) bool { return at.savepoint == savepoint })
}

// Unwind makes the backend give up all that it has begun since a savepoint, or all of it if it has none of that name.
// That leaves it waiting, without the savepoint, or else in a failed transaction. It is no exchange.
func (l *Line) Unwind(savepoint string) error {
	for l.Waiting() && (savepoint == "" || l.fallen != savepoint) {
		height := len(l.stack)
		l.post(order{Kind: "fail", Reply: shardwire.Reply{Error: errUnwinding}})
		failed := false
		for {
			m, err := l.Next()
			if err != nil {
				return err
			}
			if failed = failed || m.Type() == 'E'; m.Type() == 'Z' {
				break
			}
		}
		if !failed || len(l.stack) >= height { // the code has caught it
			return l.abandon(errOutOfStep)
		}
	}
	return nil
}

// abandon closes the backend, which would not notice that by itself while it waits.
func (l *Line) abandon(cause error) error {
	l.backend.Interrupt()
	l.backend.Close()
	l.desk.Withdraw(l.posted)
	*l = Line{backend: l.backend, desk: l.desk}
	return cause
}

func (l *Line) top() *level { return &l.stack[len(l.stack)-1] }
func (l *Line) pop()        { l.stack = l.stack[:len(l.stack)-1] }

func (l *Line) post(o order) {
	encoded, _ := json.Marshal(o) // strings and numbers always encode
	l.desk.Post(l.ticket, encoded)
	l.ticket, l.posted, l.fallen = "", l.ticket, ""
}
