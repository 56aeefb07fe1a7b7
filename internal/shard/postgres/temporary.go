package postgres

import (
	"errors"
	"io"
	"io/fs"
	"os"
)

// PostgreSQL empties tempDir at each start, and its copies leave it out.
const tempDir = dataDir + "/base/pgsql_tmp"

// CreateTemporary makes a file that backends can read, and that Close removes.
func (s *storage) CreateTemporary(suffix string) (io.WriteCloser, error) {
	if err := s.root.Mkdir(tempDir, 0o700); err != nil && !errors.Is(err, fs.ErrExist) {
		return nil, err
	}
	if err := s.give(tempDir); err != nil {
		return nil, err
	}
	name := tempDir + "/pgsql_tmp." + suffix
	file, err := s.root.OpenFile(name, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return nil, err
	}
	t := temporaryFile{file, s.root, name}
	if err := s.give(name); err != nil {
		return nil, errors.Join(err, t.Close())
	}
	return t, nil
}

type temporaryFile struct {
	*os.File
	root *os.Root
	name string
}

func (t temporaryFile) Close() error { return errors.Join(t.root.Remove(t.name), t.File.Close()) }
