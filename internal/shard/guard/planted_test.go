package guard

import (
	"encoding/json"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
)

// plantedBugs are one-line changes to this package, and the tests that must then fail.
var plantedBugs = []struct{ name, file, old, new, caughtBy string }{{
	"a paused guard writes what it has read",
	"judge.go", "		if err := j.JudgeRead(",
	"defer func(at int64) { fd, _ := unix.Open(f.dir+f.name, unix.O_WRONLY, 0); unix.Pwrite(fd, got, at) }(offset); if err := j.JudgeRead(",
	"TestPausedGuardLeavesTheNextServerAlone",
}, {
	"a paused guard blames the next server",
	"guard.go", "case !g.listener.waits(c):", "case false:", "TestPausedGuardLeavesTheNextServerAlone",
}, {
	"a verdict outlasts a signal",
	"guard.go", "case !g.listener.waits(c):", `case func() bool { _, err := os.Stat(c.proc("")); return err != nil }():`, "TestVerdictOnAnInterruptedCallIsVoid",
}, {
	"reads beside writes are judged",
	"callers.go", "!p.shared.Load().contains(address)", "address == 0", "TestCopiesAreNotJudged",
}, {
	"a dead guard fails calls",
	"guard.go", "{ return g.listener.file }", "{ return os.Stdin }", "TestCallsWaitOnceTheGuardHasGone",
}, {
	"a silent guard holds PostgreSQL up for good",
	"guard.go", "g.waited[id]++", "", "TestSlowVerdictHoldsUpNoOtherAndEndsInSilence",
}, {
	"files are never closed",
	"judge.go", "defer f.release()", "", "TestNoFileStaysOpen",
}, {
	"reads pass once the descriptors have run out",
	"guard.go", "time.Sleep(retryPause)", "g.listener.send(c, goOn)", "TestReadWaitsWhileNoFileCanBeOpened",
}, {
	"preadv is not stopped",
	"filter.go", "unix.SYS_PREADV, stop", "unix.SYS_PREADV, allow", "TestNoReadOfALostPageReturns",
}, {
	"only the first vector is judged",
	"callers.go", "min(count, maxVectors)", "min(count, 1)", "TestNoReadOfALostPageReturns",
}, {
	"lengths are not judged",
	"filter.go", "unix.SEEK_END, stop", "unix.SEEK_END, allow", "TestNoCutFileIsMeasured",
}}

func TestEveryPlantedBugStillApplies(t *testing.T) {
	for _, bug := range plantedBugs {
		if strings.Count(string(must(os.ReadFile(bug.file))), bug.old) != 1 {
			t.Errorf("%s no longer has %q just once, so plant this bug anew", bug.file, bug.old)
		}
	}
}

//test:planted
func TestPlantedBugsAreCaught(t *testing.T) {
	if testing.Short() {
		t.Skip("builds the package once for each")
	}
	for _, bug := range plantedBugs {
		t.Run(bug.name, func(t *testing.T) {
			t.Parallel()
			source := string(must(os.ReadFile(bug.file)))
			changed, overlay := filepath.Join(t.TempDir(), bug.file), filepath.Join(t.TempDir(), "overlay.json")
			check(os.WriteFile(changed, []byte(strings.Replace(source, bug.old, bug.new, 1)), 0o600))
			check(os.WriteFile(overlay, must(json.Marshal(map[string]any{"Replace": map[string]string{must(filepath.Abs(bug.file)): changed}})), 0o600))
			output, _ := exec.Command("go", "test", "-count=1", "-vet=off", "-overlay", overlay, "-run", bug.caughtBy, ".").CombinedOutput()
			if !strings.Contains(string(output), "--- FAIL: "+bug.caughtBy) {
				t.Errorf("%s did not fail:\n%s", bug.caughtBy, output)
			}
		})
	}
}
