package attempt

import (
	"slices"

	"github.com/sluicedb/sluice/internal/shardwire"
)

// fuse begins the commit with a transaction's last wave, and reports whether it could.
func (a *Attempt) fuse(r *Run) bool {
	if !a.mayFuse(r) {
		return false
	}
	members := a.commit.oneMember[:0]
	for _, c := range r.wave.calls {
		members = append(members, c.stream)
		c.stream.call = c
		a.recallHeat(c)
		a.await(c)
	}
	a.commit.fused = true
	a.coordinate(members, false)
	return true
}

// unfuse takes back a commit whose statements must be planned again, and reports whether their branch is kept for its earlier work.
func (a *Attempt) unfuse(c *Call) bool {
	m := &a.commit
	keeps := c.stream.holds && m.fused && len(m.members) == 1 && m.interruption == nil && a.stage == running
	if keeps {
		m.reset()
	}
	return keeps
}

// reset follows a commit of which nothing ran, so that the next batch may carry it.
func (m *committer) reset() { *m = committer{home: m.home, homeIsFixed: m.homeIsFixed} }

func (a *Attempt) mayFuse(r *Run) bool {
	if !r.endsWithCommit() || a.lost != nil || a.guarded() || a.mayHaveToCertify(&r.wave) {
		return false
	}
	if !a.decidesAlone(r.wave.calls) && !a.preparesAtOnce(r) {
		return false
	}
	return !a.mustLearnLocks(r) && !a.mayNeedSnapshot(r)
}

// endsWithCommit reports whether nothing but the commit follows r's wave.
func (r *Run) endsWithCommit() bool { return r.wave.last && r.Commit && r.Alone }

// mustLearnLocks reports whether the wave's locks have to be checked or announced between its end and the commit.
func (a *Attempt) mustLearnLocks(r *Run) bool {
	return a.readsUnderHiddenLocks(r) || a.MustAnnounce(nil) || slices.ContainsFunc(r.statements(), func(s Statement) bool { return s.MayLockTables() })
}

// mayNeedSnapshot reports whether a statement that finds no row would fail the commit that it came with, and no retry could mend that.
func (a *Attempt) mayNeedSnapshot(r *Run) bool {
	return r.wave.sight == unneeded && !a.mayGamble() && slices.ContainsFunc(r.statements(), func(s Statement) bool { return s.Pins() })
}

// decidesAlone reports whether the wave's one branch is the only one with anything to commit.
func (a *Attempt) decidesAlone(calls []*Call) bool {
	own := calls[0].stream
	commits := own.branch && (calls[0].changes || own.durable)
	matters := func(s *Stream) bool { return s != own && (s.joins || s.busy() || s.unfit() != nil) }
	return len(calls) == 1 && commits && !slices.ContainsFunc(a.streams, matters)
}

// preparesAtOnce reports whether a wave is a whole transaction whose participants can prepare before the home has run.
// Nothing in it may depend on a snapshot or wait for the commit, and any surprise is met by an attempt that does not fuse.
func (a *Attempt) preparesAtOnce(r *Run) bool {
	w := &r.wave
	whole := r.opens && w.from == 0
	waitsForCommit := a.guarded() || (a.flags | a.options.Flags).Has(shardwire.Deferrable|shardwire.Prompt)
	if !whole || waitsForCommit || w.sight == shared || !a.mayGamble() {
		return false
	}
	for i := range r.Statements {
		if !r.isPlainWrite(i) {
			return false
		}
	}
	return !slices.ContainsFunc(w.calls, func(c *Call) bool { return !c.stream.branch })
}

// isPlainWrite reports whether statement i needs no snapshot, no code, no further input and nothing more from the gateway.
func (r *Run) isPlainWrite(i int) bool {
	s := &r.Statements[i]
	// What the gateway makes of a statement's parts must not fail once they have committed.
	combined := !r.standsAlone(i) && (!s.Access.Blind() || s.Access.Keys.All)
	return s.Effect == shardwire.Writes && s.Access.Proved() && s.exempt() && !combined && !s.copiesIn()
}

// fusedOnSeveral reports whether several shards got their statements with their part of the commit.
func (m *committer) fusedOnSeveral() bool { return m.fused && len(m.members) > 1 }
