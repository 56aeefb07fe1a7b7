package failover

import (
	"path/filepath"
	"testing"

	"golang.org/x/sys/unix"
)

// The WAL is spared, as the kernel's cache would spare it. So commits go on, and only those who need another page wait.
func TestDiskThatHangsOnlyForReads(t *testing.T) {
	if !*mount {
		t.Skip("needs -mount")
	}
	s := newScene(t)
	s.awaitCaughtUp(s.first)
	s.awaitCaughtUp(s.second)
	func() {
		// Each read waits for a permission that is never given, until this is closed.
		reads, err := unix.FanotifyInit(unix.FAN_CLASS_CONTENT|unix.FAN_CLOEXEC, unix.O_RDONLY)
		s.must(err)
		defer unix.Close(reads)
		dirs, _ := filepath.Glob(filepath.Join(dataOf(s.primary), "base", "*"))
		for _, dir := range append(dirs, dataOf(s.primary)) {
			s.must(unix.FanotifyMark(reads, unix.FAN_MARK_ADD, unix.FAN_ACCESS_PERM|unix.FAN_EVENT_ON_CHILD, unix.AT_FDCWD, dir))
		}
		s.awaitFailover()
	}()
	s.check()
}
