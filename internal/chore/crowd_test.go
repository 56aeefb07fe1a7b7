package chore

import (
	"testing"
	"time"
)

func TestRestsStretchOnlyOnACrowdedMachine(t *testing.T) {
	defer SetCrowding(0)
	for members, want := range map[float64]time.Duration{0: 2, 0.5: 2, 2.5: 5, 100: 2 * mostCrowding} {
		SetCrowding(members)
		if got := Stretch(2 * time.Second); got != want*time.Second {
			t.Errorf("with %v members for each processor, 2 s become %v", members, got)
		}
	}
}
