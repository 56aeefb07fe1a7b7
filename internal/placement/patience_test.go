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

func TestANewPlannerGoesOnWithTheWait(t *testing.T) {
	var old, successor Patience
	old.Round(100 * time.Second)
	old.Round(112 * time.Second)
	successor.Resume(5*time.Second, old.Waited(112*time.Second)) // each has its own clock
	if wait, insists := successor.Round(17 * time.Second); wait != 6*time.Second || !insists {
		t.Errorf("24 s after the first round, the successor waits for %v, and insists: %v", wait, insists)
	}
	successor.End()
	if wait, insists := successor.Round(20 * time.Second); wait != roundPatience || insists {
		t.Errorf("the next spread's first round waits for %v, and insists: %v", wait, insists)
	}
}
