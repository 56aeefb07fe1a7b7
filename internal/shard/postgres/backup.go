package postgres

import (
	"archive/tar"
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path"
	"runtime"
	"syscall"

	"golang.org/x/sys/unix"

	"github.com/sluicedb/sluice/internal/wal"
)

// WriteBase writes a base backup of the running server as a tar file, without WAL. It fails if the server's files are damaged.
func (s *Server) WriteBase(ctx context.Context, w io.Writer) error {
	runtime.LockOSThread() // for Pdeathsig
	defer runtime.UnlockOSThread()
	s.awaitOrphans()
	var log bytes.Buffer
	cmd := s.command(ctx, syscall.SIGKILL, "pg_basebackup", "--host="+inherited+runDir, "--port="+s.port, "--username=postgres",
		"--pgdata=-", "--format=tar", "--wal-method=none", "--checkpoint=fast", "--no-manifest", "--no-password")
	cmd.Stdout, cmd.Stderr = &openTar{to: s.Throttle.Writer(ctx, w)}, &log
	if err := cmd.Run(); err != nil {
		return fmt.Errorf("pg_basebackup: %w: %.1000s", err, bytes.TrimSpace(log.Bytes()))
	}
	if err := s.Vouch(ctx); err != nil {
		return err
	}
	return s.endWithBounds(w)
}

// Files returns the data directory, for reading.
func (s *storage) Files() fs.FS {
	files, _ := fs.Sub(s.root.FS(), dataDir) // the name is valid
	return files
}

// Unpack adds a base backup's files to what BeginWAL has made. It tells wrote of each piece's size, and stops at its error.
func (s *storage) Unpack(files *tar.Reader, wrote func(int64) error) error {
	buffer := make([]byte, pieceSize)
	for {
		header, err := files.Next()
		if errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
		switch name := path.Join(dataDir, header.Name); {
		case !fs.ValidPath(path.Clean(header.Name)):
			err = fmt.Errorf("%q lies outside the data directory", header.Name)
		case header.Typeflag == tar.TypeDir:
			err = s.mkdir(name)
		case header.Typeflag == tar.TypeReg:
			err = s.create(name, func(file *os.File) error { return copyPieces(file, files, header.Size, buffer, wrote) })
		default:
			err = fmt.Errorf("%q is neither a file nor a directory", header.Name)
		}
		if err != nil {
			return err
		}
	}
}

func (s *storage) mkdir(name string) error {
	return cmp.Or(s.root.MkdirAll(name, 0o700), s.give(name))
}

func (s *storage) create(name string, fill func(*os.File) error) error {
	file, err := s.root.OpenFile(name, os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o600)
	if err != nil {
		return err
	}
	return errors.Join(fill(file), file.Close(), s.give(name))
}

// pieceSize is how much of a file is unpacked at a time.
const pieceSize = 1 << 20

func copyPieces(file *os.File, content io.Reader, size int64, buffer []byte, wrote func(int64) error) error {
	for at := int64(0); at < size; at += pieceSize {
		piece := buffer[:min(size-at, pieceSize)]
		if _, err := io.ReadFull(content, piece); err != nil {
			return err
		}
		if err := cmp.Or(writeAhead(file, piece, at), wrote(int64(len(piece)))); err != nil {
			return err
		}
	}
	return nil
}

// writeAhead has the disk begin with a large piece at once. Otherwise it would be idle until SyncData.
func writeAhead(file *os.File, piece []byte, at int64) error {
	_, err := file.WriteAt(piece, at)
	if len(piece) >= pieceSize {
		_ = unix.SyncFileRange(int(file.Fd()), at, int64(len(piece)), unix.SYNC_FILE_RANGE_WRITE) // SyncData reports any failure
	}
	return err
}

// AddWAL gives a stopped server the start of a segment. The rest is empty, which ends recovery.
func (s *storage) AddWAL(name string, start []byte) error {
	return s.create(walDir+"/"+name, func(file *os.File) error {
		return cmp.Or(writeAhead(file, start, 0), writeAhead(file, make([]byte, wal.SegmentSize-len(start)), int64(len(start))))
	})
}

// BeginWAL readies a server that has no data for AddWAL, and gives it a history.
func (s *storage) BeginWAL(history wal.History) error {
	err := cmp.Or(s.mkdir(dataDir), s.mkdir(walDir))
	for timeline := uint64(2); timeline <= history.Timeline && err == nil; timeline++ {
		err = s.write(historyFile(timeline), history.File(timeline), false)
	}
	return err
}

// HasData reports whether there is a data directory, whole or not.
func (s *storage) HasData() bool { return s.exists(dataDir) }

// SyncData makes all that Unpack and AddWAL have written durable.
func (s *storage) SyncData() error { return s.data().WithDescriptor(unix.Syncfs) }

// ReplayAll is Fence for WAL in which the limits may have been raised. Each start takes on those that replay has found.
func (s *Server) ReplayAll(ctx context.Context) (wal.Position, error) {
	for {
		if at, err := s.Fence(ctx); !errors.Is(err, errPaused) {
			return at, err
		}
	}
}

// Replayed returns how far a standby has replayed, or zero if it does not say.
func (s *Server) Replayed(ctx context.Context) wal.LSN {
	p := s.running.Load()
	if p == nil {
		return 0
	}
	if state, _ := p.log.current(); !state.readable {
		return 0
	}
	conn, err := s.connect(ctx, "")
	if err != nil {
		return 0
	}
	defer conn.Close(ctx)
	replayed, _ := p.askReplayed(ctx, conn)
	return replayed
}
