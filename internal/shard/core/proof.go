package core

import (
	"math"

	"github.com/sluicedb/sluice/internal/confirm"
	"github.com/sluicedb/sluice/internal/shardwire"
	"github.com/sluicedb/sluice/internal/timestamp"
)

// A deposed primary whose clock has stopped believes in its lease, and still hears timestamps: in Requests, Decisions,
// Resolves and Resolutions. It knows nothing of its successor's commits, so it must not tell of the state at any of those.
// A message therefore waits for a round that covers its Request's timestamps, its snapshot and each commit that it may
// show. Beats let an old round do that, until a term starts somewhere. Done.Clock, Floor and Commit say nothing of the state.
// See journal/proof-of-a-term.md and journal/beat.md.

// proveRequest finds the round that covers the Request's own timestamps. Unless the gateway awaits a
// beat, that must be a new one, to show that the term has lasted until the Request came.
func (c *Core) proveRequest(b *Branch) {
	r := b.Request
	c.coverage.Hear(r.Beat)
	heard := max(c.Ledger.Clock().Tick, r.View.At.Tick, r.View.Floor.Tick, r.Beat.Tick)
	if r.AwaitsBeat {
		b.round = c.coverage.For(heard)
	} else {
		b.round = c.coverage.Next(heard)
	}
}

// tellProof says in b's answer what its gateway has yet to prove. No standby acknowledges a commit or a vote after its promise of a later term.
func (c *Core) tellProof(b *Branch, proved bool) {
	done := &b.Done
	done.Beat, done.Stands = c.coverage.Latest(), !proved || b.entry != nil && b.failure == nil || c.isDated(b)
	if proved {
		b.date(done)
	} else {
		b.dateUnproved(done)
	}
}

// isDated reports whether b's answer is the one that it would have got at its Request's Beat, which its round covers.
// A successor may have served since, as it may a moment after any answer. See journal/one-beat.md.
func (c *Core) isDated(b *Branch) bool {
	r := b.Request
	return r.Flags.Has(shardwire.Dated) && b.failure == nil && b.runs == 1 && !c.Ledger.ShowsAfter(&b.sight, timestamp.Timestamp{Tick: r.Beat.Tick})
}

// proveClock comes before statements run, so that a round which their answer may need runs beside them.
func (c *Core) proveClock() { c.coverage.For(c.Ledger.Clock().Tick) }

// proveMessage raises b's round to one that covers the message in its outbox.
func (c *Core) proveMessage(b *Branch) {
	o := &b.outbox
	if o.hasRound || b.Request == nil { // a Resolution stays true in any later term
		return
	}
	o.hasRound = true
	latest := b.date(new(shardwire.Done))
	if o.exposed {
		covered := timestamp.Timestamp{Tick: c.coverage.Covered(), Counter: math.MaxUint64}
		latest = timestamp.Max(latest, c.Ledger.LastShown(o.exposure, covered))
	}
	b.round = max(b.round, c.coverage.For(latest.Tick))
}

// date sets the timestamps at which b's answer says that its statements saw the shard, and returns the latest.
func (b *Branch) date(done *shardwire.Done) timestamp.Timestamp {
	r, s := b.Request, &b.sight
	if mode := r.View.Mode; mode == shardwire.Movable || mode == shardwire.Latest || mode == shardwire.Late && b.missed {
		done.At = s.At
	}
	done.HeldAt, done.Unlocked = b.heldAt, b.unlocked
	return timestamp.Max(timestamp.Max(done.At, done.HeldAt), done.Unlocked)
}

// dateUnproved is date for a failure that waits for no round. It gives only the snapshot of the rows that have left.
func (b *Branch) dateUnproved(done *shardwire.Done) {
	if b.sentRows && b.Request.View.Mode == shardwire.Movable {
		done.At = b.sight.At
	}
}

// showsNoData reports whether b's answer is a failure that tells nothing of any row.
func (b *Branch) showsNoData() bool { return b.DropsRows && !b.outbox.exposed && b.outbox.needs == 0 }

// givesSnapshot reports whether b lives on with a snapshot that its gateway does not know of, so that even a failure must be dated.
func (b *Branch) givesSnapshot() bool {
	view := &b.Request.View
	moved := view.Mode == shardwire.Movable && view.At.Less(b.sight.At)
	return !b.outbox.last && (moved || view.Mode == shardwire.Late && b.missed)
}

func (c *Core) raiseConfirmed(round confirm.Round) {
	c.coverage.Confirm(round)
	for _, w := range c.waits.Queue(roundResource) {
		if w.Owner.round > c.coverage.Confirmed() {
			break
		}
		c.wake(w.Owner)
	}
}
