package failover

import (
	"context"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/sluicedb/sluice/internal/alarm"
	"github.com/sluicedb/sluice/internal/tools/local"
	"github.com/sluicedb/sluice/test/testcluster"
)

// fill writes so many megabytes of WAL in one statement, and leaves no rows.
const fill = "SELECT count(pg_logical_emit_message(true, 'fill', repeat('x', 200))) FROM generate_series(1, %d * 4096)"

// The laggard lacks more WAL than a standby keeps for itself, and its successor must have that.
func TestFailoverBesideALaggardTakesNoCopy(t *testing.T) {
	s := newScene(t)
	postgres, log := directly(t, s.primary), s.log(s.second)
	var receiver []int
	testcluster.Eventually(t, "a WAL receiver", func() bool { receiver = processes(s.second, "walreceiver"); return len(receiver) == 1 })
	s.must(local.Signal(syscall.SIGSTOP, receiver...))
	for range 4 {
		postgres.Run(fill, 16)
		postgres.Run("CHECKPOINT")
	}
	testcluster.Eventually(t, "status to tell of the lag", func() bool {
		n := s.status(s.second)
		return !n.CaughtUp && !n.Healthy && n.LagBytes > 32<<20 && n.LagSeconds > 5 && strings.Contains(n.Problem, "behind its primary")
	})
	directly(t, s.first).Run("CHECKPOINT")
	s.killPrimary()
	s.restart(s.first)
	s.must(local.Signal(syscall.SIGKILL, receiver...))
	s.awaitCommits()
	if s.awaitCaughtUp(s.second); strings.Contains(log(), "no longer has the WAL") {
		t.Errorf("it took a new copy:\n%s", log())
	}
	s.check()
}

// One standby replays for a sixtieth of the time, so beside a free writer its lag would only grow. The writer takes a step only
// when the node has just answered and the standby has lately moved, so a busy machine slows all three, and the bound always holds.
func TestBulkWriterWaitsForASlowStandby(t *testing.T) {
	const allowed, most = 160 << 20, 600 << 20
	const heldEnough = 5 // seconds
	s := newScene(t)
	postgres, slow := directly(t, s.primary), directly(t, s.second)
	held := func() float64 { return testcluster.Metric(t, s.primary, "sluice_member_paced_seconds_total") }
	logged := func() int { return postgres.Int("SELECT (pg_current_wal_insert_lsn() - '0/0')::bigint") }
	restore := slowDown(t, 300*time.Millisecond, processes(s.second, "startup"))
	postgres.Run("BEGIN")
	start, heldBefore := logged(), held()
	end, replayed, peak, movedAt := start, 0, 0, time.Now()
	for end < start+most && peak <= allowed && held() < heldBefore+heldEnough {
		postgres.Run(fill, 3)
		end = logged()
		testcluster.Eventually(t, "the standby to move", func() bool {
			if now := slow.Int("SELECT (pg_last_wal_replay_lsn() - '0/0')::bigint"); now > replayed {
				replayed, movedAt = now, time.Now()
			}
			peak = max(peak, end-replayed)
			return end-replayed < 16<<20 || time.Since(movedAt) < 500*time.Millisecond // the log's end may not have been sent
		})
	}
	t.Logf("%d MiB written, %.1f s held, at most %d MiB behind", (end-start)>>20, held()-heldBefore, peak>>20)
	postgres.Run("COMMIT")
	restore()
	if peak > allowed {
		t.Error("the writer was not held")
	}
	s.check()
}

// A long statement may get ahead while the machine leaves the node or the standby no time, and must then be held until the standby has gained again.
func TestBulkWriterThatGetsAheadIsHeldAgain(t *testing.T) {
	s := newScene(t)
	postgres, slow, replay := directly(t, s.primary), directly(t, s.second), processes(s.second, "startup")
	restore := slowDown(t, 100*time.Millisecond, replay)
	const allowed, most = 160, 1500 // MiB
	postgres.Run("BEGIN")
	postgres.Run(fill, 200)
	behind := most
	for written := 200; written < most && behind > allowed; written += 100 {
		postgres.Run(fill, 100)
		behind = slow.Int("SELECT ('%s'::pg_lsn - pg_last_wal_replay_lsn())::bigint >> 20", postgres.Run("SELECT pg_current_wal_insert_lsn()"))
		t.Logf("%d MiB behind", behind)
	}
	postgres.Run("COMMIT")
	restore()
	if behind > allowed {
		t.Error("the writer was not held")
	}
	s.check()
}

// slowDown lets processes run for 5 ms after each pause.
func slowDown(t testing.TB, pause time.Duration, pids []int) (restore func()) {
	ctx, cancel := context.WithCancel(t.Context())
	var slowing sync.WaitGroup
	slowing.Go(func() {
		for ctx.Err() == nil {
			_ = local.Signal(syscall.SIGSTOP, pids...)
			alarm.Sleep(ctx, pause)
			_ = local.Signal(syscall.SIGCONT, pids...)
			alarm.Sleep(ctx, 5*time.Millisecond)
		}
	})
	return func() {
		cancel()
		slowing.Wait()
	}
}
