package main

import (
	"cmp"
	"slices"
	"strings"
)

// batchSeconds is how much work shares one process. Starting its cluster costs about a tenth of that.
const batchSeconds = 60

// schedule puts every test into exactly one batch, and the batches into the order in which they should start.
func schedule(programs []*program, known weights) (batches []batch) {
	for _, p := range programs {
		batches = append(batches, pack(p, divideFurther(p, known), known)...)
	}
	// Tests that only compute are quick to tell of a mistake. Whole lanes are easiest to find before others have begun to share them.
	slices.SortStableFunc(batches, func(a, b batch) int {
		return cmp.Or(cmp.Compare(b.urgency(), a.urgency()), cmp.Compare(b.weight.seconds, a.weight.seconds))
	})
	return batches
}

func (b batch) urgency() int {
	if !b.program.servers && !b.kind.deep() {
		return 100
	}
	return kinds[b.kind].lanes
}

// divideFurther takes the known subtests out of a program's divisible tests.
// Subtests cannot be listed without running them, so the others stay where they are.
func divideFurther(p *program, known weights) (parts []part) {
	for _, whole := range p.parts {
		if slices.Contains(divisible[p.dir], whole.name) && whole.skip == nil && !p.suite.short {
			for id := range known {
				if id == p.id(id.name) && strings.HasPrefix(id.name, whole.name+"/") {
					whole.skip = append(whole.skip, id.name)
				}
			}
			slices.Sort(whole.skip)
			for _, subtest := range whole.skip {
				parts = append(parts, part{name: subtest, kind: whole.kind})
			}
		}
		parts = append(parts, whole)
	}
	return parts
}

// pack puts tests of a like appetite together, so that a batch needs about the same from its start to its end.
func pack(p *program, parts []part, known weights) (batches []batch) {
	if len(parts) == 0 {
		return nil
	}
	appetite := func(test part) float64 { return known.of(p, test.name).cores() }
	slices.SortStableFunc(parts, func(a, b part) int { return cmp.Compare(appetite(b), appetite(a)) })
	for _, test := range parts {
		w, spare := known.of(p, test.name), p.sparesCluster(test.name)
		i := slices.IndexFunc(batches, func(b batch) bool {
			return b.kind == test.kind && b.spare == spare && b.weight.seconds+w.seconds <= batchSeconds && !b.contradicts(test)
		})
		if i < 0 {
			i, batches = len(batches), append(batches, batch{program: p, kind: test.kind, spare: spare})
			if !spare {
				batches[i].weight = known[p.id(setup)]
			}
		}
		b := &batches[i]
		b.tests, b.skip, b.weight = append(b.tests, test.name), append(b.skip, test.skip...), b.weight.plus(w)
	}
	return batches
}

// contradicts says whether the batch would have to both run and skip a subtest.
func (b batch) contradicts(test part) bool {
	return slices.Contains(b.skip, test.name) || slices.ContainsFunc(test.skip, func(name string) bool { return slices.Contains(b.tests, name) })
}

// cores is how many processors the work keeps busy on average.
func (w weight) cores() float64 { return w.cpu / max(w.seconds, 0.1) }
