package admit

import (
	"testing"
	"time"

	"github.com/sluicedb/sluice/internal/strain"
)

func TestPaceYieldsOnlyToStrainedShortWork(t *testing.T) {
	var p Pacer
	now := time.Now()
	after := func(intervals, requests int, level strain.Level) (took time.Duration) {
		for range intervals {
			for range requests {
				p.Report(level)
			}
			now = now.Add(paceInterval)
			took = p.Time(now, defaultSlowest)
		}
		return took
	}
	if took := after(10, 1, strain.Saturated); took != 0 {
		t.Errorf("nearly alone: %v", took)
	}
	if took := after(10, 100, strain.Busy); took != time.Second {
		t.Errorf("beside strained work: %v", took)
	}
	if took := after(100, 100, strain.Easy); took != 0 {
		t.Errorf("long after the strain: %v", took)
	}
}
