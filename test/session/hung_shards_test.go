package session

import (
	"fmt"
	"syscall"
	"testing"
	"time"

	"github.com/jackc/pgx/v5/pgconn"

	"github.com/sluicedb/sluice/test/testcluster"
)

func TestALoginAsksAnyShardThatAnswers(t *testing.T) {
	admin := connect(t, 0)
	admin.Run("create role rotated login password 'p0'")
	defer admin.Run("drop role rotated")
	pids := []int{cluster.Primary(t, 0).PID, cluster.Primary(t, 1).PID}
	signal := func(s syscall.Signal) {
		for _, pid := range pids {
			testcluster.Check(t, syscall.Kill(pid, s))
		}
	}
	// A gateway goes by what it last read after 250 ms, which a busy machine may take to ask a third shard.
	for i, refusals := 0, 0; refusals < 3; i++ {
		old := dsnFor(t, 1, "rotated", fmt.Sprint("p", i), "")
		testcluster.Dial(t, old)
		admin.Run("alter role rotated password 'p%d'", i+1)
		signal(syscall.SIGSTOP)
		began := time.Now()
		conn, err := pgconn.Connect(t.Context(), old)
		took := time.Since(began)
		signal(syscall.SIGCONT)
		if err == nil && took > 250*time.Millisecond && i-refusals < 3 {
			testcluster.Check(t, conn.Close(t.Context()))
			continue
		}
		testcluster.WantError(t, err, "28P01")
		refusals++
	}
}
