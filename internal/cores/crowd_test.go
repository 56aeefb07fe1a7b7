package cores

import (
	"os"
	"os/exec"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

func TestRestsStretchOnlyOnACrowdedMachine(t *testing.T) {
	defer SetCrowding(0)
	for members, want := range map[float64]time.Duration{0: 2, 0.5: 2, 2.5: 5, 100: 2 * mostCrowding} {
		SetCrowding(members)
		if got := Stretch(2 * time.Second); got != want*time.Second {
			t.Errorf("with %v members for each processor, 2 s become %v", members, got)
		}
	}
}

func TestNobodyIsExpeditedOnAPackedMachine(t *testing.T) {
	if attr, err := unix.SchedGetAttr(0, 0); err != nil || attr.Policy != batch.policy && attr.Policy != express.policy {
		t.Skip("this process has a policy that nodes leave alone")
	}
	partner := exec.CommandContext(t.Context(), "sleep", "600")
	if err := partner.Start(); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = partner.Wait() }) // it is killed
	defer SetCrowding(0)
	defer Expedite(partner.Process.Pid)()
	for _, step := range []struct {
		members float64
		want    class
	}{{2.5, express}, {7, batch}, {2.5, express}} {
		SetCrowding(step.members)
		for _, pid := range []int{os.Getpid(), partner.Process.Pid} {
			if attr, err := unix.SchedGetAttr(pid, 0); err != nil || attr.Policy != step.want.policy {
				t.Errorf("after %+v, process %d has %+v, %v", step, pid, attr, err)
			}
		}
	}
}
