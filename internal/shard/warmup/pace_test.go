package warmup

import (
	"testing"
	"time"
)

func TestSparesFollowTheBackendsInUse(t *testing.T) {
	for _, c := range []struct {
		w    Workload
		want int
	}{
		{Workload{Backends: 128, Usual: 1.5}, fewestBackends}, {Workload{Backends: 128, Usual: 10}, 20}, {Workload{Backends: 12, Usual: 10}, 12},
		{Workload{Backends: 128, Usual: 90}, mostSpares}, {Workload{Backends: 20}, 20},
	} {
		if got := c.w.spares(); got != c.want {
			t.Errorf("%d spares for %+v, want %d", got, c.w, c.want)
		}
	}
}

func TestStandbysShareOnePartOfTheirMachine(t *testing.T) {
	const step, processors = 4 * time.Millisecond, 26
	for _, members := range []float64{3, 24, 60, 192} {
		if used := members * float64(step) / float64(step+pauseAfter(step, members/processors)); used > 1.0*processors/machineShare {
			t.Errorf("%v members take %.2f processors", members, used)
		}
	}
}
