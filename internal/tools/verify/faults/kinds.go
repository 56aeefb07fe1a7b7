package faults

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"syscall"
	"time"

	"github.com/sluicedb/sluice/internal/alarm"
	"github.com/sluicedb/sluice/internal/tools/health"
	"github.com/sluicedb/sluice/internal/tools/local"
)

// Kind is one way to break the cluster.
type Kind struct {
	Name string
	// Needs says what it cannot do without.
	Needs Needs
	// inject breaks the cluster, waits, and undoes all but the stopping of nodes.
	inject func(context.Context, *Injector) error
}

// Needs is a set of conditions.
type Needs byte

// The conditions.
const (
	NeedsReplicas Needs = 1 << iota
	NeedsSandbox
	NeedsTwoShards
	// NeedsImages stands for loop devices, mkfs.ext4 and fsfreeze.
	NeedsImages
	// NeedsMinutes keeps a kind out of "all".
	NeedsMinutes
	// NeedsClocks stands for a C compiler, and a run that restores nothing by the time of day.
	NeedsClocks
)

// Kinds lists every kind of fault.
var Kinds = slices.Concat(single, splits, overlapping)

var single = []Kind{
	{"kill-primary", 0, killOne(isPrimary)},
	{"kill-standby", NeedsReplicas, killOne(isStandby)},
	{"kill-gateway", 0, killOne(isGateway)},
	{"kill-oracle", 0, killOne(isOracle)},
	{"kill-postgres", 0, killPostgres},
	{"kill-backend", 0, killBackend},
	{"kill-guard", 0, killGuard},
	{"kill-shard", 0, killShard},
	{"kill-twice", NeedsReplicas, killTwice},
	{"kill-gateway-and-primary", 0, killOne(isGateway, isPrimary)},
	{"kill-all", 0, killAll},
	{"lose-primary", NeedsReplicas, losePrimary},
	{"lose-links", NeedsSandbox | NeedsReplicas, loseLinks},
	{"lose-power", NeedsSandbox | NeedsImages, losePower},
	{"stop-primary", 0, stopOne(isPrimary)},
	{"stop-oracle", 0, stopOne(isOracle)},
	{"pause-primary", 0, pause(isPrimary, true, true)},
	{"pause-primary-node", 0, pause(isPrimary, true, false)},
	{"pause-postgres", 0, pause(isPrimary, false, true)},
	{"pause-standby", NeedsReplicas, pause(isStandby, true, true)},
	{"pause-guard", 0, pauseGuard},
	{"pause-gateway", 0, pause(isGateway, true, false)},
	{"pause-oracle", 0, pause(isOracle, true, false)},
	{"isolate-primary", NeedsSandbox, partition(isPrimary, anyNode, true, true)},
	{"isolate-gateway", NeedsSandbox, partition(isGateway, anyNode, true, true)},
	{"isolate-oracle", NeedsSandbox, partition(isOracle, anyNode, true, true)},
	{"mute-primary", NeedsSandbox, partition(isPrimary, anyNode, true, false)},
	{"deafen-primary", NeedsSandbox, partition(isPrimary, anyNode, false, true)},
	{"primary-without-standbys", NeedsSandbox | NeedsReplicas, partition(isPrimary, isStandby, true, true)},
	{"primary-without-meta", NeedsSandbox | NeedsReplicas, partition(isPrimary, isMeta, true, true)},
	{"primary-without-gateways", NeedsSandbox | NeedsReplicas, partition(isPrimary, isGateway, true, true)},
	{"gateway-without-primaries", NeedsSandbox, partition(isGateway, isPrimary, false, true)},
	{"split", NeedsSandbox, split},
	{"empty-disk", NeedsReplicas, emptyDisk(isMember)},
	{"empty-meta-disk", 0, emptyDisk(isMeta)},
	{"old-disk", NeedsReplicas, oldDisk(isMember)},
	{"old-meta-disk", 0, oldDisk(isMeta)},
	{"full-disk", NeedsSandbox, fullDisk},
	{"full-disks", NeedsSandbox, fillTogether},
	{"full-spill", NeedsSandbox, fullSpill},
	{"full-shm", NeedsSandbox, fullMemory},
	{"empty-shm", NeedsSandbox, emptyMemory},
	{"no-files-gateway", 0, noFiles(isGateway)},
	{"no-files-primary", 0, noFiles(isPrimary)},
	{"no-files-standby", NeedsReplicas, noFiles(isStandby)},
	{"no-files-oracle", 0, noFiles(isOracle)},
	{"damage-table", NeedsReplicas, cutTable},
	{"damage-member", NeedsReplicas, damage(isMember, memberHarms)},
	{"damage-small-file", NeedsReplicas, damage(isMember, smallHarms)},
	{"damage-primary", NeedsReplicas, loseTable(isPrimary)},
	{"damage-standby", NeedsReplicas, loseTable(isStandby)},
	{"damage-primary-wal", NeedsReplicas, damageWAL(isPrimary)},
	{"damage-standby-wal", NeedsReplicas, damageWAL(isStandby)},
	{"damage-page", NeedsReplicas, zeroPage},
	{"damage-meta", 0, damage(isMeta, metaHarms)},
	{"hang-meta-disk", NeedsSandbox | NeedsImages, hangDisk(isMeta)},
	{"hang-member-disk", NeedsSandbox | NeedsImages | NeedsReplicas, hangDisk(isMember)},
	{"hang-successor-disk", NeedsSandbox | NeedsImages | NeedsReplicas, hangSuccessor},
	{"swap-addresses", NeedsTwoShards, swapAddresses},
	{"freeze-receiver", NeedsReplicas, freezeReceivers(1, false)},
	{"freeze-receivers", NeedsReplicas, freezeReceivers(2, false)},
	{"lag-one-and-kill", NeedsReplicas, freezeReceivers(1, true)},
	{"lag-both-and-kill", NeedsReplicas, freezeReceivers(2, true)},
	{"lag-and-lose-disk", NeedsReplicas, loseDiskBesideLag},
	{"restart-beside-down", NeedsReplicas, restartBesideDown},
	{"lag-and-old-standby", NeedsReplicas, oldDiskBesideLag(floorKept, false)},
	{"lag-and-old-primary", NeedsReplicas, oldDiskBesideLag(floorKept, true)},
	{"lag-and-reboot", NeedsReplicas, oldDiskBesideLag(floorLost, false)},
	{"lag-and-old-floor", NeedsReplicas, oldDiskBesideLag(floorPutBack, false)},
	{"in-doubt-rewind", NeedsReplicas | NeedsTwoShards, rejoinInDoubt(false)},
	{"in-doubt-copy", NeedsReplicas | NeedsTwoShards, rejoinInDoubt(true)},
	{"vacuum", 0, vacuum},
	{"move-table", 0, moveTable},
	{"heavy-memory", 0, lethalStatement},
	{"heavy-sort", NeedsSandbox, largeSort},
	{"heavy-write", 0, bulkWrite},
	{"full-link", NeedsSandbox, narrowLink(10, usualLoad)},
	{"full-link-write", NeedsSandbox, narrowLink(150, bulkWrite)},
	{"slow-disk", NeedsSandbox | NeedsImages, slowDisk(isMember, false)},
	{"slow-disk-and-kill", NeedsSandbox | NeedsImages | NeedsReplicas, slowDisk(isStandby, true)},
	{"zone-kill", NeedsReplicas, killZone},
	{"zone-pause", NeedsReplicas, pauseZone},
	{"zone-cut", NeedsReplicas | NeedsSandbox, cutZone},
	{"clock-primary", NeedsClocks, stepClock(isPrimary)},
	{"clock-gateway", NeedsClocks, stepClock(isGateway)},
	{"clock-oracle", NeedsClocks, stepClock(isOracle)},
	{"clock-all", NeedsClocks, stepAllClocks},
	{"clock-and-kill", NeedsClocks, stepClocksAndKill},
	{"long-cut", NeedsReplicas | NeedsSandbox | NeedsMinutes, longCut},
}

type (
	injection = func(context.Context, *Injector) error
	suits     = func(health.Node) bool
)

func anyNode(health.Node) bool     { return true }
func isGateway(n health.Node) bool { return n.Role == health.Gateway }
func isMeta(n health.Node) bool    { return n.Role == health.Meta }
func isOracle(n health.Node) bool  { return n.Oracle }
func isMember(n health.Node) bool  { return n.Member != nil }
func isPrimary(n health.Node) bool { return isMember(n) && n.Primary }
func isStandby(n health.Node) bool { return isMember(n) && !n.Primary }

// killOne kills one node of each sort, at the same moment.
func killOne(sorts ...suits) injection {
	return func(ctx context.Context, j *Injector) error {
		for _, sort := range sorts {
			j.pick(sort)
		}
		defer j.hold(ctx, 0, 4000)
		return j.kill(j.fault.Nodes...)
	}
}

// stopOne sends SIGTERM, on which a leader hands over.
func stopOne(sort suits) injection {
	return func(ctx context.Context, j *Injector) error {
		name := j.pick(sort).Name
		j.stopped[name] = true
		defer j.hold(ctx, 0, 1000)
		return j.Cluster.Stop(name)
	}
}

func killPostgres(ctx context.Context, j *Injector) error {
	n := j.pick(isPrimary)
	defer j.hold(ctx, 500, 1000)
	if !slices.Contains(j.Cluster.PostgresPIDs(n.Name), n.PostgresPID) {
		return nil // it has been restarted since
	}
	return local.Signal(syscall.SIGKILL, n.PostgresPID)
}

func killBackend(ctx context.Context, j *Injector) error {
	pids := j.Cluster.PostgresPIDs(j.pick(isPrimary).Name)
	choice := j.Rand.Int()
	defer j.hold(ctx, 500, 1000)
	if len(pids) == 0 {
		return nil
	}
	return local.Signal(syscall.SIGKILL, pids[choice%len(pids)])
}

func killShard(ctx context.Context, j *Injector) error {
	j.fault.Nodes = j.membersOf(j.pick(isPrimary).Shard)
	defer j.hold(ctx, 0, 1000)
	return j.kill(j.fault.Nodes...)
}

// killTwice kills a primary and then its successor, once that serves or while it is being elected.
func killTwice(ctx context.Context, j *Injector) error {
	first := j.pick(isPrimary)
	if err := j.kill(first.Name); err != nil {
		return err
	}
	standbys := j.standbysOf(first)
	second := standbys[j.Rand.IntN(len(standbys))]
	waiting, cancel := context.WithTimeout(ctx, time.Duration(100+j.Rand.IntN(3000))*time.Millisecond)
	defer cancel()
	for alarm.Sleep(waiting, 10*time.Millisecond) {
		if successor, ok := j.Cluster.Status(waiting).Primary(first.Shard); ok {
			second = successor.Name
			break
		}
	}
	j.fault.Nodes = append(j.fault.Nodes, second)
	defer j.hold(ctx, 0, 1000)
	return errors.Join(j.start(first.Name), j.kill(second))
}

func killAll(_ context.Context, j *Injector) error {
	for _, n := range j.status.Nodes {
		j.strike(n)
	}
	j.fault.Nodes = []string{"every node"}
	return j.kill(j.names(anyNode)...)
}

// pause freezes a node's own process, its PostgreSQL, or both. Most pauses outlast a lease.
func pause(sort suits, node, postgres bool) injection {
	return func(ctx context.Context, j *Injector) error {
		n := j.pick(sort)
		signal := func(sig syscall.Signal) (err error) {
			if node {
				err = local.Signal(sig, j.Cluster.PID(n.Name))
			}
			if postgres {
				err = errors.Join(err, j.Cluster.SignalPostgres(sig, n.Name))
			}
			return err
		}
		err := signal(syscall.SIGSTOP)
		j.hold(ctx, 200, 7000)
		return errors.Join(err, signal(syscall.SIGCONT))
	}
}

// partition drops what one node sends to some others, what they send to it, or both.
func partition(sort, others suits, outward, inward bool) injection {
	return func(ctx context.Context, j *Injector) (err error) {
		victim := []string{j.pick(sort).Name}
		j.fault.Gateways = nil // its clients still reach it, and must keep their connections
		rest := j.names(func(n health.Node) bool { return others(n) && n.Name != victim[0] })
		if outward {
			err = j.Sandbox.cut(victim, rest)
		}
		if inward {
			err = errors.Join(err, j.Sandbox.cut(rest, victim))
		}
		j.hold(ctx, 500, 7000)
		return errors.Join(err, j.Sandbox.mend())
	}
}

// split puts each node on one of two sides at random.
func split(ctx context.Context, j *Injector) error {
	var sides [2][]string
	for _, name := range j.names(anyNode) {
		side := j.Rand.IntN(2)
		sides[side] = append(sides[side], name)
	}
	j.fault.Nodes = sides[0]
	err := errors.Join(j.Sandbox.cut(sides[0], sides[1]), j.Sandbox.cut(sides[1], sides[0]))
	j.hold(ctx, 500, 7000)
	return errors.Join(err, j.Sandbox.mend())
}

func emptyDisk(sort suits) injection {
	return func(_ context.Context, j *Injector) error {
		name := j.pick(sort).Name
		if err := j.kill(name); err != nil {
			return err
		}
		return empty(j.Cluster.NodeDir(name))
	}
}

// oldDisk copies a node's disk, lets the node catch up and acknowledge more, and then puts the copy back.
func oldDisk(sort suits) injection {
	return func(ctx context.Context, j *Injector) error {
		n := j.pick(sort)
		dir := j.Cluster.NodeDir(n.Name)
		saved := dir + ".old"
		defer os.RemoveAll(saved)
		if err := errors.Join(j.kill(n.Name), copyTree(dir, saved)); err != nil {
			return err
		}
		if j.awaitHealthy(ctx); len(j.Stuck) > 0 || ctx.Err() != nil {
			return nil
		}
		j.hold(ctx, 500, 1500)
		// Half the time its group's leader dies too, so the old disk could tip an election.
		victims := []string{n.Name}
		if j.Rand.IntN(2) == 0 {
			victims = j.names(func(o health.Node) bool {
				return o.Name == n.Name || isMeta(n) && isOracle(o) || isMember(n) && isPrimary(o) && o.Shard == n.Shard
			})
		}
		j.fault.Nodes, j.fault.Shard = victims, -1
		if err := errors.Join(j.kill(victims...), empty(dir), copyTree(saved, dir)); err != nil {
			return err
		}
		defer j.hold(ctx, 1000, 3000)
		return j.start(n.Name)
	}
}

func fullDisk(ctx context.Context, j *Injector) error {
	leader := j.Rand.IntN(2) == 0
	n := j.pick(func(n health.Node) bool {
		return slices.Contains(j.smallDisks, n.Name) && (!leader || isPrimary(n) || isOracle(n))
	})
	j.stopped[n.Name] = true // a node that cannot write may give up
	if j.usesImages() {
		return j.holdImageFull(ctx, j.Cluster.NodeDir(n.Name))
	}
	return j.holdFull(ctx, j.Cluster.NodeDir(n.Name))
}

// empty keeps the directory itself, which may be a mount point.
func empty(dir string) error {
	entries, err := os.ReadDir(dir)
	for _, entry := range entries {
		err = errors.Join(err, os.RemoveAll(filepath.Join(dir, entry.Name())))
	}
	return err
}

// copyTree keeps owners and modes, which PostgreSQL insists on.
func copyTree(from, to string) error {
	if output, err := exec.Command("cp", "-aT", "--", from, to).CombinedOutput(); err != nil {
		return fmt.Errorf("cp: %w %s", err, output)
	}
	return nil
}
