package faults

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"syscall"
	"time"

	"github.com/sluicedb/sluice/internal/alarm"
	"github.com/sluicedb/sluice/internal/link"
	"github.com/sluicedb/sluice/internal/shard"
	"github.com/sluicedb/sluice/internal/tools/health"
	"github.com/sluicedb/sluice/internal/tools/local"
)

// The faults here stop WAL while leases go on, so a primary's PostgreSQL shows commits that no standby has.

// rejoinLimit keeps a shard's pause well below what counts as a hang for its clients.
const rejoinLimit = 15 * time.Second

func (j *Injector) standbysOf(primary health.Node) []string {
	return j.names(func(n health.Node) bool { return isStandby(n) && n.Shard == primary.Shard })
}

// receivers returns the processes that receive WAL for some standbys.
func (j *Injector) receivers(standbys ...string) (pids []int) {
	for _, name := range standbys {
		for _, pid := range j.Cluster.PostgresPIDs(name) {
			if title, _ := os.ReadFile(fmt.Sprintf("/proc/%d/cmdline", pid)); bytes.Contains(title, []byte("walreceiver")) {
				pids = append(pids, pid)
			}
		}
	}
	return pids
}

// freezeReceivers stops WAL for so many of a primary's standbys. With lose, the primary then dies, and so
// do those receivers, before they can write what it had sent.
func freezeReceivers(count int, lose bool) injection {
	return func(ctx context.Context, j *Injector) error {
		primary := j.pick(isPrimary)
		standbys := j.standbysOf(primary)
		j.Rand.Shuffle(len(standbys), func(a, b int) { standbys[a], standbys[b] = standbys[b], standbys[a] })
		standbys = standbys[:count]
		j.fault.Nodes = append(j.fault.Nodes, standbys...)
		frozen := j.receivers(standbys...)
		err := local.Signal(syscall.SIGSTOP, frozen...)
		if !lose {
			j.hold(ctx, 200, 5000)
			return errors.Join(err, j.signalStill(syscall.SIGCONT, frozen, standbys))
		}
		j.hold(ctx, 50, 1000)
		defer j.hold(ctx, 1000, 3000)
		return errors.Join(err, j.kill(primary.Name), j.signalStill(syscall.SIGKILL, frozen, standbys))
	}
}

// loseDiskBesideLag leaves the latest commits on one disk, whose node is paused. The primary comes back
// empty, and it and the standby that is behind must not form a majority.
func loseDiskBesideLag(ctx context.Context, j *Injector) error {
	primary := j.pick(isPrimary)
	standbys := j.standbysOf(primary)
	i := j.Rand.IntN(len(standbys))
	behind, ahead := standbys[i:i+1], j.Cluster.PID(standbys[1-i])
	j.fault.Nodes = append(j.fault.Nodes, behind[0], standbys[1-i])
	frozen := j.receivers(behind...)
	err := local.Signal(syscall.SIGSTOP, frozen...)
	j.hold(ctx, 200, 1000)
	err = errors.Join(err, local.Signal(syscall.SIGSTOP, ahead), j.kill(primary.Name), j.signalStill(syscall.SIGKILL, frozen, behind))
	err = errors.Join(err, empty(j.Cluster.NodeDir(primary.Name)), j.start(primary.Name))
	j.hold(ctx, 2000, 5000)
	return errors.Join(err, local.Signal(syscall.SIGCONT, ahead))
}

// signalStill signals those of the frozen receivers that their nodes have not replaced meanwhile.
func (j *Injector) signalStill(signal syscall.Signal, frozen []int, standbys []string) error {
	return local.Signal(signal, slices.DeleteFunc(j.receivers(standbys...), func(pid int) bool { return !slices.Contains(frozen, pid) })...)
}

// rejoinInDoubt leaves transactions prepared on one shard, whose home has committed them and is paused.
// Meanwhile a member of the first is rewound or takes a new copy, and becomes its primary.
func rejoinInDoubt(copied bool) injection {
	return func(ctx context.Context, j *Injector) error {
		home := j.pick(isPrimary)
		primary := j.pick(func(n health.Node) bool { return isPrimary(n) && n.Shard != home.Shard })
		var homeNodes []int
		for _, name := range append(j.standbysOf(home), home.Name) {
			homeNodes = append(homeNodes, j.Cluster.PID(name))
		}
		frozen := j.receivers(j.standbysOf(home)...)
		err := local.Signal(syscall.SIGSTOP, frozen...)
		j.hold(ctx, 50, 150)
		err = errors.Join(err, local.Signal(syscall.SIGSTOP, homeNodes...), j.signalStill(syscall.SIGCONT, frozen, j.standbysOf(home)))

		victim := primary.Name
		if copied {
			victim = j.standbysOf(primary)[j.Rand.IntN(2)]
			j.fault.Nodes = append(j.fault.Nodes, victim)
			err = errors.Join(err, j.kill(victim), empty(j.Cluster.NodeDir(victim)))
		} else {
			err = errors.Join(err, j.diverge(ctx, primary))
		}
		err = errors.Join(err, j.start(victim))
		j.promote(ctx, victim)
		return errors.Join(err, local.Signal(syscall.SIGCONT, homeNodes...))
	}
}

// diverge kills a primary that has WAL which its standbys never get, and waits until its successor commits.
func (j *Injector) diverge(ctx context.Context, primary health.Node) error {
	standbys := j.standbysOf(primary)
	frozen := j.receivers(standbys...)
	err := local.Signal(syscall.SIGSTOP, frozen...)
	j.hold(ctx, 300, 500)
	err = errors.Join(err, j.kill(primary.Name), j.signalStill(syscall.SIGKILL, frozen, standbys))
	j.awaitService(ctx)
	return err
}

// promote makes a member its shard's primary as soon as it has caught up, or gives up.
func (j *Injector) promote(ctx context.Context, name string) {
	ctx, cancel := context.WithTimeout(ctx, rejoinLimit)
	defer cancel()
	dialer := link.NewDialer(j.Cluster.Secret)
	defer dialer.Close()
	addr := j.status.Nodes[slices.IndexFunc(j.status.Nodes, func(n health.Node) bool { return n.Name == name })].Addr
	for shard.Switch(ctx, dialer, addr) != nil {
		if !alarm.Sleep(ctx, 200*time.Millisecond) {
			fmt.Fprintf(j.Log, "%s did not become the primary within %v\n", name, rejoinLimit)
			return
		}
	}
}
