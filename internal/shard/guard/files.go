package guard

import (
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"sync"
	"sync/atomic"
	"unsafe"

	"golang.org/x/sys/unix"
)

// maxFiles stay open between calls, each until a whole pulse has passed without one. A plan measures each partition and index.
var maxFiles = func() int {
	var limit unix.Rlimit
	_ = unix.Getrlimit(unix.RLIMIT_NOFILE, &limit) // or else none does
	return int(min(limit.Cur/16, 16<<10))
}()

// identity is a file's own for as long as that is open.
type identity struct {
	major, minor uint32
	inode        uint64
	// entry is set for one of a process's in /proc. The inode is then that process's id.
	entry string
}

func identityOf(stat *unix.Statx_t) identity {
	return identity{major: stat.Dev_major, minor: stat.Dev_minor, inode: stat.Ino}
}

// statNow is for a file that somebody has open, so that it waits for no disk.
func statNow(dir int, name string, stat *unix.Statx_t) error {
	path := append(append(make([]byte, 0, 48), name...), 0)
	_, _, errno := unix.RawSyscall6(unix.SYS_STATX, uintptr(dir), uintptr(unsafe.Pointer(&path[0])),
		unix.AT_EMPTY_PATH|unix.AT_STATX_DONT_SYNC, unix.STATX_INO|unix.STATX_SIZE, uintptr(unsafe.Pointer(stat)), 0)
	if errno != 0 {
		return errno
	}
	return nil
}

// files are those that calls have lately named. Its methods are safe for concurrent use.
type files struct {
	mu    sync.RWMutex
	open  map[identity]*file
	ended bool
}

// take returns one to be released, or nil.
func (s *files) take(id identity) *file {
	s.mu.RLock()
	defer s.mu.RUnlock()
	f := s.open[id]
	if f != nil {
		f.used.Store(true)
		f.users.Add(1)
	}
	return f
}

// keep takes a new file, which its caller is to release too.
func (s *files) keep(id identity, f *file) {
	f.id = id
	f.users.Store(1)
	f.used.Store(true)
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.open == nil {
		s.open = map[identity]*file{}
	}
	if !s.ended && len(s.open) < maxFiles && s.open[id] == nil {
		s.open[id] = f
		f.users.Add(1)
	}
}

// forget takes a file that its caller has yet to release.
func (s *files) forget(f *file) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.open[f.id] == f {
		delete(s.open, f.id)
		f.release()
	}
}

func (s *files) closeIdle() {
	s.mu.Lock()
	var idle []*file
	maps.DeleteFunc(s.open, func(_ identity, f *file) bool {
		if f.used.Swap(false) {
			return false
		}
		idle = append(idle, f)
		return true
	})
	s.mu.Unlock()
	for _, f := range idle {
		f.release() // which may free a removed file's space
	}
}

func (s *files) closeAll() {
	s.closeIdle()
	s.closeIdle()
}

func (s *files) end() {
	s.mu.Lock()
	s.ended = true
	s.mu.Unlock()
	s.closeAll()
}

// file is the very one that a caller has open, even if another has taken its name.
type file struct {
	// dir and name make up its path. They are empty if it is not covered.
	dir, name string
	id        identity
	fd        int
	inMemory  bool
	users     atomic.Int32
	used      atomic.Bool
}

func (f *file) release() {
	if f.users.Add(-1) == 0 {
		_ = unix.Close(f.fd)
	}
}

// Unreadable is the disk's answer for a file. Unlike a Damage, it may pass.
type Unreadable struct {
	File  string
	Errno unix.Errno
}

func (u Unreadable) Error() string { return fmt.Sprintf("it cannot read %s: %v", u.File, u.Errno) }

// ofDisk leaves an interruption as it is, to be tried again.
func ofDisk(name string, err error) error {
	if errno, ok := errors.AsType[unix.Errno](err); ok && errno != unix.EINTR && errno != unix.ENOMEM {
		return Unreadable{name, errno}
	}
	return err
}

func (f *file) read(buffer []byte, offset int64) ([]byte, error) {
	filled := 0
	for filled < len(buffer) {
		n, err := unix.Pread(f.fd, buffer[filled:], offset+int64(filled))
		if n <= 0 {
			return buffer[:filled], ofDisk(f.name, err)
		}
		filled += n
	}
	return buffer, nil
}

var errCold, errShort = errors.New("the kernel is reading it"), errors.New("not all of it could be read")

// readCached fails unless the kernel has all of it in memory, and has the kernel begin to read it otherwise.
func (f *file) readCached(buffer []byte, offset int64) ([]byte, error) {
	vector, flags := unix.Iovec{Base: &buffer[0]}, uintptr(unix.RWF_NOWAIT)
	if vector.SetLen(len(buffer)); f.inMemory {
		flags = 0 // which does not know that one
	}
	n, _, errno := unix.RawSyscall6(unix.SYS_PREADV2, uintptr(f.fd), uintptr(unsafe.Pointer(&vector)), 1, uintptr(offset), 0, flags)
	switch {
	case errno == 0 && int(n) == len(buffer):
		return buffer, nil
	case errno == unix.EAGAIN, errno == 0 && n > 0:
		return nil, errCold
	}
	return nil, errShort
}

// size measures this file, or another of the data directory.
func (f *file) size(name string) (_ int64, err error) {
	var stat unix.Statx_t
	if name == f.name {
		err = statNow(f.fd, "", &stat)
	} else if err = unix.Statx(unix.AT_FDCWD, f.dir+name, 0, unix.STATX_SIZE, &stat); errors.Is(err, fs.ErrNotExist) {
		return 0, nil
	}
	return int64(stat.Size), ofDisk(name, err)
}
