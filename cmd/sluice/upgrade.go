package main

import (
	"context"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/sluicedb/sluice/internal/tools/local"
	"github.com/sluicedb/sluice/internal/tools/upgrade"
)

func upgradeCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "upgrade",
		Short: "End a rolling upgrade, once every node runs this program",
		Long: `End a rolling upgrade. First restart the nodes in turn with the new program.
Until this command has run, the cluster works as the old release did, and nodes
may go back to that. The command switches each shard's primary once. If it is
cut short, run it again.`,
		Example: "  sluice upgrade --config /etc/sluice/sluice.yaml",
		Args:    cobra.NoArgs,
	}
	return withTarget(cmd, func(ctx context.Context, t target, _ []string) error {
		return upgrade.Run(ctx, t.metaAddrs, t.secret, cmd.OutOrStdout())
	})
}

func restartCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "restart [NODE...]",
		Short: "Restart nodes in turn with this program, while the cluster serves",
		Long: `Restart the named nodes of a cluster on this machine, or all of them, with this
program. Each waits until the whole cluster is healthy.`,
		Example: "  sluice restart && sluice upgrade",
	}
	dir := dirFlag(cmd)
	cmd.RunE = func(cmd *cobra.Command, names []string) error {
		cluster, err := local.Open(*dir)
		if err != nil {
			return err
		}
		return cluster.RestartInTurn(cmd.Context(), names, func(name string) { fmt.Fprintln(cmd.OutOrStdout(), name, "has restarted.") })
	}
	return cmd
}
