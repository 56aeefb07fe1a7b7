package admit

import "time"

const (
	// A crowd may wait for any time. So may a throng for closedPatience, in multiples of the Gate's delay, if its loop is closed.
	crowd, throng  = 400, 2048
	closedPatience = 20
	// longWait, in the same unit, is when one that has been passed over is served first, or refused in a closed loop.
	longWait = 10
	// lasting is for how many intervals an overload must fail to shrink before anyone is refused.
	lasting = 40
	// outrunWeight is for how many of those an interval counts if an open loop has outrun shards at full speed.
	outrunWeight = 10
	// warmUp is for how many intervals an excuse holds.
	warmUp = 200
	// spell is for how many intervals refusals go on. Another follows if they are still needed.
	spell = 80
	// longestArrears is for how many intervals quick refusals may fail to clear a loop's backlog before it counts as closed.
	longestArrears = 400
)

// phase is how a Gate treats those that wait.
type phase byte

const (
	// orderly admits the oldest first.
	orderly phase = iota
	// surging admits the newest first, so that those admitted have hardly waited. The rest are served if it passes.
	surging
	// refusing also turns away those that are overdue.
	refusing
)

// demand is what lines tell their Gate at the end of an interval.
type demand struct {
	// These count only at congested shards. Other waits are for locks or a failover. arrived is how many
	// began to wait in the interval, and the rates are the windows'.
	waiting                         int
	arrived, rate, capacity, record float64
	// served counts the attempts that ended after a wait, and returned the sessions that came straight back from such a one.
	served, returned int
	// queued counts all that began to wait, and paced those among them whose sessions have had time to spare.
	queued, paced int
}

func (d *demand) add(other demand) {
	d.waiting += other.waiting
	d.arrived += other.arrived
	d.rate += other.rate
	d.capacity += other.capacity
	d.record += other.record
	d.served += other.served
	d.returned += other.returned
	d.queued += other.queued
	d.paced += other.paced
}

// outruns tells overload from a stall, in which the queue grows because the shards are far below their usual rate.
func (d *demand) outruns() bool {
	return d.rate > d.record/2 && d.arrived > 1.5*d.record
}

// shedding tells lasting overload from a backlog that will drain. It has no clock and no lock.
type shedding struct {
	// delay is the Gate's, in intervals.
	delay float64
	phase phase
	loop  loop
	// age counts the intervals of an overload in which it did not shrink, and then those of a spell.
	age int
	// depth is the recent mean of how many wait, and crowded says that more than a crowd do now.
	depth   float64
	crowded bool
	// spells numbers them from 1, and refused counts the sessions that this one has refused.
	spells, refused int
	// hurried counts the intervals for which the sessions have been in arrears, although they were refused at once.
	hurried int
	// excused and recovering count down the intervals since an excuse and since refusals.
	excused, recovering int
}

// excuse does nothing if the overload was there before.
func (s *shedding) excuse() {
	if s.recovering == 0 {
		s.excused = warmUp
	}
}

// advance ends an interval.
func (s *shedding) advance(d demand) {
	s.excused = max(s.excused-1, 0)
	s.recovering = max(s.recovering-1, 0)
	s.depth += (float64(d.waiting) - s.depth) / 4
	s.crowded = d.waiting > crowd
	s.loop.observe(d, d.waiting > crowd/4 || s.phase == refusing)
	if s.excused == 0 {
		s.loop.forget()
	}
	if s.phase == refusing {
		s.continueSpell(d)
		return
	}
	s.phase = orderly
	if s.loop.open() && d.waiting > crowd/4 && s.backlog(d.waiting, d) >= 0.5 {
		s.phase = surging
	}
	switch {
	case !s.overloads(d.waiting, d):
		s.age = 0
	case s.age >= lasting && s.excused == 0:
		s.loop.presumeOpen() // only quick refusals can show whether it is
		s.beginSpell()
	case s.loop.open() && d.outruns():
		s.age += outrunWeight
	case float64(d.waiting) >= 0.99*s.depth:
		s.age++
	}
}

// backlog returns how long it would take to serve that many, in multiples of the Gate's delay.
func (s *shedding) backlog(sessions int, d demand) float64 {
	return float64(sessions) / max(d.capacity, 0.01) / s.delay
}

// overloads reports whether that many sessions are too many to let wait.
func (s *shedding) overloads(sessions int, d demand) bool {
	patience := float64(closedPatience)
	if s.loop.open() || sessions > throng {
		patience = 1
	}
	return sessions > crowd && s.backlog(sessions, d) >= patience
}

func (s *shedding) beginSpell() {
	s.phase, s.age, s.refused = refusing, 0, 0
	s.spells++
}

func (s *shedding) continueSpell(d demand) {
	s.age++
	s.recovering = warmUp
	switch {
	case !s.hurries():
		s.hurried = 0
	case s.hurried < longestArrears:
		s.hurried++
	default:
		s.hurried = 0
		s.loop.close()
	}
	switch {
	case s.age < spell:
	case s.loop.open() && s.refused > crowd/4, s.overloads(s.refused, d):
		s.beginSpell()
	default:
		s.phase, s.age, s.hurried = orderly, 0, 0
	}
}

// patience returns after how many of the Gate's delays one that waits is overdue.
// A closed loop's refusals come slowly, or they would take the processors from its transactions.
func (s *shedding) patience() int {
	if s.phase == refusing && s.loop.open() {
		return 1
	}
	return longWait
}

// hurries reports whether refusals must come at once, since the clients have work waiting for each session that waits here.
// That would be ruinous for a closed loop, so late returns alone are not enough.
func (s *shedding) hurries() bool {
	return s.phase == refusing && s.loop.wasPaced() && s.loop.inArrears()
}

// mood is what an attempt needs to know of a shedding as it enters.
type mood struct {
	calm         bool
	era          int
	straightBack time.Duration
}

func (s *shedding) mood() mood {
	if s.phase == refusing && s.loop.wasPaced() {
		return mood{era: s.loop.era, straightBack: briefRest}
	}
	return mood{calm: s.phase == orderly && s.depth < crowd/4, era: s.loop.era, straightBack: straightBack}
}

// refuse counts a refusal of a session, given the last spell that refused it.
func (s *shedding) refuse(last *int) {
	if *last != s.spells {
		*last, s.refused = s.spells, s.refused+1
	}
}

// atRest reports whether advance has nothing left to count down.
func (s *shedding) atRest() bool {
	return s.phase == orderly && s.excused == 0 && s.recovering == 0 && !s.loop.open()
}
