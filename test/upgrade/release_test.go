package upgrade

import (
	"os/exec"
	"testing"

	"github.com/sluicedb/sluice/test/release"
)

const first, second, third, fourth, fifth, sixth = release.First, release.Second, release.Third, release.Fourth, release.Fifth, release.Sixth

var buildRelease, startRelease = release.Build, release.Start

// fromEach runs a test for each release.
//
//test:old-release 388c4e5bdb caab299922 55ffa9f35e ab35effb 90aa9339
func fromEach(t *testing.T, test func(t *testing.T, release string)) {
	for _, release := range []string{first, second, third, fourth, fifth, sixth} {
		t.Run(release, func(t *testing.T) { test(t, release) })
	}
}

func run(t *testing.T, dir, name string, args ...string) string {
	t.Helper()
	cmd := exec.CommandContext(t.Context(), name, args...)
	cmd.Dir = dir
	out, err := cmd.CombinedOutput()
	if err != nil {
		t.Fatalf("%s %v: %v\n%s", name, args, err, out)
	}
	return string(out)
}
