package history

import "slices"

// findCycle returns a short cycle, or nil if there is none.
func findCycle(nodes int, edges []edge) []edge {
	out, waiting := make([][]int32, nodes), make([]int32, nodes)
	for i, e := range edges {
		out[e.from] = append(out[e.from], int32(i))
		waiting[e.to]++
	}
	var free []int32
	for node := range int32(nodes) {
		if waiting[node] == 0 {
			free = append(free, node)
		}
	}
	for i := 0; i < len(free); i++ {
		for _, index := range out[free[i]] {
			to := edges[index].to
			if waiting[to]--; waiting[to] == 0 {
				free = append(free, to)
			}
		}
	}
	if len(free) == nodes {
		return nil
	}
	// Every node that is left has a predecessor that is left, so walking back ends on a cycle.
	back, node := make([]int32, nodes), int32(0)
	for _, e := range edges {
		if waiting[e.from] > 0 {
			back[e.to], node = e.from, e.to
		}
	}
	for range nodes {
		node = back[node]
	}
	const tries = 50
	var best []edge
	for range tries {
		if cycle := shortestThrough(node, out, edges); best == nil || length(cycle) < length(best) {
			best = cycle
		}
		node = back[node]
	}
	return best
}

// length leaves out edges in time, since a chain of them reads as one step.
func length(cycle []edge) int {
	return len(slices.DeleteFunc(slices.Clone(cycle), func(e edge) bool { return e.reason == inTime }))
}

// shortestThrough searches outward from a node that lies on a cycle, by length.
func shortestThrough(start int32, out [][]int32, edges []edge) (cycle []edge) {
	reachedBy := map[int32]edge{}
	for level := slices.Clone(out[start]); len(level) > 0; {
		var next []int32
		for i := 0; i < len(level); i++ {
			e := edges[level[i]]
			if _, ok := reachedBy[e.to]; ok {
				continue
			}
			if reachedBy[e.to] = e; e.to == start {
				for cycle = []edge{e}; e.from != start; cycle = append(cycle, e) {
					e = reachedBy[e.from]
				}
				slices.Reverse(cycle)
				return cycle
			}
			for _, index := range out[e.to] {
				if edges[index].reason == inTime {
					level = append(level, index)
				} else {
					next = append(next, index)
				}
			}
		}
		level = next
	}
	return nil
}
