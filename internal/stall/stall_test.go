package stall

import (
	"log/slog"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/sluicedb/sluice/internal/alarm"
	"github.com/sluicedb/sluice/internal/trace"
)

func periodOf(answers, late int64) period {
	p := period{length: alarm.Period, answers: answers}
	p.addLate(Cause{trace.Durability, 3}, late)
	return p
}

func times(n int, answers, late int64) []period {
	return slices.Repeat([]period{periodOf(answers, late)}, n)
}

func TestWhatIsAStall(t *testing.T) {
	calm := times(calmPeriods, 500, 2)
	paused := []period{{length: 3 * time.Second, answers: 400}}
	for name, c := range map[string]struct {
		periods []period
		// want has the length of each stall, in periods.
		want []int
	}{
		"answers stop and then come late":    {slices.Concat(calm, times(3, 0, 0), times(1, 900, 700), calm), []int{4}},
		"a closed loop stops and goes on":    {slices.Concat(calm, times(2, 0, 0), times(1, 500, 30), calm), []int{3}},
		"one shard's are late":               {slices.Concat(calm, times(2, 450, 120), calm), []int{2}},
		"the node does not run":              {slices.Concat(calm, paused, calm), []int{1}},
		"twice in a row":                     {slices.Concat(calm, paused, calm[:1], paused, calm), []int{1, 1}},
		"an overload is logged at its start": {slices.Concat(calm, times(10*longestStall, 500, 400)), []int{longestStall}},
		"the load ends":                      {slices.Concat(calm, times(3*longestStall, 0, 0)), nil},
		"the load pauses":                    {slices.Concat(calm, times(3, 0, 0), calm), nil},
		"a few are slow":                     {slices.Concat(calm, times(3, 500, 30), calm), nil},
		"statements are always slow":         {slices.Concat(times(20, 50, 10), times(2, 50, 50), calm), nil},
		"an idle node is paused":             {slices.Concat(times(20, 1, 0), paused, calm), nil},
	} {
		var h history
		var got []int
		for _, p := range c.periods {
			if r := h.add(p); r != nil {
				got = append(got, len(r.during))
			}
			if len(h.calm) > calmPeriods || len(h.suspect) > longestStall {
				t.Fatalf("%s: %d and %d periods are kept", name, len(h.calm), len(h.suspect))
			}
		}
		if !slices.Equal(got, c.want) {
			t.Errorf("%s: stalls of %v periods, want %v", name, got, c.want)
		}
	}
}

func TestARecordHasWhatWasSeenDuringTheStall(t *testing.T) {
	var h history
	for _, p := range times(calmPeriods, 500, 0) {
		if h.add(p); h.wantsLook() {
			t.Fatal("a look is wanted while answers come")
		}
	}
	if h.add(periodOf(3, 0)); !h.wantsLook() {
		t.Fatal("no look is wanted once they stop")
	}
	h.see("WALSync")
	h.add(periodOf(900, 700))
	var log strings.Builder
	h.add(periodOf(500, 0)).log(slog.New(slog.NewTextHandler(&log, nil)))
	for _, want := range []string{"msg=stalled took=1s", `waits="durability on shard 3 (700)"`, "answers=3000", "seen=WALSync"} {
		if !strings.Contains(log.String(), want) {
			t.Errorf("no %s in\n%s", want, &log)
		}
	}
}

func TestTheLikelyCause(t *testing.T) {
	const ms = int64(time.Millisecond)
	for want, u := range map[string]usage{
		"host":      {allTime: 1000 * ms, stolenTime: 400 * ms, waited: 400 * ms},
		"memory":    {memoryPressure: 300 * ms, writes: 2, writeTime: 900 * ms},
		"disk":      {writes: 2, writeTime: 900 * ms},
		"processor": {waited: 400 * ms},
		"its waits": {allTime: 1000 * ms, stolenTime: 50 * ms, writes: 10, writeTime: 30 * ms, waited: 100 * ms},
	} {
		before := period{length: alarm.Period, usage: usage{writes: 100, writeTime: 30 * ms, waited: 50 * ms}}
		r := record{[]period{before}, []period{{length: alarm.Period, usage: u}}}
		if got := r.likely(); !strings.Contains(got, want) {
			t.Errorf("%q, want %s", got, want)
		}
	}
}

func TestTheKernelsCountersAreRead(t *testing.T) {
	var u usage
	u.readProcessors("cpu  10 20 30 40 50 60 70 80 900 900\ncpu0 1 1 1")
	u.readPressure("some avg10=0.01 avg60=1.30 avg300=1.75 total=7\nfull avg10=0.00 avg60=0.31 avg300=0.39 total=5\n")
	u.readDisk("  1 2 3 4   5 6 7 8 0 10 11\n")
	want := usage{allTime: 36e8, idleTime: 9e8, stolenTime: 8e8, memoryPressure: 7e3, reads: 1, readTime: 4e6, writes: 5, writeTime: 8e6, bytesWritten: 7 * 512}
	if u != want {
		t.Errorf("got %v, want %v", u, want)
	}
	m := openMachine(t.TempDir())
	defer m.close()
	if u := m.read(); u[ran] == 0 || u[allTime] == 0 {
		t.Errorf("this process and machine have counted %v", u)
	}
}
