package faults

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"syscall"

	"github.com/sluicedb/sluice/internal/shard/floor"
	"github.com/sluicedb/sluice/internal/tools/health"
	"github.com/sluicedb/sluice/internal/tools/local"
)

// The faults here restart a member while another is down. It must count at once if its disk is whole, and otherwise never.

// restartBesideDown keeps one member down while the other two restart, each or both, and the shard must commit after each restart.
func restartBesideDown(ctx context.Context, j *Injector) error {
	down := j.pick(isMember)
	j.fault.Nodes, j.fault.Shard = j.membersOf(down.Shard), -1
	others := slices.DeleteFunc(j.membersOf(down.Shard), func(name string) bool { return name == down.Name })
	err := j.kill(down.Name)
	for _, choice := range j.Rand.Perm(3) {
		victims := [][]string{others[:1], others[1:], others}[choice]
		j.hold(ctx, 0, 1500)
		err = errors.Join(err, j.kill(victims...))
		for _, name := range victims {
			err = errors.Join(err, j.start(name))
		}
		if j.awaitShard(ctx, down.Shard, j.load.Now()); len(j.Stuck) > 0 {
			break
		}
	}
	return err
}

// floorFate is what becomes of the record of a member's floor, when its disk is put back.
type floorFate int

const (
	floorKept floorFate = iota
	floorLost
	floorPutBack
)

// oldDiskBesideLag leaves the latest commits on two members. One dies, and the other comes back on an old disk, and restarts once more.
// It must not elect with the standby that lacks them.
func oldDiskBesideLag(fate floorFate, leads bool) injection {
	return func(ctx context.Context, j *Injector) error {
		victim := j.pick(isStandby)
		dir, record := j.Cluster.NodeDir(victim.Name), j.floorOf(victim.Name)
		saved := dir + ".old"
		defer os.RemoveAll(saved)
		if err := errors.Join(j.kill(victim.Name), copyTree(dir, saved)); err != nil {
			return err
		}
		earlier, _ := os.ReadFile(record) // an earlier fault may have removed it
		if j.awaitHealthy(ctx); leads {
			j.promote(ctx, victim.Name)
			j.awaitHealthy(ctx)
		}
		if len(j.Stuck) > 0 || ctx.Err() != nil {
			return nil
		}
		// Catching up has raised the floor beyond that copy. A later one is told from a sound disk only by the acknowledgements since.
		if fate == floorKept {
			if err := j.copyRunning(victim, saved); err != nil {
				return err
			}
			j.awaitHealthy(ctx)
		}
		behind := j.names(func(n health.Node) bool { return isStandby(n) && n.Shard == victim.Shard && n.Name != victim.Name })[:1]
		j.fault.Nodes, record = j.membersOf(victim.Shard), j.floorOf(victim.Name)
		frozen := j.receivers(behind...)
		err := local.Signal(syscall.SIGSTOP, frozen...)
		j.hold(ctx, 500, 1000)
		ahead := slices.DeleteFunc(j.membersOf(victim.Shard), func(name string) bool { return name == behind[0] })
		err = errors.Join(err, j.kill(ahead...), j.signalStill(syscall.SIGKILL, frozen, behind), empty(dir), copyTree(saved, dir))
		switch {
		case record == "":
		case fate == floorLost:
			err = errors.Join(err, os.Remove(record))
		case fate == floorPutBack:
			err = errors.Join(err, os.WriteFile(record, earlier, 0o600))
		}
		for range 2 {
			err = errors.Join(err, j.kill(victim.Name), j.start(victim.Name))
			j.hold(ctx, 2500, 3500)
		}
		return err
	}
}

// copyRunning takes what a snapshot of a member's disk would. The other nodes pause too, or a slow copy would depose a primary.
func (j *Injector) copyRunning(member health.Node, to string) error {
	signal := func(sig syscall.Signal) (err error) {
		for _, name := range j.membersOf(member.Shard) {
			err = errors.Join(err, local.Signal(sig, j.Cluster.PID(name)))
		}
		return errors.Join(err, j.Cluster.SignalPostgres(sig, member.Name))
	}
	return errors.Join(empty(to), signal(syscall.SIGSTOP), copyTree(j.Cluster.NodeDir(member.Name), to), signal(syscall.SIGCONT))
}

var mappedFloor = regexp.MustCompile(`(?m)/(sluice-floor-\w+)$`)

// floorOf returns the file in which a running member keeps its floor, or nothing.
func (j *Injector) floorOf(name string) string {
	maps, _ := os.ReadFile(fmt.Sprintf("/proc/%d/maps", j.Cluster.PID(name)))
	match := mappedFloor.FindSubmatch(maps)
	switch {
	case match == nil:
		return ""
	case j.Sandbox != nil:
		return filepath.Join(j.memoryOf(name), string(match[1]))
	}
	return filepath.Join(floor.Memory, string(match[1]))
}
