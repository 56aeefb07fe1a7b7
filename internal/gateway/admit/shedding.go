package admit

const (
	// A pool of clients that each wait for their answer cannot overload anything, and many such clients treat a refusal
	// as fatal. So a crowd may wait for any time, and a throng for crowdPatience. Patience is in multiples of the Gate's delay.
	crowd, throng                 = 400, 1024
	crowdPatience, throngPatience = 10, 2
	// lasting is for how many intervals a surge must fail to shrink before anyone is refused.
	lasting = 40
	// warmUp is for how many intervals an excuse holds.
	warmUp = 200
	// spell is for how many intervals refusals go on. Another follows if a crowd of sessions was refused in it.
	spell = 80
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

// shedding tells lasting overload from a backlog that will drain. It has no clock and no lock.
type shedding struct {
	phase phase
	// age counts the intervals of a surge in which it did not shrink, and then those of a spell.
	age int
	// depth is the recent mean of how many wait.
	depth float64
	// spells numbers them from 1, and refused counts the sessions that this one has refused.
	spells, refused int
	// excused and recovering count down the intervals since an excuse and since refusals.
	excused, recovering int
}

// excuse does nothing if the overload was there before.
func (s *shedding) excuse() {
	if s.recovering == 0 {
		s.excused = warmUp
	}
}

// advance ends an interval. backlog is how long it would take to serve those that wait, in multiples of the Gate's delay.
func (s *shedding) advance(waiting int, backlog float64) {
	s.excused, s.recovering = max(s.excused-1, 0), max(s.recovering-1, 0)
	s.depth += (float64(waiting) - s.depth) / 16
	switch {
	case s.phase == refusing:
		if s.age, s.recovering = s.age+1, warmUp; s.age >= spell && s.refused > crowd {
			s.beginSpell()
		} else if s.age >= spell {
			s.phase, s.age = orderly, 0
		}
	case waiting <= crowd/4 || backlog < throngPatience:
		s.phase, s.age = orderly, 0
	case waiting <= crowd || waiting <= throng && backlog < crowdPatience:
		if s.phase, s.age = orderly, 0; float64(waiting) > 1.5*s.depth {
			s.phase = surging // it is growing fast
		}
	case s.age >= lasting && s.excused == 0:
		s.beginSpell()
	default:
		if s.phase = surging; float64(waiting) >= 0.97*s.depth {
			s.age++
		}
	}
}

func (s *shedding) beginSpell() { s.phase, s.age, s.spells, s.refused = refusing, 0, s.spells+1, 0 }

// refuse counts a refusal of a session, given the last spell that refused it.
func (s *shedding) refuse(last *int) {
	if *last != s.spells {
		*last, s.refused = s.spells, s.refused+1
	}
}

// atRest reports whether advance has nothing left to count down.
func (s *shedding) atRest() bool { return s.phase == orderly && s.excused == 0 && s.recovering == 0 }
