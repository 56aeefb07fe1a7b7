package faults

import (
	"context"
	"errors"

	"github.com/sluicedb/sluice/internal/tools/health"
)

// swapAddresses restarts a shard's members at another shard's addresses, which the meta nodes' records still name.
// Half the time those members come back at the first ones' addresses, and otherwise they stay down.
func swapAddresses(ctx context.Context, j *Injector) error {
	moved := j.pick(isPrimary).Shard
	away := j.pick(func(n health.Node) bool { return isPrimary(n) && n.Shard != moved }).Shard
	these, those := j.membersOf(moved), j.membersOf(away)
	j.fault.Nodes = append(j.membersOf(moved), those...)
	all, both := j.fault.Nodes, j.Rand.IntN(2) == 0
	err := j.kill(all...)
	for i := range these {
		if err = errors.Join(err, j.startAt(these[i], those[i])); both {
			err = errors.Join(err, j.startAt(those[i], these[i]))
		}
	}
	j.hold(ctx, 3000, 6000)
	return errors.Join(err, j.kill(all...))
}
