package damage

import (
	"os"
	"path/filepath"
	"runtime"
	"strings"
	"testing"
	"unsafe"

	"golang.org/x/sys/unix"
)

// exhaustInotify makes the kernel answer this goroutine's thread as if the user had no instance left.
func exhaustInotify() error {
	runtime.LockOSThread() // for good, so that the thread ends with the test
	filter := []unix.SockFilter{
		{Code: unix.BPF_LD | unix.BPF_W | unix.BPF_ABS},
		{Code: unix.BPF_JMP | unix.BPF_JEQ | unix.BPF_K, K: unix.SYS_INOTIFY_INIT1, Jf: 1},
		{Code: unix.BPF_RET | unix.BPF_K, K: unix.SECCOMP_RET_ERRNO | uint32(unix.EMFILE)},
		{Code: unix.BPF_RET | unix.BPF_K, K: unix.SECCOMP_RET_ALLOW},
	}
	if err := unix.Prctl(unix.PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0); err != nil {
		return err
	}
	program := unix.SockFprog{Len: uint16(len(filter)), Filter: &filter[0]}
	if _, _, errno := unix.Syscall(unix.SYS_SECCOMP, unix.SECCOMP_SET_MODE_FILTER, 0, uintptr(unsafe.Pointer(&program))); errno != 0 {
		return errno
	}
	return nil
}

func TestOnlyAPrimaryNeedsInotify(t *testing.T) {
	must := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	top := t.TempDir()
	must(os.MkdirAll(filepath.Join(top, "data/pg_wal"), 0o700))
	must(os.MkdirAll(filepath.Join(top, "data/global"), 0o700))
	must(os.WriteFile(filepath.Join(top, "data", controlFile), nil, 0o600))
	root, err := os.OpenRoot(top)
	must(err)
	defer root.Close()
	must(exhaustInotify())
	tracker, err := OpenTracker(nil, Options{Dir: Dir{Root: root, Name: "data"}, Copied: true, WatchesFiles: true})
	must(err)
	defer tracker.Close()
	if err := tracker.WatchFiles(t.Context()); err == nil || !strings.Contains(err.Error(), "fs.inotify.max_user_instances") {
		t.Fatalf("got %v, want a refusal that names the limit", err)
	}
}
