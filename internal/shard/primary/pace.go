package primary

import (
	"os"
	"time"

	"github.com/sluicedb/sluice/internal/cores"
)

// Epochs trade latency for processor time, so they are used only as that runs short. See journal/epochs.md.
const (
	// Epochs begin when less than roomy of the machine is idle, and are longest at tight.
	roomy = 0.4
	tight = 0.15
)

var longestEpoch, _ = time.ParseDuration(os.Getenv("EPOCH"))

// epochLength returns the length that suits the latest load.
func epochLength() time.Duration {
	if os.Getenv("FIXED") != "" {
		return longestEpoch
	}
	share := (roomy - cores.Latest().Spare) / (roomy - tight)
	return time.Duration(float64(longestEpoch) * min(max(share, 0), 1))
}
