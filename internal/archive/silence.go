package archive

import (
	"context"
	"io"
	"net"
	"net/http"
	"time"

	"github.com/minio/minio-go/v7"
)

// silenceLimit is how long a connection to a store may move no byte. A listing and a base backup's transfer have no other limit.
const silenceLimit = 30 * time.Second

const keptConnections = 1024

// newTransport returns one whose connections fail after that much silence.
func newTransport(secure bool, silence time.Duration) (*http.Transport, error) {
	transport, err := minio.DefaultTransport(secure)
	if err != nil {
		return nil, err
	}
	dial := transport.DialContext
	// Shard 0's primary looks for all shards' files at once, every second. The default keeps 16 connections.
	transport.MaxIdleConns, transport.MaxIdleConnsPerHost = keptConnections, keptConnections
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

// Watched returns a Shard that calls stalled if a disk keeps the transfer of a base backup waiting for silenceLimit.
// Such a call cannot be ended. A bucket's fails by itself.
func (s Shard) Watched(stalled func()) Shard {
	if d, ok := s.store.(disk); ok {
		s.store = watchedDisk{d, stalled}
	}
	return s
}

type watchedDisk struct {
	disk
	stalled func()
}

func (d watchedDisk) watch() *time.Timer { return time.AfterFunc(silenceLimit, d.stalled) }

func (d watchedDisk) write(path string, size int64, fill func(io.Writer) error) error {
	timer := d.watch()
	defer timer.Stop()
	return d.disk.write(path, size, func(file io.Writer) error {
		timer.Stop() // the source may take its time
		defer timer.Reset(silenceLimit)
		return fill(watchedFile{disk: d, writer: file})
	})
}

func (d watchedDisk) open(path string) (io.ReadCloser, error) {
	defer d.watch().Stop()
	file, err := d.disk.open(path)
	return watchedFile{disk: d, reader: file}, err
}

type watchedFile struct {
	disk   watchedDisk
	reader io.ReadCloser
	writer io.Writer
}

func (f watchedFile) Read(p []byte) (int, error) {
	defer f.disk.watch().Stop()
	return f.reader.Read(p)
}

func (f watchedFile) Write(p []byte) (int, error) {
	defer f.disk.watch().Stop()
	return f.writer.Write(p)
}

func (f watchedFile) Close() error {
	defer f.disk.watch().Stop()
	return f.reader.Close()
}
