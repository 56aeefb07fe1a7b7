package main

import (
	"context"
	"errors"
	"fmt"
	"strconv"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/sluicedb/sluice/internal/archive"
	"github.com/sluicedb/sluice/internal/datadir"
	"github.com/sluicedb/sluice/internal/gateway"
	"github.com/sluicedb/sluice/internal/meta"
	"github.com/sluicedb/sluice/internal/meta/topology"
	"github.com/sluicedb/sluice/internal/shard"
	"github.com/sluicedb/sluice/internal/tools/health"
)

// runStateful runs a node that owns a data directory.
func (n *node) runStateful(role health.Role, owner, ownFiles string, run func() error) error {
	release, err := datadir.Claim(n.dir, owner, ownFiles)
	if err != nil {
		return err
	}
	defer release()
	if err := n.serveHTTP(role, n.probe(role)); err != nil {
		return err
	}
	return run()
}

func metaCommand() *cobra.Command {
	var n node
	c := meta.Config{Restart: restart}
	cmd := n.command(&cobra.Command{
		Use:   "meta",
		Short: "Run a meta node: the topology and the timestamp oracle",
		Long: `Run a meta node in the foreground. A cluster has three. Each also uses the
port after that of its --addr, for etcd.`,
		Example: `  sluice meta --addr m1:7000 --meta m1:7000,m2:7000,m3:7000 --shards 8 \
      --data-dir /var/lib/sluice/meta --secret-file /etc/sluice/secret`,
	}, func(ctx context.Context) error {
		c.Name, c.Addr, c.Listen, c.MetaAddrs, c.Dir, c.Secret = n.name, n.addr, n.listenAddr(), n.metaAddrs, n.dir, n.secret
		return n.runStateful(health.Meta, "a meta node", "etcd-*", func() error { return meta.Run(ctx, c) })
	})
	cmd.Flags().IntVar(&c.Layout.Shards, "shards", 0, "the number of shards that the cluster begins with; splits do not change it")
	cmd.Flags().IntVar(&c.Layout.Replicas, "replicas", 3, "the members of each shard: 3, or 1 for no redundancy")
	ignoreArchive(cmd)
	require(cmd, "data-dir", "shards")
	return cmd
}

func shardCommand() *cobra.Command {
	var n node
	var c shard.Config
	cmd := n.command(&cobra.Command{
		Use:   "shard",
		Short: "Run a shard node and its PostgreSQL",
		Long: `Run one member of a shard in the foreground. It creates, starts and stops its
own PostgreSQL. To replace a lost member, start a node under that member's name.`,
		Example: `  sluice shard --shard 0 --name shard-0-a --addr s1:7100 --pg-addr s1:7101 \
      --meta m1:7000,m2:7000,m3:7000 \
      --data-dir /var/lib/sluice/shard-0-a --secret-file /etc/sluice/secret`,
	}, func(ctx context.Context) error {
		if err := checkAddrs(c.PostgresAddr); err != nil {
			return err
		}
		c.Name, c.Addr, c.ListenHost, c.Meta, c.Dir, c.Secret = n.name, n.addr, n.listenHost, n.metaAddrs, n.dir, n.secret
		promauto.NewGauge(prometheus.GaugeOpts{
			Name: "sluice_member_info", Help: "1, with the member's shard as a label.", ConstLabels: prometheus.Labels{"shard": strconv.Itoa(c.Shard)},
		}).Set(1)
		return n.runStateful(health.Shard, fmt.Sprint("shard ", c.Shard), "member.json", func() error { return shard.Run(ctx, c) })
	})
	flags := cmd.Flags()
	flags.IntVar(&c.Shard, "shard", 0, "the shard's `number`, from 0")
	flags.StringVar(&c.PostgresAddr, "pg-addr", "", "the `host:port` at which the shard's other members reach this one's PostgreSQL")
	flags.StringVar(&c.Zone, "zone", "", "the `name` of the zone or rack that this machine may fail with; primaries are spread over zones")
	flags.BoolVar(&c.AwaitRestore, "await-restore", false, "in a new cluster, wait for sluice restore in place of beginning an empty shard")
	postgresBinFlag(flags, &c.PostgresBin)
	flags.AddFlagSet(shardTuning(&c))
	flags.AddFlagSet(archiveFlags(&c))
	require(cmd, "data-dir", "shard", "pg-addr")
	return cmd
}

func postgresBinFlag(flags *pflag.FlagSet, bin *string) {
	flags.StringVar(bin, "pg-bin", "", "the `directory` of PostgreSQL's programs (default: on the PATH, else the newest installed)")
}

// shardTuning has the flags that `sluice up` passes on to shard nodes.
func shardTuning(c *shard.Config) *pflag.FlagSet {
	flags := pflag.NewFlagSet("shard", pflag.ContinueOnError)
	flags.StringVar(&c.SharedBuffers, "shared-buffers", "", "PostgreSQL's shared_buffers, a `size` such as 4GB (default: the machine's members share a quarter of its memory)")
	flags.BoolVar(&c.Unguarded, "no-page-guard", false, "do not check pages as PostgreSQL reads them; for storage with its own checksums")
	flags.IntVar(&c.MaxWALMB, "max-wal-mb", 0, "the most WAL in MiB that is kept for an absent member, and the bound of PostgreSQL's max_wal_size (default 1536)")
	flags.StringArrayVar(&c.Settings, "pg-setting", nil, "a further PostgreSQL setting, as `name=value`; may be repeated")
	flags.StringArrayVar(&c.Extensions, "extension", nil, "allow CREATE EXTENSION of this `name`, which PostgreSQL does not trust; may be repeated")
	flags.IntVar(&c.MaxBackends, "max-backends", 0, "the most PostgreSQL backends that serve clients on a shard (default 128)")
	retentionFlag(flags, &c.Retention)
	return flags
}

func archiveFlags(c *shard.Config) *pflag.FlagSet {
	flags := pflag.NewFlagSet("archive", pflag.ContinueOnError)
	flags.Var(&c.Archive, "archive", "keep base backups and WAL in this directory, which all shard nodes must share, or at s3://BUCKET/PATH")
	flags.DurationVar(&c.ArchiveKeep, "archive-keep", 0, "how far back the archive reaches (default 168h)")
	return flags
}

// ignoreArchive lets all kinds of node be started with the same --archive.
func ignoreArchive(cmd *cobra.Command) {
	cmd.Flags().Var(new(archive.Dir), "archive", "the cluster's archive, which only shard nodes use")
}

func retentionFlag(flags *pflag.FlagSet, retention *time.Duration) {
	flags.DurationVar(retention, "retention", 0, "how long transaction outcomes are kept; the same on all nodes (default 24h)")
}

func gatewayCommand() *cobra.Command {
	var n node
	var c gateway.Config
	cmd := n.command(&cobra.Command{
		Use:   "gateway",
		Short: "Run a gateway, which clients connect to",
		Long: `Run a gateway in the foreground. Gateways keep no state, so start as many as
you need. On SIGTERM a gateway takes no new clients and lets open transactions finish.`,
		Example: `  sluice gateway --addr g1:6543 --meta m1:7000,m2:7000,m3:7000 --secret-file /etc/sluice/secret`,
	}, func(ctx context.Context) error {
		var serving atomic.Pointer[func() error]
		c.Name, c.Advertise, c.MetaAddrs, c.Dir, c.Secret = n.name, n.addr, n.metaAddrs, n.dir, n.secret
		c.Listen, c.Ready = n.listenAddr(), func(check func() error) { serving.Store(&check) }
		if err := n.serveHTTP(health.Gateway, func(context.Context) error {
			check := serving.Load()
			if ctx.Err() != nil {
				return errDraining
			} else if check == nil {
				return errors.New("starting")
			}
			return (*check)()
		}); err != nil {
			return err
		}
		err := gateway.Run(ctx, c)
		if errors.Is(err, topology.ErrForgotten) {
			restartUnless(ctx, err.Error())
		}
		return err
	})
	cmd.Flag("data-dir").Usage = "the `directory` for results that spill to disk (default: the temporary directory)"
	cmd.Flags().AddFlagSet(gatewayTuning(&c))
	ignoreArchive(cmd)
	return cmd
}

// gatewayTuning has the flags that `sluice up` passes on to gateways.
func gatewayTuning(c *gateway.Config) *pflag.FlagSet {
	flags := pflag.NewFlagSet("gateway", pflag.ContinueOnError)
	flags.Var((*filePath)(&c.TLSCert), "tls-cert", "the PEM certificate that clients see (default: a self-signed one)")
	flags.Var((*filePath)(&c.TLSKey), "tls-key", "the PEM key of --tls-cert")
	flags.BoolVar(&c.RequireTLS, "require-tls", false, "refuse clients that do not encrypt")
	flags.BoolVar(&c.GreetingID, "greeting-id", false, "tell clients their first transaction id at the login; only if none comes through a pooler")
	flags.IPNetSliceVar(&c.Proxies, "proxies", nil, "the networks of load balancers that send the PROXY protocol, such as 10.0.0.0/24")
	flags.IntVar(&c.MaxSessions, "max-sessions", 0, "the most clients of one gateway (default 50000)")
	flags.IntVar(&c.Limits.Statements, "max-prepared-statements", 0, "the most prepared statements of one session (default 20000)")
	flags.IntVar(&c.Limits.Portals, "max-portals", 0, "the most open portals and cursors of one session (default 1000)")
	flags.IntVar(&c.Limits.StatementTokens, "max-statement-tokens", 0, "the most tokens of one statement, which bounds the memory to plan it (default 1000000)")
	flags.Var((*byteSize)(&c.Limits.MessageBytes), "max-message-size", "the longest message that a client may send (default 256MiB)")
	flags.Var((*byteSize)(&c.Limits.KeptInput), "kept-input", "how much of a transaction's input is kept for silent retries (default 16MiB)")
	flags.DurationVar(&c.Limits.IdleInTransaction, "max-idle-in-transaction", 0, "end a session that is idle in a transaction for this long (default 1h)")
	flags.DurationVar(&c.Limits.TransactionAge, "max-transaction-age", 0, "end a session whose transaction is this old (default 12h)")
	flags.Var((*byteSize)(&c.BufferBytes), "buffer-size", "a gateway's memory for unsent results and kept input (default 64MiB)")
	flags.Var((*byteSize)(&c.SpillBytes), "spill-size", "a gateway's disk space for the same (default 32GiB)")
	flags.Var((*byteSize)(&c.SlowestExport), "slowest-export", "how much of a large result may still be fetched each second while it makes way for short transactions (default 16MiB)")
	flags.Var((*byteSize)(&c.SlotLag), "max-slot-lag", "how much of the change feed a slot may fall behind before it is lost (default 4GiB)")
	flags.DurationVar(&c.AdmissionDelay, "admission-delay", 0, "how long a new transaction may wait for a congested shard before it is refused (default 100ms)")
	flags.DurationVar(&c.DrainTimeout, "drain-timeout", 0, "how long open transactions may go on once a gateway is told to stop (default 5s)")
	retentionFlag(flags, &c.Retention)
	return flags
}
