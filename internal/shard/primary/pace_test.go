package primary

import (
	"testing"
	"time"
)

func TestEpochsGrowOnlyOnAFullMachineAndFurtherOnASlowNetwork(t *testing.T) {
	const ms = time.Millisecond
	for _, c := range []struct {
		spare               float64
		trip, length, slack time.Duration
	}{
		{0.5, 0, 0, 0},
		{0.5, 3 * ms, 0, 6 * ms},
		{0, 0, 10 * ms, 0},
		{0, ms, 10 * ms, 0},
		{0, 3 * ms / 2, 15 * ms, 3 * ms / 2},
		{0, time.Minute, 20 * ms, 9 * ms},
	} {
		var s Service
		for range 100 {
			s.NoteTrip(c.trip)
		}
		length, patient, slack := epochLengths(c.spare, time.Duration(s.distance.mean.Load()))
		if length.Round(ms/2) != c.length || patient != length || slack.Round(ms/2) != c.slack {
			t.Errorf("%+v: epochs of %v and %v, with a slack of %v", c, length, patient, slack)
		}
	}
}
