package postgres

import (
	"io/fs"
	"os"
	"runtime"
	"strconv"
	"syscall"

	"golang.org/x/sys/unix"
)

// Worker is one process of some PostgreSQL. Its working directory is all that ties it
// to its server, since each has a session of its own and can outlive its parent.
type Worker struct {
	PID  int
	Path string
	Dir  fs.FileInfo
}

// Workers lists those on this machine that this process may look at.
func Workers() ([]Worker, error) {
	entries, err := os.ReadDir("/proc")
	var found []Worker
	for _, entry := range entries {
		pid, err := strconv.Atoi(entry.Name())
		if err != nil {
			continue
		}
		proc := "/proc/" + entry.Name()
		if name, _ := os.ReadFile(proc + "/comm"); string(name) != "postgres\n" {
			continue
		}
		w := Worker{PID: pid}
		asOwnerOf(proc, func() {
			w.Path, _ = os.Readlink(proc + "/cwd")
			w.Dir, _ = os.Stat(proc + "/cwd")
		})
		if w.Dir != nil {
			found = append(found, w)
		}
	}
	return found, err
}

// asOwnerOf lets root look as a process's own user, since a container's root may not look at others' processes.
// For any other user it changes nothing.
func asOwnerOf(proc string, look func()) {
	var owner syscall.Stat_t
	if syscall.Stat(proc, &owner) != nil {
		return
	}
	defer asUser(owner.Uid, owner.Gid)()
	look()
}

// seesAll says that this process may look at any other.
var seesAll = func() bool {
	var sets [2]unix.CapUserData
	err := unix.Capget(&unix.CapUserHeader{Version: unix.LINUX_CAPABILITY_VERSION_3}, &sets[0])
	return err == nil && sets[0].Effective&(1<<unix.CAP_SYS_PTRACE) != 0
}()

// asOwner is asOwnerOf for this server's processes. Changing users would be a fifth of the page guard's work.
func (s *storage) asOwner() (restore func()) {
	if s.owner == nil || seesAll {
		return func() {}
	}
	return asUser(s.owner.Uid, s.owner.Gid)
}

func asUser(uid, gid uint32) (restore func()) {
	runtime.LockOSThread()
	group, _ := unix.SetfsgidRetGid(int(gid))
	user, _ := unix.SetfsuidRetUid(int(uid))
	return func() {
		_ = unix.Setfsuid(user)
		_ = unix.Setfsgid(group)
		runtime.UnlockOSThread()
	}
}
