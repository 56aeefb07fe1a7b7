package socket

import (
	"net"
	"testing"

	"golang.org/x/sys/unix"
)

// disguised is a connection within this machine that seems to leave it.
type disguised struct{ *net.TCPConn }

func (disguised) RemoteAddr() net.Addr { return &net.TCPAddr{IP: net.IPv4(192, 0, 2, 1)} }

func TestOnlyAConnectionToAnotherMachineHasADistanceAndDelaysItsAcks(t *testing.T) {
	for _, remote := range []bool{false, true} {
		conn, _ := pair(t, "tcp", "127.0.0.1:0")
		if remote {
			conn = disguised{conn.(*net.TCPConn)}
		}
		c := Wrap(conn).(*Conn)
		if _, err := c.Write([]byte{0}); err != nil {
			t.Fatal(err)
		}
		quick := -1
		_ = c.raw.Control(func(fd uintptr) { quick, _ = unix.GetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_QUICKACK) })
		if trip := Distance(c); (quick == 0) != remote || (trip > 0) != remote {
			t.Errorf("where remote is %v, TCP_QUICKACK is %d and the distance %v", remote, quick, trip)
		}
	}
}
