package damage

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"iter"
	"os"
	"path"
	"regexp"

	"golang.org/x/sys/unix"

	"github.com/sluicedb/sluice/internal/wal"
)

// Dir is whichever data directory a member has at the time.
type Dir struct {
	// It is the entry Name of a directory that is open as Root, and as File.
	Root *os.Root
	File *os.File
	Name string
	// Write replaces a file of Root durably, and Give hands one over to PostgreSQL's user.
	Write func(name, text string) error
	Give  func(name string) error
}

func (d Dir) path(name string) string { return path.Join(d.Name, name) }

func (d Dir) open(name string) (*os.File, error) { return d.Root.Open(d.path(name)) }

func (d Dir) read(name string) ([]byte, error) { return d.Root.ReadFile(d.path(name)) }

// WithDescriptor lends that of File, which may be closed at any time.
func (d Dir) WithDescriptor(use func(fd int) error) (err error) {
	conn, failure := d.File.SyscallConn()
	if failure == nil {
		failure = conn.Control(func(fd uintptr) { err = use(int(fd)) })
	}
	return cmp.Or(failure, err)
}

func (d Dir) stat(name string) (stat unix.Statx_t, err error) {
	err = d.WithDescriptor(func(fd int) error {
		return unix.Statx(fd, d.path(name), 0, unix.STATX_INO|unix.STATX_BTIME|unix.STATX_SIZE|unix.STATX_CTIME|unix.STATX_MODE|unix.STATX_UID, &stat)
	})
	return stat, err
}

// Size takes one system call, where the Root would take several.
func (d Dir) Size(name string) (int64, error) {
	stat, err := d.stat(name)
	return int64(stat.Size), err
}

// isClosed reports whether a file's mode or owner shuts out the owner of the data directory.
func isClosed(file, data unix.Statx_t) bool {
	const readAndWrite = 0o600
	return file.Mode&readAndWrite != readAndWrite || file.Uid != data.Uid
}

// exists errs on the side of yes.
func (d Dir) exists(name string) bool {
	_, err := d.stat(name)
	return !errors.Is(err, fs.ErrNotExist)
}

// names takes a directory that has gone for an empty one.
func (d Dir) names(dir string) ([]string, error) {
	file, err := d.open(dir)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	defer file.Close()
	return file.Readdirnames(0)
}

// sync takes files and directories, which may have gone.
func (d Dir) sync(names iter.Seq[string]) error {
	for name := range names {
		file, err := d.open(name)
		if err == nil {
			err = errors.Join(file.Sync(), file.Close())
		}
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	return nil
}

// Redo returns the latest checkpoint's redo point.
func (d Dir) Redo() (wal.LSN, error) {
	file, err := d.read(controlFile)
	if err != nil {
		return 0, err
	}
	if len(file) < redoAt+8 {
		return 0, fmt.Errorf("%w: its control file is too short", ErrDamaged)
	}
	return wal.LSN(binary.NativeEndian.Uint64(file[redoAt:])), nil
}

var (
	// databaseDir leaves out the templates.
	databaseDir = regexp.MustCompile(`^([235-9]|\d\d+)$`)
	// relationFile splits a name into the relation's number, and what tells its other forks and segments from the first.
	relationFile = regexp.MustCompile(`^(\d+)((?:_[a-z]+)?(?:\.\d+)?)$`)
)

// RelationDirs returns the directories that hold relations, but for the templates'.
func (d Dir) RelationDirs() ([]string, error) {
	databases, err := fs.ReadDir(d.Root.FS(), d.path("base"))
	dirs := []string{"global"}
	for _, database := range databases {
		if databaseDir.MatchString(database.Name()) {
			dirs = append(dirs, "base/"+database.Name())
		}
	}
	return dirs, err
}

// EachRelationFile splits their files' names into that of a relation's first file and the rest. It stops at the first error.
func (d Dir) EachRelationFile(visit func(relation, part string) error) error {
	dirs, err := d.RelationDirs()
	for _, dir := range dirs {
		names, listErr := d.names(dir)
		err = cmp.Or(err, listErr)
		for _, name := range names {
			if match := relationFile.FindStringSubmatch(name); match != nil && err == nil {
				err = visit(dir+"/"+match[1], match[2])
			}
		}
	}
	return err
}
