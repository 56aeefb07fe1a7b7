package cores

import (
	"os/exec"
	"testing"

	"golang.org/x/sys/unix"
)

func TestAProcessIsExpeditedUntilItsLastCallerIsDone(t *testing.T) {
	expect := func(id int, want class) {
		t.Helper()
		if attr, err := unix.SchedGetAttr(id, 0); err != nil || attr.Policy != want.policy {
			t.Errorf("thread %d has %+v (%v), and should have policy %d", id, attr, err, want.policy)
		}
	}
	if attr, err := unix.SchedGetAttr(0, 0); err != nil || attr.Policy == unix.SCHED_IDLE {
		t.Skip("the test's own class cannot be changed")
	}
	Expedite(0)()
	partner := exec.Command("sleep", "1000")
	if err := partner.Start(); err != nil {
		t.Fatal(err)
	}
	defer func() { _, _ = partner.Process.Kill(), partner.Wait() }()
	expect(partner.Process.Pid, batch)

	first, second := Expedite(partner.Process.Pid), Expedite(0)
	expect(partner.Process.Pid, express)
	first()
	expect(unix.Getpid(), express)
	second()
	expect(unix.Getpid(), batch)
}
