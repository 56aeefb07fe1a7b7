package etcd

import (
	"net"
	"testing"

	"golang.org/x/sys/unix"
)

func TestOnlyEtcdsConnectionsGetTheStallLimit(t *testing.T) {
	connect := func() (dialled, accepted net.Conn) {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		if err != nil {
			t.Fatal(err)
		}
		defer listener.Close()
		if dialled, err = net.Dial("tcp", listener.Addr().String()); err == nil {
			accepted, err = listener.Accept()
		}
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { _, _ = dialled.Close(), accepted.Close() })
		return dialled, accepted
	}
	dialled, accepted := connect()
	other, _ := connect()
	limitStalls([]string{shiftPort(dialled.RemoteAddr().String(), -1)})
	for conn, want := range map[net.Conn]int{dialled: stallMillis, accepted: stallMillis, other: 0} {
		raw, _ := conn.(*net.TCPConn).SyscallConn()
		_ = raw.Control(func(fd uintptr) {
			if got, err := unix.GetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT); got != want {
				t.Errorf("%v has a limit of %d ms (%v), want %d", conn.LocalAddr(), got, err, want)
			}
		})
	}
}
