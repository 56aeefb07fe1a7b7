package cores

import (
	"fmt"
	"os"
	"os/exec"
	"syscall"
	"testing"
	"time"
)

// startLeader returns a process that leads a group with a nice value of -1.
func startLeader(t *testing.T) int {
	t.Helper()
	leader := exec.Command("sleep", "1000")
	leader.SysProcAttr = &syscall.SysProcAttr{Setsid: true}
	if err := leader.Start(); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _, _ = leader.Process.Kill(), leader.Wait() })
	pid := leader.Process.Pid
	path := fmt.Sprintf("/proc/%d/autogroup", pid)
	if err := os.WriteFile(path, []byte("-1"), 0); err != nil {
		t.Skipf("groups cannot be weighed here: %v", err)
	}
	return pid
}

func TestAFavourEndsByItself(t *testing.T) {
	pid := startLeader(t)
	guest, usual := Invite(pid), weightOf(pid)
	defer guest.Leave()
	for range 2 {
		began := time.Now()
		guest.Favour()
		guest.Favour()
		w := weightOf(pid)
		if time.Since(began) < favourTime && (w.nice != max(usual.nice+favouredNice, -20) || w.group.own != usual.group.own+favouredNice) {
			t.Errorf("it has nice %d in a group with %d", w.nice, w.group.own)
		}
		for ; w.nice != usual.nice || w.group.own != usual.group.own; w = weightOf(pid) {
			if time.Sleep(groupPause); time.Since(began) > time.Minute {
				t.Fatalf("it keeps nice %d in a group with %d", w.nice, w.group.own)
			}
		}
	}
}

func TestAFavourSparesWhoeverInheritsThePid(t *testing.T) {
	heir, ended := weightOf(startLeader(t)), exec.Command("true")
	if err := ended.Run(); err != nil {
		t.Fatal(err)
	}
	f := favour{until: time.Now().Add(time.Hour)}
	if goesOn, now := f.follow(heir, ended.Process), weightOf(heir.pid); goesOn || now.nice != heir.nice || now.group.own != heir.group.own {
		t.Errorf("it goes on: %v; the heir has nice %d in a group with %d", goesOn, now.nice, now.group.own)
	}
}

func TestAGroupWeighsAsMuchAsItsThreads(t *testing.T) {
	pid := startLeader(t)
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
