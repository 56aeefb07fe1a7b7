package meter

import (
	"strconv"
	"testing"
	"time"
)

func TestAFloodOfShapesKeepsTheCostliest(t *testing.T) {
	var shapes Shapes
	var slow, cheap Slot
	shapes.Record(&slow, "slow", time.Second, false)
	shapes.Record(&slow, "slow", 3*time.Second, true)
	shapes.Record(&cheap, "cheap", 1, false)
	for i := range 10 * maxShapes {
		shapes.Record(new(Slot), "t"+strconv.Itoa(i), time.Millisecond, false)
	}
	shapes.Record(&cheap, "cheap", 2*time.Second, false)

	got := shapes.Timings()
	if len(got) > maxShapes {
		t.Errorf("%d shapes are kept", len(got))
	}
	for i, want := range []Timing{{"slow", 2, 1, 4 * time.Second, 3 * time.Second}, {"cheap", 1, 0, 2 * time.Second, 2 * time.Second}} {
		if got[i] != want {
			t.Errorf("got %v, want %v", got[i], want)
		}
	}
}

// BenchmarkStatement is all that is measured of one autocommit statement.
func BenchmarkStatement(b *testing.B) {
	var shapes Shapes
	var slot Slot
	began := time.Now()
	b.ReportAllocs()
	b.RunParallel(func(pb *testing.PB) {
		for pb.Next() {
			from := Now()
			shapes.Record(&slot, "SELECT $1", Now()-from, false)
			Committed(1, time.Since(began))
		}
	})
}
