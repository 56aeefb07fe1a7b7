package session

import (
	"errors"
	"os"
	"slices"

	"github.com/sluicedb/sluice/internal/gateway/boundary"
	"github.com/sluicedb/sluice/internal/gateway/session/frontend"
	"github.com/sluicedb/sluice/internal/pgwire"
	"github.com/sluicedb/sluice/internal/sqlerr"
)

// kindRefused stands in kept input for a message that was too long to read, so that a replay
// fails there too. Its body is the message's type and the body of an ErrorResponse.
const kindRefused = 0

// replay is what it takes to run a transaction again.
//
// A checkpoint is taken when a transaction ends, and again after each batch until something has reached a
// shard. What did not need not be done again. A replay thus repeats replies that the client already has
// only where work on a shard had no result, as with NOTIFY, or where one leaves in mid-batch, as CopyInResponse does.
type replay struct {
	state   state
	portals []portal
	// journal undoes the changes to prepared statements since the checkpoint.
	journal []change
	// input holds the messages since the checkpoint. Those before next have been handled.
	input *boundary.Input
	next  int64
	// furthest is how far an attempt has got: the client's idea of where the session is.
	furthest struct {
		next     int64
		handling byte
	}
	// heard is what the client has been told of the session since the checkpoint.
	heard heard
	locks lockHistory
	ahead locksAhead
	// keeping is false once the transaction is exposed.
	keeping bool
	// epoch counts the checkpoints, taken or not.
	epoch uint64
}

// change is the statement that a name had before, if any.
type change struct {
	name string
	was  *statement
}

// behind reports whether a replay has messages left to handle.
func (r *replay) behind() bool { return r.next < r.input.Len() }

// checkpoint makes the present the point to which a replay returns, unless that would leave out
// work which a new attempt undoes. It is the only way to move that point. No replies may be held.
func (s *session) checkpoint() {
	switch {
	case s.tx.failed || s.tx.open && s.out.Exposed():
		s.forgetCheckpoint()
		return
	case s.inTxn && s.txn.Undoes(), s.out.Replaying(): // the Output must remember the replies that the client has
		return
	}
	s.forgetCheckpoint()
	s.out.Begin()
	r := &s.replay
	r.state, r.keeping = s.state, true
	for _, p := range s.portals {
		r.portals = append(r.portals, *p)
	}
}

// forgetCheckpoint frees what only a replay would have needed.
func (s *session) forgetCheckpoint() {
	s.letLocksGo()
	r := &s.replay
	if r.behind() {
		r.input.Discard(r.next)
	} else {
		r.input.Reset()
	}
	clear(r.journal)
	if cap(r.journal) > 8 {
		r.journal = nil
	}
	*r = replay{journal: r.journal[:0], input: r.input, epoch: r.epoch + 1}
	s.freeStores()
}

// restore returns to the checkpoint, once txn has begun a new attempt.
func (s *session) restore() error {
	r := &s.replay
	if !r.keeping {
		return fatalf(sqlerr.CodeInternal, "a replay was allowed without a checkpoint")
	}
	if r.next >= r.furthest.next {
		r.furthest.next, r.furthest.handling = r.next, s.handling
	}
	s.monitor.retried()
	if r.ahead.alters {
		r.ahead.lost++
	}
	s.rewindLocks()
	s.keepHeard()
	s.undo(0)
	for _, p := range s.portals {
		_ = p.rows.close() // the attempt is over
	}
	s.portals = nil
	for _, p := range r.portals {
		s.portals = append(s.portals, &p)
	}
	r.state.drew = r.state.drew || s.drew // no rollback takes values back
	s.state, r.next, s.skipping, s.skipped = r.state, 0, false, nil
	s.passed = passed{}
	s.work.held, s.work.emitted = s.work.held[:0], 0
	if s.spent && s.runsUnlisted() {
		s.leaveTxn() // to join again, under the announced id
	}
	s.adopt()
	for _, sp := range s.tx.savepoints {
		if err := s.txn.Savepoint(sp.name); err != nil {
			return err
		}
	}
	if s.script.rest.Empty() {
		return nil
	}
	s.handling = 'Q'
	return s.runScript()
}

// abandonReplay gives up a replay that could not repeat what the client has seen. The
// error that it returns answers the message at which the client was left waiting.
func (s *session) abandonReplay() *sqlerr.Error {
	_ = s.txn.Rollback() // no savepoint may bring half a replay back, and its commit was not reached
	// What the replay has not reached is dropped, and counts for the ids as after any error.
	for s.passScript(); s.replay.next < s.replay.furthest.next; {
		m, err := s.reread()
		if err != nil {
			s.interrupt(err)
			break
		}
		s.noteSkipped(m)
	}
	s.returnToHeard()
	s.replay.next, s.handling = s.replay.furthest.next, s.replay.furthest.handling
	s.work.held, s.work.emitted = s.work.held[:0], 0
	return sqlerr.Restart("it could not be retried silently, because its statements were answered differently")
}

// setStatement gives a name to a prepared statement, or takes it away if st is nil.
func (s *session) setStatement(name string, st *statement) {
	s.replay.journal = append(s.replay.journal, change{name, s.statements.get(name)})
	s.statements.put(name, st)
}

// trimJournal bounds the journal of a batch that can no longer be replayed, and may never end.
func (s *session) trimJournal() {
	r := &s.replay
	if len(r.journal) > maxSteps && len(s.work.queue) == 0 && (s.out.Exposed() || !r.input.Complete()) {
		r.journal = nil
	}
}

// undo takes back all but the first n changes in the journal.
func (s *session) undo(n int) {
	for _, c := range slices.Backward(s.replay.journal[n:]) {
		s.statements.put(c.name, c.was)
	}
	s.replay.journal = slices.Delete(s.replay.journal, n, len(s.replay.journal))
}

// nextMessage returns the next message of a replay, or else from the client. It is valid until the next call.
func (s *session) nextMessage() (pgwire.Message, error) {
	r := &s.replay
	if r.behind() {
		return s.reread()
	}
	m, err := s.receive()
	for err == nil && !s.copying && isCopyInput(m) {
		m, err = s.receive() // the rest of a COPY that has failed, which begins no batch
	}
	if err == nil && r.keeping && !s.out.Exposed() {
		r.input.Keep(m)
		r.next = r.input.Len()
	}
	return m, err
}

func (s *session) reread() (pgwire.Message, error) {
	r := &s.replay
	m, err := pgwire.ReadAt(r.input, r.next, 0)
	if err != nil {
		return nil, fatal{sqlerr.From(err)}
	}
	r.next += int64(len(m))
	return m, nil
}

// receive returns the client's next message. Its errors are fatal, except for an interrupted COPY.
func (s *session) receive() (pgwire.Message, error) {
	for {
		if s.monitor.poked.Load() {
			if err := s.attend(); err != nil {
				return nil, err
			}
		}
		m, err := s.reader.Next()
		if err == nil && m.Type() != kindRefused {
			return m, nil
		}
		refused, isRefused := errors.AsType[*frontend.Refused](err)
		switch {
		case err == nil:
			return nil, fatalf(sqlerr.CodeProtocol, "invalid frontend message type %d", m.Type())
		case isRefused:
			body := append([]byte{refused.Type}, sqlerr.Append(nil, refused.Reason)[pgwire.HeaderSize:]...)
			return pgwire.Append(nil, kindRefused, body), nil
		case errors.Is(err, frontend.ErrFraming):
			return nil, fatalf(sqlerr.CodeProtocol, "%v", frontend.ErrFraming)
		case !errors.Is(err, os.ErrDeadlineExceeded):
			return nil, fatal{}
		}
		if err := s.attend(); err != nil {
			return nil, err
		}
		if s.mayRest() {
			if !s.inTxn && !s.tx.open {
				s.txn.Forget()
			}
			return nil, errRest
		}
	}
}
