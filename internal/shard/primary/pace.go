package primary

import "time"

// Epochs trade latency for processor time, so they are used only as that runs short. See journal/epochs.md.
const (
	longestEpoch = 10 * time.Millisecond
	// Epochs begin when less than roomy of the machine is idle, and are longest at tight.
	roomy = 0.4
	tight = 0.05
	// A client that is in no hurry loses no throughput by waiting, so its epochs grow that much faster. See journal/patience.md.
	patientFactor = 3
)

// epochLengths returns those that suit a machine's idle share.
func epochLengths(spare float64) (length, patient time.Duration) {
	share := min(max((roomy-spare)/(roomy-tight), 0), 1)
	length = time.Duration(float64(longestEpoch) * share)
	return length, min(patientFactor*length, longestEpoch)
}
