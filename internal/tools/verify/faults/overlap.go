package faults

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/sluicedb/sluice/internal/tools/health"
	"github.com/sluicedb/sluice/internal/tools/verify/history"
)

var (
	kills      = []string{"kill-primary", "kill-standby", "kill-gateway", "kill-oracle", "kill-postgres", "kill-shard"}
	pauses     = []string{"pause-primary", "pause-primary-node", "pause-postgres", "pause-standby", "pause-gateway", "pause-oracle"}
	partitions = []string{"isolate-primary", "isolate-gateway", "isolate-oracle", "mute-primary", "deafen-primary", "primary-without-standbys", "split"}
	lostDisks  = []string{"empty-disk", "empty-meta-disk"}
	damages    = []string{"damage-primary-wal", "damage-standby-wal", "damage-page"}
	hangs      = []string{"hang-meta-disk", "hang-member-disk", "hang-successor-disk"}
	breaks     = slices.Concat(kills, partitions)
)

// No pair has two lost disks, which nothing survives, or two partitions, which would be mended together.
var overlapping = []Kind{
	{"overlap-kill", 0, overlap(kills, slices.Concat(kills, pauses, partitions, lostDisks), false)},
	{"overlap-pause", 0, overlap(pauses, slices.Concat(kills, pauses, partitions, lostDisks), false)},
	{"overlap-partition", NeedsSandbox, overlap(partitions, slices.Concat(kills, pauses, lostDisks), false)},
	{"overlap-damage", NeedsReplicas, overlap(damages, breaks, false)},
	{"overlap-hang", NeedsSandbox | NeedsImages, overlap(hangs, breaks, false)},
	{"overlap-vacuum", NeedsSandbox | NeedsImages, overlap([]string{"vacuum"}, []string{"lose-power", "kill-shard", "lag-both-and-kill", "empty-disk"}, false)},
	{"overlap-move", 0, overlap([]string{"move-table"}, slices.Concat(kills, kills, pauses, partitions, lostDisks), false)},
	{"overlap-swap", NeedsTwoShards, overlap([]string{"swap-addresses"}, slices.Concat([]string{"kill-gateway", "kill-oracle"}, partitions), false)},
	{"overlap-rejoin", 0, overlap(slices.Concat(kills, lostDisks, lostDisks), slices.Concat(kills, pauses, partitions), true)},
}

// overlap injects a second fault while a first one lasts, or else while the first one's victims rejoin.
func overlap(firsts, seconds []string, rejoining bool) injection {
	return func(ctx context.Context, j *Injector) error {
		first, second, whole := j.anyOf(firsts), j.anyOf(seconds), j.fault
		part := func(kind Kind) error {
			outer := j.fault
			j.fault = history.Fault{}
			err := kind.inject(ctx, j)
			victims := j.fault.Nodes
			if len(j.fault.Parts) > 0 {
				victims = j.fault.Parts
			}
			whole.Parts = append(whole.Parts, fmt.Sprintf("%s of %s", kind.Name, strings.Join(victims, " and ")))
			whole.Nodes, whole.Gateways = append(whole.Nodes, j.fault.Nodes...), append(whole.Gateways, j.fault.Gateways...)
			j.fault = outer
			return err
		}
		var firstErr, secondErr error
		strikeAgain := func() {
			j.noteSuccessors(ctx)
			secondErr = part(second)
		}
		if rejoining {
			firstErr = part(first)
			for _, name := range j.names(func(n health.Node) bool { return j.stopped[n.Name] }) {
				firstErr = errors.Join(firstErr, j.start(name))
			}
			j.hold(ctx, 0, 1500)
			strikeAgain()
		} else {
			j.meanwhile = strikeAgain
			firstErr = part(first)
			slices.Reverse(whole.Parts) // the second ended first
		}
		j.fault, j.meanwhile = whole, nil
		return errors.Join(firstErr, secondErr)
	}
}

// anyOf picks one of the named kinds that this cluster allows.
func (j *Injector) anyOf(names []string) Kind {
	for {
		name := names[j.Rand.IntN(len(names))]
		kind := single[slices.IndexFunc(single, func(k Kind) bool { return k.Name == name })]
		if (kind.Needs&NeedsSandbox == 0 || j.Sandbox != nil) && (kind.Needs&NeedsReplicas == 0 || j.Cluster.Spec.Replicas > 1) {
			return kind
		}
	}
}

// noteSuccessors adds the leaders that were elected since the fault began to those that can be struck.
func (j *Injector) noteSuccessors(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, 300*time.Millisecond)
	defer cancel()
	for _, now := range j.Cluster.Status(ctx).Nodes {
		i := slices.IndexFunc(j.status.Nodes, func(n health.Node) bool { return n.Name == now.Name })
		if i >= 0 && (isPrimary(now) || isOracle(now)) {
			j.status.Nodes[i] = now
		}
	}
}
