package txn

import (
	"testing"
	"time"
)

func TestCreditDelayTellsQueuesFromDistance(t *testing.T) {
	var d creditDelay
	clock := time.Unix(1, 0)
	now := func() time.Time { return clock }
	for _, trip := range []struct {
		takes       int
		short, long bool
	}{{200, true, false}, {205, true, false}, {220, false, false}, {300, false, true}, {190, true, false}} {
		d.credited(100, now)
		if d.read(60, now) || d.read(70, now) {
			t.Fatal("rows that were already allowed have ended a measurement")
		}
		clock = clock.Add(time.Duration(trip.takes) * time.Millisecond)
		if !d.read(60, now) || d.isShort() != trip.short || d.isLong() != trip.long {
			t.Errorf("%+v gave %+v", trip, d)
		}
	}
}
