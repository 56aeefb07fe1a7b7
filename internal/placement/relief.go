package placement

import (
	"cmp"
	"slices"
	"time"
)

const (
	// reliefRounds is how many surveys in a row a move rests on.
	reliefRounds = 4
	// SpareTime is how long a machine stays Spared after it last needed that.
	SpareTime = 8 * time.Minute

	// Shares of a machine's time that are not idle. Waits grow steeply from full on, and at calm a primary more does no harm.
	full = 0.85
	calm = 0.5
	// stronger is a ratio of powers that two like machines do not show. The fuller one measures up to a fifth less.
	stronger = 1.4
	// alike is the ratio below which a machine has recovered.
	alike = 1.2
	// minRate is the transactions a second below which a machine is full of bulk work, which a move would only end.
	minRate = 1000
)

// Usage is what a machine has done in some seconds. With no Power, only Spared is known.
type Usage struct {
	// Busy is the share of the time for which its processors were not idle.
	Busy float64
	// Power is how often they could together do a fixed task in a second, in the time that their host leaves them.
	Power float64
	// Rate is its primaries' transactions a second.
	Rate float64
	// Spared says that the even spread must give it no primary. Its own members remember that, so it outlasts any planner.
	Spared bool
}

func (u Usage) unknown() bool { return u.Power == 0 }

// Relief moves primaries off a machine that is full because it is weaker than others, or has taken over theirs. Load alone
// moves none, since it would follow them. The zero value is ready.
type Relief struct{ surveys map[Site][]Usage }

// Survey takes in what the members of each machine have reported.
func (r *Relief) Survey(reports map[Site][]Usage) {
	surveys := map[Site][]Usage{}
	for site, members := range reports {
		known := slices.DeleteFunc(slices.Clone(members), Usage.unknown)
		usage, earlier := mean(known), r.surveys[site]
		usage.Rate, usage.Spared = usage.Rate*float64(len(known)), mean(members).Spared
		surveys[site] = append(earlier[max(0, len(earlier)-reliefRounds+1):], usage)
	}
	r.surveys = surveys
}

// Usage returns a machine's mean over the last surveys, if it was in them all.
func (r *Relief) Usage(site Site) Usage {
	if len(r.surveys[site]) < reliefRounds || slices.ContainsFunc(r.surveys[site], Usage.unknown) {
		return Usage{}
	}
	return mean(r.surveys[site])
}

func mean(usages []Usage) (m Usage) {
	for _, u := range usages {
		n := float64(len(usages))
		m = Usage{m.Busy + u.Busy/n, m.Power + u.Power/n, m.Rate + u.Rate/n, m.Spared || u.Spared}
	}
	return m
}

// machine is one as it would be after the moves planned so far.
type machine struct {
	Usage
	primaries float64
}

// with returns m with more primaries, or fewer. All its standbys are taken to cost as much as one.
func (m machine) with(more float64) machine {
	m.Busy *= (m.primaries + more + 1) / (m.primaries + 1)
	m.primaries += more
	return m
}

func (m machine) suffers() bool { return m.Busy > full && m.Rate >= minRate }

// canRelieve needs room, and a reason that the move would not turn round: more power, or fewer primaries.
func (m machine) canRelieve(other machine) bool {
	after := m.with(1)
	better := m.Power > stronger*other.Power || after.primaries < other.primaries
	return better && after.Busy < full && after.primaries/m.Power < other.primaries/other.Power
}

// Plan returns the moves that are due. The machines that they leave must first be Spared.
func (r *Relief) Plan(shards []Shard) (moves []Move) {
	machines := map[Site]machine{}
	for _, s := range shards {
		for i, site := range s.Members {
			m := machine{r.Usage(site), machines[site].primaries}
			if i == s.Primary {
				m.primaries++
			}
			machines[site] = m
		}
	}
	from := func(m Move) Site { return shards[m.Shard].site() }
	to := func(m Move) Site { return shards[m.Shard].Members[m.To] }
	burden := func(m Move) float64 { return machines[from(m)].primaries / machines[from(m)].Power }
	var open []Move
	for i, s := range shards {
		for _, member := range s.Able {
			open = append(open, Move{i, member})
		}
	}
	for moved := -1; ; {
		open = slices.DeleteFunc(open, func(m Move) bool {
			weak := machines[from(m)]
			return m.Shard == moved || !weak.suffers() || !machines[to(m)].canRelieve(weak)
		})
		if len(open) == 0 {
			return moves
		}
		best := slices.MinFunc(open, func(a, b Move) int {
			return cmp.Or(cmp.Compare(burden(b), burden(a)), cmp.Compare(machines[to(a)].with(1).Busy, machines[to(b)].with(1).Busy))
		})
		machines[from(best)], machines[to(best)] = machines[from(best)].with(-1), machines[to(best)].with(1)
		moves, moved = append(moves, best), best.Shard
	}
}

// StillNeedsSparing reports whether a Spared machine is busy, and not known to have become about as strong as any.
func (r *Relief) StillNeedsSparing(site Site) bool {
	own := r.Usage(site)
	if !own.Spared || own.Busy <= calm {
		return false
	}
	var powers []float64
	for other := range r.surveys {
		powers = append(powers, r.Usage(other).Power)
	}
	return slices.Max(powers) > alike*own.Power
}

// Restrict keeps an even spread from undoing a relief, or calling for one.
func (r *Relief) Restrict(shards []Shard) {
	for i, s := range shards {
		shards[i].Able = slices.DeleteFunc(slices.Clone(s.Able), func(to int) bool {
			return mean(r.surveys[s.Members[to]]).Spared || r.wouldSuffer(s.site(), s.Members[to])
		})
	}
}

// wouldSuffer reports whether a move would take a loaded primary to a weaker machine that is busy already.
func (r *Relief) wouldSuffer(from, to Site) bool {
	here, there := r.Usage(from), r.Usage(to)
	return here.Rate >= minRate && there.Busy > max(calm, here.Busy) && here.Power > stronger*there.Power
}
