package guard

import (
	"os"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

const (
	// runCalls make a run, if they come with less than runGap between two.
	runCalls = 16
	runGap   = 150 * time.Microsecond
	// The node's other work gets a turn after turnCalls. One that lasts longer than idleTurn ends the run.
	turnCalls = 8
	idleTurn  = 50 * time.Microsecond
)

// run follows a process that makes call after call, as a scan or replay does. Waking two sleeping processors would
// cost each call ten times its check. So while the node has nothing else to do, it waits for the next call in the kernel,
// which then lets the two take turns on one processor (from Linux 6.6). One goroutine uses it.
type run struct {
	calls int
	last  time.Time
	// shares says that the kernel has been asked for that.
	shares, canShare bool
	// busy counts the calls since Go's poller has had a turn, which bell brings about.
	busy  int
	bell  *os.File
	rings syscall.RawConn
}

func share(listener uintptr, on bool) bool {
	var flags uintptr
	if on {
		flags = unix.SECCOMP_USER_NOTIF_FD_SYNC_WAKE_UP
	}
	_, _, errno := unix.RawSyscall(unix.SYS_IOCTL, listener, unix.SECCOMP_IOCTL_NOTIF_SET_FLAGS, flags)
	return errno == 0
}

func (r *run) prepare(listener uintptr) {
	if fd, err := unix.Eventfd(0, unix.EFD_NONBLOCK|unix.EFD_CLOEXEC); err == nil {
		r.bell = os.NewFile(uintptr(fd), "bell")
		r.rings, _ = r.bell.SyscallConn()
		r.canShare = share(listener, false)
	}
}

func (r *run) close() { _ = r.bell.Close() }

// note takes a call.
func (r *run) note(listener uintptr) {
	now := time.Now()
	if now.Sub(r.last) > runGap {
		r.calls = 0
	}
	r.calls, r.busy, r.last = r.calls+1, r.busy+1, now
	r.fit(listener)
}

func (r *run) fit(listener uintptr) {
	if shares := r.canShare && r.calls >= runCalls; shares != r.shares {
		r.shares = shares
		share(listener, shares)
	}
}

// patience is how long the thread may wait for the next call.
func (r *run) patience() time.Duration {
	if r.shares && r.calls >= runCalls {
		return runGap
	}
	return 0
}

// pause comes before a wait in Go's poller.
func (r *run) pause(listener uintptr) {
	if r.busy = 0; r.shares {
		r.calls = 0
		r.fit(listener)
	}
}

// giveWay goes through Go's poller now and then. Gosched would leave the sockets unread for up to 10 ms.
func (r *run) giveWay() {
	if r.busy < turnCalls || r.rings == nil {
		return
	}
	began, rung := time.Now(), false
	_ = r.rings.Read(func(fd uintptr) bool {
		if rung {
			return true
		}
		rung = ring(fd)
		return !rung
	})
	if r.busy = 0; time.Since(began) > idleTurn {
		r.calls = 0
	}
}

// ring gives the poller a new edge each time, so the count is never taken.
func ring(bell uintptr) bool {
	one := uint64(1)
	_, _, errno := unix.RawSyscall(unix.SYS_WRITE, bell, uintptr(unsafe.Pointer(&one)), unsafe.Sizeof(one))
	return errno == 0
}
