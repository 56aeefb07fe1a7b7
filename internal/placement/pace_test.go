package placement

import (
	"testing"
	"time"
)

func TestAPrimarysOwnLoadIsNoSlowDisk(t *testing.T) {
	const ms = time.Millisecond
	standby := Pace{Network: 2 * ms, Disk: 2 * ms}
	for _, c := range []struct {
		disk             time.Duration
		running, waiting float64
		slow             bool
	}{
		{80 * ms, 0.33, 1.3, false},
		{80 * ms, 0.33, 0.1, true},
		{80 * ms, 0.03, 0.1, true},
		{250 * ms, 0.33, 1.3, true},
	} {
		own := Pace{Network: 8 * ms, Disk: c.disk, Queueing: ms}
		if own.Unloaded(c.running, c.waiting).MuchSlowerThan(standby) != c.slow {
			t.Errorf("%+v is judged otherwise", c)
		}
	}
}
