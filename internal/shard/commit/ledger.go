// Package commit is a shard's ledger: the order of its commits, and what each statement may see of them. It does no I/O.
//
// A Ledger lives for one term. Its caller serialises all calls, and must:
//
//   - call Propose after PREPARE TRANSACTION has returned, and before voting;
//   - call Decide before it sends an ordinary COMMIT;
//   - send COMMIT or COMMIT PREPARED only after Release has returned nil;
//   - call Land with a mark taken after that commit, or Abort if it surely failed,
//     and end the term if it cannot tell;
//   - run statements only when Await and then See have said Go, and pass their results on only after Recheck and Reveals.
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
	"github.com/sluicedb/sluice/internal/wal"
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
	Xid uint64
	Footprint
	// TableLocks are the attempt's, on any shard.
	TableLocks []shardwire.TableLock
	// These are as in shardwire.Flags.
	ChangesSchema, ChangesCode, OnlyLocks bool
}

// Entry is an attempt that has begun to commit. Only the Ledger changes it.
type Entry struct {
	Work
	// Serial numbers the entries of a term.
	Serial uint64
	// Participant is false on the home.
	Participant bool
	State       State
	// At is the commit timestamp or, while Proposed, a lower bound for it.
	At timestamp.Timestamp

	// pushed is this shard's clock when it last asked the home and heard "undecided".
	pushed timestamp.Timestamp
	// released is its place in the log, from 1, and clock the ledger's clock at that time.
	released uint64
	clock    timestamp.Timestamp
	// lsn is where a home's commit ends in the WAL.
	lsn wal.LSN
}

// Blocks reports whether e is pending and may belong in the snapshot at s.
func (e *Entry) Blocks(s timestamp.Timestamp) bool { return e.State < Landed && !s.Less(e.At) }

// Ledger orders the commits of one shard.
type Ledger struct {
	clock   timestamp.Timestamp
	serial  uint64
	pending []*Entry
	log     log
	tables  tableLocks
	trials  trials
	gates   []*Gate
	// unsure has the home's commits that may be visible and are not known to be durable.
	unsure []*Entry
	// schemaAt is the timestamp of the term's last change of the schema.
	schemaAt timestamp.Timestamp

	history *snapshot.History
	pins    map[timestamp.Timestamp]pin

	// abandoned has, for each transaction, the latest attempt that may no longer commit.
	abandoned map[txid.Key]txid.Attempt
	watermark uint32
}

// NewLedger starts a term at a fresh tick and a mark taken in that term.
func NewLedger(start timestamp.Timestamp, mark *snapshot.Mark, watermark uint32) *Ledger {
	return &Ledger{
		clock: start, log: log{start: start}, history: snapshot.NewHistory(start, mark), pins: map[timestamp.Timestamp]pin{},
		abandoned: map[txid.Key]txid.Attempt{}, watermark: watermark,
		tables: tableLocks{weak: map[weakLock]*lockTimes{}, forgotten: start},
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
	e.Serial = l.serial
	l.pending = append(l.pending, e)
	return e
}

func (l *Ledger) leave(e *Entry, final State) {
	e.State = final
	l.pending = without(l.pending, e)
}

func without[T comparable](list []T, item T) []T {
	if i := slices.Index(list, item); i >= 0 {
		return slices.Delete(list, i, i+1)
	}
	return list
}

// Propose enters a prepared branch. The entry's At is its vote.
func (l *Ledger) Propose(w Work) (*Entry, error) {
	if w.Attempt.Issued < l.watermark {
		return nil, ErrExpired
	}
	return l.enter(&Entry{Work: w, Participant: true, At: l.advance()}), nil
}

// Recover enters a branch prepared in an earlier term, whose vote is forgotten. The watermark
// never passes a branch that has voted, so ErrExpired means that it must be rolled back.
func (l *Ledger) Recover(gid GID, xid uint64) (*Entry, error) {
	if gid.Attempt.Issued < l.watermark {
		return nil, ErrExpired
	}
	w := Work{Attempt: gid.Attempt, Xid: xid, Footprint: gid.footprint(), ChangesSchema: gid.ChangesSchema, ChangesCode: gid.ChangesSchema}
	return l.enter(&Entry{Work: w, Participant: true}), nil
}

// Learn applies what the home said of a Proposed entry. Asked is the Clock that the question carried.
func (l *Ledger) Learn(e *Entry, r shardwire.Resolution, asked timestamp.Timestamp) {
	if e.State != Proposed {
		return
	}
	switch r.Fate {
	case shardwire.Undecided:
		e.At = timestamp.Max(e.At, r.At)
		e.pushed = timestamp.Max(e.pushed, asked)
	case shardwire.Committed:
		e.State, e.At = Decided, r.At
		l.Observe(r.At)
	case shardwire.Aborted:
		l.Abort(e)
	}
}

// Release makes a Decided entry Landing, or returns a gate that keeps it from becoming visible.
func (l *Ledger) Release(e *Entry) *Gate {
	for _, g := range l.gates {
		if l.stops(g, e) {
			return g
		}
	}
	e.State = Landing
	l.log.add(e, l.clock)
	l.tables.noteCommit(e)
	l.trials.noteCommit(e)
	if !e.Participant {
		l.unsure = append(l.unsure, e)
	}
	if e.ChangesSchema {
		l.schemaAt = timestamp.Max(l.schemaAt, e.At)
	}
	return nil
}

// Land records that a Landing entry is visible. On the home, lsn is at or past the end of its commit.
// A participant's needs no such position: if it is lost, the home is asked again.
func (l *Ledger) Land(e *Entry, mark *snapshot.Mark, lsn wal.LSN) {
	l.history.Add(e.At, e.Xid, mark, l.clock)
	e.lsn = lsn
	l.leave(e, Landed)
}

// Abort records that an entry will never be visible.
func (l *Ledger) Abort(e *Entry) {
	l.leave(e, Aborted)
	l.unsure = without(l.unsure, e)
}

// Unlock notes that f's advisory locks, which are a session's, may be given up now. Its commits are at or below the clock.
func (l *Ledger) Unlock(f *Footprint) {
	e := &Entry{State: Landed, At: l.advance()}
	e.advisory = f.advisory
	l.log.add(e, l.clock)
}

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
