package guard

import (
	"errors"
	"os"
	"slices"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/sluicedb/sluice/internal/socket"
)

const (
	// runCalls make a run, if they come with less than runGap between two, and from no more processes than a parallel scan has.
	runCalls, runProcesses = 32, 3
	runGap                 = 5 * time.Millisecond
	// After each turn the thread does the node's other work, since Go's monitor may take 20 ms to give that to another.
	turn = time.Millisecond
)

// run follows a process that makes call after call, as a scan, a load or replay does. Waking two sleeping processors would
// cost each call several times its check. So a thread waits for the next call in the kernel, and not in Go's poller.
// The kernel then lets the two take turns on one processor (from Linux 6.6). One goroutine uses it.
type run struct {
	calls int
	pids  []uint32
	last  time.Time
	// shares says that the kernel has been asked for that, and stays that the thread waits there.
	shares, canShare, stays bool
	// Otherwise relay tells Go's poller of calls. Watching the listener itself, that would wake another thread for each.
	// timer ends the turns. A timeout for each wait would set the processor's timer twice, which is slow in a virtual machine.
	relay, timer               *os.File
	listener, relayFD, timerFD uintptr
}

func share(listener uintptr, on bool) bool {
	var flags uintptr
	if on {
		flags = unix.SECCOMP_USER_NOTIF_FD_SYNC_WAKE_UP
	}
	_, _, errno := unix.RawSyscall(unix.SYS_IOCTL, listener, unix.SECCOMP_IOCTL_NOTIF_SET_FLAGS, flags)
	return errno == 0
}

func (r *run) prepare(listener uintptr) error {
	relay, relayErr := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	timer, timerErr := unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_CLOEXEC)
	err := errors.Join(relayErr, timerErr, unix.SetNonblock(relay, true),
		unix.EpollCtl(relay, unix.EPOLL_CTL_ADD, int(listener), &unix.EpollEvent{Events: unix.EPOLLIN}))
	r.listener, r.relayFD, r.timerFD, r.canShare = listener, uintptr(relay), uintptr(timer), share(listener, false)
	r.relay, r.timer = os.NewFile(r.relayFD, "relay"), os.NewFile(r.timerFD, "turns")
	return err
}

// close waits for whoever reads the relay.
func (r *run) close() {
	_ = r.relay.Close()
	_ = r.timer.Close()
}

// note takes a call.
func (r *run) note(pid uint32) {
	now := time.Now()
	joins := !slices.Contains(r.pids, pid)
	if now.Sub(r.last) > runGap || joins && len(r.pids) == runProcesses {
		r.calls, r.pids = 0, append(r.pids[:0], pid)
	} else if joins {
		r.pids = append(r.pids, pid)
	}
	r.calls, r.last = r.calls+1, now
	if shares := r.canShare && r.calls >= runCalls; shares != r.shares {
		r.shares = shares
		share(r.listener, shares)
	}
	r.stay(r.shares)
}

// stay chooses between waiting in the kernel and in Go's poller. Neither call allocates, so neither can fail.
func (r *run) stay(stays bool) {
	if stays == r.stays {
		return
	}
	event, turns := unix.EpollEvent{Events: unix.EPOLLIN}, unix.ItimerSpec{}
	if r.stays = stays; stays {
		period := unix.NsecToTimespec(int64(turn))
		event, turns = unix.EpollEvent{}, unix.ItimerSpec{Value: period, Interval: period}
	}
	_, _, _ = unix.RawSyscall6(unix.SYS_EPOLL_CTL, r.relayFD, unix.EPOLL_CTL_MOD, r.listener, uintptr(unsafe.Pointer(&event)), 0, 0)
	_, _, _ = unix.RawSyscall6(unix.SYS_TIMERFD_SETTIME, r.timerFD, 0, uintptr(unsafe.Pointer(&turns)), 0, 0, 0)
}

// hasCall is needed because the request for a call blocks, whatever the file's mode. After a no, the relay tells of the next.
func (r *run) hasCall() bool {
	for {
		polls := [...]unix.PollFd{{Fd: int32(r.listener), Events: unix.POLLIN}, {Fd: int32(r.timerFD), Events: unix.POLLIN}}
		var errno unix.Errno
		if r.stays {
			_, _, errno = unix.Syscall6(unix.SYS_PPOLL, uintptr(unsafe.Pointer(&polls)), uintptr(len(polls)), 0, 0, 0, 0)
		} else {
			_, _, errno = unix.RawSyscall6(unix.SYS_PPOLL, uintptr(unsafe.Pointer(&polls)), 1, uintptr(unsafe.Pointer(&unix.Timespec{})), 0, 0, 0)
		}
		called := polls[0].Revents&unix.POLLIN != 0
		switch {
		case errno == unix.EINTR || polls[0].Revents&unix.POLLERR != 0: // a signal shows in either way, and no event would follow for a call that is there already
		case polls[1].Revents != 0:
			if r.giveWay(); called {
				return true
			}
			r.stay(time.Since(r.last) < turn)
		case called:
			return true
		default:
			r.stay(false)
			return false
		}
	}
}

func (r *run) giveWay() {
	var turns uint64
	_, _, _ = unix.RawSyscall(unix.SYS_READ, r.timerFD, uintptr(unsafe.Pointer(&turns)), unsafe.Sizeof(turns))
	socket.Yield()
}
