// Package placement decides where primaries belong: spread evenly over machines
// and zones, and away from a member that is much slower than its standbys,
// or whose machine is too weak for them.
//
// Nothing here may flap. A plan has moves only if they make the spread more
// even, a primary is left at a greater slowness than keeps one from coming, and
// a member that keeps failing waits longer each time. Callers bring the I/O.
package placement

import (
	"cmp"
	"net"
	"slices"
)

// Site is where a member runs.
type Site struct{ Zone, Machine string }

// SiteOf takes the host in a member's address for its machine.
func SiteOf(addr, zone string) Site {
	host, _, _ := net.SplitHostPort(addr)
	return Site{zone, host}
}

// Shard is one shard that has a primary.
type Shard struct {
	Members []Site
	Primary int
	// Able lists the other members that could take over.
	Able []int
}

func (s Shard) site() Site { return s.Members[s.Primary] }

// Move makes the member at index To the primary of the shard at index Shard.
type Move struct{ Shard, To int }

// Plan returns the moves that spread primaries as evenly over machines as they can be,
// and then over zones. It has one move at most for each shard, and none once they are made.
func Plan(shards []Shard) []Move {
	p := newPlanner(shards)
	for chain := p.bestChain(); chain != nil; chain = p.bestChain() {
		for _, move := range chain {
			p.count(p.siteOf(move.Shard), -1)
			p.primaries[move.Shard] = move.To
			p.count(p.siteOf(move.Shard), 1)
		}
	}
	var moves []Move
	for i, to := range p.primaries {
		if shards[i].Members[to] != shards[i].Members[shards[i].Primary] {
			moves = append(moves, Move{i, to})
		}
	}
	return moves
}

// Even reports whether a Plan would have no moves, at far less cost.
func Even(shards []Shard) bool { return newPlanner(shards).bestChain() == nil }

// Settles reports whether the moves leave nothing to gain, even once every member is able to take over.
func Settles(shards []Shard, moves []Move) bool {
	after := slices.Clone(shards)
	for _, move := range moves {
		after[move.Shard].Primary = move.To
	}
	for i := range after {
		after[i].Able = nil
		for member := range after[i].Members {
			after[i].Able = append(after[i].Able, member)
		}
	}
	return Even(after)
}

// maxAtOnce is how many moves a machine takes part in at a time. A hundred starved it, and its primaries stepped down.
const maxAtOnce = 12

// FirstRound returns those of the moves that may be made together. A later plan has the rest.
func FirstRound(shards []Shard, moves []Move) (round []Move) {
	busy := map[Site]int{}
	for _, move := range moves {
		s := shards[move.Shard]
		if from, to := s.Members[s.Primary], s.Members[move.To]; busy[from] < maxAtOnce && busy[to] < maxAtOnce {
			busy[from]++
			busy[to]++
			round = append(round, move)
		}
	}
	return round
}

type planner struct {
	shards    []Shard
	primaries []int
	// machines and zones count their primaries.
	machines map[Site]int
	zones    map[string]int
}

func newPlanner(shards []Shard) *planner {
	p := &planner{shards: shards, machines: map[Site]int{}, zones: map[string]int{}}
	for _, s := range shards {
		p.primaries = append(p.primaries, s.Primary)
		p.count(s.Members[s.Primary], 1)
	}
	return p
}

func (p *planner) siteOf(shard int) Site { return p.shards[shard].Members[p.primaries[shard]] }

func (p *planner) count(site Site, change int) {
	p.machines[site] += change
	p.zones[site.Zone] += change
}

// gains reports whether a primary less on one machine, and one more on another, is more even.
func (p *planner) gains(from, to Site) bool {
	lead := p.machines[from] - p.machines[to]
	return lead >= 2 || lead == 1 && p.zones[from.Zone]-p.zones[to.Zone] >= 2
}

// bestChain returns moves that take a primary off one of the busiest machines, or nil if none gain. A chain is
// needed when that machine shares no shard with an idle one: each machine on the way takes one primary and gives one up.
func (p *planner) bestChain() []Move {
	led := map[Site][]int{}
	var busiest []Site
	for shard := range p.shards {
		site := p.siteOf(shard)
		if led[site] == nil {
			busiest = append(busiest, site)
		}
		led[site] = append(led[site], shard)
	}
	slices.SortStableFunc(busiest, func(a, b Site) int { return p.compare(b, a) })
	// What a busier machine can reach to no gain, a less busy one reaches to no gain either.
	arrival := map[Site]*Move{}
	for _, from := range busiest {
		if chain := p.chainFrom(from, led, arrival); chain != nil {
			return chain
		}
	}
	return nil
}

func (p *planner) compare(a, b Site) int {
	return cmp.Or(cmp.Compare(p.machines[a], p.machines[b]), cmp.Compare(p.zones[a.Zone], p.zones[b.Zone]))
}

// chainFrom searches breadth first, and records in arrival the move by which it came to each machine.
func (p *planner) chainFrom(from Site, led map[Site][]int, arrival map[Site]*Move) []Move {
	if _, seen := arrival[from]; seen {
		return nil
	}
	arrival[from] = nil
	for reached := []Site{from}; len(reached) > 0; {
		reached = p.step(reached, led, arrival)
		if len(reached) == 0 {
			break
		}
		if idlest := slices.MinFunc(reached, p.compare); p.gains(from, idlest) {
			var chain []Move
			for move := arrival[idlest]; move != nil; move = arrival[p.siteOf(move.Shard)] {
				chain = append(chain, *move)
			}
			return chain
		}
	}
	return nil
}

// step returns the machines, not reached before, that could take a primary from one of those given.
func (p *planner) step(from []Site, led map[Site][]int, arrival map[Site]*Move) (next []Site) {
	for _, site := range from {
		for _, shard := range led[site] {
			s := p.shards[shard]
			for _, to := range append([]int{s.Primary}, s.Able...) {
				if _, seen := arrival[s.Members[to]]; !seen {
					arrival[s.Members[to]] = &Move{shard, to}
					next = append(next, s.Members[to])
				}
			}
		}
	}
	return next
}
