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

func TestLoadDoesNotHideASlowZone(t *testing.T) {
	const ms = time.Millisecond
	primary := Pace{Network: 4 * ms, Disk: 9 * ms, Queueing: ms}
	for standby, want := range map[Pace]bool{
		{22 * ms, 3 * ms, 3 * ms}:  false,
		{8 * ms, 25 * ms, ms}:      true,
		{22 * ms, 3 * ms, 15 * ms}: true,
	} {
		if standby.AboutAsQuickAs(primary) != want {
			t.Errorf("%+v: want %v", standby, want)
		}
	}
}

func TestABusyDiskIsNotASlowOne(t *testing.T) {
	const ms = time.Millisecond
	if (Pace{Network: 4 * ms, Disk: 20 * ms}).MuchSlowerThan(Pace{Network: ms, Disk: 2 * ms}) {
		t.Error("a primary would leave for a checkpoint's sake")
	}
}
