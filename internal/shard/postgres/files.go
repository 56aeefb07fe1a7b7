package postgres

import (
	"errors"
	"io/fs"
	"os"
	"path"
	"syscall"
)

// storage is a member's directory, with the programs that work on its files. It knows of no running server.
type storage struct {
	Options
	root  *os.Root
	dir   *os.File
	owner *syscall.Credential // nil unless this process is root
}

// exists errs on the side of yes, so that a disk that cannot be read is never taken for an empty one.
func (s *storage) exists(name string) bool {
	_, err := s.root.Lstat(name)
	return !errors.Is(err, fs.ErrNotExist)
}

// write replaces a file in one step. If durable, it also survives a loss of power.
func (s *storage) write(name, text string, durable bool) error {
	// PostgreSQL's copies skip files with this prefix. They could not read this one until it is given away.
	temporary := path.Join(path.Dir(name), "pgsql_tmp."+path.Base(name))
	file, err := s.root.OpenFile(temporary, os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o600)
	if err != nil {
		return err
	}
	if _, err = file.WriteString(text); err == nil && durable {
		err = file.Sync()
	}
	if err := errors.Join(err, file.Close(), s.give(temporary)); err != nil {
		return err
	}
	if durable {
		return s.rename(temporary, name)
	}
	return s.root.Rename(temporary, name)
}

// rename is durable.
func (s *storage) rename(from, to string) error {
	if err := s.root.Rename(from, to); err != nil {
		return err
	}
	return s.sync(path.Dir(to))
}

// sync takes a file or a directory.
func (s *storage) sync(name string) error {
	file, err := s.root.Open(name)
	if err != nil {
		return err
	}
	return errors.Join(file.Sync(), file.Close())
}

func (s *storage) list(dir string) ([]fs.DirEntry, error) { return fs.ReadDir(s.root.FS(), dir) }

// names is a cheaper list, in no order. A directory that has gone is empty.
func (s *storage) names(dir string) ([]string, error) {
	file, err := s.root.Open(dir)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	defer file.Close()
	return file.Readdirnames(0)
}
