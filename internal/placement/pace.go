package placement

import "time"

// Pace is how long the two waits of a commit would take on a member.
type Pace struct {
	// Network is a round trip to the nearest other member, and Disk a durable write.
	Network, Disk time.Duration
	// Queueing is a round trip to the member itself, which only a lack of processor time makes long.
	Queueing time.Duration
}

// SlowRounds is for how many measurements in a row a leader must be slow before it makes way.
const SlowRounds = 4

// slack is a difference in pace that is never worth a switch.
const slack = 10 * time.Millisecond

func (p Pace) total() time.Duration { return p.Network + p.Disk }

// busyDisk is how long a sound disk may take over a write for seconds on end, as behind a checkpoint.
const busyDisk = 30 * time.Millisecond

// net leaves out what a busy processor and disk explain, generously: the load would follow the primary.
func (p Pace) net() time.Duration { return p.total() - 4*p.Queueing - min(p.Disk, busyDisk) }

// A node is starved if it uses starvedLoad of a processor, and waits for one for longer still.
// A sound disk then seems to take up to starvedDisk more. See journal/bugs/overload-passes-for-a-slow-disk.md.
const (
	starvedLoad = 0.1
	starvedDisk = 120 * time.Millisecond
)

// Unloaded leaves out what the node's own load adds to a write, which waits for a processor after each of its steps.
// It takes how many of the node's threads have been running, and waiting to run.
func (p Pace) Unloaded(running, waiting float64) Pace {
	if running >= starvedLoad && waiting > running {
		p.Disk = max(p.Disk-starvedDisk, 0)
	}
	return p
}

// MaybeSlow reports whether any standby could be quick enough for MuchSlowerThan, with the queueing of a better round.
func (p Pace) MaybeSlow() bool { return Pace{Network: p.Network, Disk: p.Disk}.MuchSlowerThan(Pace{}) }

// MuchSlowerThan reports whether a primary should make way for a standby.
func (p Pace) MuchSlowerThan(standby Pace) bool { return p.net() > 2*standby.total()+slack }

// AboutAsQuickAs reports whether a standby may take over from a primary for the sake of an even spread.
// The networks are also compared alone: a busy disk or processor on either side would hide a slow zone.
func (p Pace) AboutAsQuickAs(primary Pace) bool {
	about := func(d time.Duration) time.Duration { return d + d/2 + slack/2 }
	return p.net() <= about(primary.total()) && p.Network-p.Queueing <= about(primary.Network)
}

// Paces are a member's last SlowRounds measurements.
type Paces []Pace

// With adds a measurement.
func (p Paces) With(pace Pace) Paces { return append(p[max(0, len(p)-SlowRounds+1):], pace) }

// Best returns the least of each part, since noise only ever adds to one. It needs all the rounds.
func (p Paces) Best() (best Pace, ok bool) {
	if len(p) < SlowRounds {
		return best, false
	}
	best = p[0]
	for _, pace := range p[1:] {
		best = Pace{min(best.Network, pace.Network), min(best.Disk, pace.Disk), min(best.Queueing, pace.Queueing)}
	}
	return best, true
}

// How long a member is given no primary after its first setback.
const (
	AfterOutage   = 10 * time.Second
	AfterSlowness = 30 * time.Second

	maxDoublings = 4
	// forgetTime is how long a member must then do well for its setbacks to be forgotten.
	forgetTime = 5 * time.Minute
)

// Setbacks is a member's record of outages and slowness. The zero value has none.
type Setbacks struct {
	Count int       `json:"count"`
	Until time.Time `json:"until"`
}

// Add doubles the wait for each recent setback.
func (s *Setbacks) Add(now time.Time, wait time.Duration) {
	if now.After(s.Until.Add(forgetTime)) {
		s.Count = 0
	}
	if until := now.Add(wait << min(s.Count, maxDoublings)); s.Over(now) || until.After(s.Until) {
		s.Until = until
	}
	s.Count++
}

// Over reports whether the member may be given a primary. A wait that only a jump of the clock explains is over.
func (s Setbacks) Over(now time.Time) bool {
	left := s.Until.Sub(now)
	return left <= 0 || left > AfterSlowness<<maxDoublings
}
