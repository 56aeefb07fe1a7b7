package faults

import (
	"context"
	"errors"
	"fmt"
	"os/exec"
	"slices"
	"strings"
	"syscall"

	"github.com/sluicedb/sluice/internal/tools/health"
)

// slowDisk lets a member's disk take writes only for moments, for some seconds. Then its primary may die, while a standby is still behind.
func slowDisk(sort suits, killsPrimary bool) injection {
	return func(ctx context.Context, j *Injector) error {
		n := j.pick(func(n health.Node) bool { return sort(n) && slices.Contains(j.smallDisks, n.Name) })
		// As in hang, the disk is thawed even if this process is killed.
		const script = `for i in $(seq 20); do fsfreeze --freeze "$0" || exit; sleep "$1"; fsfreeze --unfreeze "$0" || exit; sleep 0.02; done`
		cmd := exec.Command("sh", "-c", script, j.Cluster.NodeDir(n.Name), fmt.Sprintf("0.%03d", 50+j.Rand.IntN(350)))
		cmd.SysProcAttr, cmd.Stderr = &syscall.SysProcAttr{Setsid: true}, j.Log
		if err := cmd.Run(); err != nil || !killsPrimary {
			return err
		}
		defer j.hold(ctx, 1000, 4000)
		return j.kill(j.pick(leadsShardZero).Name)
	}
}

// narrowLink limits what the primary of shard 0 sends to between one and four times so many Mbit/s, during another fault.
func narrowLink(least int, meanwhile injection) injection {
	return func(ctx context.Context, j *Injector) error {
		name := j.names(leadsShardZero)[0]
		limit := fmt.Sprintf("rate %dmbit burst 256k latency %dms", least+j.Rand.IntN(3*least), 20+j.Rand.IntN(200))
		if err := j.Sandbox.shape(name, "add dev eth0 root tbf "+limit); err != nil {
			return err
		}
		return errors.Join(meanwhile(ctx, j), j.Sandbox.shape(name, "delete dev eth0 root"))
	}
}

// shape changes the queue of what a node sends.
func (s *Sandbox) shape(node, command string) error {
	return s.within(node, func() error {
		if output, err := exec.Command("tc", strings.Fields("qdisc "+command)...).CombinedOutput(); err != nil {
			return fmt.Errorf("tc, from iproute2: %w %s", err, output)
		}
		return nil
	})
}

// usualLoad leaves it to the clients, and so to their exports.
func usualLoad(ctx context.Context, j *Injector) error {
	j.pick(leadsShardZero)
	j.hold(ctx, 3000, 9000)
	return nil
}

// bulkWrite has two statements write 50 MB each on shard 0.
func bulkWrite(ctx context.Context, j *Injector) error {
	const statements = `BEGIN; DROP TABLE IF EXISTS verify_wide; CREATE TABLE verify_wide (n int, pad text); COMMIT;
		BEGIN; INSERT INTO verify_wide SELECT generate_series(1, 50000), repeat('x', 1000); UPDATE verify_wide SET n = -n; COMMIT`
	j.pick(leadsShardZero)
	ended, err := j.startHeavy(ctx, statements)
	if err != nil {
		return err
	}
	if got := <-ended; ctx.Err() == nil && got != fmt.Sprint(nil) {
		j.Stuck = append(j.Stuck, "a bulk write gave "+got)
	}
	return nil
}
