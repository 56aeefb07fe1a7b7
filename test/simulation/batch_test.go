package simulation

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"github.com/sluicedb/sluice/internal/gateway/txn/attempt"
	"github.com/sluicedb/sluice/internal/shardwire"
)

// run is a batch that has been sent, at a moment.
type run struct {
	attempt.Run
	sent int
	// taken counts the results that the session has.
	taken int
}

func (s *session) runBatches(trip *trip) error {
	sent := s.moment()
	s.try.tripSent = sent
	if trip.commits {
		s.try.commitSent = sent
	}
	for i := range trip.batches {
		if err := s.runBatch(trip, i, sent); err != nil {
			s.try.unfinished = append(s.try.unfinished, trip.ops()...)
			return err
		}
	}
	return nil
}

// runBatch plans the statements again that a shard has found stale, if they have left no trace.
func (s *session) runBatch(trip *trip, i, sent int) error {
	for from := 0; ; s.counts[replanned]++ {
		r := &run{sent: sent}
		r.Batch, r.Alone = trip.plan(i, from, s.gateway.schema), s.cursor == nil
		if trip.batches[i][from].utility() {
			s.core.Precede()
		}
		if err := s.send(r, trip.batches[i]); err != nil {
			return err
		}
		if trip.cursor {
			s.cursor = r
			return nil
		}
		err := s.read(r)
		if err == nil {
			err = s.endBatch(r, trip.batches[i][0])
		}
		if errors.Is(err, attempt.ErrStaleSchema) {
			if err = s.takeBack(r); err == nil {
				from += r.taken
				s.reloadCatalog()
				continue
			}
		}
		return s.giveUp(r, err)
	}
}

func (s *session) send(r *run, ops []*op) error {
	if slices.ContainsFunc(ops, (*op).writes) {
		s.options.Flags |= shardwire.Record
	}
	s.awaitPrimaries(ops)
	if err := s.announce(&r.Batch); err != nil {
		return err
	}
	if !s.core.Started() {
		if err := s.open(&r.Run); err != nil {
			return err
		}
	}
	if err := s.order(&r.Batch); err != nil {
		return err
	}
	var refused error
	return cmp.Or(s.start(func() { refused = s.core.Send(&r.Run) }), refused)
}

// order has every other transaction's statements on several keys queue for them.
func (s *session) order(b *attempt.Batch) error {
	if _, unordered := b.Unordered(); !unordered || s.core.Busy() || !s.core.PlanOrder(b, s.core.ID().Seq%2 == 0) {
		return nil
	}
	return cmp.Or(s.operate(s.core.Queue), s.core.Result())
}

// giveUp follows a run's error, if it has one.
func (s *session) giveUp(r *run, err error) error {
	if errors.Is(err, attempt.ErrStaleSchema) {
		err = attempt.Restart(err.Error())
	}
	if err != nil {
		if !s.core.Fail(err) {
			s.core.Abort(err)
		}
		s.core.Drop(&r.Run)
	}
	return err
}

// takeBack fails unless the statements after those taken can be sent again.
func (s *session) takeBack(r *run) error {
	released, _ := r.Released()
	if r.taken >= released || r.Step(r.taken) < r.taken {
		return attempt.ErrStaleSchema
	}
	for i := r.taken; i < released; i++ {
		c := r.Call(i)
		if !c.Matters() {
			continue
		}
		if err := cmp.Or(s.wait(c.Finished), c.Err); err != nil && !errors.Is(err, attempt.ErrStaleSchema) {
			return err
		}
	}
	if !s.core.TakeBack(&r.Run, r.taken) {
		return attempt.ErrStaleSchema
	}
	return nil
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
	run.Late = (run.Commit || s.options.Level == attempt.RepeatableRead) && s.chance(s.shape.late)
	run.Unseeing = !run.Commit && s.options.Level == attempt.RepeatableRead && s.chance(s.shape.unseeing)
	return nil
}

// read takes in a Run's results, wave by wave.
func (s *session) read(run *run) error {
	for from := 0; from < len(run.Statements); {
		var to int
		var failure error
		if from > 0 {
			failure = s.announce(nil)
		}
		if from > 0 && failure == nil {
			failure = s.start(func() { s.core.Continue(&run.Run) })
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
		if err := s.readWave(run, from, to); err != nil {
			return err
		}
		from = to
	}
	return nil
}

func (s *session) readWave(run *run, from, to int) error {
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
				s.take(results[position(run, i)], run)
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
func position(run *run, i int) (n int) {
	for j := run.Call(i).First; j != i; j = run.Following(j) {
		n++
	}
	return n
}

// take gives the client a result, at once if the gateway's buffer happens to be full.
func (s *session) take(r *result, run *run) {
	statement := &run.Statements[run.taken]
	run.taken++
	if r.op != s.opOf(&statement.Statement) || r.by != s.try {
		s.broke(protocol, "%s got the result of another statement", s.try)
		return
	}
	r.sent, r.fetched = run.sent, run.Pauses
	s.try.results = append(s.try.results, r)
	if s.chance(s.shape.streaming) {
		s.show()
	}
}
