package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"time"

	"github.com/spf13/cobra"

	"github.com/sluicedb/sluice/internal/link"
	"github.com/sluicedb/sluice/internal/meta/topology"
	"github.com/sluicedb/sluice/internal/secret"
	"github.com/sluicedb/sluice/internal/shard"
	"github.com/sluicedb/sluice/internal/tools/health"
	"github.com/sluicedb/sluice/internal/tools/local"
	"github.com/sluicedb/sluice/internal/tools/top"
)

const operationLimit = 30 * time.Second

// target is the cluster that an operator's command acts on.
type target struct {
	local     *local.Cluster // nil for a remote cluster
	metaAddrs []string
	secret    secret.Secret
}

type operation func(ctx context.Context, t target, args []string) error

// onTarget is withTarget for an operation that has operationLimit to finish.
func onTarget(cmd *cobra.Command, run operation) *cobra.Command {
	return withTarget(cmd, func(ctx context.Context, t target, args []string) error {
		ctx, cancel := context.WithTimeout(ctx, operationLimit)
		defer cancel()
		return run(ctx, t, args)
	})
}

// withTarget gives cmd the flags that name a cluster, and has it call run.
func withTarget(cmd *cobra.Command, run operation) *cobra.Command {
	var t target
	dir := dirFlag(cmd)
	load := t.remoteFlags(cmd)
	cmd.RunE = func(cmd *cobra.Command, args []string) (err error) {
		if len(t.metaAddrs) > 0 && !cmd.Flags().Changed("dir") {
			err = load()
		} else if t.local, err = local.Open(*dir); err == nil {
			t.metaAddrs, t.secret = t.local.MetaAddrs(), t.local.Secret
		}
		if err != nil {
			return err
		}
		return run(cmd.Context(), t, args)
	}
	return configurable(cmd)
}

// remoteFlags gives cmd the flags that name a cluster on many machines, and returns what checks them and reads the secret.
func (t *target) remoteFlags(cmd *cobra.Command) (load func() error) {
	cmd.Flags().StringSliceVar(&t.metaAddrs, "meta", nil, "the `addresses` of a cluster's meta nodes, in place of --dir")
	secretFile := cmd.Flags().String("secret-file", "", "the `file` with that cluster's secret")
	return func() (err error) {
		if *secretFile == "" {
			return errors.New("--meta needs --secret-file")
		}
		if err = checkAddrs(t.metaAddrs...); err == nil {
			t.secret, err = secret.Load(*secretFile)
		}
		return err
	}
}

func (t target) status(ctx context.Context) (health.Report, error) {
	if t.local != nil {
		return t.local.Status(ctx), nil
	}
	return health.Remote(ctx, t.metaAddrs, t.secret)
}

// find looks a node up in the topology.
func (t target) find(ctx context.Context, role health.Role, name string) (health.Node, error) {
	report, err := health.Remote(ctx, t.metaAddrs, t.secret)
	n, ok := report.Node(name)
	if err == nil && (!ok || n.Role != role) {
		err = fmt.Errorf("the cluster has no %s node %q; see `sluice status`", role, name)
	}
	return n, err
}

func statusCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "status",
		Short: "Show every node, its role and its health",
		Example: `  sluice status --json
  sluice status --meta m1:7000,m2:7000,m3:7000 --secret-file /etc/sluice/secret`,
		Args: cobra.NoArgs,
	}
	asJSON := cmd.Flags().Bool("json", false, "print JSON")
	return onTarget(cmd, func(ctx context.Context, t target, _ []string) error {
		report, err := t.status(ctx)
		if !*asJSON {
			return errors.Join(err, report.Print(cmd.OutOrStdout()))
		}
		encoder := json.NewEncoder(cmd.OutOrStdout())
		encoder.SetIndent("", "  ")
		return errors.Join(err, encoder.Encode(report))
	})
}

func topCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "top",
		Short: "Show goodput, latency, retries, hot keys and members, live",
		Long: `Show what a cluster is doing, until Ctrl-C. It logs in to gateways as the role
"sluice". If that role's password has been changed, put it in SLUICE_PASSWORD.`,
		Example: `  sluice top
  sluice top --config /etc/sluice/sluice.yaml --frames 1 --interval 10s`,
		Args: cobra.NoArgs,
	}
	var c top.Config
	cmd.Flags().DurationVar(&c.Interval, "interval", time.Second, "the time between frames")
	cmd.Flags().IntVar(&c.Frames, "frames", 0, "print this many frames as plain text, and stop")
	return withTarget(cmd, func(ctx context.Context, t target, _ []string) error {
		if c.Interval < 100*time.Millisecond {
			return errors.New("--interval must be at least 100ms")
		}
		c.Status, c.Secret, c.Password = t.status, t.secret, os.Getenv("SLUICE_PASSWORD")
		return top.Run(ctx, c, os.Stdout)
	})
}

func switchCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:     "switch MEMBER",
		Short:   "Make a member its shard's primary",
		Long:    "Make a member its shard's primary, and return once it serves. The member must have caught up.",
		Example: "  sluice switch shard-0-b",
		Args:    cobra.ExactArgs(1),
	}
	return onTarget(cmd, func(ctx context.Context, t target, args []string) error {
		member, err := t.find(ctx, health.Shard, args[0])
		if err != nil {
			return err
		}
		if !member.Primary {
			if err := shard.Switch(ctx, link.NewDialer(t.secret), member.Link()); err != nil {
				return err
			}
		}
		fmt.Fprintf(cmd.OutOrStdout(), "%s is the primary of shard %d.\n", member.Name, member.Shard)
		return nil
	})
}

func forgetCommand() *cobra.Command {
	return onTarget(&cobra.Command{
		Use:     "forget GATEWAY",
		Short:   "Take a gateway that is gone for good off the cluster's list",
		Example: "  sluice forget gateway-7 --config /etc/sluice/sluice.yaml",
		Args:    cobra.ExactArgs(1),
	}, func(ctx context.Context, t target, args []string) error {
		n, err := t.find(ctx, health.Gateway, args[0])
		if err != nil {
			return err
		}
		if n.Healthy {
			return fmt.Errorf("%s still serves at %s; stop it first", n.Name, n.Addr)
		}
		return topology.NewClient(t.metaAddrs, link.NewDialer(t.secret)).ForgetGateway(ctx, n.Name)
	})
}

func secretCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "secret FILE",
		Short: "Write a new cluster secret",
		Long: `Write a new cluster secret to FILE, which must not exist. Copy it to every
machine. Nodes derive their keys and certificates from it, and so the first
password of the role "sluice", which ` + "`sluice status`" + ` shows.`,
		Example: "  sluice secret /etc/sluice/secret",
		Args:    cobra.ExactArgs(1),
		RunE:    func(_ *cobra.Command, args []string) error { return secret.Generate().Save(args[0]) },
	}
}
