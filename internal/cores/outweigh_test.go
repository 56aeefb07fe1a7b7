package cores

import (
	"os"
	"os/exec"
	"syscall"
	"testing"
	"time"

	"github.com/sluicedb/sluice/internal/procfile"
)

func TestOnlyTheLeaderOfASessionOutweighsOthers(t *testing.T) {
	const roleName = "SLUICE_TEST_SESSION_ROLE"
	role := os.Getenv(roleName)
	if role == "" {
		startLeader(t) // which skips the test without the right
		for _, role := range []string{"leader", "member"} {
			child := exec.Command(os.Args[0], "-test.run=^"+t.Name()+"$")
			child.Env, child.SysProcAttr = append(os.Environ(), roleName+"="+role), &syscall.SysProcAttr{Setsid: role == "leader"}
			if out, err := child.CombinedOutput(); err != nil {
				t.Errorf("as a %s: %v\n%s", role, err, out)
			}
		}
		return
	}
	usual := weightOf(os.Getpid())
	expect := func(by int) {
		t.Helper()
		procfile.EachThread(func(id int) {
			if nice := weightOf(id).nice; nice != max(usual.nice+by, -20) {
				t.Errorf("a thread has nice %d, after %d", nice, usual.nice)
			}
		})
		for began := time.Now(); usual.group != nil && weightOf(os.Getpid()).group.own != usual.group.own+by; time.Sleep(groupPause) {
			if time.Since(began) > time.Minute {
				t.Fatalf("its group has nice %d", weightOf(os.Getpid()).group.own)
			}
		}
	}
	for range 2 {
		done := Outweigh()
		expect(map[string]int{"leader": favouredNice}[role])
		done()
		expect(0)
	}
}
