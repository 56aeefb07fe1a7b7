package socket

import (
	"net"

	"golang.org/x/sys/unix"
)

// CloseListener frees a listener's address at once. Close alone does not: a child process
// that is just being started holds a copy of every descriptor until it gets to run.
func CloseListener(listener *net.TCPListener) {
	if raw, err := listener.SyscallConn(); err == nil {
		_ = raw.Control(func(fd uintptr) { _ = unix.Shutdown(int(fd), unix.SHUT_RDWR) })
	}
	_ = listener.Close()
}
