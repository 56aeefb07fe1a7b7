package audit

import (
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/sluicedb/sluice/test/testcluster"
)

// The library's printer drops parentheses, and only tree.Print checks what it gives.
func TestNoStatementIsPrintedUnchecked(t *testing.T) {
	var callers []string
	testcluster.Check(t, filepath.WalkDir("../../internal", func(path string, _ fs.DirEntry, err error) error {
		if err != nil || !strings.HasSuffix(path, ".go") || strings.HasSuffix(path, "_test.go") {
			return err
		}
		source, err := os.ReadFile(path)
		for range strings.Count(string(source), ".Deparse") {
			callers = append(callers, path)
		}
		return err
	}))
	if len(callers) != 1 || callers[0] != "../../internal/sqltext/tree/print.go" {
		t.Errorf("Deparse is called in %v", callers)
	}
}
