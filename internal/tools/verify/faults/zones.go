package faults

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"syscall"

	"github.com/sluicedb/sluice/internal/tools/health"
	"github.com/sluicedb/sluice/internal/tools/local"
)

const zones = 3

// strikeZone strikes a third of the nodes that suit: one of each group of three, and every third gateway.
func (j *Injector) strikeZone(sort suits) (inside, outside []string) {
	zone := j.Rand.IntN(zones)
	counts := map[string]int{} // by group
	for _, n := range j.status.Nodes {
		group := string(n.Role)
		if isMember(n) {
			group = fmt.Sprint(n.Shard)
		}
		if counts[group]%zones == zone && sort(n) {
			inside = append(inside, j.strike(n))
		} else {
			outside = append(outside, n.Name)
		}
		counts[group]++
	}
	return inside, outside
}

// awaitAllShards notes any shard that does not commit again while the fault lasts.
func (j *Injector) awaitAllShards(ctx context.Context) {
	struck := j.load.Now()
	for shard := 0; shard < j.Cluster.Shards() && len(j.Stuck) == 0; shard++ {
		j.awaitShard(ctx, shard, struck)
	}
}

func killZone(ctx context.Context, j *Injector) error {
	inside, outside := j.strikeZone(anyNode)
	err := j.kill(inside...)
	if slices.ContainsFunc(j.names(isGateway), func(name string) bool { return slices.Contains(outside, name) }) {
		j.awaitAllShards(ctx)
	}
	j.hold(ctx, 0, 2000)
	return err
}

func pauseZone(ctx context.Context, j *Injector) error {
	inside, _ := j.strikeZone(anyNode)
	members := j.names(func(n health.Node) bool { return isMember(n) && slices.Contains(inside, n.Name) })
	signal := func(sig syscall.Signal) (err error) {
		for _, name := range inside {
			err = errors.Join(err, local.Signal(sig, j.Cluster.PID(name)))
		}
		return errors.Join(err, j.Cluster.SignalPostgres(sig, members...))
	}
	err := signal(syscall.SIGSTOP)
	j.hold(ctx, 200, 7000)
	return errors.Join(err, signal(syscall.SIGCONT))
}

// cutZone drops what a zone sends, what it is sent, or both.
func cutZone(ctx context.Context, j *Injector) (err error) {
	inside, outside := j.strikeZone(anyNode)
	j.fault.Gateways = nil // their clients still reach them
	ways := j.Rand.IntN(3)
	if ways != 0 {
		err = j.Sandbox.cut(inside, outside)
	}
	if ways != 1 {
		err = errors.Join(err, j.Sandbox.cut(outside, inside))
	}
	j.hold(ctx, 2000, 9000)
	return errors.Join(err, j.Sandbox.mend())
}

// longCut keeps a zone's members and its meta node apart for so long that TCP backs off. Soon after
// the mending another zone dies, so the cluster depends on connections that have been through the cut.
func longCut(ctx context.Context, j *Injector) error {
	stores := func(n health.Node) bool { return !isGateway(n) }
	inside, outside := j.strikeZone(stores)
	err := errors.Join(j.Sandbox.cut(inside, outside), j.Sandbox.cut(outside, inside))
	j.awaitAllShards(ctx)
	j.hold(ctx, 30_000, 130_000)
	if err = errors.Join(err, j.Sandbox.mend()); err != nil {
		return err
	}
	if j.awaitHealthy(ctx); len(j.Stuck) > 0 || ctx.Err() != nil {
		return nil
	}
	second, _ := j.strikeZone(stores)
	for slices.Equal(second, inside) {
		j.fault.Nodes = slices.Clone(inside)
		second, _ = j.strikeZone(stores)
	}
	err = j.kill(second...)
	j.awaitAllShards(ctx)
	return err
}
