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
	// Beyond a round trip of near, a transaction spends so long on its way that epochs may grow with the trip, up to far.
	near, far       = time.Millisecond, 4 * time.Millisecond
	longestFarEpoch = 20 * time.Millisecond
)

// distance is the recent mean of a round trip to another machine. It is zero if there is none.
type distance struct{ mean atomic.Int64 }

// NoteTrip takes a round trip to the nearest other member.
func (s *Service) NoteTrip(trip time.Duration) {
	s.distance.mean.Add((int64(min(trip, far)) - s.distance.mean.Load()) / 4)
}

// pace gives the core the epochs that suit the latest load. It needs t.mu.
func (t *term) pace() {
	share := (roomy - cores.Latest().Spare) / (roomy - tight)
	share = min(max(share, 0), 1)
	trip := max(time.Duration(t.distance.mean.Load()), near)
	t.core.Pace(min(time.Duration(share*float64(longestEpoch*trip/near)), longestFarEpoch))
	t.core.Slacken(3 * (trip - near))
}
