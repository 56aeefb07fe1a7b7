package main

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/sluicedb/sluice/internal/archive"
	"github.com/sluicedb/sluice/internal/gateway"
	"github.com/sluicedb/sluice/internal/shard"
	"github.com/sluicedb/sluice/internal/tools/local"
	"github.com/sluicedb/sluice/internal/tools/restore"
)

func restoreCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "restore",
		Short: "Make a new cluster from an archive",
		Long: `Make a new cluster from the last consistent point at or before a time. With --dir
its nodes are started on this machine. On many machines, start them on empty
directories with a new secret and --await-restore, before or during the command.
If the command is interrupted, run it again to go on. The old cluster and its
archive are not changed.`,
		Example: `  sluice restore --archive /mnt/archive --to 2027-01-06T09:30:00Z --dir /srv/restored --port 7000
  sluice restore --archive s3://backups/shop --to latest --config /etc/sluice/sluice.yaml`,
		Args: cobra.NoArgs,
	}
	var source restore.Source
	var remote target
	flags := cmd.Flags()
	flags.Var(&source.Archive, "archive", "the archive to read")
	to := flags.String("to", "", "the `time` to restore to, as RFC 3339, or latest")
	flags.DurationVar(&source.Patience, "store-patience", 10*time.Minute, "how long to repeat a read that an object store fails")
	loadRemote := remote.remoteFlags(cmd)
	dir := flags.String("dir", "", "the `directory` of a new cluster on this machine, which must be empty or missing")
	var spec local.Spec
	forLocal := pflag.NewFlagSet("local", pflag.ContinueOnError)
	forLocal.IntVar(&spec.Port, "port", 0, "the first gateway's port; the cluster's other ports follow it (default 6543)")
	forLocal.IntVar(&spec.Replicas, "replicas", 0, "the members of each shard: 3, or 1 for no redundancy (default: as in the old cluster)")
	forLocal.IntVar(&spec.Gateways, "gateways", 0, "the number of gateways (default 2)")
	postgresBinFlag(forLocal, &spec.PostgresBin)
	forShards, forGateways := shardTuning(new(shard.Config)), gatewayTuning(new(gateway.Config))
	forLocal.AddFlagSet(forShards)
	forLocal.AddFlagSet(forGateways)
	flags.AddFlagSet(forLocal)
	require(cmd, "archive", "to")

	cmd.RunE = func(cmd *cobra.Command, _ []string) (err error) {
		if source.Moment = restore.Latest; *to != "latest" {
			if source.Moment, err = time.Parse(time.RFC3339, *to); err != nil {
				return fmt.Errorf("--to must be latest, or a time such as 2027-01-06T09:30:00Z, not %q", *to)
			}
		}
		source.Progress = cmd.ErrOrStderr()
		switch localOnly := given(flags, forLocal); {
		case *dir != "":
			spec.ShardFlags, spec.GatewayFlags = given(flags, forShards), given(flags, forGateways)
			cluster, at, err := restore.RunLocal(cmd.Context(), source, *dir, spec)
			if err == nil {
				sayRestored(cmd, at)
				announce(cmd, cluster, *dir)
			}
			return err
		case len(remote.metaAddrs) == 0:
			return errors.New("name the new cluster: with --dir on this machine, or with --config on many")
		case len(localOnly) > 0:
			return fmt.Errorf("%s goes with --dir: on many machines, the nodes have their own settings", localOnly[0])
		}
		if err := loadRemote(); err != nil {
			return err
		}
		return remote.restore(cmd.Context(), cmd, source)
	}
	// The file's own archive is the new cluster's.
	return configurable(cmd, "meta", "secret-file")
}

func (t target) restore(ctx context.Context, cmd *cobra.Command, source restore.Source) error {
	at, dsns, err := restore.Run(ctx, source, restore.Target{Meta: t.metaAddrs, Secret: t.secret})
	if err != nil {
		return err
	}
	sayRestored(cmd, at)
	fmt.Fprintf(cmd.ErrOrStderr(), "Every shard serves. Gateways that do: %d.\n", len(dsns))
	for _, dsn := range dsns {
		fmt.Fprintln(cmd.OutOrStdout(), dsn)
	}
	return nil
}

func sayRestored(cmd *cobra.Command, at time.Time) {
	fmt.Fprintf(cmd.ErrOrStderr(), "Restored the point at %s.\n", archive.Stamp(at))
}
