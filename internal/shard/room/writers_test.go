package room

import (
	"testing"
	"time"
)

func TestWritersAnswerForWhatTheDisksLose(t *testing.T) {
	type moment struct{ ms, loggedMB, ownMB, standbyMB uint64 }
	const away = 0
	for name, c := range map[string]struct {
		moments       []moment
		long, ruinous bool
	}{
		"an idle one":               {[]moment{{0, 0, 90, 90}, {5, 80, 10, 10}}, false, false},
		"recycled WAL":              {[]moment{{0, 0, 40, 40}, {900, 500, 40, 40}}, false, false},
		"one new segment":           {[]moment{{0, 0, 40, 40}, {900, 1, 24, 24}}, false, false},
		"above half of the reserve": {[]moment{{0, 0, 90, 90}, {900, 40, 50, 50}}, true, false},
		"below it":                  {[]moment{{0, 0, 90, 90}, {900, 45, 45, 45}}, true, true},
		"a little of what is left":  {[]moment{{0, 0, 40, 40}, {900, 8, 32, 32}}, true, false},
		"on smaller standbys":       {[]moment{{0, 0, 900, 40}, {900, 50, 900, 24}}, true, true},
		"an unlogged table":         {[]moment{{0, 0, 60, 60}, {900, 0, 38, 60}}, true, true},
		"room that another freed":   {[]moment{{0, 0, 40, 40}, {1, 0, 90, 90}, {900, 50, 40, 40}}, true, true},
		"a standby that has gone":   {[]moment{{0, 0, 40, 40}, {900, 50, 40, away}}, false, false},
	} {
		var w Watch
		var v Verdict
		disk := func(freeMB uint64) Disk { return Disk{Size: min(freeMB, 1) << 30, Free: freeMB << 20} }
		for _, m := range c.moments {
			v = w.Judge(Look{map[Writer]time.Duration{{7, "800"}: time.Duration(m.ms) * time.Millisecond}, m.loggedMB << 20, disk(m.ownMB), disk(m.standbyMB)})
		}
		if len(v.Long) > 0 != c.long || len(v.Ruinous) > 0 != c.ruinous {
			t.Errorf("%s: got %+v", name, v)
		}
	}
}
