package strain

import (
	"testing"

	"github.com/sluicedb/sluice/internal/cores"
)

func TestLevel(t *testing.T) {
	for name, c := range map[string]struct {
		running, waiting, spare float64
		threads                 int
		want                    Level
	}{
		"nearly idle, with one late wake-up": {0.01, 0.04, 0, 1, Easy},
		"working, with processors to spare":  {0.95, 0.1, 0, 4, Easy},
		"waiting about as long as it runs":   {0.2, 0.2, 0, 4, Busy},
		"mostly waiting":                     {0.1, 0.4, 0, 4, Saturated},
		"mostly waiting, beside idle cores":  {0.1, 0.4, 0.2, 4, Busy},
		"using its only thread":              {0.95, 0, 1, 1, Saturated},
	} {
		if got := level(cores.Load{Running: c.running, Waiting: c.waiting, Spare: c.spare}, c.threads); got != c.want {
			t.Errorf("%s: level %d, want %d", name, got, c.want)
		}
	}
}
