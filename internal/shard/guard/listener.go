package guard

import (
	"fmt"
	"os"
	"runtime"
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
	raw  syscall.RawConn
	run  run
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
	// Go's poller then waits for it. A node may have a single thread, which a wait in the kernel would hold up.
	_ = unix.SetNonblock(int(fd), true)
	l := &listener{file: os.NewFile(fd, "seccomp")}
	l.run.prepare(fd)
	l.raw, err = l.file.SyscallConn()
	return l, err
}

func (l *listener) close() {
	_ = l.file.Close()
	l.run.close()
}

// ioctl is for requests that do not block.
func ioctl[T any](fd, request uintptr, argument *T) unix.Errno {
	for {
		if _, _, errno := unix.RawSyscall(unix.SYS_IOCTL, fd, request, uintptr(unsafe.Pointer(argument))); errno != unix.EINTR {
			return errno
		}
	}
}

// hasCall is needed because the request for a call blocks, whatever the file's mode.
func hasCall(fd uintptr, within time.Duration) bool {
	for {
		poll, limit := unix.PollFd{Fd: int32(fd), Events: unix.POLLIN}, unix.NsecToTimespec(int64(within))
		_, _, errno := unix.RawSyscall(unix.SYS_PPOLL, uintptr(unsafe.Pointer(&poll)), 1, uintptr(unsafe.Pointer(&limit)))
		// A signal shows in either way, and no event would follow for a call that is there already.
		if errno != unix.EINTR && poll.Revents&unix.POLLERR == 0 {
			return poll.Revents&unix.POLLIN != 0
		}
	}
}

// receive waits for the next call. Only one goroutine may use it.
func (l *listener) receive(c *call) error {
	var errno unix.Errno
	l.run.giveWay()
	err := l.raw.Read(func(fd uintptr) bool {
		for hasCall(fd, l.run.patience()) {
			// A signal to the caller may have taken the call back.
			*c = call{}
			if errno = ioctl(fd, unix.SECCOMP_IOCTL_NOTIF_RECV, c); errno != unix.ENOENT {
				l.run.note(fd)
				return true
			}
		}
		l.run.pause(fd)
		return false
	})
	if err == nil && errno != 0 {
		err = errno
	}
	return err
}

// send fails only if nobody waits for the reply.
func (l *listener) send(c *call, r reply) {
	r.id = c.id
	_ = l.raw.Control(func(fd uintptr) { _ = ioctl(fd, unix.SECCOMP_IOCTL_NOTIF_SEND, &r) })
}

// waits reports whether the caller has been in this very call ever since it was received.
func (l *listener) waits(c *call) (waits bool) {
	_ = l.raw.Control(func(fd uintptr) { waits = ioctl(fd, unix.SECCOMP_IOCTL_NOTIF_ID_VALID, &c.id) == 0 })
	return waits
}
