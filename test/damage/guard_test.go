package damage_test

import (
	"encoding/json"
	"fmt"
	"os/exec"
	"runtime"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/sluicedb/sluice/internal/tools/health"
	"github.com/sluicedb/sluice/internal/tools/local"
	"github.com/sluicedb/sluice/test/testcluster"
)

// storeCount would commit a wrong answer if a read failed.
const storeCount = `DO $$BEGIN INSERT INTO answers SELECT count(*) FROM things; EXCEPTION WHEN OTHERS THEN INSERT INTO answers VALUES (-1); END$$`

func coldTable(t *testing.T) *scene {
	s := newScene(t, testcluster.Start(t, oneShard))
	s.Run("CREATE TABLE things (k int) WITH (autovacuum_enabled = off)")
	s.Run("INSERT INTO things SELECT generate_series(1, 2000)")
	s.evict()
	return s
}

func TestStoredCodeCannotCatchDamage(t *testing.T) {
	s := coldTable(t)
	s.must(zero(s.fileOf("things"), nil))
	s.Run(storeCount)
	s.Want("2000", "SELECT n FROM answers")
}

func TestBackendThatOutlivesItsGuardReadsNothing(t *testing.T) {
	s := coldTable(t)
	backend := s.directly()
	const tryCount = "DO $$BEGIN PERFORM count(*) FROM things; EXCEPTION WHEN OTHERS THEN END$$"
	backend.Run(tryCount)
	s.must(s.cluster.Signal(s.victim.Name, syscall.SIGSTOP))
	wait := backend.Start(tryCount)
	const chance = 500 * time.Millisecond // to do what it must not
	time.Sleep(chance)
	s.must(local.Signal(syscall.SIGKILL, s.victim.PostgresPID, s.victim.PID)) // a postmaster would end the backend at once
	time.Sleep(chance)
	s.cluster.Heal(t)
	if _, err := wait(); err == nil {
		t.Error("the backend has gone on without its guard")
	}
	if s.noticed() {
		t.Errorf("the member took that for damage:\n%s", s.log())
	}
}

// refuseFilters gives the processes that this thread starts a kernel without seccomp.
func refuseFilters() error {
	code := []unix.SockFilter{
		{Code: unix.BPF_LD | unix.BPF_W | unix.BPF_ABS},
		{Code: unix.BPF_JMP | unix.BPF_JEQ, K: unix.SYS_SECCOMP, Jf: 1},
		{Code: unix.BPF_RET, K: unix.SECCOMP_RET_ERRNO | uint32(unix.ENOSYS)},
		{Code: unix.BPF_RET, K: unix.SECCOMP_RET_ALLOW},
	}
	if err := unix.Prctl(unix.PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0); err != nil {
		return err
	}
	program := unix.SockFprog{Len: uint16(len(code)), Filter: &code[0]}
	if _, _, errno := unix.Syscall(unix.SYS_SECCOMP, unix.SECCOMP_SET_MODE_FILTER, 0, uintptr(unsafe.Pointer(&program))); errno != 0 {
		return errno
	}
	return nil
}

func TestStatusSaysWhoIsGuarded(t *testing.T) {
	c := testcluster.Start(t, oneShard)
	c.Heal(t)
	testcluster.Check(t, c.Stop("shard-0-b", "shard-0-c"))
	testcluster.Check(t, c.Start("shard-0-b", "--no-page-guard=true"))
	started := make(chan error)
	go func() {
		runtime.LockOSThread()
		err := refuseFilters()
		if err == nil {
			err = c.Start("shard-0-c")
		}
		started <- err
	}()
	testcluster.Check(t, <-started)
	defer func() {
		testcluster.Check(t, c.Stop("shard-0-c"))
		c.Heal(t)
	}()
	testcluster.Eventually(t, "two members that serve, and one that refuses to", func() bool {
		return !slices.ContainsFunc(c.Status(t.Context()).Nodes, func(n health.Node) bool {
			if n.Name == "shard-0-c" {
				return n.Member == nil || n.Healthy || n.PostgresPID != 0 || !strings.Contains(n.Problem, "--no-page-guard")
			}
			return !n.Healthy
		})
	})

	var output strings.Builder
	report := c.Status(t.Context())
	testcluster.Check(t, report.Print(&output))
	testcluster.Check(t, json.NewEncoder(&output).Encode(report))
	const reason = "the kernel refuses it: seccomp: function not implemented"
	for _, want := range []string{
		"Page guard: on for shard-0-a\n", "Page guard: off for shard-0-b\n", "Page guard: refused (" + reason + ") for shard-0-c\n",
		`"page_guard":"on"}`, `"page_guard":"off"}`, fmt.Sprintf(`"page_guard":"refused","page_guard_reason":%q`, reason),
	} {
		if !strings.Contains(output.String(), want) {
			t.Errorf("the status lacks %q:\n%s", want, &output)
		}
	}
}

func TestUpNamesTheFlagWhereTheGuardIsRefused(t *testing.T) {
	c := testcluster.Start(t, oneShard)
	testcluster.Check(t, c.Down())
	up := func(flags ...string) (output []byte, err error) {
		done := make(chan struct{})
		go func() {
			defer close(done)
			runtime.LockOSThread()
			if err = refuseFilters(); err == nil {
				output, err = exec.CommandContext(t.Context(), c.Program, append([]string{"up", "--dir", c.Dir}, flags...)...).CombinedOutput()
			}
		}()
		<-done
		return output, err
	}
	if output, err := up(); err == nil || !strings.Contains(string(output), "start it with --no-page-guard") {
		t.Fatalf("up gave %v: %s", err, output)
	}
	testcluster.Check(t, c.Down())
	if output, err := up("--no-page-guard"); err != nil {
		t.Fatalf("with the flag, up gave %v: %s", err, output)
	}
	c.Session(t, 0).Want("1", "SELECT 1")
}
