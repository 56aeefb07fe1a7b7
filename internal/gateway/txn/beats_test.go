package txn

import (
	"testing"
	"time"
)

func TestOnlyTheFirstBatchesOfAChainArePatient(t *testing.T) {
	var c chain
	var now time.Duration
	for range 2 {
		now += chainPause
		for i := range 3 * patientBatches {
			now += chainPause / 2
			if c.extend(now); c.isPatient() != (i < patientBatches) {
				t.Errorf("batch %d: patient is %v", i, c.isPatient())
			}
		}
	}
}
