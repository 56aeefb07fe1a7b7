package damage

import (
	"testing"
	"time"

	"github.com/sluicedb/sluice/internal/alarm"
	"github.com/sluicedb/sluice/internal/wal"
)

func TestOnlySteadyWritingIsBusy(t *testing.T) {
	var load walLoad
	var at wal.LSN
	for i, pulse := range []struct {
		grown wal.LSN
		busy  bool
	}{{1 << 30, false}, {0, false}, {busyBytes, false}, {busyBytes, false}, {busyBytes, false}, {busyBytes, true}, {1 << 20, true}, {100, false}, {1 << 20, false}} {
		if at += pulse.grown; load.note(at) != pulse.busy {
			t.Errorf("pulse %d: busy should be %v", i, pulse.busy)
		}
	}
}

func TestScrubGivesWayOnlyBesideTheGuard(t *testing.T) {
	for _, c := range []struct{ busy, guarded, learns, rests bool }{
		{true, true, false, true}, {false, true, false, false}, {true, false, false, false}, {true, true, true, false},
	} {
		scrub := Scrub{tracker: &Tracker{options: Options{Guarded: c.guarded}}, learns: c.learns, busyUntil: alarm.Now() - scrubBurst*scrubShare}
		scrub.tracker.busy.Store(c.busy)
		began := alarm.Now()
		if scrub.charge(2 * time.Millisecond); scrub.busyUntil > began != c.rests {
			t.Errorf("%+v: it may work again in %v", c, scrub.busyUntil-began)
		}
	}
}
