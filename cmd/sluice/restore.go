package main

import (
	"fmt"
	"log/slog"
	"time"

	"github.com/spf13/cobra"

	"github.com/sluicedb/sluice/internal/archive"
	"github.com/sluicedb/sluice/internal/gateway"
	"github.com/sluicedb/sluice/internal/shard"
	"github.com/sluicedb/sluice/internal/tools/restore"
)

func restoreCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "restore",
		Short: "Start a new cluster on this machine from an archive",
		Long: `Start a new cluster from the last consistent point at or before a time. It has
a new secret and no archive of its own. The old cluster and its archive are not changed.`,
		Example: `  sluice restore --archive /mnt/archive --to 2027-01-06T09:30:00Z --dir /srv/restored --port 7000
  sluice restore --archive /mnt/archive --to latest --dir /srv/restored`,
		Args: cobra.NoArgs,
	}
	var o restore.Options
	flags := cmd.Flags()
	flags.Var(&o.Archive, "archive", "the archive to read")
	to := flags.String("to", "", "the `time` to restore to, as RFC 3339, or latest")
	flags.StringVar(&o.Dir, "dir", "", "the new cluster's `directory`, which must be empty or missing")
	flags.IntVar(&o.Spec.Port, "port", 0, "the first gateway's port; the cluster's other ports follow it (default 6543)")
	flags.IntVar(&o.Spec.Replicas, "replicas", 0, "the members of each shard: 3, or 1 for no redundancy (default: as in the old cluster)")
	flags.IntVar(&o.Spec.Gateways, "gateways", 0, "the number of gateways (default 2)")
	flags.DurationVar(&o.Patience, "store-patience", 10*time.Minute, "how long to repeat a read that an object store fails")
	postgresBinFlag(flags, &o.Spec.PostgresBin)
	forShards, forGateways := shardTuning(new(shard.Config)), gatewayTuning(new(gateway.Config))
	flags.AddFlagSet(forShards)
	flags.AddFlagSet(forGateways)
	require(cmd, "archive", "to", "dir")

	cmd.RunE = func(cmd *cobra.Command, _ []string) (err error) {
		if o.Moment = restore.Latest; *to != "latest" {
			if o.Moment, err = time.Parse(time.RFC3339, *to); err != nil {
				return fmt.Errorf("--to must be latest, or a time such as 2027-01-06T09:30:00Z, not %q", *to)
			}
		}
		if err := refuseNegative(flags); err != nil {
			return err
		}
		o.Spec.ShardFlags, o.Spec.GatewayFlags = given(flags, forShards), given(flags, forGateways)
		clearClientVariables()
		slog.SetLogLoggerLevel(slog.LevelWarn) // an error says what went wrong in PostgreSQL
		cluster, at, err := restore.Run(cmd.Context(), o)
		if err != nil {
			return err
		}
		fmt.Fprintf(cmd.ErrOrStderr(), "Restored the point at %s.\n", archive.Stamp(at))
		return serve(cmd, cluster, o.Dir)
	}
	return cmd
}
