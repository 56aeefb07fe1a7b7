package gateway

import (
	"testing"
	"time"
)

func TestACollectionStartsJustBeforeTheRuntimesOwn(t *testing.T) {
	var c collector
	start := time.Now()
	for _, step := range []struct {
		at           time.Duration
		used, cycles uint64
		due          bool
	}{
		{0, 100, 1, false},
		{30 * time.Second, 670, 1, false},
		{31 * time.Second, 700, 1, true},
		{32 * time.Second, 990, 2, false}, // not swept yet
		{33 * time.Second, 990, 2, false}, // filling fast
		{140 * time.Second, 200, 2, false},
		{143 * time.Second, 200, 2, true},
	} {
		if due := c.isDue(heap{used: step.used, live: 100, goal: 1000, cycles: step.cycles}, start.Add(step.at)); due != step.due {
			t.Errorf("%+v: due is %v", step, due)
		}
	}
}

func TestTheHeapCanBeRead(t *testing.T) {
	if h := readHeap(); h.used == 0 || h.goal <= h.live {
		t.Errorf("got %+v", h)
	}
}
