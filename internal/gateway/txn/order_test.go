package txn

import (
	"slices"
	"testing"
)

func TestAnOrderEndsByItselfAndLastsLongerAfterARelapse(t *testing.T) {
	var lockers tangle
	var terms []int
	for _, calm := range []int{0, 10, 10, 10, 10, relapse} {
		for range calm {
			if lockers.next() {
				t.Fatal("the order has not ended")
			}
		}
		lockers.noteDeadlock()
		lockers.noteDeadlock() // of the same tangle
		term := 0
		for lockers.next() {
			term++
		}
		terms = append(terms, term)
	}
	if want := []int{shortestOrder, 4096, 32768, longestOrder, longestOrder, shortestOrder}; !slices.Equal(terms, want) {
		t.Errorf("the terms were %v, want %v", terms, want)
	}
}
