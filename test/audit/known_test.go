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
	const page = "../../docs/known-issues.md"
	files, err := filepath.Glob("../*/*_test.go")
	testcluster.Check(t, err)
	marked := find(`testcluster\.KnownBug\(t, "([\w-]+)"`, files...)
	listed := find("(?m)^\\| ([\\w-]+) \\|.*\\| `Test\\w+` \\|$", page)
	if !slices.Equal(marked, listed) {
		t.Errorf("tests are expected to fail for %v, and the known issues with a test are %v", marked, listed)
	}
	tests := find(`(?m)^func (Test\w+)\(`, files...)
	for _, test := range find("`(Test\\w+)`", page) {
		if !slices.Contains(tests, test) {
			t.Errorf("the known issues name %s, which does not exist", test)
		}
	}
}
