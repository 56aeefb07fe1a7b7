// Package faults breaks a local cluster in seeded ways, and mends it again.
//
// It stays within what the cluster promises to survive: each fault, or pair of
// overlapping ones, is undone, and every node is healthy again, before the next
// begins. So a group of three never has more than one lost or outdated disk.
//
// It signals only the cluster's own processes, and changes networks and mounts
// only inside a Sandbox.
package faults

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"syscall"
	"time"

	"github.com/jackc/pgx/v5/pgconn"

	"github.com/sluicedb/sluice/internal/alarm"
	"github.com/sluicedb/sluice/internal/tools/health"
	"github.com/sluicedb/sluice/internal/tools/local"
	"github.com/sluicedb/sluice/internal/tools/verify/history"
	"github.com/sluicedb/sluice/internal/tools/verify/wallclock"
)

const (
	// recoveryLimit is how long a mended cluster may take to be healthy.
	recoveryLimit = 90 * time.Second
	// inDoubtLimit is how long prepared transactions may stay after that.
	inDoubtLimit = 10 * time.Second
)

// Load is what faults need to know of the clients.
type Load interface {
	Now() history.Time
	// Loading reports whether a bulk load is under way.
	Loading() bool
	// Served returns when the latest write that a shard has committed was sent.
	Served(shard int) history.Time
}

// Injector runs a cluster and its faults. It belongs to one goroutine.
type Injector struct {
	Cluster *local.Cluster
	// Sandbox is nil where no chosen kind of fault needs one.
	Sandbox *Sandbox
	// Clocks is nil likewise.
	Clocks *wallclock.Clocks
	// Needed are paths that members use. They stay in sight of one that gets a /dev/shm of its own.
	Needed []string
	Kinds  []Kind
	// Splits lists the shards that faults may split, in order.
	Splits []int
	// UpgradeTo, if set, is the program that the cluster is upgraded to between the first faults.
	UpgradeTo string
	Rand      *rand.Rand
	Log       io.Writer

	// Faults, Crashes, Stuck and FalseAlarms are for the history.
	Faults                      []history.Fault
	Crashes, Stuck, FalseAlarms []string

	load       Load
	fault      history.Fault   // the one under way
	status     health.Report   // from just before it
	stopped    map[string]bool // nodes that it gave a reason to stop
	harmed     []string        // nodes whose disks it has damaged
	alarms     map[string]*alarms
	smallDisks []string
	mounts     []string
	round      []Kind          // the kinds that have yet to get their turn
	upgraded   map[string]bool // nodes that run UpgradeTo
	meanwhile  func()          // a second fault, for the next hold
}

// Start starts every node, and waits until all are healthy.
func (j *Injector) Start(ctx context.Context) error {
	j.stopped, j.alarms = map[string]bool{}, map[string]*alarms{}
	for _, n := range j.Cluster.Nodes() {
		j.stopped[n.Name] = true
		if j.Sandbox == nil {
			continue
		}
		if n.Role == health.Shard && n.Shard == 0 || n.Role == health.Meta {
			j.smallDisks = append(j.smallDisks, n.Name)
		}
		var err error
		if small := slices.Contains(j.smallDisks, n.Name); small && j.usesImages() {
			err = j.mountImage(j.Cluster.NodeDir(n.Name))
		} else if small || n.Name == spiller {
			err = j.mount(j.Cluster.NodeDir(n.Name))
		}
		if err != nil {
			return err
		}
	}
	return j.recover(ctx)
}

// mount puts a directory in memory, unless it is there.
func (j *Injector) mount(dir string) error {
	if slices.Contains(j.mounts, dir) {
		return nil
	}
	if err := j.Sandbox.mountDisk(dir); err != nil {
		return err
	}
	j.mounts = append(j.mounts, dir)
	return nil
}

// Run injects faults until there have been so many, if count is not 0, or until
// the time is up. It goes through the kinds in shuffled rounds, so each gets its turn.
func (j *Injector) Run(ctx context.Context, load Load, until history.Time, count int) error {
	j.load = load
	if j.UpgradeTo != "" {
		if err := j.upgrade(ctx); err != nil || len(j.Stuck) > 0 {
			return err
		}
	}
	for j.hold(ctx, 500, 1500); len(j.Kinds) > 0 && ctx.Err() == nil && load.Now() < until; j.hold(ctx, 300, 1000) {
		if err := j.inject(ctx, j.nextKind()); err != nil {
			return err
		}
		if len(j.Stuck) > 0 || count > 0 && len(j.Faults) >= count {
			return nil
		}
	}
	alarm.Sleep(ctx, until-load.Now())
	return nil
}

func (j *Injector) nextKind() (kind Kind) {
	if len(j.round) == 0 {
		j.round = slices.Clone(j.Kinds)
		j.Rand.Shuffle(len(j.round), func(a, b int) { j.round[a], j.round[b] = j.round[b], j.round[a] })
	}
	kind, j.round = j.round[0], j.round[1:]
	return kind
}

func (j *Injector) inject(ctx context.Context, kind Kind) error {
	if j.awaitHealthy(ctx); len(j.Stuck) > 0 || ctx.Err() != nil {
		return nil
	}
	j.fault = history.Fault{Kind: kind.Name, Shard: -1, Start: j.load.Now()}
	if err := kind.inject(ctx, j); err != nil {
		// The run fails, but its record may show why, so that is still checked.
		j.Stuck = append(j.Stuck, fmt.Sprintf("%s could not be made or undone: %v", kind.Name, err))
	}
	j.awaitHealthy(ctx)
	j.fault.End = j.load.Now()
	j.Faults = append(j.Faults, j.fault)
	fmt.Fprintf(j.Log, "fault %d: %v\n", len(j.Faults), j.fault)
	return j.findFalseAlarms()
}

func (j *Injector) awaitHealthy(ctx context.Context) {
	if err := j.recover(ctx); err != nil && ctx.Err() == nil {
		j.Stuck = append(j.Stuck, fmt.Sprintf("the cluster did not recover from %s of %v: %v", j.fault.Kind, j.fault.Nodes, err))
	}
}

// recover starts the nodes that are down, and notes those that nobody had stopped.
func (j *Injector) recover(ctx context.Context) error {
	const maxCrashes = 5
	ctx, cancel := context.WithTimeout(ctx, recoveryLimit)
	defer cancel()
	for crashes := 0; ; crashes++ {
		for _, n := range slices.Backward(j.Cluster.Nodes()) {
			if j.Cluster.PID(n.Name) != 0 {
				continue
			}
			if !j.stopped[n.Name] {
				j.Crashes = append(j.Crashes, fmt.Sprintf("%s stopped by itself; see %s", n.Name, j.Cluster.LogFile(n.Name)))
			}
			if err := j.start(n.Name); err != nil {
				return err
			}
		}
		clear(j.stopped)
		// AwaitHealthy gives up at once when a node stops.
		if err := j.Cluster.AwaitHealthy(ctx); ctx.Err() != nil || crashes == maxCrashes && err != nil {
			return err
		} else if j.status = j.Cluster.Status(ctx); err == nil && j.whole() {
			return nil
		}
	}
}

func (j *Injector) whole() bool {
	return !slices.ContainsFunc(j.status.Nodes, func(n health.Node) bool { return !n.Healthy || n.Member != nil && !n.CaughtUp })
}

// Settle checks, once the load has stopped, that the cluster is whole and nothing is left prepared.
func (j *Injector) Settle(ctx context.Context) {
	if len(j.Stuck) == 0 {
		j.killStuckGateways(ctx)
		j.awaitHealthy(ctx)
	}
	if err := j.findFalseAlarms(); err != nil {
		j.Stuck = append(j.Stuck, "cannot read a member's log: "+err.Error())
	}
	alarm.Sleep(ctx, 1200*time.Millisecond) // a transaction counts as in doubt after a second
	for deadline := time.Now().Add(inDoubtLimit); alarm.Sleep(ctx, 100*time.Millisecond); {
		if inDoubt := j.Cluster.Status(ctx).InDoubt; inDoubt == 0 {
			return
		} else if time.Now().After(deadline) {
			j.Stuck = append(j.Stuck, fmt.Sprintf("%d transactions stayed prepared", inDoubt))
			return
		}
	}
}

// killStuckGateways fails the run for each that takes no client. One that knows a schema which has been lost
// serves nobody until it restarts, and the record could not show that loss without the final lists.
func (j *Injector) killStuckGateways(ctx context.Context) {
	for i, name := range j.names(isGateway) {
		serves := j.await(ctx, recoveryLimit, func() bool {
			_, ok := askAt(ctx, j.Cluster.DSNs()[i], "SELECT 1")
			return ok
		})
		if !serves && ctx.Err() == nil {
			j.Stuck = append(j.Stuck, name+" served no client once the faults had ended")
			_ = j.kill(name) // the run has failed anyway
		}
	}
}

// hold waits for a random number of milliseconds, or a part of that and then for a second fault.
func (j *Injector) hold(ctx context.Context, least, most int) {
	wait := time.Duration(least+j.Rand.IntN(most-least)) * time.Millisecond
	if second := j.meanwhile; second != nil {
		j.meanwhile, wait = nil, wait/3
		defer second()
	}
	alarm.Sleep(ctx, wait)
}

// strike notes a node as a victim of the fault, and returns its name.
func (j *Injector) strike(n health.Node) string {
	j.fault.Nodes = append(j.fault.Nodes, n.Name)
	if n.Role == health.Gateway {
		j.fault.Gateways = append(j.fault.Gateways, slices.IndexFunc(j.status.Nodes, func(o health.Node) bool { return o.Name == n.Name }))
	} else if n.Member != nil && n.Primary {
		j.fault.Shard = n.Shard
	}
	return n.Name
}

// pick strikes one of the nodes that suit.
func (j *Injector) pick(suits func(health.Node) bool) health.Node {
	nodes := slices.DeleteFunc(slices.Clone(j.status.Nodes), func(n health.Node) bool { return !suits(n) })
	n := nodes[j.Rand.IntN(len(nodes))]
	j.strike(n)
	return n
}

func (j *Injector) names(suits func(health.Node) bool) (names []string) {
	for _, n := range j.status.Nodes {
		if suits(n) {
			names = append(names, n.Name)
		}
	}
	return names
}

func (j *Injector) membersOf(shard int) []string {
	return j.names(func(n health.Node) bool { return isMember(n) && n.Shard == shard })
}

// ask runs a statement on a member's own PostgreSQL, and reports whether that has answered.
func (j *Injector) ask(ctx context.Context, n health.Node, sql string, args ...[]byte) (rows [][][]byte, ok bool) {
	return askAt(ctx, j.Cluster.SocketDSN(n), sql, args...)
}

func askAt(ctx context.Context, dsn, sql string, args ...[]byte) (rows [][][]byte, ok bool) {
	ctx, cancel := context.WithTimeout(ctx, 5*time.Second)
	defer cancel()
	conn, err := pgconn.Connect(ctx, dsn)
	if err != nil {
		return nil, false
	}
	defer conn.Close(ctx)
	found := conn.ExecParams(ctx, sql, args, nil, nil, nil).Read()
	return found.Rows, found.Err == nil
}

func (j *Injector) start(name string) error { return j.startAt(name, name) }

// startAt starts a node at the addresses of the one named place.
func (j *Injector) startAt(name, place string) error {
	cluster := j.clusterFor(name)
	if j.Clocks != nil {
		clock, err := j.Clocks.Env(name)
		if err != nil {
			return err
		}
		cluster.Env = append(slices.Clip(cluster.Env), clock)
	}
	if j.Sandbox == nil {
		return cluster.StartAt(name, place)
	}
	member := slices.ContainsFunc(j.Cluster.Nodes(), func(n local.Node) bool { return n.Name == name && n.Role == health.Shard })
	if member {
		if err := j.mount(j.memoryOf(name)); err != nil {
			return err
		}
	}
	return j.Sandbox.within(place, func() error {
		if name == spiller && j.hasKind("full-spill") {
			return cluster.Start(name, spillerBuffer)
		}
		if member {
			if err := replaceMemory(j.memoryOf(name), j.Needed); err != nil {
				return err
			}
		}
		return cluster.StartAt(name, place)
	})
}

func (j *Injector) kill(names ...string) error {
	for _, name := range names {
		j.stopped[name] = true
	}
	return j.Cluster.Kill(names...)
}

// Stop stops the cluster, and frees the disks that are in memory.
func (j *Injector) Stop() error {
	err := j.Cluster.Down()
	for _, dir := range slices.Backward(j.mounts) {
		err = errors.Join(err, syscall.Unmount(dir, syscall.MNT_DETACH))
	}
	return err
}
