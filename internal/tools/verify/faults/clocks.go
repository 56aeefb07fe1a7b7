package faults

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"strconv"
	"time"

	"github.com/sluicedb/sluice/internal/tools/health"
)

// A step is of any size from a millisecond up to maxStep, which is past the retention of outcomes.
const maxStep = 72 * time.Hour

// StepsClocks reports whether k needs Injector.Clocks.
func (k Kind) StepsClocks() bool { return k.Needs&NeedsClocks != 0 }

// stepClock steps the wall clock of one node and its PostgreSQL.
func stepClock(sort suits) injection {
	return func(ctx context.Context, j *Injector) error {
		n := j.pick(sort)
		if err := j.checkClock(ctx, n); err != nil {
			return err
		}
		return j.jitter(ctx, n.Name)
	}
}

// stepAllClocks steps each node's by itself.
func stepAllClocks(ctx context.Context, j *Injector) error {
	j.fault.Nodes = j.names(anyNode)
	return j.jitter(ctx, j.fault.Nodes...)
}

// stepClocksAndKill has an election, and a start, while the clocks disagree.
func stepClocksAndKill(ctx context.Context, j *Injector) (err error) {
	names := j.names(anyNode)
	defer func() { err = errors.Join(err, j.releaseClocks(ctx, names)) }()
	if err := j.stepClocks(names); err != nil {
		return err
	}
	j.hold(ctx, 200, 1500)
	if err := killOne(isPrimary, isOracle)(ctx, j); err != nil {
		return err
	}
	return j.recover(ctx)
}

// jitter steps clocks back and forth: quickly, so that steps fall inside statements, and then with time for timers to fire.
func (j *Injector) jitter(ctx context.Context, names ...string) error {
	for _, most := range slices.Concat(slices.Repeat([]int{10}, 200), []int{1500, 1500}) {
		if err := j.stepClocks(names); err != nil {
			return err
		}
		j.hold(ctx, most/5, most)
	}
	return j.releaseClocks(ctx, names)
}

func (j *Injector) step() time.Duration {
	size := time.Duration(math.Pow(float64(maxStep.Milliseconds()), j.Rand.Float64())) * time.Millisecond
	return size * time.Duration(1-2*j.Rand.IntN(2))
}

func (j *Injector) stepClocks(names []string) (err error) {
	for _, name := range names {
		err = errors.Join(err, j.Clocks.Step(name, j.step()))
	}
	return err
}

// releaseClocks leaves each at the latest time that it has shown, and wakes the backends. The clients'
// pg_sleep waits for a time of day, on any PostgreSQL, and would otherwise last for as long as a step.
func (j *Injector) releaseClocks(ctx context.Context, names []string) (err error) {
	for _, name := range names {
		err = errors.Join(err, j.Clocks.Settle(name))
	}
	for _, n := range j.status.Nodes {
		if isMember(n) {
			j.ask(ctx, n, "SELECT pg_reload_conf()")
		}
	}
	return err
}

// checkClock fails if a step does not reach a member's PostgreSQL or a gateway, since the fault would then show nothing.
func (j *Injector) checkClock(ctx context.Context, n health.Node) error {
	before, known := j.timeAt(ctx, n)
	if err := j.Clocks.Step(n.Name, time.Hour); err != nil {
		return err
	}
	if after, still := j.timeAt(ctx, n); known && still && after.Sub(before) < time.Hour {
		return fmt.Errorf("the clock of %s has not moved", n.Name)
	}
	return nil
}

func (j *Injector) timeAt(ctx context.Context, n health.Node) (now time.Time, known bool) {
	const sql = "SELECT extract(epoch FROM now())::bigint"
	var rows [][][]byte
	if isMember(n) {
		rows, _ = j.ask(ctx, n, sql)
	} else if isGateway(n) {
		rows, _ = askAt(ctx, j.Cluster.DSNs()[j.fault.Gateways[0]], sql)
	}
	if len(rows) == 0 {
		return now, false
	}
	seconds, err := strconv.ParseInt(string(rows[0][0]), 10, 64)
	return time.Unix(seconds, 0), err == nil
}
