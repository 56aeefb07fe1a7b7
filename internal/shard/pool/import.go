package pool

import (
	"context"
	"crypto/rand"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"unsafe"

	"golang.org/x/sys/unix"
)

// Snapshot files lie in memory, with a link to each where PostgreSQL looks for them. A write
// then cannot block, so it can do without Go's bookkeeping, which costs more than the write.
const memoryDir = "/dev/shm"

// imports is the directory of one term's snapshot files.
type imports struct {
	mu     sync.Mutex
	ctx    context.Context
	prefix string
	dir    string
}

// PrepareImports removes the snapshot files of earlier terms, and makes room for this one's until ctx ends.
func (s *Server) PrepareImports(ctx context.Context) error {
	s.imports.ctx, s.imports.prefix = ctx, fmt.Sprintf("sluice-%.8x-", sha256.Sum256([]byte(s.DataDir)))
	removeFrom(s.snapshotDir(), "")
	removeFrom(memoryDir, s.imports.prefix)
	return s.imports.makeDir()
}

func (i *imports) makeDir() error {
	dir, err := os.MkdirTemp(memoryDir, i.prefix)
	if err != nil {
		return err
	}
	i.dir = dir
	context.AfterFunc(i.ctx, func() { _ = os.RemoveAll(dir) })
	// PostgreSQL may run as another user. The files' random names keep everyone else out.
	return os.Chmod(dir, 0o711)
}

// create makes a file. It also makes a new directory if need be: systemd empties /dev/shm when a user logs out.
func (i *imports) create(name string) (*os.File, error) {
	i.mu.Lock()
	defer i.mu.Unlock()
	file, err := os.Create(filepath.Join(i.dir, name))
	if !errors.Is(err, os.ErrNotExist) {
		return file, err
	}
	if err := i.makeDir(); err != nil {
		return nil, err
	}
	return os.Create(filepath.Join(i.dir, name))
}

func removeFrom(dir, prefix string) {
	entries, _ := os.ReadDir(dir) // what is left behind does no harm
	for _, entry := range entries {
		if strings.HasPrefix(entry.Name(), prefix) {
			_ = os.RemoveAll(filepath.Join(dir, entry.Name()))
		}
	}
}

func (s *Server) snapshotDir() string { return filepath.Join(s.DataDir, "pg_snapshots") }

// importFile is where a backend reads its snapshots.
type importFile struct {
	*os.File
	link, sql string
}

func (s *Server) newImportFile() (*importFile, error) {
	var random [12]byte
	_, _ = rand.Read(random[:]) // documented never to fail
	name := fmt.Sprintf("%X", random)
	file, err := s.imports.create(name)
	if err != nil {
		return nil, err
	}
	f := &importFile{file, filepath.Join(s.snapshotDir(), name), "SET TRANSACTION SNAPSHOT '" + name + "'"}
	if err := errors.Join(f.Chmod(0o644), os.Symlink(f.Name(), f.link)); err != nil {
		f.remove()
		return nil, err
	}
	return f, nil
}

func (f *importFile) remove() { _, _, _ = f.Close(), os.Remove(f.link), os.Remove(f.Name()) }

// deleted reports whether the file has lost its name, so that PostgreSQL would not find it.
func (f *importFile) deleted() bool {
	var stat unix.Stat_t
	_, _, errno := unix.RawSyscall(unix.SYS_FSTAT, f.Fd(), uintptr(unsafe.Pointer(&stat)), 0)
	return errno != 0 || stat.Nlink == 0
}

// QueueImport queues the import of a snapshot file with the given content.
func (b *Backend) QueueImport(content []byte) (err error) {
	if b.importFile != nil && b.importFile.deleted() {
		b.importFile.remove()
		b.importFile = nil
	}
	if b.importFile == nil {
		if b.importFile, err = b.server.newImportFile(); err != nil {
			return err
		}
	}
	// PostgreSQL stops reading at the last field, so what a longer snapshot left behind is harmless.
	n, _, errno := unix.RawSyscall6(unix.SYS_PWRITE64, b.importFile.Fd(), uintptr(unsafe.Pointer(&content[0])), uintptr(len(content)), 0, 0, 0)
	if errno != 0 {
		return errno
	} else if int(n) < len(content) {
		return io.ErrShortWrite
	}
	b.QueueOwn(b.importFile.sql)
	return nil
}
