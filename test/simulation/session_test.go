package simulation

import (
	"cmp"
	"errors"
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

	try    *try
	cursor *run
	// answers has the results of each call that have come, and exposed says that the client has seen one.
	answers  map[*attempt.Call][]*result
	exposed  bool
	canceled bool
	// replayFrom is the trip with which another attempt begins.
	replayFrom int
}

// transact runs a transaction, with its silent retries, and returns what the client is told.
func (s *session) transact(txn *transaction) error {
	begun := attempt.Options{ID: txn.id, Level: txn.level, Serializable: txn.serializable, PrefersReadCommitted: txn.prefersCommitted, Role: "app", LockTimeout: txn.lockTimeout}
	if txn.id.Session%2 == 1 {
		begun.Flags = shardwire.Patient
	}
	s.exposed, s.canceled, s.answers = false, false, map[*attempt.Call][]*result{}
	s.replayFrom = 0
	s.core.Begin(&begun)
	for {
		s.options, s.try = begun, s.newTry(txn, s.core.ID())
		err := s.attempt(txn)
		s.noteEnded(s.try, err)
		if s.cursor != nil {
			s.core.Drop(&s.cursor.Run)
			s.cursor = nil
		}
		restart, ok := errors.AsType[*attempt.RestartError](err)
		if !ok {
			return err
		}
		if restart.Cause == attempt.Transient {
			s.reloadCatalog()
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
	for i := s.replayFrom; i < len(txn.trips); i++ {
		trip := &txn.trips[i]
		if err := s.makeTrip(trip); err != nil {
			return s.abort(err)
		}
		if !trip.commits {
			s.endTrip(i)
			s.mayOversleep()
			s.sleep(s.about(s.shape.thinking))
		}
	}
	if err := s.fetch(); err != nil {
		return s.abort(err)
	}
	if txn.rollsBack {
		return s.abort(attempt.ErrEnded)
	}
	if s.try.commitSent == 0 {
		s.try.commitSent = s.moment()
	}
	if err := s.announce(nil); err != nil {
		return s.abort(err)
	}
	if err := cmp.Or(s.operate(s.core.PayAhead), s.core.Result()); err != nil {
		return s.abort(err)
	}
	if err := cmp.Or(s.operate(s.core.Commit), s.core.Result()); err != nil {
		return s.abort(err)
	}
	s.show()
	return nil
}

func (s *session) fetch() error {
	r := s.cursor
	if r == nil {
		return nil
	}
	s.cursor = nil
	return s.giveUp(r, s.read(r))
}

// endTrip sends the results, if there are any. If not, it moves the start of a replay past the trip where it may.
func (s *session) endTrip(i int) {
	if !s.try.trips[i].silent() {
		s.show()
	} else if !s.core.Undoes() {
		s.replayFrom = i + 1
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
