package placement

import (
	"testing"
	"time"
)

func TestRoundsShareOneWaitForExports(t *testing.T) {
	var p Patience
	for _, round := range []struct {
		at, wait time.Duration
		insists  bool
	}{{100, 10, false}, {112, 10, false}, {124, 6, true}, {135, 0, true}, {160, 0, true}, {200, 10, false}} {
		if wait, insists := p.Round(round.at * time.Second); wait != round.wait*time.Second || insists != round.insists {
			t.Errorf("the round at %d s waits for %v, and insists: %v", round.at, wait, insists)
		}
	}
}
