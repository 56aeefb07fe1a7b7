package gateway

import (
	"context"
	"log/slog"
	"slices"
	"time"

	"github.com/sluicedb/sluice/internal/alarm"
	"github.com/sluicedb/sluice/internal/gateway/ddl"
	"github.com/sluicedb/sluice/internal/meta/oracle"
	"github.com/sluicedb/sluice/internal/meta/topology"
)

const mendRetry = time.Second

// mendLosses brings the shards into step after each loss that an operator has accepted, until ctx ends. It does no harm if several gateways do.
func mendLosses(ctx context.Context, nodes *topology.Client, runner *ddl.Runner, clock *oracle.Client) {
	for ctx.Err() == nil {
		changed := nodes.Changed()
		shards := slices.DeleteFunc(slices.Clone(nodes.Current().Shards), func(s topology.Shard) bool { return s.Origin.Forming() })
		isDue := slices.ContainsFunc(shards, func(s topology.Shard) bool { return s.Losses.Unmended() })
		if isDue && !slices.ContainsFunc(shards, func(s topology.Shard) bool { return s.Primary == "" }) {
			err := runner.Mend(ctx, clock, len(shards), shards[0].Losses.Unmended())
			if err == nil {
				err = noteMended(ctx, nodes, shards)
			}
			if err != nil {
				slog.Warn("cannot bring the shards into step after a loss yet", "error", err)
				alarm.Sleep(ctx, mendRetry)
				continue
			}
			slog.Info("the shards are in step again after a loss")
		}
		select {
		case <-changed:
		case <-ctx.Done():
		}
	}
}

// noteMended takes the records from before the mending.
func noteMended(ctx context.Context, nodes *topology.Client, shards []topology.Shard) (err error) {
	for i, record := range shards {
		for mended := record.Losses.Accepted; err == nil && record.Losses.Mended < mended; {
			record.Losses.Mended = mended
			record, _, err = nodes.Swap(ctx, i, record)
		}
	}
	return err
}
