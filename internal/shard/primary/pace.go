package primary

import (
	"time"

	"github.com/sluicedb/sluice/internal/cores"
)

// Epochs trade latency for processor time, so they are used only as that runs short. See journal/epochs.md.
const (
	longestEpoch = 10 * time.Millisecond
	// Epochs begin when less than roomy of the machine is idle, and are longest at tight.
	roomy = 0.4
	tight = 0.05
)

// epochLength returns the length that suits the latest load.
func epochLength() time.Duration {
	share := (roomy - cores.Latest().Spare) / (roomy - tight)
	return time.Duration(float64(longestEpoch) * min(max(share, 0), 1))
}
