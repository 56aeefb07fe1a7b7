// Package verify is `sluice verify`: it starts a cluster of its own, breaks it
// under load, and checks what the clients saw against every promise.
//
// The three parts know nothing of each other: clients records, faults breaks,
// and history judges.
package verify

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/spf13/cobra"

	"github.com/sluicedb/sluice/internal/tools/local"
	"github.com/sluicedb/sluice/internal/tools/verify/faults"
	"github.com/sluicedb/sluice/internal/tools/verify/wallclock"
)

type options struct {
	spec                    local.Spec
	dir, json, upgradeTo    string
	dsns, faults            []string
	duration                time.Duration
	count, splits, restores int
	clients, exporters      int
	reads                   int
	bulkMB                  int
	feed                    bool
	seed                    uint64
	keep, strict, sandboxed bool

	kinds []faults.Kind
	// parents are the shards that the faults may split.
	parents  []int
	out, log io.Writer
}

// Command returns `sluice verify`.
func Command() *cobra.Command {
	o := &options{}
	var names []string
	for _, kind := range faults.Kinds {
		names = append(names, kind.Name)
	}
	cmd := &cobra.Command{
		Use:   "verify",
		Short: "Check every promise on a cluster of its own, while nodes fail",
		Long: `Start a new cluster, record what clients send and get back while seeded faults
strike it, and check the record against each promise.

Partitions and full disks happen inside namespaces made for the run, and need root
and iproute2. Without root they are left out. Steps of clocks need cc, and are left out
with --restores. "all" is every fault but long-cut.

Faults: ` + strings.Join(names, ", ") + ".",
		Example: `  sluice verify --duration 5m
  sluice verify --faults kill-primary --count 20
  sluice verify --dsn postgres://... --dsn postgres://...   # a running cluster; bring your own faults`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			if o.count > 0 && !cmd.Flags().Changed("duration") {
				o.duration = time.Duration(o.count) * 20 * time.Second
			}
			o.out, o.log = cmd.OutOrStdout(), cmd.ErrOrStderr()
			return o.run(cmd.Context())
		},
	}
	f := cmd.Flags()
	f.DurationVar(&o.duration, "duration", time.Minute, "how long to go on injecting faults")
	f.IntVar(&o.count, "count", 0, "stop after this many faults")
	f.IntVar(&o.reads, "reads", 0, "go on after the faults until this many reads are recorded, or none has come for a minute")
	f.IntVar(&o.splits, "splits", 2, "the most shards that the shard-split faults add, up to three times --shards")
	f.IntVar(&o.restores, "restores", 0, "keep an archive, and afterwards restore to this many random moments and check each")
	f.StringSliceVar(&o.faults, "faults", []string{"all"}, "the faults to inject: names, beginnings of names such as kill, all or none")
	f.StringVar(&o.upgradeTo, "upgrade-to", "", "between the faults, move half the nodes to this `program` and back, and then upgrade to it")
	f.Uint64Var(&o.seed, "seed", 0, "seed of the faults and the load (default: a new one)")
	f.IntVar(&o.clients, "clients", 24, "clients that run short transactions")
	f.IntVar(&o.exporters, "exporters", 2, "clients that stream large results")
	// It adds the feed's checks, and is off because the usual path of writes would then go unchecked. Use it in every other run. See journal/change-feed.md.
	f.BoolVar(&o.feed, "feed", false, "publish the main tables, and check the change feed too; their writes then take another path, so also run without")
	f.IntVar(&o.bulkMB, "bulk-mb", 32, "the size of the largest bulk load, in MB; 0 for none")
	f.IntVar(&o.spec.Shards, "shards", 4, "the number of shards")
	f.IntVar(&o.spec.Replicas, "replicas", 3, "the members of each shard: 3, or 1")
	f.IntVar(&o.spec.Gateways, "gateways", 2, "the number of gateways")
	f.IntVar(&o.spec.Port, "port", 17543, "the first of the cluster's ports")
	f.StringVar(&o.spec.PostgresBin, "pg-bin", "", "the `directory` of PostgreSQL's programs")
	f.StringArrayVar(&o.spec.ShardFlags, "shard-flag", []string{"--shared-buffers=32MB", "--max-wal-mb=256"}, "a flag for the shard nodes, as --name=value")
	f.StringArrayVar(&o.spec.GatewayFlags, "gateway-flag", nil, "a flag for the gateways, as --name=value")
	f.StringVar(&o.dir, "dir", "", "make the cluster's own directory inside this `directory` (default: the temporary one)")
	f.BoolVar(&o.keep, "keep", false, "keep the logs and the record even if every check passes")
	// It also shows reads that miss a commit of which nobody has heard. Sluice allows those, so use it only on other databases. See journal/checker.md.
	f.BoolVar(&o.strict, "strict", false, "also fail the run for the strict-order check, which goes beyond the promises")
	f.StringArrayVar(&o.dsns, "dsn", nil, "check a running database through this connection `string`, with no faults; may be repeated")
	f.StringVar(&o.json, "json", "", "also write the report to this `file` as JSON")
	f.BoolVar(&o.sandboxed, "sandboxed", false, "")
	f.Lookup("sandboxed").Hidden = true
	return cmd
}

func (o *options) run(ctx context.Context) error {
	if o.clients < 1 || o.exporters < 0 || o.bulkMB < 0 || o.bulkMB > 1000 || o.count < 0 || o.splits < 0 || o.duration <= 0 || o.duration > 48*time.Hour {
		return errors.New("--clients, --exporters, --bulk-mb, --count, --splits or --duration is out of range")
	}
	if o.restores < 0 || o.restores > 0 && len(o.dsns) > 0 {
		return errors.New("--restores must not be negative, and cannot go with --dsn")
	}
	if err := o.findUpgrade(); err != nil {
		return err
	}
	if o.seed == 0 {
		o.seed = uint64(rand.Uint32())
	}
	if len(o.dsns) == 0 {
		if err := o.chooseKinds(); err != nil {
			return err
		}
	}
	if slices.ContainsFunc(o.kinds, faults.Kind.Splits) {
		o.parents = faults.PlanSplits(o.seed, o.spec.Shards, o.splits)
	}
	if !o.sandboxed && slices.ContainsFunc(o.kinds, func(k faults.Kind) bool { return k.Needs&faults.NeedsSandbox != 0 }) {
		return o.restartInSandbox(ctx)
	}
	return o.verify(ctx)
}

func (o *options) findUpgrade() (err error) {
	if o.upgradeTo == "" {
		return nil
	}
	if len(o.dsns) > 0 || o.restores > 0 {
		return errors.New("--upgrade-to cannot go with --dsn or --restores")
	}
	if o.upgradeTo, err = exec.LookPath(o.upgradeTo); err != nil {
		return fmt.Errorf("--upgrade-to: %w", err)
	}
	o.upgradeTo, err = filepath.Abs(o.upgradeTo)
	return err
}

func (o *options) chooseKinds() error {
	var lacking faults.Needs
	if o.spec.Replicas == 1 {
		lacking |= faults.NeedsReplicas
	}
	if o.spec.Shards == 1 {
		lacking |= faults.NeedsTwoShards
	}
	if os.Geteuid() != 0 {
		lacking |= faults.NeedsSandbox
	}
	if !faults.CanHangDisks() {
		lacking |= faults.NeedsImages
	}
	if !wallclock.Available() || o.restores > 0 {
		lacking |= faults.NeedsClocks
	}
	var leftOut []string
	for _, name := range o.faults {
		before := len(o.kinds)
		exact := slices.ContainsFunc(faults.Kinds, func(k faults.Kind) bool { return k.Name == name })
		for _, kind := range faults.Kinds {
			switch chosen := name == "all" && kind.Needs&faults.NeedsMinutes == 0 || kind.Name == name || !exact && strings.HasPrefix(kind.Name, name); {
			case chosen && kind.Needs&lacking == 0:
				o.kinds = append(o.kinds, kind)
			case chosen:
				leftOut = append(leftOut, kind.Name)
			}
		}
		if len(o.kinds) == before && name != "none" {
			return fmt.Errorf("there is no fault %q, or it needs root, loop devices, a C compiler, two shards or three replicas; see --help", name)
		}
	}
	if len(leftOut) > 0 && !o.sandboxed {
		fmt.Fprintln(o.log, "left out, for want of root, loop devices, a C compiler, two shards or three replicas:", strings.Join(leftOut, ", "))
	}
	return nil
}

// restartInSandbox runs the same command again, in namespaces of its own.
func (o *options) restartInSandbox(ctx context.Context) error {
	program, err := os.Executable()
	if err != nil {
		return err
	}
	cmd := exec.CommandContext(ctx, program, append(os.Args[1:], "--sandboxed")...)
	cmd.Stdout, cmd.Stderr = o.out, o.log
	cmd.Cancel = func() error { return cmd.Process.Signal(syscall.SIGTERM) }
	faults.Isolate(cmd)
	if err := cmd.Start(); err != nil {
		return fmt.Errorf("partitions and full disks need namespaces, which could not be made; choose other --faults: %w", err)
	}
	return cmd.Wait()
}
