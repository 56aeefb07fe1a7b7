package cores

// A gateway on a crowded machine takes seats: processors that nests keep off. Every statement passes it twice,
// and Linux gives it no more of a processor than any one backend, however many threads it has.
const (
	// A seat is taken for a thread that is this busy, and leaves at most that share of the machine idle.
	earnsSeat, mostWasted = 0.3, 0.07
	// The first takes more, since a dozen small gateways would leave the primaries too few processors. See journal/crowded-machines.md.
	earnsFirstSeat = 0.6
	// It is kept while the thread is less busy by up to this much.
	leeway = 0.15
	// Seats are taken on a machine that has less than this to spare, and given up on one that has more than that.
	filling, deserted = 0.45, 0.6
	// A smaller machine has no processor to set aside.
	fewestProcessors = 4
)

// seats are the processors that a gateway has claimed, numbered as in a nest.
type seats struct {
	cores  []int
	calm   int
	claims claims
	thrift thrift
	queue  goQueue
}

// firstSeat returns the lowest processor that may be a seat. Half of a machine always stays for nests.
func firstSeat(machine int) int {
	if machine < fewestProcessors {
		return machine
	}
	return (machine + 1) / 2
}

// earning returns how many processors a gateway must keep busy to get so many seats.
func earning(count, machine int) float64 {
	return max(earnsFirstSeat, float64(count-1)+max(earnsSeat, 1-mostWasted*float64(machine)))
}

// fit takes or gives up at most one seat.
func (s *seats) fit(load Load, machine int) {
	count := len(s.cores)
	if s.calm++; count == 0 || load.Running > earning(count, machine)-leeway && load.Spare < deserted {
		s.calm = 0
	}
	switch {
	case s.calm >= calmPeriods:
		s.claims.release(s.cores[len(s.cores)-1])
		s.cores = s.cores[:len(s.cores)-1]
	case load.Running > earning(count+1, machine) && load.Spare < filling:
		for c := machine - 1; c >= firstSeat(machine); c-- {
			if s.claims.take(c) {
				s.cores = append(s.cores, c)
				return
			}
		}
	}
}
