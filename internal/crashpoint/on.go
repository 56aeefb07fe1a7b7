//go:build crashpoints

package crashpoint

import (
	"os"
	"path/filepath"
	"strconv"
	"syscall"
)

// Reach kills the process if $SLUICE_CRASH_DIR holds a file with the step's
// name. Renaming the file first, to NAME.PID, lets exactly one process crash, once.
func Reach(name string) {
	dir := os.Getenv("SLUICE_CRASH_DIR")
	path := filepath.Join(dir, name)
	if dir != "" && os.Rename(path, path+"."+strconv.Itoa(os.Getpid())) == nil {
		_ = syscall.Kill(os.Getpid(), syscall.SIGKILL)
		select {}
	}
}
