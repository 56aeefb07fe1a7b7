package gateway

import (
	"context"
	"log/slog"
	"slices"
	"time"

	"github.com/sluicedb/sluice/internal/alarm"
	"github.com/sluicedb/sluice/internal/gateway/ddl"
	"github.com/sluicedb/sluice/internal/gateway/shards"
	"github.com/sluicedb/sluice/internal/meta/oracle"
	"github.com/sluicedb/sluice/internal/meta/topology"
)

const mendRetry, readmitPause = time.Second, 3 * time.Second

// mendLosses brings the shards into step after each loss that an operator has accepted, until ctx ends. Gateways take turns at that.
func mendLosses(ctx context.Context, nodes *topology.Client, cluster *shards.Cluster, runner *ddl.Runner, clock *oracle.Client) {
	for mayBeAstray := true; ctx.Err() == nil; {
		changed := nodes.Changed()
		records := slices.DeleteFunc(slices.Clone(nodes.Current().Shards), func(s topology.Shard) bool { return s.Origin.Forming() })
		var again <-chan time.Time
		switch loss := lossIn(records); {
		case slices.Contains(loss.Lost, true):
			if mayBeAstray = true; slices.ContainsFunc(records, func(s topology.Shard) bool { return s.Primary == "" }) {
				break
			}
			if err := runner.Mend(ctx, clock, loss, func() error { return noteMended(ctx, nodes, records) }); err != nil {
				slog.Warn("cannot bring the shards into step after a loss yet", "error", err)
				alarm.Sleep(ctx, mendRetry)
				continue
			}
			slog.Info("the shards are in step again after a loss")
		case mayBeAstray:
			var err error
			if mayBeAstray, err = runner.Readmit(ctx, cluster, clock, loss); err != nil {
				slog.Debug("cannot compare the tables that a loss has left different", "error", err)
			}
			again = time.After(readmitPause)
		}
		select {
		case <-changed:
		case <-again:
		case <-ctx.Done():
		}
	}
}

// lossIn takes a shard without a new loss for the sound one, and else the one that has had the fewest.
func lossIn(records []topology.Shard) (loss ddl.Loss) {
	for i, record := range records {
		loss.Lost = append(loss.Lost, record.Losses.Unmended())
		best := records[loss.Sound].Losses
		if loss.Lost[i] == best.Unmended() && record.Losses.Accepted < best.Accepted || !loss.Lost[i] && best.Unmended() {
			loss.Sound = i
		}
	}
	return loss
}

// noteMended takes the records from before the mending.
func noteMended(ctx context.Context, nodes *topology.Client, records []topology.Shard) (err error) {
	for i, record := range records {
		for mended := record.Losses.Accepted; err == nil && record.Losses.Mended < mended; {
			record.Losses.Mended = mended
			record, _, err = nodes.Swap(ctx, i, record)
		}
	}
	return err
}
