package audit

import (
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"testing"

	"github.com/sluicedb/sluice/test/testcluster"
)

func TestKnownIssuesListExactlyTheExpectedFailures(t *testing.T) {
	find := func(pattern string, files ...string) (names []string) {
		for _, file := range files {
			text, err := os.ReadFile(file)
			testcluster.Check(t, err)
			for _, match := range regexp.MustCompile(pattern).FindAllSubmatch(text, -1) {
				names = append(names, string(match[1]))
			}
		}
		slices.Sort(names)
		return slices.Compact(names)
	}
	tests, err := filepath.Glob("../*/*_test.go")
	testcluster.Check(t, err)
	marked := find(`testcluster\.KnownBug\(t, "([\w-]+)"`, tests...)
	listed := find(`(?m)^\| \[([\w-]+)\]\(\.\./journal/bugs/`, "../../docs/known-issues.md")
	if !slices.Equal(marked, listed) {
		t.Errorf("tests are expected to fail for %v, and the known issues are %v", marked, listed)
	}
}
