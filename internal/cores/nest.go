package cores

import (
	"math"
	"slices"
)

const (
	// A nest grows while it is idle for less than cramped. It takes the nearest processor that is
	// idle for more than roomy, since neighbours tend to share a cache, or else the idlest that beats its own.
	cramped = 0.15
	roomy   = 0.4
	// Two nests on one processor spoil each other's caches and queue behind each other. So a nest borrows another's home
	// only if its own work fills more than needy of its processors, and returns it once the rest would be less full than content.
	needy   = 0.8
	content = 0.7
	// A nest that shares its home roams once it uses more than large of a processor, until it uses less than small.
	// See journal/crowded-machines.md.
	small, large = 0.25, 0.4
	// maxFloors bounds how many nests have claims on one home. Any more start where their number says.
	maxFloors = 64
	// A nest roams for its first youngPeriods. A new primary has a backlog, and on its predecessor's machine it gets
	// that one's home, where the backends take a second to exit. See journal/long-runs.md.
	youngPeriods = 20
)

// nest is some of a machine's processors, which are numbered from zero.
//
// The first is its home, which it claims so that a machine's nests have different ones for as long as they last.
// Idle times alone cannot part two nests on a busy machine. See journal/tail.md.
type nest struct {
	cores   []int
	machine int
	// floor is how many other nests had the home when this one took it. The claim is number floor*machine + home.
	floor        int
	homes, seats claims
	calm, young  int
	// roams says that it has all but the seats, since it is young, or too large for a home that another nest has too.
	roams bool
}

// newNest looks for a home from a place given by its number. Steps of the golden ratio spread any run of numbers evenly.
func newNest(number, machine int, homes, seats claims) *nest {
	_, place := math.Modf(float64(number) * math.Phi)
	n := &nest{cores: []int{int(place * float64(machine))}, machine: machine, floor: maxFloors, homes: homes, seats: seats}
	n.moveHome(maxFloors)
	return n
}

// moveHome makes the nest one processor, on the lowest floor that has room, if that is under the given one.
func (n *nest) moveHome(under int) {
	for floor := range under {
		for step := range n.machine {
			if c := (n.cores[0] + step) % n.machine; !n.isSeat(c) && n.homes.take(floor*n.machine+c) {
				n.leave()
				n.cores, n.floor = []int{c}, floor
				return
			}
		}
	}
}

// leave gives up the claim.
func (n *nest) leave() {
	if n.floor < maxFloors {
		n.homes.release(n.floor*n.machine + n.cores[0])
	}
}

func (n *nest) isSeat(core int) bool { return core >= firstSeat(n.machine) && n.seats.taken(core) }

func (n *nest) isBorrowed(core int) bool { return core != n.cores[0] && n.homes.taken(core) }

// sharesHome reports whether the machine has more nests than homes, and this is one of those that have to share.
func (n *nest) sharesHome() bool { return n.floor > 0 || n.homes.taken(n.machine+n.cores[0]) }

// hatch makes the nest young.
func (n *nest) hatch() {
	n.young = youngPeriods
	n.roam()
}

// share keeps a small nest at home, where its work costs an eighth less.
func (n *nest) share(used float64) {
	if n.calm++; used > small {
		n.calm = 0
	}
	if used > large || n.roams && n.calm < calmPeriods {
		n.roam()
	} else {
		n.cores, n.roams = n.cores[:1], false
	}
}

// roam leaves it to Linux to even out nests that would otherwise queue on one processor while others idle.
func (n *nest) roam() {
	n.cores, n.roams = n.cores[:1], true
	for c := range n.machine {
		if c != n.cores[0] && !n.isSeat(c) {
			n.cores = append(n.cores, c)
		}
	}
}

// fit takes the idle share of each processor and how many the nest's own work has used.
func (n *nest) fit(idle []float64, used float64) {
	if n.isSeat(n.cores[0]) {
		n.moveHome(maxFloors)
	} else if idle[n.cores[0]] < cramped {
		n.moveHome(n.floor)
	}
	if n.young = max(n.young-1, 0); n.young > 0 {
		n.roam()
		return
	}
	if n.sharesHome() {
		n.share(used)
		return
	}
	if n.roams {
		n.cores, n.roams = n.cores[:1], false
	}
	n.cores = n.cores[:1+len(slices.DeleteFunc(n.cores[1:], n.isSeat))]

	size, room, busiest := len(n.cores), 0.0, len(n.cores)-1
	for i, c := range n.cores {
		if room += idle[c]; i > 0 && idle[c] < idle[n.cores[busiest]] {
			busiest = i
		}
	}
	if used < content*float64(size-1) {
		if i := slices.IndexFunc(n.cores, n.isBorrowed); i >= 0 {
			n.cores = slices.Delete(n.cores, i, i+1)
			return
		}
	}
	borrows := used > needy*float64(size)
	// Others' work cramps a nest too. It may then take one processor more than it needs, and so swap its busiest.
	enough := 1 + int(math.Ceil(1.25*used))
	if n.calm++; size == 1 || size <= enough && room < 1+2*cramped*float64(size-1) {
		n.calm = 0
	}
	switch {
	case n.calm >= calmPeriods:
		n.cores = slices.Delete(n.cores, busiest, busiest+1)
	case room < cramped/4*float64(size):
		n.grow(idle, min(size, enough+1-size), borrows)
	case room < cramped*float64(size):
		n.grow(idle, min(1, enough+1-size), borrows)
	}
}

func (n *nest) grow(idle []float64, count int, borrows bool) {
	for range count {
		best, bestRoom := -1, cramped
		for step := 1; step < n.machine; step++ {
			c := (n.cores[0] + step) % n.machine
			room := min(idle[c], roomy)
			if room > bestRoom && !slices.Contains(n.cores, c) && !n.isSeat(c) && (borrows || !n.isBorrowed(c)) {
				best, bestRoom = c, room
			}
		}
		if best < 0 {
			return
		}
		n.cores = append(n.cores, best)
	}
}
