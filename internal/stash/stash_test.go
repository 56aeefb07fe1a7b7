package stash

import (
	"bytes"
	"errors"
	"io"
	"net"
	"sync/atomic"
	"testing"

	"github.com/sluicedb/sluice/internal/link"
	"github.com/sluicedb/sluice/internal/secret"
)

// fakeDisk has 16 MiB, and reports what each file held when it is removed.
type fakeDisk struct {
	used    atomic.Int64
	removed chan []byte
}

type fakeFile struct {
	disk *fakeDisk
	data []byte
}

func (d *fakeDisk) CreateTemporary(string) (io.WriteCloser, error) { return &fakeFile{disk: d}, nil }
func (d *fakeDisk) FreeBytes() (uint64, error)                     { return uint64(16<<20 - d.used.Load()), nil }

func (f *fakeFile) Write(p []byte) (int, error) {
	f.data = append(f.data, p...)
	f.disk.used.Add(int64(len(p)))
	return len(p), nil
}

func (f *fakeFile) Close() error {
	f.disk.used.Add(-int64(len(f.data)))
	f.disk.removed <- f.data
	return nil
}

func connect(t *testing.T) (*link.Conn, *fakeDisk) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	var key secret.Secret
	mux, disk := link.NewMux(), &fakeDisk{removed: make(chan []byte, 1)}
	Serve(mux, func() (Disk, error) { return disk, nil })
	go link.Serve(t.Context(), listener, key, mux) //nolint:errcheck // it ends with the test
	conn, err := link.Dial(t.Context(), listener.Addr().String(), key)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(conn.Close)
	return conn, disk
}

func send(t *testing.T, conn *link.Conn, data []byte) (*File, error) {
	f, err := Create(conn, NewName())
	if err != nil {
		t.Fatal(err)
	}
	if err := f.Append(t.Context(), data); err != nil {
		return f, err
	}
	return f, f.Flush(t.Context())
}

func TestAFileLastsAsLongAsItsStream(t *testing.T) {
	data := bytes.Repeat([]byte("0123456789"), 300_000)
	for name, end := range map[string]func(*File, *link.Conn){
		"removed":     func(f *File, _ *link.Conn) { f.Remove() },
		"link broken": func(_ *File, conn *link.Conn) { conn.Close() },
	} {
		conn, disk := connect(t)
		f, err := send(t, conn, data)
		if err != nil || disk.used.Load() != int64(len(data)) {
			t.Fatalf("%s: Flush gave %v with %d bytes written", name, err, disk.used.Load())
		}
		if end(f, conn); !bytes.Equal(<-disk.removed, data) {
			t.Errorf("%s: the file had other bytes", name)
		}
	}
}

func TestFilesLeaveMostOfTheDiskFree(t *testing.T) {
	conn, disk := connect(t)
	if _, err := send(t, conn, make([]byte, 5<<20)); !errors.Is(err, ErrFull) {
		t.Fatalf("5 MiB of 16 gave %v", err)
	}
	<-disk.removed
	if _, err := send(t, conn, make([]byte, 4<<20)); err != nil {
		t.Fatalf("4 MiB then gave %v", err)
	}
}
