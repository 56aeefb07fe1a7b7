package primary

import (
	"testing"
	"time"
)

func TestEpochsGrowOnlyOnAFullMachine(t *testing.T) {
	const ms = time.Millisecond
	for _, c := range []struct {
		spare           float64
		length, patient time.Duration
	}{{0.5, 0, 0}, {0.33, 2 * ms, 6 * ms}, {0.19, 6 * ms, 10 * ms}, {0, 10 * ms, 10 * ms}} {
		if length, patient := epochLengths(c.spare); length.Round(ms) != c.length || patient.Round(ms) != c.patient {
			t.Errorf("%+v: epochs of %v and %v", c, length, patient)
		}
	}
}
