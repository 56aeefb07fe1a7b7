package cores

import (
	"math"
	"slices"
)

// Both kinds of fit grow at once, and shrink only after calmPeriods in a row with room to spare.
const calmPeriods = 5

// threadCount chooses GOMAXPROCS.
type threadCount struct{ now, most, calm int }

// fit takes the processors that the process has used, and reports whether the count changed.
func (t *threadCount) fit(used float64) bool {
	before := t.now
	if t.calm++; used >= float64(t.now-1) {
		t.calm = 0
	}
	switch {
	case used > 0.95*float64(t.now):
		t.now = min(t.most, t.now+(t.now+1)/2)
	case t.calm >= calmPeriods:
		t.now--
	}
	return t.now != before
}

// nest is some of a machine's processors, which are numbered from zero.
type nest struct {
	cores []int
	calm  int
}

const (
	// A nest grows while it is idle for less than cramped, and only by processors that are idle for more than roomy.
	cramped = 0.15
	roomy   = 0.4
)

// newNest starts on one processor. Steps of the golden ratio spread any run of numbers evenly.
func newNest(number, machine int) *nest {
	_, place := math.Modf(float64(number) * math.Phi)
	return &nest{cores: []int{int(place * float64(machine))}}
}

// fit takes the idle share of each processor and how many the nest's own work has used.
// It reports whether the nest changed.
func (n *nest) fit(idle []float64, used float64) bool {
	size, room, busiest := len(n.cores), 0.0, 0
	for i, c := range n.cores {
		if room += idle[c]; idle[c] < idle[n.cores[busiest]] {
			busiest = i
		}
	}
	// Others' work cramps a nest too. It may then take one processor more than it needs, and so move away.
	enough := 1 + int(math.Ceil(1.25*used))
	if n.calm++; size == 1 || size <= enough && room < 1+2*cramped*float64(size-1) {
		n.calm = 0
	}
	switch {
	case n.calm >= calmPeriods:
		n.cores = slices.Delete(n.cores, busiest, busiest+1)
	case room < cramped/4*float64(size):
		n.grow(idle, min(size, enough+1-size))
	case room < cramped*float64(size):
		n.grow(idle, min(1, enough+1-size))
	}
	return len(n.cores) != size
}

// yield swaps the nest's processors that are seats for the idlest others, and reports whether
// there were any. It makes the seats that the nest might grow to look busy.
func (n *nest) yield(idle []float64, isSeat func(core int) bool) (moved bool) {
	for c := firstSeat(len(idle)); c < len(idle); c++ {
		if idle[c] > roomy && isSeat(c) {
			idle[c] = 0
		}
	}
	for _, c := range slices.Clone(n.cores) {
		if c < firstSeat(len(idle)) || !isSeat(c) {
			continue
		}
		moved = true
		n.cores = slices.DeleteFunc(n.cores, func(own int) bool { return own == c })
		best := -1
		for other := range idle {
			if (best < 0 || idle[other] > idle[best]) && !slices.Contains(n.cores, other) && !isSeat(other) {
				best = other
			}
		}
		if best >= 0 {
			n.cores = append(n.cores, best)
		} else if len(n.cores) == 0 {
			n.cores = append(n.cores, c)
		}
	}
	return moved
}

// grow adds the nearest processors that have room, since neighbours tend to share a cache.
func (n *nest) grow(idle []float64, count int) {
	for step := 1; step < len(idle) && count > 0; step++ {
		if c := (n.cores[0] + step) % len(idle); idle[c] > roomy && !slices.Contains(n.cores, c) {
			n.cores, count = append(n.cores, c), count-1
		}
	}
}

// setOf returns some processors, numbered from zero, as a part of All.
func setOf(cores []int) *Set {
	ids, set := members(All), new(Set)
	for _, c := range cores {
		set.Set(ids[c])
	}
	return set
}

func members(s *Set) (ids []int) {
	for id, count := 0, s.Count(); len(ids) < count; id++ {
		if s.IsSet(id) {
			ids = append(ids, id)
		}
	}
	return ids
}
