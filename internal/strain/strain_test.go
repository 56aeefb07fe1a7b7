package strain

import (
	"testing"
	"time"
)

func TestLevel(t *testing.T) {
	const ms = time.Millisecond
	for name, c := range map[string]struct {
		running, ready time.Duration
		threads        int
		full           bool
		want           Level
	}{
		"nearly idle, with one late wake-up": {1 * ms, 4 * ms, 1, true, Easy},
		"working, with processors to spare":  {95 * ms, 10 * ms, 4, true, Easy},
		"waiting about as long as it runs":   {20 * ms, 20 * ms, 4, true, Busy},
		"mostly waiting":                     {10 * ms, 40 * ms, 4, true, Saturated},
		"mostly waiting, beside idle cores":  {10 * ms, 40 * ms, 4, false, Busy},
		"using its only thread":              {95 * ms, 0, 1, false, Saturated},
	} {
		if got := (times{100 * ms, c.running, c.ready}).level(c.threads, func() bool { return c.full }); got != c.want {
			t.Errorf("%s: level %d, want %d", name, got, c.want)
		}
	}
}

func TestKernelCountsThisProcess(t *testing.T) {
	before := measure(0)
	for began := time.Now(); measure(0).running <= before.running; {
		if time.Since(began) > time.Minute {
			t.Fatal("a minute of work was not counted")
		}
	}
}
