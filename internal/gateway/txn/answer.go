package txn

import (
	"cmp"
	"errors"
	"time"

	"github.com/sluicedb/sluice/internal/gateway/txn/attempt"
	"github.com/sluicedb/sluice/internal/pgwire"
	"github.com/sluicedb/sluice/internal/shardwire"
)

const (
	// A result's window doubles as it is read, up to maxWindow, and to runWindow for all of a Run's calls.
	maxWindow = 1 << 20
	runWindow = 8 << 20
)

var errBadRows = errors.New("a shard sent rows that match no statement")

// answer holds the bytes of one attempt.Call, and hands them to the statements that they belong to.
type answer struct {
	run  *Run
	call *attempt.Call
	// at is the index in the Run of the statement whose messages come next, or -1.
	at int
	// prefix counts the savepoint statements still to be answered.
	prefix int
	// grown is how far the window exceeds shardwire.Window, and unpaid what was read but not yet credited.
	grown, unpaid int
	delay         creditDelay
	copyEnded     bool
	// over says that everything has been taken in, and err is then the call's failure.
	over bool
	err  error

	// Guarded by Txn.mu.
	inbox      inbox
	copyCredit int
}

// answerOf returns the answer of a call that has a Run. It needs Txn.mu.
func answerOf(c *attempt.Call) *answer {
	r := c.Run.Owner.(*Run)
	a := &r.results[c.First].own
	if a.call == nil {
		a.run, a.call = r, c
		a.at, a.prefix = c.First, c.Prefix
		a.copyCredit = shardwire.CopyWindow
	}
	return a
}

// pump takes in one message, and reports whether there was one. Rows of
// statement want are returned; those of others go to their backlogs.
func (a *answer) pump(want int) (rows []byte, progress bool, err error) {
	if a.over {
		return nil, false, nil
	}
	t := a.run.txn
	t.mu.Lock()
	b := a.inbox.pop()
	finished, empty := a.call.Finished(), a.inbox.first == nil
	t.mu.Unlock()
	if b == nil && !finished {
		return nil, false, nil
	}
	if b != nil {
		if !finished {
			a.pay(len(b.bytes), want >= 0)
		}
		if b.onlyRows && want >= 0 && a.at == want && a.prefix == 0 {
			rows = b.bytes
		} else {
			rows, err = a.split(b.bytes, want)
			a.run.lost = cmp.Or(a.run.lost, err)
		}
		if rows != nil {
			a.run.results[want].lent = b
		} else {
			b.free()
		}
	}
	if finished && empty {
		a.conclude(err)
	}
	return rows, true, err
}

// pay credits the shard for bytes read. The window grows only for rows that the caller is waiting for,
// and shrinks when they queue on their way, since other answers and the WAL wait behind them.
func (a *answer) pay(n int, wanted bool) {
	r, window := a.run, shardwire.Window+a.grown
	a.unpaid += n
	if a.delay.read(n, time.Now) && a.delay.isLong() && a.grown > 0 {
		window /= 2
		a.unpaid, a.grown = a.unpaid-window, a.grown-window
		r.txn.manager.config.Budget.Return(window)
	}
	if a.unpaid < window/2 && (a.unpaid < pacedCredit || !r.paced) {
		return
	}
	a.delay.credited(window-a.unpaid, time.Now)
	mayGrow := wanted && !r.paced && a.delay.isShort() && window < min(maxWindow, runWindow/len(r.answers))
	if mayGrow && r.txn.manager.config.Budget.Reserve(window) {
		a.unpaid += window
		a.grown += window
	}
	a.call.Port().Send(shardwire.Credit(a.unpaid))
	a.unpaid = 0
}

// split hands messages to the statements that they belong to.
func (a *answer) split(messages []byte, want int) (wanted []byte, err error) {
	r := a.run
	for len(messages) > 0 {
		if a.at < 0 { // notices from the commit
			return wanted, r.results[a.call.Last].keep(messages)
		}
		res := &r.results[a.at]
		describes := a.prefix == 0 && r.core.Statements[a.at].Options&shardwire.Describe != 0
		rows, end, rest, ok := cutStatement(messages, describes)
		if !ok {
			return nil, errBadRows
		}
		messages = rest
		if a.prefix > 0 {
			if end != nil {
				a.prefix--
			}
			continue
		}
		if a.at == want && len(rows) > 0 {
			wanted = rows
		} else if err := res.keep(rows); err != nil {
			return nil, err
		}
		if end != nil {
			if !describes {
				res.tag = append(res.tagSpace[:0], end...)
			}
			a.at = r.core.Following(a.at)
			res.ended = a.at >= 0 // the last statement ends only with the Done
		}
	}
	return wanted, nil
}

// cutStatement splits messages at the end of the first statement's. end is nil if that is not among them.
func cutStatement(messages []byte, describes bool) (rows, end, rest []byte, ok bool) {
	for at := 0; at < len(messages); {
		m, after := pgwire.Cut(messages[at:])
		if m == nil {
			return nil, nil, nil, false
		}
		switch kind := m.Type(); {
		case kind == 'C' || kind == 'I':
			return messages[:at], m, after, true
		case describes && (kind == 'T' || kind == 'n'):
			return messages[:at+len(m)], m, after, true
		}
		at += len(m)
	}
	return messages, nil, nil, true
}

// conclude follows a finished call's last message. dropped is the error, if any, that has kept that from the Run.
func (a *answer) conclude(dropped error) {
	r, c := a.run, a.call
	a.shrink()
	a.over = true
	a.err = c.Err
	if a.err == nil && a.at >= 0 {
		_, err := a.split(c.Stored, -1)
		dropped = cmp.Or(dropped, err)
	}
	if a.err == nil && a.at >= 0 {
		a.err = cmp.Or(dropped, errBadRows)
	}
	if a.failsRun() {
		return // the Run stays active, so that the transaction cannot commit without seeing this
	}
	r.results[c.Last].ended = true
	r.unread-- // below zero while the wave is withheld
	r.retireIfRead()
}

// shrink gives the budget back what the window has grown by.
func (a *answer) shrink() {
	if a.grown > 0 {
		a.run.txn.manager.config.Budget.Return(a.grown)
		a.grown = 0
	}
}

// failsRun is false for a call that failed in its part of the commit, after its statements. Txn.Commit reports that.
func (a *answer) failsRun() bool { return a.err != nil && (a.at >= 0 || !a.call.Commits()) }

// failedAt returns the index of the statement that the failure belongs to.
func (a *answer) failedAt() int {
	if a.at < 0 {
		return a.call.Last
	}
	return a.at
}

// complete waits for the whole answer, whose rows go to their backlogs, and returns its failure.
func (a *answer) complete() error {
	for !a.over {
		_, progress, err := a.pump(-1)
		if err == nil && !progress {
			err = a.run.txn.wait()
		}
		if err != nil {
			return err
		}
	}
	return a.err
}

// peek reports what has come and not been pumped.
func (a *answer) peek() (rows, finished, failed bool) {
	t := a.run.txn
	t.mu.Lock()
	defer t.mu.Unlock()
	finished = a.call.Finished()
	return a.inbox.first != nil, finished, finished && a.call.Err != nil
}
