package attempt

import (
	"slices"
	"time"

	"github.com/sluicedb/sluice/internal/shardwire"
	"github.com/sluicedb/sluice/internal/timestamp"
)

// takeover is less than the least time from a primary's last answer to its successor's first commit.
// In between lie the end of the lease, an election, a promotion and a replicated barrier.
const takeover = 100 * time.Millisecond

// needsVouching reports whether a wave's results are right only if other shards say so afterwards.
func (a *Attempt) needsVouching(w *wave) bool {
	if a.level != RepeatableRead {
		return false
	}
	if c := w.calls[0]; len(w.calls) == 1 {
		mode := c.request.View.Mode
		return c.sees && (mode == shardwire.Late || mode == shardwire.Movable) && a.holdsBeside(c.stream)
	}
	return slices.ContainsFunc(w.calls[0].Run.statements(), func(s Statement) bool { return s.Pins() })
}

func (c *Call) exempt() bool {
	return !slices.ContainsFunc(c.request.Statements, func(s shardwire.Statement) bool { return !s.Blind() && !s.Pins() })
}

func (a *Attempt) holdsBeside(s *Stream) bool {
	return slices.ContainsFunc(a.streams, func(other *Stream) bool { return other != s && other.holds })
}

// vouch asks what is needed before a wave's results are shown. A statement that found no row while another
// shard's took a lock is right only if it would still find none after that lock's earlier holders.
func (a *Attempt) vouch(w *wave) error {
	v := &a.view
	upTo := timestamp.Max(v.at, v.floor)
	moved := w.sight == unneeded
	for _, c := range w.calls {
		moved = moved || c.request.View.At.Less(v.at)
		if !c.missed || !c.at.Less(upTo) {
			continue
		}
		var pinned []shardwire.Access
		for i := range c.request.Statements {
			if s := &c.request.Statements[i]; s.Pins() {
				pinned = append(pinned, s.Access)
			}
		}
		if err := a.check(c.shard, pinned, c.at, upTo); err != nil {
			return err
		}
	}
	if moved {
		return a.confirmLocks(w.answeredLast)
	}
	return nil
}

// confirmLocks comes whenever the attempt is to see a later state than before. The rows that it has locked or
// inserted count as unchanged there, but that holds only while their branches live. It asks those, other than
// sure, whose primary may have had a successor by now. The answer comes only under the primary's lease.
func (a *Attempt) confirmLocks(sure *Stream) error {
	if a.level != RepeatableRead {
		return nil
	}
	var now time.Duration
	for i := 0; i < len(a.streams) && a.stage != free; i++ {
		s := a.streams[i]
		if s == sure || !s.holds || s.failure != nil {
			continue
		}
		if s.lost != nil {
			return ShardLost(s.Shard, s.lost)
		}
		if now == 0 {
			now = a.env.Now()
		}
		if now-a.env.Answered(s) < takeover {
			continue
		}
		// The branch may be busy with a cursor, so the question goes on a stream beside it.
		beside, err := a.openStream(s.Shard, s.bulk, false)
		if err != nil {
			return err
		}
		beside.confirms = s
		a.errand(beside, shardwire.Request{Then: shardwire.Release})
	}
	return nil
}

// confirmed returns the failure of a Request that confirmLocks has sent. If the
// shard had ended the branch, word of that came first, since they share a link.
func (s *Stream) confirmed() error {
	if branch := s.confirms; branch != nil && branch.lost != nil {
		return ShardLost(s.Shard, branch.lost)
	} else if branch != nil && branch.Link != s.Link {
		return ShardLost(s.Shard, "the link to its primary has changed")
	}
	return nil
}
