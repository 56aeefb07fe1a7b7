package attempt

import (
	"slices"

	"github.com/sluicedb/sluice/internal/shardwire"
	"github.com/sluicedb/sluice/internal/timestamp"
)

// holdCommits has the wave's gated branches stop the commits on what the statement reads there.
func (a *Attempt) holdCommits() {
	r := a.run
	a.goTo(gating)
	a.askTick()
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
