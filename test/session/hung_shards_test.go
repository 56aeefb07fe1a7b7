package session

import (
	"fmt"
	"syscall"
	"testing"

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
	for i := range 3 {
		old := dsnFor(t, 1, "rotated", fmt.Sprint("p", i), "")
		testcluster.Dial(t, old)
		admin.Run("alter role rotated password 'p%d'", i+1)
		func() {
			signal(syscall.SIGSTOP)
			defer signal(syscall.SIGCONT)
			wantRefusal(t, "28P01", old)
		}()
	}
}
