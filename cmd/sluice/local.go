package main

import (
	"fmt"
	"strings"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/sluicedb/sluice/internal/gateway"
	"github.com/sluicedb/sluice/internal/shard"
	"github.com/sluicedb/sluice/internal/tools/local"
)

func dirFlag(cmd *cobra.Command) *string {
	return cmd.Flags().String("dir", ".sluice", "the `directory` of a cluster on this machine")
}

func upCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "up",
		Short: "Start a cluster on this machine, or those of its nodes that are down",
		Long: `Start a cluster on this machine, each node its own process, and return once it
serves. On an existing directory, keep the data and start the nodes that are down.
Flags are remembered, and apply to each node from its next start.`,
		Example: `  sluice up
  sluice up --dir /srv/trial --shards 8 --gateways 4 --port 7000 --shared-buffers 1GB`,
		Args: cobra.NoArgs,
	}
	var spec local.Spec
	dir, flags := dirFlag(cmd), cmd.Flags()
	sizes := map[string]*int{"shards": &spec.Shards, "replicas": &spec.Replicas, "gateways": &spec.Gateways, "port": &spec.Port}
	flags.IntVar(&spec.Shards, "shards", local.Defaults.Shards, "the number of shards")
	flags.IntVar(&spec.Replicas, "replicas", local.Defaults.Replicas, "the members of each shard: 3, or 1 for no redundancy")
	flags.IntVar(&spec.Gateways, "gateways", local.Defaults.Gateways, "the number of gateways")
	flags.IntVar(&spec.Port, "port", local.Defaults.Port, "the first gateway's port; the cluster's other ports follow it")
	postgresBinFlag(flags, &spec.PostgresBin)
	forShards, forGateways := shardTuning(new(shard.Config)), gatewayTuning(new(gateway.Config))
	var archiving shard.Config
	forShards.AddFlagSet(archiveFlags(&archiving))
	flags.AddFlagSet(forShards)
	flags.AddFlagSet(forGateways)

	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		for name, size := range sizes {
			if !flags.Changed(name) {
				*size = 0 // an existing cluster's value comes before the default
			} else if *size < 1 {
				return fmt.Errorf("--%s must be at least 1", name)
			}
		}
		if err := refuseNegative(flags); err != nil {
			return err
		}
		if err := archiving.Archive.CheckCredentials(); err != nil {
			return err
		}
		spec.ShardFlags, spec.GatewayFlags = given(flags, forShards), given(flags, forGateways)
		cluster, err := local.Create(*dir, spec)
		if err != nil {
			return err
		}
		if err := cluster.Up(cmd.Context()); err != nil {
			return err
		}
		announce(cmd, cluster, *dir)
		if cluster.Archives() {
			fmt.Fprintln(cmd.ErrOrStderr(), cluster.AwaitPoint(cmd.Context()))
		}
		return nil
	}
	return cmd
}

// announce says how to connect to a cluster that serves.
func announce(cmd *cobra.Command, cluster *local.Cluster, dir string) {
	fmt.Fprintf(cmd.ErrOrStderr(), "The cluster in %s serves, with %d shards of %d. Connect to any gateway:\n", dir, cluster.Shards(), cluster.Spec.Replicas)
	for _, dsn := range cluster.DSNs() {
		fmt.Fprintln(cmd.OutOrStdout(), dsn)
	}
}

// given returns, as arguments, the flags on the command line that are among wanted.
func given(flags, wanted *pflag.FlagSet) (args []string) {
	flags.Visit(func(flag *pflag.Flag) {
		if wanted.Lookup(flag.Name) == nil {
			return
		}
		values := []string{flag.Value.String()}
		if list, ok := flag.Value.(pflag.SliceValue); ok {
			values = list.GetSlice()
		} else if flag.Value.Type() == "ipNetSlice" { // it prints in brackets, and does not read them
			values[0] = strings.Trim(values[0], "[]")
		}
		for _, value := range values {
			args = append(args, "--"+flag.Name+"="+value)
		}
	})
	return args
}

func downCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:     "down",
		Short:   "Stop every node of a cluster on this machine; the data stays",
		Example: "  sluice down --dir /srv/trial",
		Args:    cobra.NoArgs,
	}
	dir := dirFlag(cmd)
	cmd.RunE = func(*cobra.Command, []string) error {
		cluster, err := local.Open(*dir)
		if err != nil {
			return err
		}
		return cluster.Down()
	}
	return cmd
}
