package movein

import (
	"context"
	"errors"
	"time"

	"github.com/sluicedb/sluice/internal/alarm"
)

// hangTime is for how long the follower may be silent while the leader's writes are stopped. Its statements may well take longer.
const hangTime = 10 * time.Second

var errHangs = errors.New("the side that is to take over does not answer")

// watch gives up with errHangs if a side stops answering before ctx ends. Any other failure shows in the work itself.
func (s side) watch(ctx context.Context, giveUp context.CancelCauseFunc) {
	for ctx.Err() == nil {
		alarm.Sleep(ctx, time.Second)
		try, cancel := context.WithTimeout(ctx, hangTime)
		if probe, err := s.again(try); err == nil {
			probe.close()
		} else if errors.Is(try.Err(), context.DeadlineExceeded) {
			giveUp(errHangs)
		}
		cancel()
	}
}
