package archive

import (
	"errors"
	"io"
	"os"
	"path/filepath"

	"golang.org/x/sys/unix"

	"github.com/sluicedb/sluice/internal/datadir"
)

// disk is the store of an archive in a file system.
type disk struct{}

func (disk) prepare(dirs ...string) error {
	for _, dir := range dirs {
		if err := os.MkdirAll(dir, 0o700); err != nil {
			return err
		}
		if err := datadir.Sync(filepath.Dir(dir)); err != nil {
			return err
		}
	}
	return nil
}

// create makes a link, which never replaces.
func (disk) create(path string, data []byte) error  { return put(path, os.Link, content(data)) }
func (disk) replace(path string, data []byte) error { return put(path, os.Rename, content(data)) }
func (disk) read(path string) ([]byte, error)       { return os.ReadFile(path) }

func (disk) write(path string, size int64, fill func(io.Writer) error) error {
	var stat unix.Statfs_t
	if err := unix.Statfs(filepath.Dir(path), &stat); err != nil {
		return &os.PathError{Op: "write", Path: path, Err: err}
	}
	// Some network file systems report no size at all.
	if err := checkRoom(path, size, int64(stat.Bfree)*stat.Frsize); err != nil && stat.Blocks > 0 {
		return err
	}
	return put(path, os.Rename, fill)
}

func (disk) open(path string) (io.ReadCloser, error) { return os.Open(path) }

func (disk) find(path string) error {
	_, err := os.Stat(path)
	return err
}

func (disk) grow(path string) growing              { return &growingFile{path: path} }
func (disk) readGrown(path string) ([]byte, error) { return os.ReadFile(path) }
func (disk) remove(path string) error              { return os.RemoveAll(path) }

// findGrown opens the file, since a network file system may answer from its cache otherwise.
func (disk) findGrown(path string, m Mark) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	return checkSize(file, m.Size)
}

func checkSize(file *os.File, least int64) error {
	size, err := file.Seek(0, io.SeekEnd)
	if err == nil && size < least {
		return cutShort(file.Name())
	}
	return err
}

func content(text []byte) func(io.Writer) error {
	return func(w io.Writer) error {
		_, err := w.Write(text)
		return err
	}
}

// put has a file filled under another name, and then places it durably.
func put(path string, place func(from, to string) error, fill func(io.Writer) error) error {
	file, err := os.OpenFile(unique(path)+".tmp", os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return err
	}
	defer os.Remove(file.Name()) //nolint:errcheck // a rename leaves nothing
	defer file.Close()
	if err := fill(file); err != nil {
		return err
	}
	if err := file.Sync(); err != nil {
		return err
	}
	if err := place(file.Name(), path); err != nil {
		return err
	}
	return datadir.Sync(filepath.Dir(path))
}

type growingFile struct {
	path string
	size int64
}

func (g *growingFile) mark() Mark { return Mark{Size: g.size} }

// add opens the file anew each time, so that its removal, or an older copy in its place, is noticed.
func (g *growingFile) add(data []byte) error {
	flags := os.O_WRONLY
	if g.size == 0 {
		flags |= os.O_CREATE
	}
	file, err := os.OpenFile(g.path, flags, 0o600)
	if err != nil {
		return err
	}
	if err = checkSize(file, g.size); err == nil {
		_, err = file.WriteAt(data, g.size)
	}
	err = errors.Join(err, file.Sync(), file.Close())
	if err == nil && g.size == 0 {
		err = datadir.Sync(filepath.Dir(g.path))
	}
	if err == nil {
		g.size += int64(len(data))
	}
	return err
}
