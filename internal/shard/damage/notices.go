package damage

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path"
	"strings"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

// notices is what the kernel has queued about the directories of relations and logs. One goroutine at a time may read it.
type notices struct {
	dir  Dir
	file *os.File
	raw  syscall.RawConn
	// watched has the directories by their watches.
	watched map[int32]string
	// written has the files whose writes are told to onWrite.
	written map[int32]string
	onWrite func(name string, gone bool)
	buffer  [4096]byte
}

const (
	// anyName stands for notices that the kernel has had no room for.
	anyName = "*"
	// maxWritten bounds the watches of single files, since a user has only so many.
	maxWritten = 1024
)

func openNotices(dir Dir) (*notices, error) {
	fd, err := unix.InotifyInit1(unix.IN_NONBLOCK | unix.IN_CLOEXEC)
	if err != nil {
		return nil, err
	}
	n := &notices{dir: dir, file: os.NewFile(uintptr(fd), "inotify"), watched: map[int32]string{}, written: map[int32]string{}}
	if n.raw, err = n.file.SyscallConn(); err == nil {
		err = n.watchAll(fd)
	}
	if err != nil {
		return nil, errors.Join(err, n.file.Close())
	}
	return n, nil
}

// watchAll leaves directories that are missing already to the checkup.
func (n *notices) watchAll(fd int) error {
	dirs, _ := n.dir.RelationDirs()
	for _, dir := range append(dirs, "base", commitDir, "pg_multixact", offsetsDir, membersDir, "pg_subtrans") {
		if err := n.watch(fd, dir, 0); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	return nil
}

func (n *notices) watch(fd int, dir string, events uint32) error {
	events |= unix.IN_DELETE | unix.IN_MOVED_FROM | unix.IN_MOVE_SELF | unix.IN_ATTRIB | unix.IN_MASK_ADD
	if dir == "base" {
		events |= unix.IN_CREATE
	}
	return n.dir.WithDescriptor(func(root int) error {
		watch, err := unix.InotifyAddWatch(fd, fmt.Sprint("/proc/self/fd/", root, "/", n.dir.path(dir)), events)
		if err == nil {
			n.watched[int32(watch)] = dir
		}
		return err
	})
}

// watchWrites must not run beside a reader. A file that gets no watch of its own shares its directory's, which then tells of every write there.
func (n *notices) watchWrites(name string) (err error) {
	failure := n.raw.Control(func(fd uintptr) {
		if len(n.written) >= maxWritten || n.watchFile(int(fd), name) != nil {
			err = n.watch(int(fd), path.Dir(name), unix.IN_MODIFY)
		}
	})
	return errors.Join(failure, err)
}

// watchFile passes over a file that has gone.
func (n *notices) watchFile(fd int, name string) error {
	return n.dir.WithDescriptor(func(root int) error {
		watch, err := unix.InotifyAddWatch(fd, fmt.Sprint("/proc/self/fd/", root, "/", n.dir.path(name)), unix.IN_MODIFY)
		if errors.Is(err, fs.ErrNotExist) {
			n.onWrite(name, true)
			return nil
		} else if err == nil {
			n.written[int32(watch)] = name
		}
		return err
	})
}

func (n *notices) takeWrite(watch int32, events uint32) {
	gone := events&unix.IN_IGNORED != 0
	if n.onWrite(n.written[watch], gone); gone {
		delete(n.written, watch)
	}
}

// await returns once there is a notice. It may run beside a reader.
func (n *notices) await() error {
	return n.raw.Read(func(fd uintptr) bool {
		size, err := unix.IoctlGetInt(int(fd), unix.TIOCINQ)
		return size > 0 || err != nil
	})
}

// reader returns a function that visits the files and directories that have gone, or that PostgreSQL may no longer open. It does not wait.
func (n *notices) reader(visit func(name string)) func() error {
	read := func(fd uintptr) {
		for {
			// An ordinary call would wake Go's monitor thread for each answer.
			size, _, errno := unix.RawSyscall(unix.SYS_READ, fd, uintptr(unsafe.Pointer(&n.buffer)), uintptr(len(n.buffer)))
			if errno != 0 || size == 0 {
				return
			}
			for rest := n.buffer[:size]; len(rest) > 0; {
				order := binary.NativeEndian
				watch, events, end := int32(order.Uint32(rest)), order.Uint32(rest[4:]), unix.SizeofInotifyEvent+order.Uint32(rest[12:])
				if _, isFile := n.written[watch]; isFile {
					n.takeWrite(watch, events)
				} else {
					n.take(int(fd), path.Join(n.watched[watch], string(bytes.TrimRight(rest[unix.SizeofInotifyEvent:end], "\x00"))), events, visit)
				}
				rest = rest[end:]
			}
		}
	}
	return func() error { return n.raw.Control(read) }
}

func (n *notices) take(fd int, name string, events uint32, visit func(string)) {
	switch {
	case events&unix.IN_Q_OVERFLOW != 0:
		_ = n.watchAll(fd)
		n.onWrite(anyName, false)
		visit(anyName)
	case events&unix.IN_MODIFY != 0:
		n.onWrite(name, false)
	case events&unix.IN_CREATE != 0:
		_ = n.watch(fd, name, 0) // a new database's, which may have gone again
	case events&unix.IN_IGNORED != 0:
		maps.DeleteFunc(n.watched, func(_ int32, dir string) bool { return dir == name })
	case events&unix.IN_ATTRIB != 0 && n.isOpenable(name):
	case events&unix.IN_ISDIR == 0 || events&unix.IN_DELETE == 0: // a directory's files have gone before it
		n.onWrite(name, events&unix.IN_DELETE != 0)
		visit(name)
	}
}

// eachClosed visits the directories and logs' files that were closed to PostgreSQL before the watch began. The checkup finds those of relations.
func (n *notices) eachClosed(visit func(name string)) {
	for _, dir := range n.watched {
		names := []string{"."}
		if strings.HasPrefix(dir, "pg_") {
			files, _ := n.dir.names(dir)
			names = append(names, files...)
		}
		for _, name := range names {
			if name = path.Join(dir, name); !n.isOpenable(name) {
				visit(name)
			}
		}
	}
}

// isOpenable leaves a file that has gone to its own notice.
func (n *notices) isOpenable(name string) bool {
	file, fileErr := n.dir.stat(name)
	data, dataErr := n.dir.stat(".")
	return fileErr != nil || dataErr != nil || !isClosed(file, data)
}
