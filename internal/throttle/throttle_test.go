package throttle

import (
	"math"
	"slices"
	"testing"
	"time"
)

func TestAllWorkersTogetherKeepToTheShare(t *testing.T) {
	for _, c := range []struct {
		busy         bool
		spare, share float64
	}{{false, 0, 3}, {true, 0.5, 1. / roomyStretch}, {true, 0.1, 1. / tightStretch}} {
		throttle := Throttle{look: func() (bool, float64) { return c.busy, c.spare }}
		const stint, start, length = 5 * time.Millisecond, time.Hour, time.Minute
		var worked time.Duration
		for next := []time.Duration{start, start, start}; next[0] < start+length; slices.Sort(next) {
			next[0], worked = throttle.pay(next[0]+stint, stint), worked+stint
		}
		if got := float64(worked) / float64(length); math.Abs(got/c.share-1) > 0.01 {
			t.Errorf("%+v: they worked for %.3f of the time", c, got)
		}
	}
}

func TestAWaitForAPeerIsNotPaidFor(t *testing.T) {
	throttle := Throttle{look: func() (bool, float64) { return true, 0 }}
	if rest := throttle.pay(time.Hour, time.Minute) - time.Hour; rest > tightStretch*mostStint {
		t.Errorf("it rests for %v", rest)
	}
}
