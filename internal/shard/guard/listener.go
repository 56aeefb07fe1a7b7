package guard

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"runtime"
	"sync/atomic"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// call is struct seccomp_notif.
type call struct {
	id        uint64
	pid, _    uint32
	number, _ uint32
	_         uint64
	args      [6]uint64
}

// reply is struct seccomp_notif_resp.
type reply struct {
	id    uint64
	value int64
	errno int32
	flags uint32
}

// goOn has the kernel carry the call out.
var goOn = reply{flags: unix.SECCOMP_USER_NOTIF_FLAG_CONTINUE}

// listener gets the calls that a filter has stopped.
type listener struct {
	file *os.File
	fd   uintptr
	// bell is an epoll instance in Go's poller. The listener itself is not there, since each call would then wake that too.
	bell  *os.File
	rings syscall.RawConn
	// nudges is an eventfd.
	nudges  int
	stopped atomic.Bool
}

// listen puts the calling thread under the filter.
func listen() (*listener, error) {
	architecture, known := architectures[runtime.GOARCH]
	if !known {
		return nil, fmt.Errorf("%w: there is no filter for %s", ErrRefused, runtime.GOARCH)
	}
	exempt, err := heaps()
	if err != nil {
		return nil, err
	}
	if err := unix.Prctl(unix.PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0); err != nil {
		return nil, fmt.Errorf("%w: prctl: %w", ErrRefused, err)
	}
	code := filter(architecture, exempt)
	// Without SPEC_ALLOW some kernels slow down all that a filtered process does.
	// TSYNC_ESRCH does nothing here, but a kernel that knows it (5.7) can let a stopped call go on.
	const flags = unix.SECCOMP_FILTER_FLAG_NEW_LISTENER | unix.SECCOMP_FILTER_FLAG_SPEC_ALLOW | unix.SECCOMP_FILTER_FLAG_TSYNC_ESRCH
	fd, _, errno := unix.Syscall(unix.SYS_SECCOMP, unix.SECCOMP_SET_MODE_FILTER, flags,
		uintptr(unsafe.Pointer(&unix.SockFprog{Len: uint16(len(code)), Filter: &code[0]})))
	switch errno {
	case 0:
	case unix.EMFILE, unix.ENFILE, unix.ENOMEM: // these pass
		return nil, fmt.Errorf("seccomp: %w", errno)
	default:
		return nil, fmt.Errorf("%w: seccomp: %w", ErrRefused, errno)
	}
	l := &listener{file: os.NewFile(fd, "seccomp"), fd: fd}
	if l.nudges, err = unix.Eventfd(0, unix.EFD_CLOEXEC|unix.EFD_NONBLOCK); err != nil {
		return nil, errors.Join(err, l.file.Close())
	}
	bell, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	if err != nil {
		return nil, errors.Join(err, l.file.Close(), unix.Close(l.nudges))
	}
	_ = unix.SetNonblock(bell, true)
	l.bell = os.NewFile(uintptr(bell), "bell")
	l.rings, err = l.bell.SyscallConn()
	return l, err
}

// stop makes the receivers fail, and no further call is answered.
func (l *listener) stop() {
	l.stopped.Store(true)
	_ = l.bell.Close()
}

// close must follow every other use.
func (l *listener) close() {
	l.stop()
	_, _ = l.file.Close(), unix.Close(l.nudges)
}

// ring says whether calls wake Go's poller.
func (l *listener) ring(on bool) (err error) {
	change := unix.EPOLL_CTL_DEL
	if on {
		change = unix.EPOLL_CTL_ADD
	}
	closed := l.rings.Control(func(bell uintptr) {
		err = unix.EpollCtl(int(bell), change, int(l.fd), &unix.EpollEvent{Events: unix.EPOLLIN})
	})
	return cmp.Or(closed, err)
}

// takeTurns says whether a call and a reply wake the other side on the processor of the one that then waits. It needs Linux 6.6.
func (l *listener) takeTurns(on bool) {
	var flags uintptr
	if on {
		flags = unix.SECCOMP_USER_NOTIF_FD_SYNC_WAKE_UP
	}
	_, _, _ = unix.RawSyscall(unix.SYS_IOCTL, l.fd, unix.SECCOMP_IOCTL_NOTIF_SET_FLAGS, flags)
}

// ioctl is for requests that do not block.
func ioctl[T any](fd, request uintptr, argument *T) unix.Errno {
	for {
		if _, _, errno := unix.RawSyscall(unix.SYS_IOCTL, fd, request, uintptr(unsafe.Pointer(argument))); errno != unix.EINTR {
			return errno
		}
	}
}

// hasCall comes before each request for a call. That blocks whatever the file's mode, and goes on after the signals by which Go stops a thread.
func (l *listener) hasCall() bool {
	for {
		poll, limit := unix.PollFd{Fd: int32(l.fd), Events: unix.POLLIN}, unix.Timespec{}
		_, _, errno := unix.RawSyscall(unix.SYS_PPOLL, uintptr(unsafe.Pointer(&poll)), 1, uintptr(unsafe.Pointer(&limit)))
		// A signal shows in either way, and no event would follow for a call that is there already.
		if errno != unix.EINTR && poll.Revents&unix.POLLERR == 0 {
			return poll.Revents&unix.POLLIN != 0
		}
	}
}

// take gets a call that hasCall has seen, unless a signal to the caller has taken that back.
func (l *listener) take(c *call) (taken bool, _ error) {
	*c = call{}
	errno := ioctl(l.fd, unix.SECCOMP_IOCTL_NOTIF_RECV, c)
	if errno != 0 && errno != unix.ENOENT {
		return false, errno
	}
	return errno == 0, nil
}

// receive waits in Go's poller for the next call. There must be no other receiver, and the bell must ring.
func (l *listener) receive(c *call) (err error) {
	closed := l.rings.Read(func(uintptr) (taken bool) {
		for !taken && err == nil && l.hasCall() {
			taken, err = l.take(c)
		}
		return taken || err != nil
	})
	return cmp.Or(closed, err)
}

// await waits in the kernel, unknown to Go's scheduler, for a call or a nudge. It may give up early.
func (l *listener) await(within time.Duration) (hasCall bool) {
	polls := [2]unix.PollFd{{Fd: int32(l.fd), Events: unix.POLLIN}, {Fd: int32(l.nudges), Events: unix.POLLIN}}
	limit := unix.NsecToTimespec(int64(within))
	_, _, _ = unix.RawSyscall(unix.SYS_PPOLL, uintptr(unsafe.Pointer(&polls)), uintptr(len(polls)), uintptr(unsafe.Pointer(&limit)))
	if polls[1].Revents != 0 {
		l.count(unix.SYS_READ)
	}
	return polls[0].Revents&unix.POLLIN != 0
}

// nudge ends an await, now or later.
func (l *listener) nudge() { l.count(unix.SYS_WRITE) }

func (l *listener) count(readOrWrite uintptr) {
	count := uint64(1)
	_, _, _ = unix.RawSyscall(readOrWrite, uintptr(l.nudges), uintptr(unsafe.Pointer(&count)), unsafe.Sizeof(count))
}

// yield is a real call, at which Go can stop a loop. Go's signal would nearly always arrive within the system call, where it cannot.
//
//go:noinline
func yield() { _, _, _ = unix.RawSyscall(unix.SYS_SCHED_YIELD, 0, 0, 0) }

// send fails only if nobody waits for the reply.
func (l *listener) send(c *call, r reply) {
	if r.id = c.id; !l.stopped.Load() {
		_ = ioctl(l.fd, unix.SECCOMP_IOCTL_NOTIF_SEND, &r)
	}
}

// waits reports whether the caller has been in this very call ever since it was received.
func (l *listener) waits(c *call) bool {
	return !l.stopped.Load() && ioctl(l.fd, unix.SECCOMP_IOCTL_NOTIF_ID_VALID, &c.id) == 0
}
