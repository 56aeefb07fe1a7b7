package socket

import (
	"net"
	"sync"
	"syscall"

	"golang.org/x/sys/unix"
)

// highDescriptor lies above those that a shard node usually has.
const highDescriptor = 2048

// ClosedFirst returns a listener that, with its connections, is the first thing to close if the process is killed.
//
// Linux releases a dead process's files from the highest descriptor down, so each of these has a second, high one. Every
// socket of a backend that goes before them gives that backend the processor, to exit. See journal/warm-failover.md.
func ClosedFirst(listener *net.TCPListener) net.Listener {
	return firstListener{listener, holdHigh(listener)}
}

type firstListener struct {
	*net.TCPListener
	release func()
}

func (l firstListener) Accept() (net.Conn, error) {
	conn, err := l.AcceptTCP()
	if err != nil {
		return nil, err
	}
	return firstConn{conn, holdHigh(conn)}, nil
}

func (l firstListener) Close() error {
	l.release()
	return l.TCPListener.Close()
}

type firstConn struct {
	*net.TCPConn
	release func()
}

func (c firstConn) Close() error {
	c.release()
	return c.TCPConn.Close()
}

// holdHigh does nothing if the limit on open files allows no such descriptor.
func holdHigh(socket syscall.Conn) (release func()) {
	release = func() {}
	if raw, err := socket.SyscallConn(); err == nil {
		_ = raw.Control(func(fd uintptr) {
			if high, err := unix.FcntlInt(fd, unix.F_DUPFD_CLOEXEC, highDescriptor); err == nil {
				release = sync.OnceFunc(func() { _ = unix.Close(high) })
			}
		})
	}
	return release
}
