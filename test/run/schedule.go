package main

import (
	"cmp"
	"slices"
	"strings"
)

// batchSeconds is how much work shares one process. Starting its cluster costs about a tenth of that.
const batchSeconds = 40

// schedule puts every test into exactly one batch, and the longest batches first.
func schedule(programs []*program, known durations) (batches []batch) {
	for _, p := range programs {
		var whole []string
		for _, test := range p.tests {
			subtests := knownSubtests(p, test, known)
			if len(subtests) == 0 {
				whole = append(whole, test)
				continue
			}
			// Subtests cannot be listed without running them, so one more batch takes those that are not known.
			rest := batch{program: p, tests: []string{test}, skip: subtests, seconds: batchSeconds}
			batches = append(append(batches, rest), pack(p, subtests, known)...)
		}
		batches = append(batches, pack(p, whole, known)...)
	}
	slices.SortStableFunc(batches, func(a, b batch) int { return cmp.Compare(b.urgency(), a.urgency()) })
	return batches
}

func (b batch) urgency() int {
	if slices.Contains(late, b.tests[0]) {
		return -1
	}
	return b.seconds
}

func knownSubtests(p *program, test string, known durations) (names []string) {
	if !slices.Contains(divisible[p.dir], test) {
		return nil
	}
	for id := range known {
		if id.dir == p.dir && strings.HasPrefix(id.name, test+"/") {
			names = append(names, id.name)
		}
	}
	slices.Sort(names)
	return names
}

func pack(p *program, tests []string, known durations) (batches []batch) {
	for _, test := range tests {
		seconds := known.of(p.id(test))
		i := slices.IndexFunc(batches, func(b batch) bool { return b.seconds+seconds <= batchSeconds })
		if i < 0 {
			i, batches = len(batches), append(batches, batch{program: p})
		}
		batches[i].tests = append(batches[i].tests, test)
		batches[i].seconds += seconds
	}
	return batches
}
