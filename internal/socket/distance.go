package socket

import (
	"net"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// IsLoopback reports whether host:port is reachable only from its own machine.
func IsLoopback(addr string) bool {
	host, _, _ := net.SplitHostPort(addr)
	return host == "localhost" || net.ParseIP(host).IsLoopback()
}

func isRemote(conn net.Conn) bool {
	peer, ok := conn.RemoteAddr().(*net.TCPAddr)
	return ok && !peer.IP.IsLoopback()
}

// delayAcks has the peer's next message acknowledged together with its answer. Linux does so by itself only until one
// answer takes 40 ms, and then sends a packet for each acknowledgement, just when there is most to do. See journal/far-machines.md.
func delayAcks(fd uintptr) {
	var off int32
	_, _, _ = syscall.RawSyscall6(syscall.SYS_SETSOCKOPT, fd, syscall.IPPROTO_TCP, syscall.TCP_QUICKACK, uintptr(unsafe.Pointer(&off)), unsafe.Sizeof(off), 0)
}

// Distance returns the shortest round trip that Linux has timed to another machine. It is zero for any other connection.
func Distance(conn net.Conn) (trip time.Duration) {
	if secured, ok := conn.(interface{ NetConn() net.Conn }); ok {
		conn = secured.NetConn()
	}
	c, ok := conn.(*Conn)
	if !ok || !isRemote(c) {
		return 0
	}
	_ = c.raw.Control(func(fd uintptr) {
		if info, err := unix.GetsockoptTCPInfo(int(fd), unix.IPPROTO_TCP, unix.TCP_INFO); err == nil {
			trip = time.Duration(info.Min_rtt) * time.Microsecond
		}
	})
	return trip
}
