package split

import (
	"context"
	"errors"
	"fmt"

	"github.com/sluicedb/sluice/internal/alarm"
	"github.com/sluicedb/sluice/internal/meta/topology"
	steps "github.com/sluicedb/sluice/internal/split"
)

// Spare returns the number of the newest or next shard, and whether its split has been abandoned.
func Spare(ctx context.Context, o Options) (child int, spare bool, err error) {
	j, stop, err := start(ctx, o)
	if err != nil {
		return 0, false, err
	}
	defer stop()
	record, err := j.latest(ctx)
	return j.Child, record.Origin.Stage == topology.Abandoned, err
}

// Abandon gives up a split that has not committed.
func Abandon(ctx context.Context, o Options) error {
	j, stop, err := start(ctx, o)
	if err != nil {
		return err
	}
	defer stop()
	for {
		record, err := j.latest(ctx)
		if err != nil {
			return err
		}
		switch {
		case record.Origin.Stage == "" || record.Origin.Parent != j.Shard:
			return fmt.Errorf("shard %d is not being split", j.Shard)
		case record.Origin.Stage == topology.Abandoned:
			return nil
		}
		record, err = steps.Abandon(record)
		switch {
		case errors.Is(err, steps.ErrUndecided):
			j.progress.say("Waiting for the primary of shard %d to tell whether the split has committed.", j.Shard)
			alarm.Sleep(ctx, lookPause)
			err = context.Cause(ctx)
		case err == nil:
			_, _, err = j.topology.Swap(ctx, j.Child, record)
		default:
			err = fmt.Errorf("%w, and cannot be undone: `sluice split %d` sees it through", err, j.Shard)
		}
		if err != nil {
			return err
		}
	}
}
