package simulation

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"github.com/sluicedb/sluice/internal/gateway/txn/attempt"
	"github.com/sluicedb/sluice/internal/shardwire"
	"github.com/sluicedb/sluice/internal/sqlerr"
)

var errCanceled = sqlerr.New(sqlerr.CodeCanceled, "canceling statement due to user request")

// session calls an attempt.Attempt as package txn does, and decides nothing.
type session struct {
	*task
	gateway *gateway
	client  *client
	core    attempt.Attempt
	options attempt.Options
	ringsAt time.Duration

	try *try
	// answers has the results of each call that have come, and exposed says that the client has seen one.
	answers  map[*attempt.Call][]*result
	exposed  bool
	canceled bool
}

// transact runs a transaction, with its silent retries, and returns what the client is told.
func (s *session) transact(txn *transaction) error {
	begun := attempt.Options{ID: txn.id, Level: txn.level, PrefersReadCommitted: txn.prefersCommitted, Role: "app", LockTimeout: txn.lockTimeout}
	s.exposed, s.canceled, s.answers = false, false, map[*attempt.Call][]*result{}
	s.core.Begin(&begun)
	for {
		s.options, s.try = begun, s.newTry(txn, s.core.ID())
		err := s.attempt(txn)
		s.logf("%s ends: %v", s.try, err)
		restart, ok := errors.AsType[*attempt.RestartError](err)
		if !ok {
			return err
		}
		pause, _, again := s.core.Backoff(restart)
		if !again {
			s.core.GiveUp()
			return err
		}
		if s.exposed {
			s.broke(replays, "%s is run again after its client has seen results", s.try)
		}
		s.counts[retried]++
		s.sleep(pause/2 + s.upTo(pause))
		s.core.Again(&begun, restart)
	}
}

func (s *session) attempt(txn *transaction) error {
	for i := range txn.trips {
		trip := &txn.trips[i]
		if err := s.makeTrip(trip); err != nil {
			return s.abort(err)
		}
		if !trip.commits {
			s.endTrip()
			s.sleep(s.about(s.shape.thinking))
		}
	}
	if txn.rollsBack {
		return s.abort(attempt.ErrEnded)
	}
	if s.try.commitSent == 0 {
		s.try.commitSent = s.moment()
	}
	if err := cmp.Or(s.operate(s.core.Commit), s.core.Result()); err != nil {
		return s.abort(err)
	}
	s.endTrip()
	return nil
}

func (s *session) endTrip() {
	s.show()
	for _, r := range s.try.results {
		r.final = true
	}
}

func (s *session) show() {
	s.exposed = true
	s.noteShown(s.try)
}

func (s *session) abort(cause error) error {
	s.core.Abort(cause)
	s.stepped()
	s.await(func() bool { return !s.core.Busy() })
	err := cmp.Or(s.core.Doubt(), cause)
	if !attempt.IsRestart(err) {
		s.noteError(s.try, err)
	}
	return err
}

// wait is await for a wait that the client can cancel.
func (s *session) wait(done func() bool) (err error) {
	s.await(func() bool {
		if done() {
			return true
		}
		if s.canceled && s.core.Interrupt(errCanceled) {
			err = errCanceled
		}
		s.canceled = false
		s.stepped()
		return err != nil || done()
	})
	return err
}

// start takes a step once the attempt is free.
func (s *session) start(step func()) error {
	err := s.wait(func() bool { return !s.core.Busy() })
	if err == nil {
		s.core.Configure(&s.options)
		step()
		s.stepped()
	}
	return err
}

// operate is start, and then waits for the operation's end.
func (s *session) operate(step func()) error {
	if err := s.start(step); err != nil {
		return err
	}
	return s.wait(func() bool { return !s.core.Busy() })
}

// makeTrip runs what a client sends at once.
func (s *session) makeTrip(trip *trip) error {
	const name = "guard"
	if !trip.guarded {
		return s.runBatches(trip)
	}
	var refused error
	if err := cmp.Or(s.start(func() { refused = s.core.Savepoint(name) }), refused); err != nil {
		return err
	}
	err := s.runBatches(trip)
	if err != nil && !s.core.Fail(err) {
		return err
	}
	if err != nil {
		s.noteError(s.try, err)
		s.exposed = true
	}
	if err != nil || trip.undone {
		s.try.undone = append(s.try.undone, trip.ops()...)
		if err := cmp.Or(s.operate(func() { refused = s.core.RollbackTo(name) }), refused, s.core.Result()); err != nil {
			return err
		}
		s.counts[rewound]++
	}
	return cmp.Or(s.start(func() { refused = s.core.Release(name) }), refused)
}

func (s *session) runBatches(trip *trip) error {
	sent := s.moment()
	if trip.commits {
		s.try.commitSent = sent
	}
	for i := range trip.batches {
		if err := s.runBatch(trip, i, sent); err != nil {
			return err
		}
	}
	return nil
}

func (s *session) runBatch(trip *trip, i, sent int) error {
	ops := trip.batches[i]
	run := &attempt.Run{Batch: trip.plan(i), Alone: true}
	if slices.ContainsFunc(ops, (*op).writes) {
		s.options.Flags |= shardwire.Record
	}
	s.awaitPrimaries(ops)
	if !s.core.Started() {
		if err := s.open(run); err != nil {
			return err
		}
	}
	var refused error
	if err := cmp.Or(s.start(func() { refused = s.core.Send(run) }), refused); err != nil {
		return err
	}
	err := s.read(run, sent)
	if err != nil {
		if !s.core.Fail(err) {
			s.core.Abort(err)
		}
		s.core.Drop(run)
	}
	return err
}

func (s *session) awaitPrimaries(ops []*op) {
	const poll = 20 * time.Millisecond
	for !s.core.HasStreams() && slices.ContainsFunc(ops, func(o *op) bool { return s.linked(o.shard) == nil }) {
		s.sleep(poll)
	}
}

// open queues for rows, and guesses whether the transaction will need a snapshot.
func (s *session) open(run *attempt.Run) error {
	if s.core.PlanTurns(&run.Batch, run.Commit && s.chance(0.3)) != nil {
		if err := cmp.Or(s.operate(s.core.Queue), s.core.Result()); err != nil {
			return err
		}
	}
	// Statements share habits, so any may be given the guess.
	run.Late = (run.Commit || s.options.Level == attempt.RepeatableRead && run.Statements[0].Changes() && run.Exempt()) && s.chance(s.shape.late)
	return nil
}

// read takes in a Run's results, wave by wave.
func (s *session) read(run *attempt.Run, sent int) error {
	for from := 0; from < len(run.Statements); {
		var to int
		var failure error
		if from > 0 {
			failure = s.start(func() { s.core.Continue(run) })
		}
		if failure != nil {
			return failure
		}
		err := s.wait(func() bool {
			to, failure = run.Released()
			return to > from || failure != nil
		})
		if err != nil || to == from {
			return cmp.Or(err, failure)
		}
		if err := s.readWave(run, from, to, sent); err != nil {
			return err
		}
		from = to
	}
	return nil
}

func (s *session) readWave(run *attempt.Run, from, to, sent int) error {
	// ends lists the results that each call has brought, which a commit's may have to get from its outcome row.
	ends := func(c *attempt.Call) []*result {
		stored := s.readResults(c.Stored)
		return slices.Concat(s.answers[c], stored[min(c.Prefix-c.Completed, len(stored)):])
	}
	// fails returns the error that stops statement i. One in a later statement waits its turn, unless it is a restart.
	fails := func(i int) error {
		for j := from; j < to; j++ {
			c := run.Call(j)
			lacks := len(ends(c)) <= position(run, j) || j == c.Last && !c.Commits()
			if c.Finished() && c.Err != nil && lacks && (attempt.IsRestart(c.Err) || run.Step(j) <= run.Step(i)) {
				return c.Err
			}
		}
		return nil
	}
	for i := from; i < to; i++ {
		c, taken := run.Call(i), false
		err := s.wait(func() bool {
			if results := ends(c); !taken && len(results) > position(run, i) {
				taken = true
				s.take(results[position(run, i)], run.Statements[i], sent)
			}
			return c.Finished() || taken && i < c.Last || fails(i) != nil
		})
		if ended := taken && (i < c.Last || c.Finished() && (c.Err == nil || c.Commits())); err == nil && ended {
			continue
		}
		if err = cmp.Or(err, fails(i)); err == nil {
			s.broke(protocol, "%s has no result for statement %d, and no error", s.try, i)
			err = attempt.ErrFailed
		}
		return err
	}
	return nil
}

// position returns statement i's place in its call.
func position(run *attempt.Run, i int) (n int) {
	for j := run.Call(i).First; j != i; j = run.Following(j) {
		n++
	}
	return n
}

// take gives the client a result, at once if the gateway's buffer happens to be full.
func (s *session) take(r *result, statement attempt.Statement, sent int) {
	if r.op == nil || !slices.Equal(r.op.bind(), statement.Bind) || r.by != s.try {
		s.broke(protocol, "%s got the result of another statement", s.try)
		return
	}
	r.sent = sent
	s.try.results = append(s.try.results, r)
	if s.chance(s.shape.streaming) {
		s.show()
	}
}
