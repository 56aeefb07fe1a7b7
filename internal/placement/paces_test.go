package placement

import (
	"testing"
	"time"
)

func TestBestIsOfTheLastRounds(t *testing.T) {
	var paces Paces
	for i, ms := range []time.Duration{1, 30, 25, 90, 40} {
		if _, ok := paces.Best(); ok != (i >= SlowRounds) {
			t.Errorf("after %d rounds there is a best: %v", i, ok)
		}
		paces = paces.With(Pace{Network: ms, Disk: 100 - ms})
	}
	if best, _ := paces.Best(); best != (Pace{Network: 25, Disk: 10}) {
		t.Errorf("the best is %+v", best)
	}
}
