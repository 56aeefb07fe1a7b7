package archive

import (
	"context"
	"net"
	"net/http"
	"time"

	"github.com/minio/minio-go/v7"
)

// silenceLimit is how long a connection to a store may move no byte. A base backup's transfer has no other limit.
const silenceLimit = 30 * time.Second

// newTransport returns one whose connections fail after that much silence.
func newTransport(secure bool, silence time.Duration) (*http.Transport, error) {
	transport, err := minio.DefaultTransport(secure)
	if err != nil {
		return nil, err
	}
	dial := transport.DialContext
	transport.IdleConnTimeout = silence / 2
	transport.DialContext = func(ctx context.Context, network, addr string) (net.Conn, error) {
		conn, err := dial(ctx, network, addr)
		if err != nil {
			return nil, err
		}
		return watchedConn{conn, silence}, nil
	}
	return transport, nil
}

// watchedConn moves both deadlines at each call, since a read waits for the answer throughout an upload.
// The transport writes a body a few pages at a time.
type watchedConn struct {
	net.Conn
	silence time.Duration
}

func (c watchedConn) Read(p []byte) (int, error) {
	_ = c.SetDeadline(time.Now().Add(c.silence)) // it fails only once the connection is closed
	return c.Conn.Read(p)
}

func (c watchedConn) Write(p []byte) (int, error) {
	_ = c.SetDeadline(time.Now().Add(c.silence))
	return c.Conn.Write(p)
}
