package login

import (
	"crypto/tls"
	"errors"
	"net"
	"syscall"

	"golang.org/x/sys/unix"
)

// tlsHandshake begins a TLS record. No startup packet is so long that its length begins with it.
const tlsHandshake = 0x16

// peek waits for a client's next byte, and leaves it unread. After a failure it returns zero, and the next read fails.
func peek(conn net.Conn) byte {
	var next [1]byte
	if socket, ok := conn.(syscall.Conn); ok {
		if raw, err := socket.SyscallConn(); err == nil {
			_ = raw.Read(func(fd uintptr) bool {
				_, _, err := unix.Recvfrom(int(fd), next[:], unix.MSG_PEEK)
				return !errors.Is(err, unix.EAGAIN) && !errors.Is(err, unix.EINTR)
			})
		}
	}
	return next[0]
}

// directTLS serves a client that begins with the handshake. As in PostgreSQL, it must name
// the protocol, so that a connection meant for another service cannot be turned on this one.
func (g *Gate) directTLS(conn net.Conn) (net.Conn, error) {
	secure := tls.Server(conn, g.tls)
	if err := secure.Handshake(); err != nil {
		return secure, err
	}
	if secure.ConnectionState().NegotiatedProtocol == "" {
		return secure, errors.New("a direct TLS connection must ask for protocol postgresql by ALPN")
	}
	return secure, nil
}
