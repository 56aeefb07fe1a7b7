package cores

import (
	"fmt"
	"os"
	"os/exec"
	"syscall"
	"testing"
)

func TestAGroupWeighsAsMuchAsItsThreads(t *testing.T) {
	leader := exec.Command("sleep", "1000")
	leader.SysProcAttr = &syscall.SysProcAttr{Setsid: true}
	if err := leader.Start(); err != nil {
		t.Fatal(err)
	}
	defer func() { _, _ = leader.Process.Kill(), leader.Wait() }()
	pid := leader.Process.Pid
	path := fmt.Sprintf("/proc/%d/autogroup", pid)
	if err := os.WriteFile(path, []byte("-1"), 0); err != nil {
		t.Skipf("groups cannot be weighed here: %v", err)
	}
	if groupLedBy(pid, pid+1) != nil {
		t.Error("a process takes another's session for its own")
	}
	g := groupLedBy(pid, pid)
	for _, step := range []struct{ threads, nice int }{{1, -1}, {2, -4}, {4, -7}, {100, -10}, {1, -1}} {
		if g.weigh(step.threads); groupLedBy(pid, pid).own != step.nice {
			t.Errorf("%d threads have nice %d, and should have %d", step.threads, groupLedBy(pid, pid).own, step.nice)
		}
	}
}
