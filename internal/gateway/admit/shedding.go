package admit

import "github.com/sluicedb/sluice/internal/strain"

const (
	// Up to a crowd may wait for any time.
	crowd = 400
	// longWait, in multiples of the Gate's delay, is when one that has been passed over is served first.
	// After longestWait, one of more than a crowd is refused, whatever explains it.
	longWait, longestWait = 10, 100
	// A surge is refused up to steepest times sooner if its queue is long.
	steepest = 3
	// warmUp is for how many intervals an excuse holds.
	warmUp = 200
	// spell is for how many intervals refusals go on. Another follows if they are still needed.
	spell = 80
)

// patience is for how many intervals a crowd may fail to shrink before anyone is refused.
var patience = [...]float64{surge: 40, stall: warmUp, drain: 2400}

// phase is how a Gate treats those that wait.
type phase byte

const (
	// orderly admits the oldest first.
	orderly phase = iota
	// surging admits the newest first, so that those admitted have hardly waited. The rest are served if it passes.
	surging
	// refusing keeps the queues short.
	refusing
)

// demand is what a Gate has met in an interval.
type demand struct {
	// waiting counts those that wait at congested shards, which have that capacity. Other waits are for locks or a failover.
	waiting  int
	capacity float64
	// held counts the sessions that wait or have been admitted, and ended the transactions whose first attempts ended.
	held, ended int
	// refusals counts all, and refused the sessions that this spell had not refused before.
	refusals, refused int
}

// shedding tells lasting overload from a backlog that will drain. It has no clock and no lock.
type shedding struct {
	// delay is the Gate's, in intervals.
	delay   float64
	phase   phase
	arrears arrears
	ration  ration
	// worn is the share of its patience that the present crowd has used.
	worn float64
	// depth is the recent mean of how many wait, and crowded says that more than a crowd do now.
	depth   float64
	crowded bool
	// spells numbers them from 1. age counts the intervals of this one, and refused the sessions that it has refused.
	spells, age, refused int
	// builtUp is how many waited as refusals began. They go at once.
	builtUp int
	// excused and recovering count down the intervals since an excuse and since refusals.
	excused, recovering int
}

func (s *shedding) excuse() { s.excused = warmUp }

// advance ends an interval that has lasted span times as long as it should.
func (s *shedding) advance(d demand, span float64) {
	s.excused = max(s.excused-1, 0)
	if s.arrears.owed <= crowd { // a stall does not end the overload that it interrupts
		s.recovering = max(s.recovering-1, 0)
	}
	follow(&s.depth, float64(d.waiting), 4)
	s.crowded = d.waiting > crowd
	s.arrears.observe(d, span)
	s.ration.observe(d.refusals, s.arrears.recent, span)
	if s.phase == refusing {
		s.continueSpell(d)
		return
	}
	if !s.crowded || s.backlog(d) < 1 {
		s.phase, s.worn = orderly, 0
		return
	}
	switch s.phase = surging; {
	case s.worn >= 1:
		s.beginSpell()
		s.builtUp = d.waiting
	case float64(d.waiting) >= 0.99*s.depth:
		s.worn += s.wear(d)
	}
}

// wear returns the share of its patience that a crowd uses in an interval.
func (s *shedding) wear(d demand) float64 {
	cause, wasOverloaded := s.arrears.explain(d.waiting), s.recovering > 0
	if wasOverloaded || cause == surge && s.excused == 0 {
		return min(s.backlog(d), steepest) / patience[surge]
	}
	return 1 / patience[max(cause, stall)]
}

// backlog returns how long it would take to serve those that wait, in multiples of the Gate's delay.
func (s *shedding) backlog(d demand) float64 {
	return float64(d.waiting) / max(d.capacity, 0.01) / s.delay
}

func (s *shedding) beginSpell() {
	s.phase, s.age, s.refused = refusing, 0, 0
	s.spells++
}

func (s *shedding) continueSpell(d demand) {
	s.age, s.builtUp = s.age+1, 0
	s.refused += d.refused
	s.recovering = warmUp
	switch {
	case s.age >= spell && s.refused <= crowd:
		s.phase, s.worn = orderly, 0
	case s.age >= spell:
		s.beginSpell()
	}
}

// allowance returns how many may be refused in the next interval.
func (s *shedding) allowance(own strain.Level) int {
	return int(s.ration.allows(s.arrears.recent, own)) + s.builtUp
}

// atRest reports whether advance has nothing left to count down.
func (s *shedding) atRest() bool {
	return s.phase == orderly && s.excused == 0 && s.recovering == 0 && s.ration.spent == 0
}
