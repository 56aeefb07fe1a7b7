package chore

import (
	"context"
	"testing"
	"testing/synctest"
	"time"
)

// work takes so many steps of a tenth of a piece, and returns how long it has rested.
func work(ctx context.Context, steps int, between func(context.Context)) (rested time.Duration) {
	began := time.Now()
	for range steps {
		time.Sleep(piece / 10)
		between(ctx)
	}
	return time.Since(began) - time.Duration(steps)*piece/10
}

func TestOnlyAChoreRests(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		if rested := work(t.Context(), 100, Rest); rested != 0 {
			t.Errorf("urgent work rested for %v", rested)
		}
		ctx, c := Begin(t.Context())
		if rested := work(ctx, 100, Rest); rested != 10*rest || c.Worked() != 10*piece {
			t.Errorf("ten pieces rested for %v, and count for %v", rested, c.Worked())
		}
	})
}

func TestALargeChoreStopsResting(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, _ := Begin(t.Context())
		if rested := work(ctx, int(20*patience/rest), Rest); rested != patience {
			t.Errorf("it rested for %v", rested)
		}
	})
}

func TestAHolderRestsOnlyWhileNobodyWaits(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var m Mutex
		ctx, _ := Begin(t.Context())
		m.Lock()
		if rested := work(ctx, 10, m.Rest); rested != rest {
			t.Errorf("alone it rested for %v", rested)
		}
		m.waiting.Add(1) // a bubble's clock stands while a goroutine waits for a mutex
		if rested := work(ctx, 100, m.Rest); rested != 0 {
			t.Errorf("it kept another waiting for %v", rested)
		}
	})
}

func TestSpreadPeriodsDriftApartAndAreNeverLonger(t *testing.T) {
	seen := map[time.Duration]bool{}
	for range 1000 {
		period := Spread(time.Minute)
		if seen[period.Truncate(time.Second)] = true; period < 40*time.Second || period > time.Minute {
			t.Fatalf("a minute became %v", period)
		}
	}
	if len(seen) < 10 {
		t.Errorf("they fell into %d seconds", len(seen))
	}
}
