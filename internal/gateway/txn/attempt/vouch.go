package attempt

import (
	"slices"

	"github.com/sluicedb/sluice/internal/shardwire"
	"github.com/sluicedb/sluice/internal/timestamp"
)

// needsVouching reports whether a wave's results are right only if some shard says so afterwards.
func (a *Attempt) needsVouching(w *wave) bool {
	if a.level != RepeatableRead {
		return false
	}
	if a.readsUnderHiddenLocks(w.calls[0].Run) {
		return true
	}
	if c := w.calls[0]; len(w.calls) == 1 {
		mode := c.request.View.Mode
		return c.sees && (mode == shardwire.Late || mode == shardwire.Movable) && a.holdsBeside(c.stream)
	}
	return slices.ContainsFunc(w.calls[0].Run.statements(), func(s Statement) bool { return s.Pins() })
}

// readsUnderHiddenLocks reports whether a wave has code whose rows may break the lock rule, which its shard learns only at the end.
func (a *Attempt) readsUnderHiddenLocks(r *Run) bool {
	parts := r.statements()
	return a.level == RepeatableRead && !parts[len(parts)-1].copiesIn() &&
		slices.ContainsFunc(parts, func(s Statement) bool { return s.HidesLocks() && !s.Blind() })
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
	shown := v.at
	for _, c := range w.calls {
		if c.recent || w.repaid {
			shown = timestamp.Max(shown, a.env.Clock())
		}
		// What ran ahead of c's lock is right only if its branch still had its rows when that lock's last holder committed.
		if c.metHolder && slices.ContainsFunc(w.calls, func(other *Call) bool { return other != c && c.First < c.Run.Step(other.Last) }) {
			shown = timestamp.Max(shown, upTo)
		}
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
	if err := a.vouchForCode(w); err != nil {
		return err
	}
	return a.confirmLocks(shown)
}
