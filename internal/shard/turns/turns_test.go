package turns

import (
	"slices"
	"testing"
)

func TestTurnsPassOldestFirstAndSkipThoseWhoLeft(t *testing.T) {
	table := NewTable(func(a, b int) bool { return a < b })
	for i, owner := range []int{5, 9, 2, 7, 4} {
		if got := table.Take(1, owner); got != (i == 0) {
			t.Fatalf("Take by %d returned %t", owner, got)
		}
	}
	if _, passed := table.Leave(1, 4); passed {
		t.Error("a waiter passed the turn on")
	}
	var order []int
	for holder, passed := 5, true; passed; holder, passed = table.Leave(1, holder) {
		order = append(order, holder)
	}
	if !slices.Equal(order, []int{5, 2, 7, 9}) || len(table.queues) != 0 {
		t.Errorf("held by %v, with %d queues left", order, len(table.queues))
	}
}
