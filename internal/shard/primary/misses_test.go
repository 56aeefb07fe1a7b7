package primary

import "testing"

func TestReadsFromTheDiskDoNotShareABatch(t *testing.T) {
	var m misses
	for _, step := range []struct{ pages, reads, want int }{{0, 24, maxBatch}, {96, 24, 1}, {2, 9, 4}, {1, 24, maxBatch}} {
		for range 10 * probesKept {
			m.note(step.pages, step.reads)
		}
		if m.turn() != step.want {
			t.Errorf("a batch takes %d reads after %+v", m.turn(), step)
		}
	}
}
