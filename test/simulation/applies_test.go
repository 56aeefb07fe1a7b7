package simulation

import (
	"slices"
	"testing"
)

// This tells at once of a change that outdates a planted bug. The tests that plant them take long.
func TestEveryPlantedBugStillApplies(t *testing.T) {
	for _, bug := range slices.Concat(plantedBugs, plantedInAdditions) {
		t.Run(bug.name, func(t *testing.T) { bug.source(t) })
	}
	shortLog.source(t)
}
