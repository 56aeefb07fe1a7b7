package socket

import (
	"cmp"
	"errors"
	"io"
	"net"
	"os"
	"syscall"

	"golang.org/x/sys/unix"
)

// Local is a Unix socket that wakes its reader only for input.
//
// Go watches every socket for room to write as well, and a Unix socket reports
// room each time the peer reads. That is one useless wake-up for each request.
// So Go watches an epoll descriptor instead, which watches the socket for input alone.
type Local struct {
	// socket is in blocking mode, which keeps Go from watching it.
	socket, poller       *os.File
	rawSocket, rawPoller syscall.RawConn
	read, write          transfer
	receive, transmit    func(fd uintptr)
	// question is for the next Read to write.
	question []byte
}

// TakeLocal takes over conn, and closes it.
func TakeLocal(conn net.Conn) (*Local, error) {
	defer conn.Close()
	original, ok := conn.(*net.UnixConn)
	if !ok {
		return nil, errors.New("not a Unix socket")
	}
	raw, err := original.SyscallConn()
	if err != nil {
		return nil, err
	}
	fd := -1
	if closed := raw.Control(func(from uintptr) { fd, err = unix.FcntlInt(from, unix.F_DUPFD_CLOEXEC, 0) }); closed != nil || err != nil {
		return nil, cmp.Or(closed, err)
	}
	poller, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	if err != nil {
		return nil, errors.Join(err, unix.Close(fd))
	}
	err = errors.Join(unix.SetNonblock(fd, false), unix.SetNonblock(poller, true),
		unix.EpollCtl(poller, unix.EPOLL_CTL_ADD, fd, &unix.EpollEvent{Events: unix.EPOLLIN}))
	l := &Local{socket: os.NewFile(uintptr(fd), "socket"), poller: os.NewFile(uintptr(poller), "epoll")}
	if err != nil {
		return nil, errors.Join(err, l.socket.Close(), l.poller.Close())
	}
	// SyscallConn fails only for a nil file.
	l.rawSocket, _ = l.socket.SyscallConn()
	l.rawPoller, _ = l.poller.SyscallConn()
	l.receive = func(fd uintptr) { l.read.call(syscall.SYS_RECVFROM, fd, syscall.MSG_DONTWAIT) }
	l.transmit = func(fd uintptr) { l.write.call(syscall.SYS_SENDTO, fd, syscall.MSG_DONTWAIT|syscall.MSG_NOSIGNAL) }
	l.read.attempt = func(uintptr) bool {
		if question := l.question; question != nil {
			l.question = nil
			if _, err := l.Write(question); err == nil {
				return false
			}
			l.shutDown() // the read below must not wait
		}
		if l.rawSocket.Control(l.receive) != nil {
			l.read.errno = syscall.EBADF
		}
		return l.read.errno != syscall.EAGAIN
	}
	return l, nil
}

// Ask is Read of the answer to a question, which it writes first. A Read after a Write would begin
// with a call that finds nothing, since Go forgets what it knew of the socket whenever a read begins.
func (l *Local) Ask(question, p []byte) (int, error) {
	l.question = question
	return l.Read(p)
}

func (l *Local) Read(p []byte) (int, error) {
	if len(p) == 0 {
		return 0, io.ErrShortBuffer
	}
	t := &l.read
	t.Lock()
	defer t.Unlock()
	t.buffer = p
	return t.finish("read", l.rawPoller.Read(t.attempt))
}

// Write blocks a thread in the rare case that the socket is full.
func (l *Local) Write(p []byte) (n int, err error) {
	t := &l.write
	t.Lock()
	defer t.Unlock()
	if len(p) > 0 && len(p) <= quickBytes {
		t.buffer = p
		n, err = t.finish("write", l.rawSocket.Control(l.transmit))
		if n == len(p) || err != nil && !errors.Is(err, syscall.EAGAIN) {
			return n, err
		}
	}
	rest, err := l.socket.Write(p[n:])
	return n + rest, err
}

// Peer returns the id of the process that connected, or zero.
func (l *Local) Peer() (pid int) {
	_ = l.rawSocket.Control(func(fd uintptr) {
		if peer, err := unix.GetsockoptUcred(int(fd), unix.SOL_SOCKET, unix.SO_PEERCRED); err == nil {
			pid = int(peer.Pid)
		}
	})
	return pid
}

// Close also ends a Read or Write that is under way.
func (l *Local) Close() error {
	l.shutDown()
	return errors.Join(l.poller.Close(), l.socket.Close())
}

func (l *Local) shutDown() {
	_ = l.rawSocket.Control(func(fd uintptr) { _ = unix.Shutdown(int(fd), unix.SHUT_RDWR) })
}
