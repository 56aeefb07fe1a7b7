package txn

import (
	"errors"
	"slices"
	"time"

	"github.com/sluicedb/sluice/internal/gateway/txn/attempt"
	"github.com/sluicedb/sluice/internal/shardwire"
)

// Run gives the results of a Batch, by index into its Statements. Read the SQL statements in
// order, and the parts of one in any order; what is passed over is buffered.
// After an error every call returns that error, and the transaction is failed.
type Run struct {
	txn     *Txn
	core    attempt.Run
	results []result
	// The batch goes out in waves. The statements before readable have answers, and those
	// of the latest wave are listed. unread counts the ones that have not ended well.
	readable int
	answers  []*answer
	unread   int
	lastRead int
	err      error
	// lost is why rows could not be kept. That may have happened while another Run was read.
	lost error
	// moved counts the bytes taken from the shards. While paced, no more are taken before due.
	moved int64
	paced bool
	due   time.Time

	// freed says that the caller will not use it again, and earlier is the transaction's Run before it.
	freed   bool
	earlier *Run

	oneResult [1]result
	oneAnswer [1]*answer
}

// Next returns one or more whole messages of statement i (see shardwire.Rows), never its
// CommandComplete, or nil and no error once it has ended well. The bytes are valid until the
// next call of Next for the same i or for a later SQL statement, or Close.
func (r *Run) Next(i int) ([]byte, error) {
	res := &r.results[i]
	res.takeBack()
	for r.err == nil {
		var rows []byte
		var progress bool
		var err error
		switch {
		case r.lost != nil:
			err = r.lost
		case i >= r.readable:
			err = r.nextWave()
		case res.ended && res.backlog.Len() == 0:
			res.read = true
			return nil, nil
		case r.txn.interrupt.Load() != nil:
			err = r.txn.heedInterrupt()
		case res.backlog.Len() > 0:
			rows, err = res.fromBacklog()
		default:
			rows, progress, err = res.answer.pump(i)
			if !progress {
				err = r.idle(r.core.Step(i))
			}
			r.pace(len(rows))
		}
		if err != nil {
			r.fail(err)
		} else if rows != nil {
			res.shown = true
			return rows, nil
		}
	}
	return nil, r.err
}

// Tag returns the whole CommandComplete or EmptyQueryResponse message of a statement that
// has ended, or nil for a Describe. It is valid until Close.
func (r *Run) Tag(i int) []byte { return r.results[i].tag }

// Ready waits for one of the statements from..to-1, all parts of one SQL statement, for which
// Next will not wait. It returns -1 once Next has returned nil for all of them.
func (r *Run) Ready(from, to int) (int, error) {
	r.reach(to)
	for r.err == nil {
		unread, progress := false, false
		for n := range to - from {
			// Going round keeps a fast shard from starving the others.
			i := from + (r.lastRead+1+n)%(to-from)
			res := &r.results[i]
			if res.read {
				continue
			}
			unread = true
			hasRows, finished, _ := res.answer.peek()
			comesNext := res.answer.at == i && res.answer.prefix == 0
			if res.ended || res.backlog.Len() > 0 || comesNext && hasRows {
				r.lastRead = i - from
				return i, nil
			}
			if !comesNext || finished {
				_, moved, err := res.answer.pump(-1)
				progress = progress || moved
				r.failIf(err)
			}
		}
		if !unread {
			return -1, nil
		}
		if !progress && r.err == nil {
			r.failIf(r.idle(r.core.Step(from)))
		}
	}
	return -1, r.err
}

// reach makes the statements before to readable, unless the Run fails.
func (r *Run) reach(to int) {
	for r.err == nil && r.readable < to {
		r.failIf(r.nextWave())
	}
}

// nextWave buffers the rest of one wave, and waits until the next may be read.
func (r *Run) nextWave() error {
	t := r.txn
	if r.readable > 0 {
		if err := r.finishWave(); err != nil {
			return err
		}
		if err := t.announce(nil); err != nil {
			return err
		}
		if err := t.start(func() { t.core.Continue(&r.core) }); err != nil {
			return err
		}
	}
	var failure error
	err := t.await(func() bool {
		var released int
		released, failure = r.core.Released()
		if released > r.readable {
			r.adopt(released)
			return true
		}
		return failure != nil
	})
	if err != nil {
		return err
	}
	return failure
}

// adopt makes the latest wave readable. It needs Txn.mu.
func (r *Run) adopt(released int) {
	r.answers = r.answers[:0]
	for i := r.readable; i < released; i++ {
		c := r.core.Call(i)
		a := answerOf(c)
		r.results[i].answer = a
		if c.First == i {
			r.answers = append(r.answers, a)
		}
	}
	r.readable = released
	r.unread += len(r.answers)
	r.retireIfRead()
}

// finishWave waits for the latest wave's answers, and buffers their rows.
func (r *Run) finishWave() error {
	for r.unread > 0 && r.err == nil {
		progress, err := r.pumpAll()
		if err == nil && !progress {
			err = r.idle(len(r.results))
		}
		if err != nil {
			return err
		}
	}
	return r.err
}

func (r *Run) pumpAll() (progress bool, err error) { return pumpEach(r.answers) }

func (r *Run) allRead() bool { return r.unread == 0 && r.readable == len(r.results) }

func (r *Run) retireIfRead() {
	if r.allRead() {
		r.deactivate()
	}
}

func (r *Run) deactivate() {
	if i := slices.Index(r.txn.active, r); i >= 0 {
		r.txn.active = slices.Delete(r.txn.active, i, i+1)
	}
}

// Arrived reports whether all statements have ended well on their shards.
func (r *Run) Arrived() bool {
	return r.err == nil && r.readable == len(r.results) && !slices.ContainsFunc(r.answers, func(a *answer) bool {
		_, finished, failed := a.peek()
		return !finished || failed
	})
}

// Buffer fetches all results now, so that they stay readable after Commit (WITH HOLD).
func (r *Run) Buffer() error {
	r.reach(len(r.results))
	if r.err == nil {
		r.failIf(r.finishWave())
	}
	return r.err
}

// Close discards what is unread. Statements that may write run to their end first, and their code's locks
// are announced. Either can fail. It may be called again, and after the transaction has ended.
func (r *Run) Close() (err error) {
	if r.err == nil && !r.allRead() {
		err = r.cutShort()
	}
	if err == nil && r.err == nil && !r.core.More {
		err = r.txn.announce(nil) // before the client hears that its code has a table
	}
	if err != nil {
		r.fail(err)
		err = r.err
	}
	r.stop(attempt.ErrClosed)
	for i := range r.results {
		r.results[i].takeBack()
	}
	if r.core.IsHeavy() {
		r.txn.mu.Lock()
		defer r.txn.mu.Unlock()
		r.txn.core.Shed(&r.core)
	}
	return err
}

// cutShort lets the calls that matter to the transaction finish.
func (r *Run) cutShort() error {
	r.discardAll()
	var err error
	if r.readable == 0 {
		err = r.nextWave()
	}
	if err == nil && r.leavesWorkUndone() {
		err = attempt.ErrFailed
	}
	for _, a := range r.answers {
		if err != nil || !a.call.Matters() {
			continue
		}
		if failure := a.complete(); !a.over || a.failsRun() {
			err = failure
		}
	}
	if errors.Is(err, ErrStaleSchema) {
		return Restart(err.Error())
	}
	return err
}

// leavesWorkUndone reports whether a statement that writes has not been sent, or lacks the end of its input.
func (r *Run) leavesWorkUndone() bool {
	for i := range r.core.Statements {
		s := &r.core.Statements[i]
		if i >= r.readable && s.Changes() {
			return true
		}
		if i < r.readable && s.Options&shardwire.CopiesIn != 0 && !r.results[i].answer.copyEnded {
			return true
		}
	}
	return false
}
