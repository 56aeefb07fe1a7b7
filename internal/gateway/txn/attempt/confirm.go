package attempt

import (
	"github.com/sluicedb/sluice/internal/shardwire"
	"github.com/sluicedb/sluice/internal/timestamp"
)

// The rows that an attempt has locked or inserted count as unchanged at any later snapshot. That holds only while their
// branches live, and one can be lost unnoticed. But whoever changes its rows afterwards commits later than the clock that
// its shard had: a successor starts at a fresh tick. So each answer makes a branch sure up to a timestamp, whatever the time.

// confirmLocks comes before the attempt is shown the state at upTo. It asks the branches that are not sure so far.
func (a *Attempt) confirmLocks(upTo timestamp.Timestamp) error {
	a.unconfirmed = timestamp.Timestamp{}
	if a.level != RepeatableRead {
		return nil
	}
	if a.lost != nil {
		return a.lost
	}
	var calls []*Call
	if a.run != nil && !a.run.wave.repaid {
		calls = a.run.wave.calls
	}
	for i := 0; i < len(a.streams) && a.stage != free; i++ {
		switch s := a.streams[i]; {
		case !s.holds || !s.sure.Less(upTo):
		case len(calls) == 1 && calls[0].stream == s: // its own results show that it lives
		case s.busy():
			a.await(s.call)
			a.unconfirmed = upTo
		default:
			a.confirm(s, upTo)
		}
	}
	return nil
}

func (a *Attempt) confirm(s *Stream, upTo timestamp.Timestamp) {
	r := shardwire.Request{Flags: shardwire.Confirm, Clock: upTo}
	if s.held {
		r.Flags |= shardwire.KeepsHold
	}
	a.errand(s, r)
}

// sureBeside returns the timestamp up to which the debts and all the other branches are sure, or zero if none holds anything.
func (a *Attempt) sureBeside(s *Stream) (sure timestamp.Timestamp) {
	sure = a.debts.Sure()
	for _, other := range a.streams {
		if other != s && other.holds && (sure.IsZero() || other.sure.Less(sure)) {
			sure = timestamp.Max(other.sure, timestamp.Timestamp{Counter: 1})
		}
	}
	return sure
}

// noteSure follows the answer to a Request that has reached the branch's backend, or asked about it.
func (s *Stream) noteSure(r *shardwire.Request, done *shardwire.Done) {
	if done.Failure == shardwire.None {
		s.sure = timestamp.Max(timestamp.Max(r.Clock, r.View.At), done.At)
	}
}
