package trace_test

import (
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"

	"github.com/sluicedb/sluice/internal/trace"
)

const ms = time.Millisecond

func TestTheSlowestOfAWaveGetsItsTime(t *testing.T) {
	var p trace.Path
	var table trace.Table
	p.Waited(trace.Tick, trace.NoShard, 1*ms, 3*ms)
	p.Trip(0, 3*ms, 10*ms, &trace.Stay{trace.Backend: 6000})
	p.Trip(1, 3*ms, 43*ms, &trace.Stay{trace.Row: 30000, trace.Backend: 6000})
	p.Trip(0, 50*ms, 60*ms, &trace.Stay{trace.Durability: 8000})
	table.Add(&p, 61*ms, 5*ms)

	late := func(shard int, w trace.Wait, d time.Duration, longest int64) trace.Entry {
		return trace.Entry{MultiShard: true, Shard: shard, Wait: w, Sums: trace.Sums{Time: d, LateTime: d, Longest: longest, LateLongest: longest}}
	}
	want := []trace.Entry{
		late(trace.NoShard, trace.Tick, 2*ms, 0), late(trace.NoShard, trace.Client, 5*ms, 0), late(trace.NoShard, trace.Gateway, 4*ms, 0),
		late(0, trace.Durability, 8*ms, 0), late(0, trace.Link, 2*ms, 0),
		late(1, trace.Row, 30*ms, 1), late(1, trace.Backend, 6*ms, 0), late(1, trace.Link, 4*ms, 0),
	}
	if got := table.Entries(); !slices.Equal(got, want) {
		t.Errorf("got  %v\nwant %v", got, want)
	}
}

func TestWaitsAddUpToTheTransaction(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var p trace.Path
		var table trace.Table
		micros := func(most time.Duration) time.Duration {
			return time.Duration(rapid.Int64Range(0, most.Microseconds()).Draw(t, "µs")) * time.Microsecond
		}
		var now time.Duration
		trips := rapid.IntRange(0, 20).Draw(t, "trips")
		for range trips {
			now += micros(20 * ms)
			var stay trace.Stay
			stay.Add(trace.Backend, micros(20*ms)) // a shard's clock may run fast
			stay.Add(trace.Row, micros(ms))
			p.Trip(rapid.IntRange(0, 3).Draw(t, "shard"), now-micros(now), now, &stay)
		}
		took := now + micros(20*ms)
		table.Add(&p, took, micros(took))

		var sums trace.Sums
		for _, e := range table.Entries() {
			sums = trace.Sums{Time: sums.Time + e.Time, LateTime: sums.LateTime + e.LateTime, Longest: sums.Longest + e.Longest}
		}
		if sums.Time != took || sums.Longest != 1 || (sums.LateTime > 0) != (took > trace.LateAfter) {
			t.Fatalf("a transaction of %v gave %+v", took, sums)
		}
	})
}

func TestRecordingAllocatesNothing(t *testing.T) {
	var p trace.Path
	var table trace.Table
	if n := testing.AllocsPerRun(100, func() {
		p.Trip(3, 0, ms, &trace.Stay{trace.Backend: 500})
		table.Add(&p, 2*ms, 0)
	}); n != 0 {
		t.Errorf("%v allocations for each transaction", n)
	}
}
