// Package commit is a shard's side of the commit and snapshot protocol, without I/O.
//
// A Ledger lives for one term. Its caller serialises all calls, and must:
//
//   - call Propose after PREPARE TRANSACTION has returned, and before voting;
//   - call Decide before it sends an ordinary COMMIT;
//   - send COMMIT or COMMIT PREPARED only after Release has returned true;
//   - call Land with a mark taken after that commit, or Abort if it surely failed,
//     and end the term if it cannot tell;
//   - run a statement only once Blocker, or Earlier, has nothing for its keys;
//   - send what PostgreSQL's own snapshot showed only once Unsure has nothing.
//
// The ledger then keeps these invariants. A transaction has its timestamp before
// it is visible. After Observe(s), no transaction that is not already pending
// commits at or below s. The clock is at least every visible commit's timestamp.
package commit

import (
	"errors"
	"slices"

	"github.com/sluicedb/sluice/internal/shard/snapshot"
	"github.com/sluicedb/sluice/internal/shardwire"
	"github.com/sluicedb/sluice/internal/timestamp"
	"github.com/sluicedb/sluice/internal/txid"
)

// The reasons why an attempt may not commit.
var (
	ErrAbandoned = errors.New("the attempt was given up while it was committing")
	ErrExpired   = errors.New("the transaction id has expired")
)

// State is how far an Entry has come.
type State byte

const (
	// Proposed is prepared, with its fate unknown here.
	Proposed State = iota
	// Decided has its timestamp, and cannot be visible yet.
	Decided
	// Landing may be visible.
	Landing
	// Landed is visible and in the history.
	Landed
	// Aborted will never be visible.
	Aborted
)

// Work is what an attempt did on this shard.
type Work struct {
	Attempt txid.Attempt
	// Xid is zero if only the outcome row is written.
	Xid  uint64
	Keys shardwire.Keys
}

// Entry is an attempt that has begun to commit. Only the Ledger changes it.
type Entry struct {
	Work
	// Participant is false on the home.
	Participant bool
	State       State
	// At is the commit timestamp or, while Proposed, a lower bound for it.
	At timestamp.Timestamp

	serial uint64
	// pushed is this shard's clock when it last asked the home and heard "undecided".
	pushed timestamp.Timestamp
}

// Ledger orders the commits of one shard.
type Ledger struct {
	clock   timestamp.Timestamp
	pending []*Entry
	history *snapshot.History
	gates   []*Gate

	// recent holds the keys of the latest entries, by serial.
	recent [1024]shardwire.Keys
	serial uint64
	// decided bounds the timestamps of the commits so far.
	decided bounds

	// abandoned has, for each transaction, the latest attempt that may no longer commit.
	abandoned map[txid.Key]txid.Attempt
	watermark uint32
}

// NewLedger starts a term at a fresh tick and a mark taken in that term.
func NewLedger(start timestamp.Timestamp, mark *snapshot.Mark, watermark uint32) *Ledger {
	return &Ledger{
		clock: start, history: snapshot.NewHistory(start, mark),
		abandoned: map[txid.Key]txid.Attempt{}, watermark: watermark, decided: bounds{everyKey: start},
	}
}

// Clock returns the highest timestamp seen or issued.
func (l *Ledger) Clock() timestamp.Timestamp { return l.clock }

// Observe raises the clock to t.
func (l *Ledger) Observe(t timestamp.Timestamp) { l.clock = timestamp.Max(l.clock, t) }

// Pending returns the entries that have neither landed nor aborted. The slice is valid until the next call.
func (l *Ledger) Pending() []*Entry { return l.pending }

func (l *Ledger) advance() timestamp.Timestamp {
	l.clock = l.clock.Next()
	return l.clock
}

func (l *Ledger) enter(e *Entry) *Entry {
	l.serial++
	e.serial = l.serial
	l.recent[e.serial%uint64(len(l.recent))] = e.Keys
	l.pending = append(l.pending, e)
	return e
}

func (l *Ledger) leave(e *Entry, final State) {
	e.State = final
	l.pending = slices.DeleteFunc(l.pending, func(p *Entry) bool { return p == e })
}

// Propose enters a prepared branch. The entry's At is its vote.
func (l *Ledger) Propose(w Work) (*Entry, error) {
	if w.Attempt.Issued < l.watermark {
		return nil, ErrExpired
	}
	return l.enter(&Entry{Work: w, Participant: true, At: l.advance()}), nil
}

// Recover enters a branch prepared in an earlier term, whose vote and keys are forgotten.
// The watermark never passes a branch that has voted, so ErrExpired means that it must be rolled back.
func (l *Ledger) Recover(attempt txid.Attempt, xid uint64) (*Entry, error) {
	if attempt.Issued < l.watermark {
		return nil, ErrExpired
	}
	return l.enter(&Entry{Work: Work{attempt, xid, shardwire.Keys{All: true}}, Participant: true}), nil
}

// Learn applies what the home said of a Proposed entry. Asked is the Clock that the question carried.
func (l *Ledger) Learn(e *Entry, r shardwire.Resolution, asked timestamp.Timestamp) {
	if e.State != Proposed {
		return
	}
	switch r.Fate {
	case shardwire.Undecided:
		e.At, e.pushed = timestamp.Max(e.At, r.At), timestamp.Max(e.pushed, asked)
	case shardwire.Committed:
		e.State, e.At = Decided, r.At
		l.Observe(r.At)
		l.decided.raise(e.Keys, e.At)
	case shardwire.Aborted:
		l.Abort(e)
	}
}

// Release reports whether a Decided entry may become visible now, and if so makes it Landing.
func (l *Ledger) Release(e *Entry) bool {
	for _, g := range l.gates {
		if g.Stops(e) {
			return false
		}
	}
	e.State = Landing
	return true
}

// Land records that a Landing entry is visible.
func (l *Ledger) Land(e *Entry, mark *snapshot.Mark) {
	l.history.Add(e.At, e.Xid, mark, l.clock)
	l.leave(e, Landed)
}

// Abort records that an entry will never be visible.
func (l *Ledger) Abort(e *Entry) { l.leave(e, Aborted) }

// RaiseWatermark stops ids issued before target from committing, as far as
// pending entries allow, and returns the watermark.
func (l *Ledger) RaiseWatermark(target uint32) uint32 {
	for _, e := range l.pending {
		target = min(target, e.Attempt.Issued)
	}
	l.watermark = max(l.watermark, target)
	for key, attempt := range l.abandoned {
		if attempt.Issued < l.watermark {
			delete(l.abandoned, key)
		}
	}
	return l.watermark
}
