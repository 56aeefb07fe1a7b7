package faults

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/sluicedb/sluice/internal/alarm"
	"github.com/sluicedb/sluice/internal/tools/verify/history"
)

// The faults here last until their shard serves again, so mending them cannot hide a shard that is stuck.
const (
	serviceLimit = 30 * time.Second
	loadLimit    = 3 * time.Second
)

// losePrimary kills a primary, in the middle of a bulk load if one comes soon.
func losePrimary(ctx context.Context, j *Injector) error {
	j.await(ctx, loadLimit, j.load.Loading)
	j.fault.Start = j.load.Now()
	if err := j.kill(j.pick(isPrimary).Name); err != nil {
		return err
	}
	j.awaitService(ctx)
	return nil
}

// loseLinks drops what a primary sends to the gateways, so it commits statements whose replies are lost.
func loseLinks(ctx context.Context, j *Injector) error {
	err := j.Sandbox.cut([]string{j.pick(isPrimary).Name}, j.names(isGateway))
	j.awaitService(ctx)
	return errors.Join(err, j.Sandbox.mend())
}

func (j *Injector) awaitService(ctx context.Context) { j.awaitShard(ctx, j.fault.Shard, j.load.Now()) }

func (j *Injector) awaitShard(ctx context.Context, shard int, struck history.Time) {
	if !j.await(ctx, serviceLimit, func() bool { return j.load.Served(shard) > struck }) && ctx.Err() == nil {
		j.Stuck = append(j.Stuck, fmt.Sprintf("shard %d committed nothing for %v after %s of %v", shard, serviceLimit, j.fault.Kind, j.fault.Nodes))
	}
}

func (j *Injector) await(ctx context.Context, limit time.Duration, done func() bool) bool {
	for until := j.load.Now() + limit; !done(); {
		if !alarm.Sleep(ctx, 5*time.Millisecond) || j.load.Now() > until {
			return false
		}
	}
	return true
}
