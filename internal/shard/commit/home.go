package commit

import (
	"github.com/sluicedb/sluice/internal/shardwire"
	"github.com/sluicedb/sluice/internal/timestamp"
	"github.com/sluicedb/sluice/internal/txid"
)

// Decide enters the home's own commit and gives it its timestamp.
// The caller has observed every participant's vote.
func (l *Ledger) Decide(w Work) (*Entry, error) {
	if err := l.mayDecide(w.Attempt); err != nil {
		return nil, err
	}
	return l.enter(&Entry{Work: w, State: Decided, At: l.advance()}), nil
}

func (l *Ledger) mayDecide(a txid.Attempt) error {
	if a.Issued < l.watermark {
		return ErrExpired
	}
	if last, ok := l.abandoned[a.Key]; ok && a.N <= last.N {
		return ErrAbandoned
	}
	return nil
}

// Inquiry is the first half of the home's answer to a Resolve.
type Inquiry struct {
	// Wait, if set, is committing now. Ask again when it has changed.
	Wait *Entry
	// Otherwise is the answer if, read after Ask, the outcome table has no row for the transaction.
	Otherwise shardwire.Resolution
	attempt   txid.Attempt
}

// Outcome is a row of the outcome table.
type Outcome struct {
	// Fence is set if a lookup wrote the row. Otherwise attempt N committed at At.
	Fence bool
	N     uint32
	At    timestamp.Timestamp
	Rows  shardwire.Rows
}

// Ask begins to answer q on a primary that serves the given term, which is no earlier than q's.
func (l *Ledger) Ask(q shardwire.Resolve, term uint64) Inquiry {
	l.Observe(q.Clock)
	inquiry := Inquiry{attempt: q.Attempt, Otherwise: shardwire.Resolution{Fate: shardwire.Aborted}}
	for _, e := range l.pending {
		if e.Participant || e.Attempt.Key != q.Attempt.Key || e.Attempt.N != q.Attempt.N {
			continue
		}
		if e.State == Proposed {
			l.Push(e)
			break
		}
		// A Landing entry may have been seen already, so it is too late to say "undecided".
		if q.Force || e.State == Landing {
			inquiry.Wait = e
		}
		inquiry.Otherwise = shardwire.Resolution{At: e.At}
		return inquiry
	}
	last, known := l.abandoned[q.Attempt.Key]
	switch {
	case q.Term < term || known && q.Attempt.N <= last.N:
		// Requests name their term, so the attempt's Commit can no longer be accepted.
	case q.Force:
		l.abandoned[q.Attempt.Key] = q.Attempt
	default:
		inquiry.Otherwise = shardwire.Resolution{At: l.clock.Next()}
	}
	return inquiry
}

// Answer completes an inquiry with the transaction's outcome row, or nil.
func (i Inquiry) Answer(row *Outcome) shardwire.Resolution {
	switch {
	case row == nil:
		return i.Otherwise
	case row.Fence || row.N != i.attempt.N:
		return shardwire.Resolution{Fate: shardwire.Aborted}
	default:
		return shardwire.Resolution{Fate: shardwire.Committed, At: row.At, Rows: row.Rows}
	}
}

// Abandoned returns how many transactions the ledger remembers as given up.
func (l *Ledger) Abandoned() int { return len(l.abandoned) }
