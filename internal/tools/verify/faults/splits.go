package faults

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/sluicedb/sluice/internal/alarm"
	"github.com/sluicedb/sluice/internal/link"
	"github.com/sluicedb/sluice/internal/meta/topology"
	"github.com/sluicedb/sluice/internal/tools/health"
	splitting "github.com/sluicedb/sluice/internal/tools/split"
)

// Each of these adds a shard, until the run's Splits are used up. From then on they abandon theirs.
var splits = []Kind{
	{"shard-split", 0, splitShard(nil)},
	{"shard-split-fault", 0, splitShard((*Injector).harmSplit)},
	{"shard-split-interrupt", 0, splitShard((*Injector).interruptSplit)},
}

// Splits reports whether the kind splits a shard.
func (k Kind) Splits() bool {
	return slices.ContainsFunc(splits, func(other Kind) bool { return other.Name == k.Name })
}

// PlanSplits chooses the shards that a run splits, in order. Each may be the child of an earlier split.
func PlanSplits(seed uint64, shards, count int) (parents []int) {
	random := rand.New(rand.NewPCG(seed, 1<<62))
	// The clients have few keys, and need some on every shard.
	const deepest = 2
	depths := make([]int, max(shards, 0))
	for len(parents) < min(count, shards<<deepest-shards) {
		if parent := random.IntN(len(depths)); depths[parent] < deepest {
			depths[parent]++
			depths, parents = append(depths, depths[parent]), append(parents, parent)
		}
	}
	return parents
}

// underWay is a split whose command runs beside the Injector.
type underWay struct {
	splitting.Options
	child int
	// stop ends the command as its death would, and ended has its result.
	stop  context.CancelFunc
	ended chan error
}

func (s *underWay) start(ctx context.Context) {
	ctx, s.stop = context.WithCancel(ctx)
	ended := make(chan error, 1)
	s.ended = ended
	go func() {
		_, err := splitting.Run(ctx, s.Options)
		ended <- err
	}()
}

// splitShard makes the next split of the plan, and has harm, if any, strike at some step of it.
func splitShard(harm func(*Injector, context.Context, *underWay) error) injection {
	return func(ctx context.Context, j *Injector) error {
		// A first split warns of a trigger that the clients use on any number of shards.
		s := &underWay{Options: splitting.Options{Meta: j.Cluster.MetaAddrs(), Secret: j.Cluster.Secret, Force: true}, child: j.Cluster.Shards()}
		made := s.child - j.Cluster.Spec.Shards
		if made >= len(j.Splits) {
			return j.abandonSplit(ctx, s)
		}
		s.Shard = j.Splits[made]
		j.pick(func(n health.Node) bool { return isPrimary(n) && n.Shard == s.Shard })
		if err := j.startMembers(s.child); err != nil {
			return err
		}
		limited, cancel := context.WithTimeout(ctx, 2*recoveryLimit)
		defer cancel()
		s.start(limited)
		if harm != nil {
			j.awaitStep(limited, s)
			if err := harm(j, limited, s); err != nil {
				return err
			}
		}
		if err := <-s.ended; err != nil && ctx.Err() == nil {
			j.Stuck = append(j.Stuck, fmt.Sprintf("shard %d was not split: %v", s.Shard, err))
		}
		return nil
	}
}

func (j *Injector) startMembers(shard int) error {
	err := j.Cluster.AddShard(shard)
	for _, n := range j.Cluster.Members(shard) {
		err = errors.Join(err, j.start(n.Name))
	}
	return err
}

// awaitStep returns at a random moment of the copying or, more often, of what follows the fork.
func (j *Injector) awaitStep(ctx context.Context, s *underWay) {
	if j.Rand.IntN(4) == 0 {
		j.hold(ctx, 0, 3000)
		return
	}
	dialer := link.NewDialer(s.Secret)
	defer dialer.Close()
	records := topology.NewClient(s.Meta, dialer)
	for alarm.Sleep(ctx, 10*time.Millisecond) {
		if record, _ := records.Read(ctx, s.child); record.Origin.Stage == topology.Forked || record.Origin.Stage == topology.Done {
			break
		}
	}
	j.hold(ctx, 0, 1+j.Rand.IntN(1000))
}

// harmSplit kills, pauses or cuts off a node of one half, or one that is neither's.
func (j *Injector) harmSplit(ctx context.Context, s *underWay) error {
	// A kind picks its victims from the status.
	target := []int{s.Shard, s.Shard, s.child, j.Rand.IntN(s.child)}[j.Rand.IntN(4)]
	j.status.Nodes = slices.DeleteFunc(j.status.Nodes, func(n health.Node) bool { return isMember(n) && n.Shard != target })
	if target == s.child {
		members := j.Cluster.Members(s.child)
		chosen := j.Rand.IntN(len(members)) // it is not known which will be elected
		for i, n := range members {
			j.status.Nodes = append(j.status.Nodes, health.Node{Name: n.Name, Role: n.Role, Member: &health.Member{Shard: n.Shard, Primary: i == chosen}})
		}
	}
	// These two need more of the status.
	unfit := func(name string) bool { return name == "kill-postgres" || name == "split" }
	kind := j.anyOf(slices.DeleteFunc(slices.Concat(kills, kills, pauses, partitions), unfit))
	j.fault.Nodes = nil
	err := kind.inject(ctx, j)
	j.fault.Shard, j.fault.Parts = -1, []string{fmt.Sprint("split of shard ", s.Shard), kind.Name}
	for name := range j.stopped {
		err = errors.Join(err, j.start(name))
	}
	return err
}

// interruptSplit ends the command, perhaps abandons the split, and runs the command again.
func (j *Injector) interruptSplit(ctx context.Context, s *underWay) error {
	s.stop()
	if err := <-s.ended; err == nil {
		s.ended <- nil // it had finished
		return nil
	}
	if j.Rand.IntN(2) == 0 {
		_ = splitting.Abandon(ctx, s.Options) // it may have committed
	}
	j.hold(ctx, 0, 1000)
	s.start(ctx)
	return nil
}

// abandonSplit begins a split for which no nodes are started, and gives it up.
func (j *Injector) abandonSplit(ctx context.Context, s *underWay) error {
	s.Shard = j.Rand.IntN(s.child)
	s.Recruit = func(int) error { return errors.New("no nodes") }
	_, failure := splitting.Run(ctx, s.Options)
	if failure == nil {
		return errors.New("a split without nodes has succeeded")
	}
	if err := splitting.Abandon(ctx, s.Options); err != nil {
		return fmt.Errorf("%w, after %w", err, failure)
	}
	return nil
}
