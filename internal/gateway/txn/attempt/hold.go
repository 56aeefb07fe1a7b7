package attempt

import (
	"slices"
	"time"

	"github.com/sluicedb/sluice/internal/shardwire"
	"github.com/sluicedb/sluice/internal/timestamp"
)

const (
	// holdPatience is how long some shards hold commits back while others, or the oracle, have yet to answer. It doubles with each round.
	holdPatience = 200 * time.Millisecond
	// maxHoldRounds is how often they give way. After that the wait is plain slowness, which only the shards' own limit ends.
	maxHoldRounds = 3
)

// holdRounds follows the tries at having several shards hold commits back at one moment.
type holdRounds struct {
	// due is when the shards that have answered are to give way, and spoilt says that some have.
	due    time.Duration
	spoilt bool
	past   int
}

// beginHolds starts a round, in the stage that waits for it.
func (a *Attempt) beginHolds(waiting stage) {
	last := a.holds
	a.goTo(waiting)
	if last.spoilt {
		a.holds.past = last.past + 1
	}
	if a.holds.past < maxHoldRounds {
		a.holds.due = a.env.Now() + holdPatience<<a.holds.past
	}
	a.askTick()
}

// giveWay keeps a silent shard from stopping the commits of sound ones. A new round begins once it has answered.
func (a *Attempt) giveWay() {
	a.holds.due = a.env.Now() + holdPatience
	for _, c := range slices.Clone(a.awaited) {
		if s := c.stream; s.held && !s.busy() && a.stage != free {
			a.holds.spoilt = true
			a.errand(s, shardwire.Request{})
		}
	}
}

// holdCommits has the wave's gated branches stop the commits on what the statement reads there.
func (a *Attempt) holdCommits() {
	r := a.run
	a.beginHolds(gating)
	for _, s := range r.wave.gated {
		hold := shardwire.Request{Flags: shardwire.Hold | r.Flags&shardwire.Bulk}
		for _, part := range slices.Concat(r.statements(), r.Later) {
			if part.Shard == s.Shard && !part.Blind() {
				hold.Statements = append(hold.Statements, shardwire.Statement{Effect: part.Effect, Access: part.Access})
			}
		}
		if a.run == r {
			a.errand(s, hold)
		}
	}
}

// gateAtSnapshot takes a snapshot that covers every commit that a gated shard has shown.
func (a *Attempt) gateAtSnapshot() {
	if a.holds.spoilt {
		a.holdCommits()
		return
	}
	r, v := a.run, &a.view
	v.at = timestamp.Max(a.tick, a.env.Clock())
	v.stale = false
	a.goTo(stamping)
	// A step on one shard may wait for a commit that belongs in the snapshot, and that another is holding back.
	for _, s := range r.wave.gated {
		if !r.wave.uses(s) {
			a.errand(s, shardwire.Request{Flags: shardwire.KeepsHold, View: shardwire.View{Mode: shardwire.Given, At: v.at}})
		}
	}
}

func (w *wave) uses(s *Stream) bool {
	return slices.ContainsFunc(w.calls, func(c *Call) bool { return c.stream == s })
}

// passHolds keeps the holds that later steps need, and ends the others: with the wave's own Request if there is one.
func (a *Attempt) passHolds(r *Run) {
	if !slices.ContainsFunc(a.streams, func(s *Stream) bool { return s.held }) {
		return
	}
	// A description or a helping query may come between two steps, and announces nothing.
	between := !r.Runs() || r.More && r.stepsWhile(r.wave.from, func(s *Statement) bool { return s.Blind() }) >= r.wave.to
	keeps := func(s *Stream) bool {
		return s.held && (between || slices.ContainsFunc(r.Later, func(part Statement) bool { return part.Shard == s.Shard }))
	}
	holding := slices.ContainsFunc(a.streams, keeps)
	for _, c := range r.wave.calls {
		if keeps(c.stream) {
			c.request.Flags |= shardwire.KeepsHold
		}
		if keeps(c.stream) && !between {
			c.request.View.Seen = r.laterOn(c.shard)
		}
		if holding {
			c.request.Flags |= shardwire.Holding
		}
	}
	a.releaseHolds(func(s *Stream) bool { return keeps(s) || r.wave.uses(s) })
}

func (r *Run) laterOn(shard int) (reads []shardwire.Access) {
	for i := range r.Later {
		if r.Later[i].Shard == shard {
			reads = append(reads, r.Later[i].Access)
		}
	}
	return reads
}

// releaseHolds ends the holds, except those that spare, if set, picks.
func (a *Attempt) releaseHolds(spare func(*Stream) bool) {
	for i := 0; i < len(a.streams); i++ {
		if s := a.streams[i]; s.held && !s.busy() && (spare == nil || !spare(s)) {
			a.errand(s, shardwire.Request{})
		}
	}
}
