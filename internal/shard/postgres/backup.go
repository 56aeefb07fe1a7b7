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
	cmd.Stdout, cmd.Stderr = &openTar{to: w}, &log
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

// Unpack makes the data directory of a server that has none from a base backup.
func (s *storage) Unpack(files *tar.Reader) error {
	if err := s.mkdir(dataDir); err != nil {
		return err
	}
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
			err = s.create(name, files)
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

func (s *storage) create(name string, content io.Reader) error {
	file, err := s.root.OpenFile(name, os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o600)
	if err != nil {
		return err
	}
	_, err = io.Copy(file, content)
	return errors.Join(err, file.Close(), s.give(name))
}

// AddWAL gives a stopped server the start of a segment. The rest is empty, which ends recovery.
func (s *storage) AddWAL(name string, start []byte) error {
	return s.create(walDir+"/"+name, io.MultiReader(bytes.NewReader(start), bytes.NewReader(make([]byte, wal.SegmentSize-len(start)))))
}

// Revive replays all the WAL of an unpacked base backup, which must end at the given
// position of a history, and leaves PostgreSQL running as the primary of the next timeline.
func (s *Server) Revive(ctx context.Context, history wal.History, end wal.LSN) error {
	for timeline := uint64(2); timeline <= history.Timeline; timeline++ {
		if err := s.write(historyFile(timeline), history.File(timeline), false); err != nil {
			return err
		}
	}
	if err := s.data().WithDescriptor(unix.Syncfs); err != nil {
		return err
	}
	at, err := s.Fence(ctx)
	// Each start takes on the limits that replay has found raised.
	for errors.Is(err, errPaused) {
		at, err = s.Fence(ctx)
	}
	if err != nil {
		return err
	}
	if want := (wal.Position{System: history.System, Timeline: history.Timeline, LSN: end}); at != want {
		return fmt.Errorf("replay ended at %s, in WAL segment %s, and not at %s", at, history.SegmentName(at.LSN), want)
	}
	ctx, cancel := s.Watch(ctx)
	defer cancel(nil)
	_, err = s.Promote(ctx, at, at.Timeline+1)
	return err
}
