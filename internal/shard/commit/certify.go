package commit

import (
	"github.com/sluicedb/sluice/internal/shardwire"
	"github.com/sluicedb/sluice/internal/timestamp"
	"github.com/sluicedb/sluice/internal/txid"
)

// Intend enters the home's branch of an attempt that has yet to be certified. Readers treat it as they do
// a participant's, so that it can commit at a timestamp which is chosen now. The entry's At is its vote.
func (l *Ledger) Intend(w Work) *Entry { return l.enter(&Entry{Work: w, At: l.advance()}) }

// Push keeps an entry of Intend from committing at any timestamp that has been seen, or at the next.
func (l *Ledger) Push(intent *Entry) { intent.At = l.clock.Next().Next() }

// DecideAt is Decide for an entry of Intend, at a timestamp no lower than its vote. Snapshots that have skipped the entry still refer to it.
func (l *Ledger) DecideAt(intent *Entry, w Work, at timestamp.Timestamp) error {
	err := l.mayDecide(w.Attempt)
	if err == nil {
		intent.Work, intent.State = w, Decided
		intent.At = at
	}
	return err
}

// Certify is Check for an attempt that is committing. Of two that have read what the other writes, one waits and the other fails.
func (l *Ledger) Certify(s *Sight, own txid.Attempt, to timestamp.Timestamp) Verdict {
	v := l.check(s, to, func(e *Entry) bool { return e.Attempt != own })
	if v == Conflict || v == Wait && s.Awaited.State == Proposed && shardwire.Older(0, s.Awaited.Attempt.Key, 0, own.Key) {
		return s.conflict("could not serialize access due to read/write dependencies among transactions")
	}
	return v
}
