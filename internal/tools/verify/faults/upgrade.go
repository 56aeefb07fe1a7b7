package faults

import (
	"context"
	"fmt"
	"os/exec"
	"slices"
	"strings"
	"time"

	"github.com/sluicedb/sluice/internal/alarm"
	"github.com/sluicedb/sluice/internal/link"
	"github.com/sluicedb/sluice/internal/tools/health"
	"github.com/sluicedb/sluice/internal/tools/local"
)

// stepsPerFault is how many steps of an upgrade come between two other faults.
const stepsPerFault = 4

// upgrade moves half the nodes to the new program and back, then all of them, and ends with `sluice upgrade`. Each step counts as a fault.
func (j *Injector) upgrade(ctx context.Context) error {
	j.upgraded = map[string]bool{}
	// This half has all of shard 0, so a new primary serves old gateways, and an old one must take over from it.
	half := j.names(func(n health.Node) bool { return n.Name == spiller || isMember(n) && n.Shard == 0 })
	half = append(half, j.names(isMeta)[0])
	var steps []Kind
	for _, way := range []struct {
		name  string
		toNew bool
	}{{"upgrade-node", true}, {"downgrade-node", false}} {
		for _, i := range j.Rand.Perm(len(half)) {
			steps = append(steps, Kind{Name: way.name, inject: restartAs(func(n health.Node) bool { return n.Name == half[i] }, way.toNew)})
		}
	}
	steps = slices.Insert(steps, len(half), Kind{Name: "upgrade-too-soon", inject: upgradeTooSoon})
	isOld := func(n health.Node) bool { return !j.upgraded[n.Name] } // which a split's new members are too
	for i := 0; len(j.Stuck) == 0 && ctx.Err() == nil && len(j.names(isOld)) > 0; i++ {
		step := Kind{Name: "upgrade-node", inject: restartAs(isOld, true)}
		if i < len(steps) {
			step = steps[i]
		}
		err := j.inject(ctx, step)
		if err == nil && i%stepsPerFault == 1 && len(j.Kinds) > 0 {
			err = j.inject(ctx, j.nextKind())
		}
		if err != nil {
			return err
		}
	}
	if err := j.inject(ctx, Kind{Name: "upgrade-cluster", inject: upgradeCluster}); err != nil {
		return err
	}
	for _, sort := range []suits{isGateway, isMember, isMeta} {
		if err := j.inject(ctx, Kind{Name: "downgrade-too-late", inject: downgradeTooLate(sort)}); err != nil {
			return err
		}
	}
	j.Cluster.Program = j.UpgradeTo
	return nil
}

// clusterFor returns the cluster with the program that a node is to run.
func (j *Injector) clusterFor(name string) *local.Cluster {
	cluster := *j.Cluster
	if j.upgraded[name] {
		cluster.Program = j.UpgradeTo
	}
	return &cluster
}

func restartAs(sort suits, isNew bool) injection {
	return func(_ context.Context, j *Injector) error {
		name := j.pick(sort).Name
		j.stopped[name], j.upgraded[name] = true, isNew
		return j.Cluster.Stop(name)
	}
}

func (j *Injector) runUpgrade(ctx context.Context) ([]byte, error) {
	return exec.CommandContext(ctx, j.UpgradeTo, "upgrade", "--meta", strings.Join(j.Cluster.MetaAddrs(), ","), "--secret-file", j.Cluster.SecretFile()).CombinedOutput()
}

// raisesLevel reports whether some node has run a program of a higher level than this one's.
func (j *Injector) raisesLevel() bool { return j.status.Rollout.Newest > link.Version }

func upgradeTooSoon(ctx context.Context, j *Injector) error {
	if output, _ := j.runUpgrade(ctx); j.raisesLevel() && !strings.Contains(string(output), "yet to be started") {
		j.Stuck = append(j.Stuck, fmt.Sprintf("`sluice upgrade` was not refused for the nodes that run the old program: %s", output))
	}
	return nil
}

func upgradeCluster(ctx context.Context, j *Injector) error {
	j.fault.Nodes, j.fault.Shard, j.fault.Shards = j.names(isPrimary), 0, j.Cluster.Shards()
	if output, err := j.runUpgrade(ctx); err != nil {
		j.Stuck = append(j.Stuck, fmt.Sprintf("`sluice upgrade` has failed: %s", output))
	}
	return nil
}

// downgradeTooLate starts a node with the old program, which must stop by itself.
func downgradeTooLate(sort suits) injection {
	return func(ctx context.Context, j *Injector) error {
		if !j.raisesLevel() {
			return nil
		}
		if err := restartAs(sort, false)(ctx, j); err != nil {
			return err
		}
		name := j.fault.Nodes[0]
		if err := j.start(name); err != nil {
			return err
		}
		j.upgraded[name] = true
		waiting, cancel := context.WithTimeout(ctx, recoveryLimit)
		defer cancel()
		for j.Cluster.PID(name) != 0 {
			if !alarm.Sleep(waiting, 50*time.Millisecond) {
				j.Stuck = append(j.Stuck, name+" runs the old program after the upgrade")
				break
			}
		}
		return nil
	}
}
