//go:build crashpoints

package crashpoint

import (
	"os"
	"path/filepath"
	"syscall"
)

// Reach kills the process if $SLUICE_CRASH_DIR holds a file with the step's
// name. Removing the file first lets exactly one process crash, once.
func Reach(name string) {
	dir := os.Getenv("SLUICE_CRASH_DIR")
	if dir != "" && os.Remove(filepath.Join(dir, name)) == nil {
		_ = syscall.Kill(os.Getpid(), syscall.SIGKILL)
		select {}
	}
}
