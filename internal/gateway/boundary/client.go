package boundary

import (
	"crypto/tls"
	"errors"
	"net"
	"time"

	"golang.org/x/sys/unix"

	sockets "github.com/sluicedb/sluice/internal/socket"
)

// Client is all that a session may do with its connection. It cannot write, so every byte passes the Output.
type Client struct {
	conn net.Conn
	// bare is the socket beneath any encryption. It is nil only for a connection that is no socket.
	bare *sockets.Conn
}

// Client returns the rest of the Output's connection.
func (o *Output) Client() *Client { return &o.socket.Client }

func newClient(conn net.Conn) Client {
	if secured, ok := conn.(*tls.Conn); ok {
		conn = sockets.SmallRecords{Conn: secured}
	}
	for inner := conn; ; {
		switch c := inner.(type) {
		case *sockets.Conn:
			return Client{conn, c}
		case interface{ NetConn() net.Conn }:
			inner = c.NetConn()
		default:
			return Client{conn: conn}
		}
	}
}

func (c *Client) Read(p []byte) (int, error) { return c.conn.Read(p) }

// AwaitInput returns when Read would, but needs no buffer and little stack.
func (c *Client) AwaitInput() {
	raw, _ := c.bare.SyscallConn()       // cannot fail
	_ = raw.Read(func(fd uintptr) bool { // the next Read meets any error again
		var b [1]byte
		_, _, err := unix.Recvfrom(int(fd), b[:], unix.MSG_PEEK)
		return !errors.Is(err, unix.EAGAIN)
	})
}

// Wake makes reading fail with os.ErrDeadlineExceeded, until Woken. Any goroutine may call it, and the methods below.
func (c *Client) Wake() { _ = c.conn.SetReadDeadline(time.Unix(1, 0)) }

// Woken lets Read wait again.
func (c *Client) Woken() { _ = c.conn.SetReadDeadline(time.Time{}) }

// LimitWrites makes writing fail once the given time has passed.
func (c *Client) LimitWrites(d time.Duration) { _ = c.conn.SetWriteDeadline(time.Now().Add(d)) }

// HungUp reports whether the client has closed its side of the connection.
func (c *Client) HungUp() (closed bool) {
	c.control(func(fd int) {
		ready, _ := unix.Poll([]unix.PollFd{{Fd: int32(fd), Events: unix.POLLRDHUP}}, 0)
		closed = ready > 0
	})
	return closed
}

// Close also ends a read or write that is under way.
func (c *Client) Close() { _ = c.conn.Close() }

func (c *Client) control(f func(fd int)) {
	if c.bare != nil {
		raw, _ := c.bare.SyscallConn()                   // cannot fail
		_ = raw.Control(func(fd uintptr) { f(int(fd)) }) // a closed socket needs nothing
	}
}
