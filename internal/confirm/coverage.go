package confirm

import (
	"slices"

	"github.com/sluicedb/sluice/internal/timestamp"
)

// Coverage tells a shard's primary which round shows that a tick belongs to its term. It does no I/O.
//
// A successor is elected before it asks for its first tick. If a round is confirmed, none had been elected when
// that round began. So all of a successor's commits lie above every tick that the primary had heard of by then.
// They also lie above every later tick up to which, by a beat, no other term has started.
type Coverage struct {
	ask       func() Round
	confirmed Round
	covered   uint64
	latest    timestamp.Beat
	// pending has the rounds that were asked for and are not confirmed, in order. Rounds makes that two.
	pending []cover
}

// cover is a round, and the highest tick that was known before it began.
type cover struct {
	round Round
	tick  uint64
}

// NewCoverage takes a function that returns the first round to begin after its call, as Asker.Ask does.
func NewCoverage(ask func() Round) Coverage { return Coverage{ask: ask} }

// Hear takes a beat. Each round that covers its Started then covers its Tick.
func (c *Coverage) Hear(b timestamp.Beat) {
	c.latest.Raise(b)
	if c.covered >= b.Started {
		c.covered = max(c.covered, b.Tick)
	}
	for i := range c.pending {
		if p := &c.pending[i]; p.tick >= b.Started {
			p.tick = max(p.tick, b.Tick)
		}
	}
}

// Latest returns the beat with the highest tick.
func (c *Coverage) Latest() timestamp.Beat { return c.latest }

// Next returns a round that begins after the call. Heard is the highest tick that the primary knows.
func (c *Coverage) Next(heard uint64) Round {
	round := c.ask()
	switch last := len(c.pending) - 1; {
	case round <= c.confirmed: // in a group of one
		c.covered = max(c.covered, heard)
	case last >= 0 && c.pending[last].round == round:
		c.pending[last].tick = max(c.pending[last].tick, heard)
	default:
		c.pending = append(c.pending, cover{round, heard})
	}
	return round
}

// For returns the earliest round that covers a tick, or zero if one is confirmed. It asks for a round only if none does.
func (c *Coverage) For(tick uint64) Round {
	if tick <= c.covered {
		return 0
	}
	for _, p := range c.pending {
		if tick <= p.tick {
			return p.round
		}
	}
	return c.Next(tick)
}

// Confirm notes that a round has had enough answers.
func (c *Coverage) Confirm(round Round) {
	c.confirmed = max(c.confirmed, round)
	for len(c.pending) > 0 && c.pending[0].round <= c.confirmed {
		c.covered = max(c.covered, c.pending[0].tick)
		c.pending = slices.Delete(c.pending, 0, 1)
	}
}

// Confirmed returns the latest such round.
func (c *Coverage) Confirmed() Round { return c.confirmed }

// Covered returns the highest tick that a confirmed round covers.
func (c *Coverage) Covered() uint64 { return c.covered }
