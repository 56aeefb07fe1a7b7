package login

import (
	"errors"
	"net"
	"syscall"

	"golang.org/x/sys/unix"
)

// peek waits for input, and returns up to most bytes of it, which stay unread.
// After a failure it returns none, and the next read fails too.
func peek(conn net.Conn, most int) []byte {
	socket, ok := conn.(syscall.Conn)
	if !ok {
		return nil
	}
	raw, err := socket.SyscallConn()
	if err != nil {
		return nil
	}
	input, n := make([]byte, most), 0
	_ = raw.Read(func(fd uintptr) bool {
		n, _, err = unix.Recvfrom(int(fd), input, unix.MSG_PEEK)
		return !errors.Is(err, unix.EAGAIN)
	})
	return input[:max(n, 0)]
}
