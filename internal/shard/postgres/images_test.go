package postgres

import (
	"context"
	"errors"
	"strconv"
	"syscall"
	"testing"
	"time"
)

// Another member may replay from the old primary's last checkpoint, and needs each page's image after that.
func TestNewPrimaryLogsImagesSinceTheOldOnesCheckpoint(t *testing.T) {
	a, b := pair(t, options(t), options(t))
	a.sql("CREATE TABLE t WITH (autovacuum_enabled = off) AS SELECT generate_series(1, 200) v")
	a.sql("SELECT count(*) FROM t")
	a.checkpoint()
	check(b.follow(a, 2))
	at := b.fence()
	checkpointer := must(strconv.Atoi(b.sql("SELECT pid FROM pg_stat_activity WHERE backend_type = 'checkpointer'")))
	check(syscall.Kill(checkpointer, syscall.SIGSTOP)) // as if in a slow restartpoint
	must(b.Promote(b.ctx, at, 3))
	ctx, cancel := context.WithTimeout(b.ctx, 200*time.Millisecond)
	defer cancel()
	if b.AwaitImages(ctx) == nil {
		t.Error("the primary was ready before its checkpoint had begun")
	}
	check(syscall.Kill(checkpointer, syscall.SIGCONT))
	check(b.AwaitImages(b.ctx))
	before := b.sql("SELECT pg_current_wal_insert_lsn()")
	b.sql("DELETE FROM t WHERE v = 1")
	b.expect("SELECT pg_current_wal_insert_lsn() - '"+before+"' > 4000", "t")
}

func TestReplayThatCrashesIsDamage(t *testing.T) {
	for signal, damaged := range map[syscall.Signal]bool{syscall.SIGSEGV: true, syscall.SIGKILL: false} {
		a := open(t, 0, options(t))
		check(a.Init(a.ctx))
		a.fence()
		p := a.running.Load()
		state, _ := p.log.current()
		check(syscall.Kill(state.startupPID, signal))
		<-p.exited
		<-p.log.ended
		if err := p.log.exitReason(); errors.Is(err, ErrDamaged) != damaged {
			t.Errorf("%v gave %v", signal, err)
		}
	}
}
