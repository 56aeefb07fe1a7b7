package session

import (
	"errors"
	"strings"
	"sync"
	"time"

	"github.com/sluicedb/sluice/internal/gateway/execute"
	"github.com/sluicedb/sluice/internal/gateway/meter"
	"github.com/sluicedb/sluice/internal/gateway/plan"
	"github.com/sluicedb/sluice/internal/gateway/serial"
	"github.com/sluicedb/sluice/internal/gateway/txn"
	"github.com/sluicedb/sluice/internal/pgwire"
	"github.com/sluicedb/sluice/internal/sqlerr"
	"github.com/sluicedb/sluice/internal/sqltext"
)

// The queue runs once it has this many steps, or they and the held replies have this many bytes.
const maxSteps, maxQueuedBytes = 512, 256 << 10

// A step is the execution of a portal, waiting in the queue.
type step struct {
	portal *portal
	limit  int
	// number is its place among the session's statements.
	number uint64
	// describe puts a RowDescription first, as a Query message wants.
	describe bool
	// sets says that its settings will be taken over.
	sets bool
	// answered says that the boundary has results of it, so that it cannot simply run again.
	answered bool
	// held is where the replies before its results end, and bound is where its own BindComplete
	// starts among them, or else held. changes is the length of the journal when it was queued.
	held, bound, changes int
}

// workspace is what a session needs only during a batch.
type workspace struct {
	// arrived is when it began or, once a transaction has ended in it, when the next message was handled.
	arrived time.Time
	// ended says that this message is still to come.
	ended bool
	// asked says that the batch has tried to refresh the catalog, and confirmed that it could.
	asked, confirmed bool
	// pinned says that it has pinned the session's advisory locks.
	pinned bool
	// parsed are statements of this batch that were unsure.
	parsed []*statement
	queue  []step
	queued int // bytes of the steps' text and parameters
	// sealed says that later messages depend on the last step, and closed that it must be the last of its run.
	sealed, closed bool
	running        bool
	// held are replies not yet given to the boundary. The first emitted bytes have been, by now.
	held    []byte
	emitted int
	// lastBound is the portal bound last since a step was queued, and boundAt is where its reply starts in held.
	lastBound *portal
	boundAt   int

	told    clientText
	sending layout
	// invited says that the running COPY has asked for its input, and notices are those that it has raised.
	invited bool
	notices rows

	batch []execute.Statement
	// last is the step that runSteps left unfinished, and tag is its final message.
	last step
	tag  []byte
	// shapes has one Shape for each statement of a Query that is in the queue, and perhaps spare ones.
	shapes []*sqltext.Shape
	// retired portals are spare from the next batch on.
	retired, spare []*portal
}

var workspaces = sync.Pool{New: func() any { return new(workspace) }}

func (w *workspace) release() {
	if cap(w.held) <= 64<<10 && len(w.shapes) <= 16 {
		clear(w.parsed)
		w.lastBound, w.last, w.sending, w.parsed = nil, step{}, layout{}, w.parsed[:0]
		w.asked, w.confirmed, w.ended, w.told = false, false, false, clientText{}
		for _, p := range w.retired {
			*p = portal{}
		}
		w.retired, w.spare = w.retired[:0], append(w.spare, w.retired...)
		workspaces.Put(w)
	}
}

func (w *workspace) mustRun() bool {
	return w.sealed || len(w.queue) >= maxSteps || w.queued+len(w.held) > maxQueuedBytes
}

func (w *workspace) clearQueue() {
	w.running = false
	clear(w.queue)
	clear(w.batch)
	w.queue, w.batch, w.queued, w.sealed, w.closed, w.lastBound = w.queue[:0], w.batch[:0], 0, false, false, nil
}

// enqueue has a portal that is for the shards run when its results are needed.
func (s *session) enqueue(p *portal, limit int, describe bool) error {
	w := s.work
	_, isQuery := p.statement.plan.Statement.(*plan.Query)
	if p.statement.row == nil {
		limit = 0
	}
	if len(w.queue) > 0 && (w.closed || limit > 0 || !isQuery) {
		if err := s.runQueue(); err != nil {
			return err
		}
	}
	if mayWrite(p.statement.plan) {
		if err := s.beforeWrite(p); err != nil {
			return err
		}
	}
	next := step{portal: p, limit: limit, number: s.executed, describe: describe, held: len(w.held), bound: len(w.held), changes: len(s.replay.journal)}
	next.sets = maySet(p.statement.plan)
	if w.lastBound == p {
		next.bound = w.boundAt
	}
	w.queue, w.lastBound, p.started = append(w.queue, next), nil, true
	w.queued += len(p.statement.sql) + len(p.bind)
	w.sealed, w.closed = !isQuery, limit > 0
	if _, copies := p.statement.plan.Statement.(*plan.CopyIn); copies && !describe {
		return s.runQueue() // the client may wait for CopyInResponse before it sends anything more
	}
	return nil
}

// runQueue runs the queued steps and gives their results to the boundary.
func (s *session) runQueue() error {
	last, err := s.runSteps(false)
	switch {
	case err != nil:
		return err
	case last == nil && len(s.work.held) > maxQueuedBytes:
		return s.emit()
	}
	return s.finishStep(last)
}

// runSteps empties the queue. It returns the last step, if there was any, for
// finishStep or failStep: a commit may come between a step and its final message.
func (s *session) runSteps(thenCommit bool) (*step, error) {
	w := s.work
	if len(w.queue) == 0 {
		return nil, nil
	}
	w.running = true
	defer w.clearQueue()
	defer func(was layout) { w.sending = was }(w.sending)
	alone := thenCommit && !s.tx.block && !s.tx.queried && len(w.queue) == 1
	for steps, tries := w.queue, 0; ; tries++ {
		done, err := s.runSome(steps, alone, thenCommit)
		if steps = steps[done:]; err == nil {
			w.last = steps[0]
			return &w.last, nil
		}
		if stale := errors.Is(err, txn.ErrStaleSchema); stale && steps[0].answered {
			err = txn.RestartOutdated()
		} else if stale {
			if err = s.catchUp(tries); err == nil {
				continue
			}
		}
		s.failStep(&steps[0], err)
		for _, skipped := range steps[1:] {
			skipped.portal.started = false
		}
		return nil, steps[0].portal.statement.locate(err)
	}
}

// runSome runs steps, and returns how many have finished. The last is left unfinished.
func (s *session) runSome(steps []step, alone, thenCommit bool) (done int, err error) {
	first := &steps[0]
	// A row that cannot be converted must still be able to fail the transaction.
	thenCommit = thenCommit && s.settings.Current.Charset == nil && s.tx.postponed == nil
	s.startStatement(first.portal.statement.text, first.number)
	s.work.speakFor(first.portal)
	if err := s.locks.Confirm(s.env.Context); err != nil {
		return 0, err
	}
	if err := s.revalidate(first.portal.statement); err != nil {
		return 0, err
	}
	if !first.sets && maySet(first.portal.statement.plan) {
		s.join(s.level())
		return 0, txn.Restart("the schema has changed, and the statement now changes a setting")
	}
	if alone || !s.followsConstraints(first.portal.statement.plan) { // a commit checks every shard
		return s.runTogether(steps, alone, thenCommit)
	}
	err = s.withConstraints(first.portal.statement.plan, func() error {
		_, err := s.runTogether(steps[:1], false, false)
		return err
	})
	if err != nil || len(steps) == 1 {
		return 0, err
	}
	return s.runRest(steps, 1, thenCommit)
}

// runRest finishes the last of n steps that have run, and runs the others.
func (s *session) runRest(steps []step, n int, thenCommit bool) (done int, err error) {
	if err := s.stepResult(&steps[n-1], s.work.tag); err != nil {
		return n - 1, err
	}
	more, err := s.runSome(steps[n:], false, thenCommit)
	return n + more, err
}

// runTogether is runSome once the first step is ready. It sends as many steps at once as it can.
func (s *session) runTogether(steps []step, alone, thenCommit bool) (done int, err error) {
	first := &steps[0]
	if d, ok := first.portal.statement.plan.Statement.(*plan.DDL); ok && alone {
		return 0, s.runLoneDDL(first, d)
	} else if ok {
		return 0, s.runDDL(first, d, false)
	}
	if alone && thenCommit {
		if answered, err := s.answerAhead(first); answered {
			return 0, err
		}
	}
	if alone && !first.stopsWriting() { // which takes a shard several statements
		s.join(txn.Autocommit)
	} else {
		s.join(s.level())
	}
	began := meter.Now()
	if first.limit > 0 {
		err := s.runLimited(first, thenCommit)
		s.measure(first, began, err)
		return 0, err
	}

	w := s.work
	w.batch = w.batch[:0]
	notifies := false
	for i := range steps {
		// A step that must be planned again, or is refused, or may set constraints or read its text, has its turn after these.
		if i > 0 && (!s.isCurrent(steps[i].portal.statement) || s.followsConstraints(steps[i].portal.statement.plan) || s.needsOwnText(steps[i].portal)) {
			break
		}
		recalls := steps[i].portal.statement.plan.RecallsShared()
		if recalls && i > 0 { // the draw must have run
			break
		}
		// Notifications from different shards are in the order of their batches.
		if q, ok := steps[i].portal.statement.plan.Statement.(*plan.Query); ok && q.Notifies {
			if notifies {
				break
			}
			notifies = true
		}
		if err := s.admitPortal(steps[i].portal); err != nil {
			if i == 0 {
				return 0, err
			}
			break
		}
		w.batch = append(w.batch, steps[i].portal.work(steps[i].describe))
		if !recalls {
			w.batch[i].Plan = s.keys.Recall(s.forKeys(), w.batch[i].Plan)
		} else if w.batch[i].Plan, err = s.keys.Places.Recall(s.forKeys(), w.batch[i].Plan, s.env.Ask); err != nil {
			return 0, err
		}
	}
	n := len(w.batch)
	// A timeout is for each statement, and a reader's rows must not wait on a shard behind a slow one.
	s.txn.SetPrompt(n > 1 && (s.settings.Current.StatementTimeout > 0 || s.tx.writes == 0))
	keyed := thenCommit && len(steps) == 1 && s.drawKey(&w.batch[0])
	run := s.server.executor.Start(&s.env, w.batch, thenCommit && n == len(steps))
	done, err = s.relay(run, steps[:n], began)
	if closeErr := run.Close(); err == nil {
		err = closeErr
	}
	if keyed {
		err = serial.Explain(s.env.Catalog, err)
	}
	// Like INSERTs in a row may have been numbered on shard 0.
	if err = s.endCopy(err); err == nil && (n == 1 || w.batch[n-2].Plan != w.batch[n-1].Plan) {
		s.keys.Places.Drew(s.txn.Attempt(), w.batch[n-1].Plan, s.env.Last)
	}
	if err != nil || n == len(steps) {
		return done, err
	}
	return s.runRest(steps, n, thenCommit)
}

// relay passes on the steps' results, up to the final message of the last.
func (s *session) relay(run *execute.Run, steps []step, began time.Duration) (done int, err error) {
	for {
		current := &steps[done]
		messages, last, err := run.Next()
		if last || err != nil {
			began = s.measure(current, began, err)
		}
		switch {
		case err != nil:
		case !last:
			err = s.stepResult(current, messages)
		case done == len(steps)-1:
			s.work.tag = append(s.work.tag[:0], messages...)
			return done, nil
		default:
			if err = s.stepResult(current, messages); err == nil {
				done++
				s.startStatement(steps[done].portal.statement.text, steps[done].number)
			}
		}
		if err != nil {
			return done, err
		}
	}
}

// stepResult gives messages of a step to the boundary, after the replies that precede them.
func (s *session) stepResult(st *step, messages []byte) error {
	if err := s.emitUpTo(st.held); err != nil {
		return err
	}
	s.work.sending = st.portal.layout()
	// Descriptions are not results. Being short, they come whole and first.
	if m, rest := pgwire.Cut(messages); m != nil && (m.Type() == 'T' || m.Type() == 'G') {
		if s.work.invited = m.Type() == 'G'; s.work.invited {
			st.answered = true // its input can be read only once
			s.assumeFields(st.portal.statement.plan)
		}
		if err := s.send(m, s.out.Reply); err != nil || len(rest) == 0 {
			return err
		}
		messages = rest
	}
	st.answered = true
	return s.send(messages, s.out.Result)
}

// finishStep writes the final message of the last step of a run.
func (s *session) finishStep(st *step) error {
	if st == nil {
		return nil
	}
	err := s.stepResult(st, s.work.tag)
	if err != nil {
		s.failStep(st, err)
		return err
	}
	*st = step{}
	return s.emit()
}

// failStep takes back what the session did for messages after a step that has failed.
func (s *session) failStep(st *step, cause error) {
	if st == nil {
		return
	}
	w := s.work
	st.portal.fail()
	s.noteRefusal(cause)
	end := st.held
	// PostgreSQL would have found these when it bound the portal.
	if e := sqlerr.From(cause); e.Routine == routineRevalidate || s.refusing || inParameter(e) {
		end = st.bound
	}
	w.held = w.held[:max(end, w.emitted)]
	for _, c := range s.replay.journal[st.changes:] {
		if undone := s.statements.get(c.name); undone != nil {
			remember(s.skippedNames().statements, c.name, s.statementPart(undone))
		}
	}
	s.undo(st.changes)
}

// inParameter reports whether an error arose in reading a parameter's value.
func inParameter(e *sqlerr.Error) bool { return strings.Contains(e.Where, " parameter $") }
