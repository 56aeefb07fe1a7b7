package feed

import (
	"testing"
	"time"
)

func TestLeasesAreNotJudgedRightAfterAnOutage(t *testing.T) {
	second := uint64(time.Second.Microseconds())
	l := looks{96 * second, 98 * second}
	for _, look := range []struct{ at, judged uint64 }{{100, 100}, {115, 102}, {117, 104}, {119, 119}, {121, 121}} {
		if got := l.add(look.at*second) / second; got != look.judged {
			t.Errorf("at %d s, leases are judged as at %d s, want %d", look.at, got, look.judged)
		}
	}
}
