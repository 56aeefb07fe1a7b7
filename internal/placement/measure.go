package placement

import (
	"context"
	"sync"
	"time"
)

// MeasureTime bounds one measurement, and is its result if every try fails.
const MeasureTime = 500 * time.Millisecond

// Quickest times a few tries, since a slow path is never quick and a busy one sometimes is.
func Quickest(ctx context.Context, try func(context.Context) error) time.Duration {
	const tries, quickEnough = 3, time.Millisecond
	ctx, cancel := context.WithTimeout(ctx, MeasureTime)
	defer cancel()
	least := MeasureTime
	for i := 0; i < tries && least > quickEnough && ctx.Err() == nil; i++ {
		began := time.Now()
		if try(ctx) == nil {
			least = min(least, time.Since(began))
		}
	}
	return least
}

// MeasureNetwork returns a Pace without its Disk. The group of nodes includes self.
func MeasureNetwork(ctx context.Context, self string, group []string, ping func(ctx context.Context, node string) error) Pace {
	trips := make([]time.Duration, len(group))
	var measuring sync.WaitGroup
	for i, node := range group {
		measuring.Go(func() {
			trips[i] = Quickest(ctx, func(ctx context.Context) error { return ping(ctx, node) })
		})
	}
	measuring.Wait()
	pace := Pace{Network: MeasureTime}
	for i, node := range group {
		if node == self {
			pace.Queueing = trips[i]
		} else {
			pace.Network = min(pace.Network, trips[i])
		}
	}
	return pace
}
