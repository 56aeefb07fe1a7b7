package primary

import (
	"sync/atomic"
	"time"

	"github.com/sluicedb/sluice/internal/cores"
)

// Epochs trade latency for processor time, so they are used only as that runs short. See journal/epochs.md.
const (
	longestEpoch = 10 * time.Millisecond
	// Epochs begin when less than roomy of the machine is idle, and are longest at tight.
	roomy = 0.4
	tight = 0.05
	// A client that is in no hurry loses no throughput by waiting, so its epochs grow that much faster. See journal/patience.md.
	patientFactor = 3
	// Beyond a round trip of near, a transaction spends so long on its way that epochs may grow with the trip, up to far.
	near, far       = time.Millisecond, 4 * time.Millisecond
	longestFarEpoch = 20 * time.Millisecond
)

// distance is the recent mean of a round trip to another machine. It is zero if there is none.
type distance struct{ mean atomic.Int64 }

// NoteTrip takes a round trip to the nearest member on another machine. Calls must not overlap.
func (s *Service) NoteTrip(trip time.Duration) {
	s.distance.mean.Add((int64(min(trip, far)) - s.distance.mean.Load()) / 4)
}

// pace needs t.mu.
func (t *term) pace() {
	length, patient, slack := epochLengths(cores.Latest().Spare, time.Duration(t.distance.mean.Load()))
	t.core.Pace(length, patient)
	t.core.Slacken(slack)
}

// epochLengths returns those that suit the machine's idle share, and a round trip to another.
func epochLengths(spare float64, trip time.Duration) (length, patient, slack time.Duration) {
	share, trip := min(max((roomy-spare)/(roomy-tight), 0), 1), max(trip, near)
	full := longestEpoch * trip / near
	length, longest := time.Duration(share*float64(full)), min(full, longestFarEpoch)
	return min(length, longest), min(patientFactor*length, longest), 3 * (trip - near)
}
