package txn

import (
	"cmp"
	"errors"

	"github.com/sluicedb/sluice/internal/pgwire"
	"github.com/sluicedb/sluice/internal/shardwire"
	"github.com/sluicedb/sluice/internal/timestamp"
)

const (
	// A result's window doubles as it is read, up to maxWindow, and to runWindow for all of a Run's calls.
	maxWindow = 1 << 20
	runWindow = 8 << 20
)

var errBadRows = errors.New("a shard sent rows that match no statement")

// call is one Request and its answer.
type call struct {
	request shardwire.Request
	stream  *stream
	run     *Run // nil if the Request has none of a Batch's statements
	shard   int
	// writes and blind sum up the statements. sealed says that they see the gateway's snapshot
	// and not the shard's latest, and apart that they must stay off the branch.
	writes, blind, sealed, apart bool
	oneStatement                 [1]shardwire.Statement
	// at is the index in the Run of the statement whose messages come next, or -1, and last that of the last.
	at, last int
	// prefix counts savepoint statements still to be answered, which bring the branch to savepoints.
	prefix     int
	savepoints []uint64
	// window is the credit that the shard has when all is read, and unpaid what was read but not yet credited.
	window, unpaid   int
	heard, copyEnded bool
	// over says that the whole answer has been taken in, and err is then its failure.
	over bool
	err  error
	// aborted says that the commit that it carried is known not to have happened.
	aborted bool

	// Guarded by txn.mu. done, lost and victim do not change once finished is set.
	inbox      inbox
	copyCredit int
	finished   bool
	done       shardwire.Done
	lost       error
	victim     bool
}

func (c *call) finishLocked(done shardwire.Done) {
	c.finished, c.done = true, done
	if done.Failure != shardwire.None && c.run != nil {
		c.run.troubled.Store(true)
	}
	c.stream.txn.signal()
}

// pump takes in one message of the answer, and reports whether there was one. Rows of
// statement want are returned; those of others go to their backlogs.
func (c *call) pump(want int) (rows []byte, progress bool, err error) {
	if c.over {
		return nil, false, nil
	}
	t := c.stream.txn
	t.mu.Lock()
	b := c.inbox.pop()
	finished, empty := c.finished, c.inbox.first == nil
	t.mu.Unlock()
	if b == nil && !finished {
		return nil, false, nil
	}
	if c.run != nil {
		c.run.hear(c)
	}
	if b != nil {
		if !finished {
			c.pay(len(b.bytes), want >= 0)
		}
		if b.onlyRows && want >= 0 && c.at == want && c.prefix == 0 {
			rows = b.bytes
		} else {
			rows, err = c.split(b.bytes, want)
		}
		if rows != nil {
			c.run.results[want].lent = b
		} else {
			b.free()
		}
	}
	if finished && empty {
		c.conclude(err)
	}
	return rows, true, err
}

// pay credits the shard for bytes read. The window grows only for rows that the caller is waiting for.
func (c *call) pay(n int, wanted bool) {
	if c.unpaid += n; c.unpaid < c.window/2 && (c.unpaid < pacedCredit || c.run == nil || !c.run.paced) {
		return
	}
	if wanted && !c.run.paced && c.window < min(maxWindow, runWindow/len(c.run.calls)) && c.stream.txn.manager.config.Budget.Reserve(c.window) {
		c.unpaid += c.window
		c.window *= 2
	}
	c.stream.link.Send(shardwire.Credit(c.unpaid))
	c.unpaid = 0
}

// split hands messages to the statements that they belong to.
func (c *call) split(messages []byte, want int) (wanted []byte, err error) {
	for c.run != nil && len(messages) > 0 {
		if c.at < 0 { // notices from the commit
			return wanted, c.run.results[c.last].keep(messages)
		}
		res := &c.run.results[c.at]
		describes := c.prefix == 0 && c.run.batch.Statements[c.at].Options&shardwire.Describe != 0
		rows, end, rest, ok := cutStatement(messages, describes)
		if messages = rest; !ok {
			return nil, errBadRows
		}
		if c.prefix > 0 {
			if end != nil {
				c.prefix--
			}
			continue
		}
		if c.at == want && len(rows) > 0 {
			wanted = rows
		} else if err := res.keep(rows); err != nil {
			return nil, err
		}
		if end != nil {
			if !describes {
				res.tag = append(res.tagSpace[:0], end...)
			}
			// The last statement ends only with the Done.
			res.ended, c.at = res.next >= 0, res.next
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

// conclude applies a finished call's Done to its stream, its attempt and its Run.
// dropped is the error, if any, that has kept its last rows from the Run.
func (c *call) conclude(dropped error) {
	s, t, failure := c.stream, c.stream.txn, c.done.Failure
	c.retire()
	if c == t.carried {
		c.err = t.settleCarried(c)
	} else {
		c.err = c.explain()
	}
	t.noteContention(c)
	if c == t.floating {
		t.floating, t.snapshot = nil, timestamp.Max(t.snapshot, c.done.At)
	}
	ended := failure > shardwire.StaleSchema || c.request.Then == shardwire.Release || c.request.Then == shardwire.Commit
	if failure != shardwire.StaleSchema {
		c.noteEffects()
	} else if ended && s.holds {
		c.err = Restart(ErrStaleSchema.Error())
	}
	if ended {
		s.close()
	}
	if c.run != nil {
		if c.err == nil && c.at >= 0 {
			c.err = cmp.Or(dropped, errBadRows)
		}
		c.run.concluded(c)
	}
}

func (c *call) noteEffects() {
	s := c.stream
	if c.request.Flags&shardwire.Hold == 0 {
		for i := range c.request.Statements {
			s.begun, s.holds = true, s.holds || !onlyReads(&c.request.Statements[i])
		}
	}
	s.hasXid, s.unsettled = s.hasXid || c.done.HasXid, s.unsettled || c.done.Unsettled
	s.failed = c.done.Failure != shardwire.None || s.failed && len(c.request.Statements) == 0
	if c.savepoints != nil && c.prefix == 0 {
		s.savepoints = c.savepoints
	}
}

// retire ends the reading of c and returns its window to the budget.
func (c *call) retire() {
	if !c.over && c.window > shardwire.Window {
		c.stream.txn.manager.config.Budget.Return(c.window - shardwire.Window)
	}
	c.over = true
}

// complete waits for the whole answer, whose rows go to their backlogs, and returns its failure.
func (c *call) complete() error {
	for !c.over {
		_, progress, err := c.pump(-1)
		if err == nil && !progress {
			err = c.stream.txn.wait()
		}
		if err != nil {
			return err
		}
	}
	return c.err
}

// completeAll is complete for several calls. It stops at the first failure.
func completeAll(calls []*call) error {
	for _, c := range calls {
		if err := c.complete(); err != nil {
			return err
		}
	}
	return nil
}

// cancel asks the shard to fail the Request, if it is still running.
func (c *call) cancel() {
	t := c.stream.txn
	t.mu.Lock()
	defer t.mu.Unlock()
	if !c.finished {
		c.stream.link.Send(shardwire.Cancel{})
	}
}

func onlyReads(s *shardwire.Statement) bool {
	return s.Effect == shardwire.Reads || s.Options&shardwire.Describe != 0
}
