package archive

import (
	"archive/tar"
	"bufio"
	"errors"
	"fmt"
	"io"
	"slices"
	"syscall"
	"time"

	"github.com/klauspost/compress/zstd"

	"github.com/sluicedb/sluice/internal/wal"
)

const baseDir = "base"

// Base describes a base backup: a tar file of a data directory, without WAL.
type Base struct {
	Name  string    `json:"name"`
	Taken time.Time `json:"taken"`
	// Timeline and Start say where its recovery begins.
	Timeline uint64  `json:"timeline"`
	Start    wal.LSN `json:"start"`
	// Checked says that its member showed no damage, and that it was read back. The first releases did neither.
	Checked bool `json:"checked,omitempty"`
}

// BaseName returns a new name, which sorts after those of base backups begun earlier in the log.
func BaseName(term uint64, at wal.LSN) string {
	return unique(fmt.Sprintf("%08X%016X", term, uint64(at))) + ".tar.zst"
}

// PutBase stores the tar file that take writes. size is from EstimateBase. Each of the threads takes about 30 MiB.
func (s Shard) PutBase(name string, size int64, threads int, take func(io.Writer) error) (Base, error) {
	base := Base{Name: name, Taken: time.Now().UTC().Truncate(time.Second)}
	err := s.store.write(s.path(baseDir, name), size, func(file io.Writer) error {
		compressed, err := zstd.NewWriter(file, slices.Concat(quick, []zstd.EOption{
			zstd.WithWindowSize(2 << 20), zstd.WithEncoderConcurrency(threads), zstd.WithConcurrentBlocks(threads > 1),
		})...)
		if err != nil {
			return err
		}
		err = pipe(take, func(files io.Reader) error {
			stream := io.TeeReader(files, compressed)
			if err := base.readLabel(stream); err != nil {
				return err
			}
			_, err := io.Copy(io.Discard, stream)
			return err
		})
		return errors.Join(err, compressed.Close())
	})
	return base, err
}

func checkRoom(path string, size, room int64) error {
	if size > room {
		return fmt.Errorf("%s needs about %d MiB, and has room for %d: %w", path, size>>20, room>>20, syscall.ENOSPC)
	}
	return nil
}

// readLabel finds where recovery begins in a tar file.
func (b *Base) readLabel(stream io.Reader) error {
	files := tar.NewReader(stream)
	for {
		header, err := files.Next()
		if err != nil {
			return err
		}
		if header.Name != "backup_label" {
			continue
		}
		var start string
		if _, err := fmt.Fscanf(files, "START WAL LOCATION: %s (file %8X", &start, &b.Timeline); err != nil {
			return fmt.Errorf("the backup label: %w", err)
		}
		b.Start, err = wal.ParseLSN(start)
		return err
	}
}

// CheckBase reads a base backup to its end, and passes its files' contents on.
func (s Shard) CheckBase(base Base, to io.Writer) error {
	return s.ReadBase(base, func(files *tar.Reader) error {
		for buffer := make([]byte, 256<<10); ; {
			if _, err := files.Next(); errors.Is(err, io.EOF) {
				return nil
			} else if err != nil {
				return err
			}
			if _, err := io.CopyBuffer(to, files, buffer); err != nil {
				return err
			}
		}
	})
}

// Precedes reports whether a base backup needs anything that is removed once all points rest on another.
func (b Base) Precedes(other Base) bool { return b.Name < other.Name || b.Start < other.Start }

// FindBase returns an error unless the base backup's file is there.
func (s Shard) FindBase(base Base) error {
	return s.store.find(s.path(baseDir, base.Name))
}

// FindBaseDir returns an error if the directory for base backups has gone.
func (s Shard) FindBaseDir() error {
	_, err := s.store.names(s.path(baseDir))
	return err
}

// ReadBase passes a base backup's files to unpack. They are sound only if it returns nil.
func (s Shard) ReadBase(base Base, unpack func(*tar.Reader) error) error {
	path := s.path(baseDir, base.Name)
	file, err := s.store.open(path)
	if err != nil {
		return fmt.Errorf("a base backup is missing or out of reach: %w", err)
	}
	defer file.Close()
	stream, err := zstd.NewReader(file, zstd.WithDecoderLowmem(false)) // or else it moves its whole window for every block or two
	if err != nil {
		return err
	}
	defer stream.Close()
	buffered := bufio.NewReader(stream)
	// An empty file would pass for an empty tar file.
	if _, err = buffered.Peek(1); err == nil {
		err = unpack(tar.NewReader(buffered))
	}
	if err == nil {
		_, err = io.Copy(io.Discard, buffered) // the checksum comes last
	}
	if err != nil {
		return fmt.Errorf("unpack base backup %s: %w", path, err)
	}
	return nil
}
