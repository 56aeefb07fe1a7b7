package main

import (
	"maps"
	"slices"
	"testing"

	"pgregory.net/rapid"
)

var anyKind = rapid.SampledFrom(slices.Sorted(maps.Keys(kinds)))

func TestEveryBatchGetsItsTurnAndNoLaneIsOverbooked(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		const fill = 0.8
		m := newMachine(make([]int, rapid.IntRange(1, 33).Draw(t, "cores")), fill)
		var waiting []batch
		for _, cores := range rapid.SliceOf(rapid.Float64Range(0, 6)).Draw(t, "needs") {
			waiting = append(waiting, batch{program: &program{servers: true}, kind: anyKind.Draw(t, "kind"), weight: weight{1, cores}})
		}
		var running, admitted []booking
		for len(waiting) > 0 {
			m.look(nil)
			admitted, waiting = m.admit(waiting)
			if running = append(running, admitted...); len(running) == 0 {
				t.Fatalf("%d batches wait for an empty machine", len(waiting))
			}
			for _, l := range m.lanes {
				on := slices.DeleteFunc(slices.Clone(running), func(b booking) bool { return !slices.Contains(b.lanes, l) })
				var cores float64
				for _, b := range on {
					if cores += b.weight.cores(); len(on) > 1 && (kinds[b.kind].lanes > 0 || cores > fill*float64(len(l.cores))+1e-6) {
						t.Fatalf("a lane of %d has %+v", len(l.cores), on)
					}
				}
			}
			i := rapid.IntRange(0, len(running)-1).Draw(t, "the next to end")
			m.count(running[i], -1)
			running = slices.Delete(running, i, i+1)
		}
	})
}

func TestABusyLaneTakesNoFurtherCluster(t *testing.T) {
	m := newMachine([]int{0}, 10)
	admitted, waiting := m.admit(slices.Repeat([]batch{{program: &program{servers: true}}}, 3))
	m.look(processorTimes{0: {idle: 1, all: 100}})
	whileBusy, waiting := m.admit(waiting)
	m.look(processorTimes{0: {idle: 50, all: 200}})
	if onceIdle, _ := m.admit(waiting); len(admitted) != 1 || len(whileBusy) != 0 || len(onceIdle) != 1 {
		t.Errorf("it took %d batches, then %d, then %d", len(admitted), len(whileBusy), len(onceIdle))
	}
}

func TestASlowMachineRunsFewerBatchesAtOnce(t *testing.T) {
	for took, want := range map[float64]int{5000: 6, 10000: 6, 12000: 5, 90000: 4} {
		m := newMachine([]int{0, 1, 2, 3}, 0.8)
		first, _ := m.admit([]batch{{program: &program{servers: true}, weight: weight{10000, 10000}}})
		first[0].took.cpu = took
		m.end(first[0])
		waiting := slices.Repeat([]batch{{program: &program{servers: true}, weight: weight{2, 1}}}, 10)
		for range 10 {
			m.look(nil)
			_, waiting = m.admit(waiting)
		}
		if got := m.lanes[0].batches; got != want {
			t.Errorf("after 10,000 CPU-seconds took %v, a lane has %d batches, and not %d", took, got, want)
		}
	}
}
