package verify

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/sluicedb/sluice/internal/alarm"
	"github.com/sluicedb/sluice/internal/shard/overreach"
	"github.com/sluicedb/sluice/internal/tools/client"
	"github.com/sluicedb/sluice/internal/tools/local"
	"github.com/sluicedb/sluice/internal/tools/verify/clients"
	"github.com/sluicedb/sluice/internal/tools/verify/faults"
	"github.com/sluicedb/sluice/internal/tools/verify/wallclock"
)

// verify makes one run. Its directory is removed unless there is something to look into.
func (o *options) verify(ctx context.Context) (err error) {
	dir, err := os.MkdirTemp(o.dir, "sluice-verify-")
	if err == nil {
		dir, err = filepath.Abs(dir)
	}
	if err != nil {
		return err
	}
	var injector *faults.Injector
	defer func() {
		if injector != nil {
			err = errors.Join(err, injector.Stop())
		}
		if o.keep || err != nil && ctx.Err() == nil {
			fmt.Fprintln(o.log, "the logs and the record are in", dir)
		} else {
			err = errors.Join(err, os.RemoveAll(dir))
		}
	}()
	fmt.Fprintf(o.log, "seed %d, in %s\n", o.seed, dir)
	dsns := o.dsns
	if len(dsns) == 0 {
		if injector, err = o.newCluster(ctx, dir); err != nil {
			return err
		}
		if err := injector.Start(ctx); err != nil {
			return err
		}
		dsns = injector.Cluster.DSNs()
	}
	servers, err := client.ParseServers(dsns)
	if err != nil {
		return err
	}
	load, err := clients.Prepare(ctx, clients.Config{
		Servers: servers, Seed: o.seed, Clients: o.clients, Exporters: o.exporters, BulkMB: o.bulkMB, Duration: o.duration, Splits: o.parents, Feed: o.feed,
	})
	if err != nil {
		return err
	}
	fmt.Fprintln(o.log, "times count from", load.Began().UTC().Format(time.RFC3339Nano))
	if err := errors.Join(o.stress(ctx, load, injector), ctx.Err()); err != nil {
		return err
	}
	return o.judge(ctx, dir, load, injector)
}

func (o *options) newCluster(ctx context.Context, dir string) (*faults.Injector, error) {
	injector := &faults.Injector{Kinds: o.kinds, Splits: o.parents, UpgradeTo: o.upgradeTo, Rand: rand.New(rand.NewPCG(o.seed, 1<<63)), Log: o.log}
	injector.Needed = []string{dir, o.upgradeTo, o.spec.PostgresBin, os.Getenv("SLUICE_PG_BIN")}
	if err := os.Chmod(dir, 0o755); err != nil { // PostgreSQL may run as another user
		return nil, err
	}
	if o.restores > 0 {
		o.spec.ShardFlags = append(o.spec.ShardFlags, "--archive="+string(archiveIn(dir)), fmt.Sprint("--archive-keep=", o.archiveKeep()))
	}
	cluster, err := local.Create(dir, o.spec)
	if err == nil && o.sandboxed {
		var hosts map[string]string
		nodes := cluster.Nodes()
		for i := range o.parents {
			nodes = append(nodes, cluster.Members(cluster.Shards()+i)...)
		}
		if injector.Sandbox, hosts, err = faults.NewSandbox(nodes); err == nil {
			_, err = local.Create(dir, local.Spec{Hosts: hosts})
		}
		if err == nil {
			cluster, err = local.Open(dir)
		}
	}
	if err == nil && slices.ContainsFunc(o.kinds, faults.Kind.StepsClocks) {
		injector.Clocks, err = wallclock.New(ctx, filepath.Join(dir, "clocks"))
	}
	if err != nil {
		return nil, err
	}
	cluster.Env = append(cluster.Env, overreach.Switch+"="+cmp.Or(os.Getenv(overreach.Switch), "on"))
	injector.Cluster, injector.Needed = cluster, append(injector.Needed, cluster.Program)
	return injector, nil
}

// stress runs the load for as long as the faults last.
func (o *options) stress(ctx context.Context, load *clients.Load, injector *faults.Injector) error {
	loading, stop := context.WithCancel(ctx)
	var running sync.WaitGroup
	running.Go(func() { load.Run(loading) })
	defer running.Wait()
	defer stop()
	if injector == nil {
		alarm.Sleep(ctx, o.duration)
		o.awaitReads(ctx, load)
		return nil
	}
	// Clients that wait on a frozen or broken cluster are let go by stopping it.
	defer context.AfterFunc(ctx, func() { _ = injector.Cluster.Down() })()
	err := injector.Run(ctx, load, o.duration, o.count)
	if err == nil {
		o.awaitReads(ctx, load)
	}
	return err
}

func (o *options) awaitReads(ctx context.Context, load *clients.Load) {
	const patience = time.Minute
	for had, grew := load.Reads(), time.Now(); had < o.reads && time.Since(grew) < patience && alarm.Sleep(ctx, 100*time.Millisecond); {
		if has := load.Reads(); has > had {
			had, grew = has, time.Now()
		}
	}
}

func (o *options) judge(ctx context.Context, dir string, load *clients.Load, injector *faults.Injector) error {
	fmt.Fprintf(o.log, "checking %d transactions\n", load.Count())
	end := load.Now()
	if injector != nil {
		injector.Settle(ctx)
		if made := injector.Cluster.Shards() - injector.Cluster.Spec.Shards; made > 0 {
			fmt.Fprintf(o.log, "%d splits were made\n", made)
		}
		for _, problem := range injector.Stuck {
			fmt.Fprintln(o.log, problem)
		}
	}
	const finishLimit = 2 * time.Minute
	finishing, cancel := context.WithTimeout(ctx, finishLimit)
	defer cancel()
	h, err := load.Finish(finishing)
	if err != nil {
		return err
	}
	if h.OutsideFaults = injector == nil; injector != nil {
		h.Faults, h.Crashes, h.Stuck = injector.Faults, injector.Crashes, append(h.Stuck, injector.Stuck...)
		mistakes, err := injector.Cluster.Mistakes()
		if err != nil {
			return err
		}
		h.FalseAlarms, h.Crashes = injector.FalseAlarms, append(h.Crashes, mistakes...)
	}
	if o.restores > 0 {
		if err := injector.Cluster.Down(); err != nil {
			return err
		}
		if err := o.restoreAll(ctx, dir, load, h, end); err != nil {
			h.Stuck = append(h.Stuck, err.Error())
		}
	}
	report := newReport(o.seed, h, load.Outage, o.strict)
	report.print(o.out)
	if o.json != "" {
		err = writeJSON(o.json, report)
	}
	if len(report.Violations) > 0 {
		err = errors.Join(err, errors.New("some promises were broken"))
	} else if report.Commits == 0 {
		err = errors.Join(err, errors.New("no write committed, so the run shows nothing"))
	}
	if o.keep || err != nil {
		err = errors.Join(err, writeRecord(dir, h))
	}
	return err
}
