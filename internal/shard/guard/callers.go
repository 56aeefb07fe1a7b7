package guard

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

// callers looks through /proc at the files and the memory that calls name. It keeps nothing open between calls.
type callers struct {
	// dataDir has a slash at each end.
	dataDir string
	covers  func(string) bool
	asOwner func(func())
	// shared is PostgreSQL's main shared memory, which all its processes inherit.
	shared atomic.Pointer[region]
}

func (c *call) proc(entry string) string { return "/proc/" + strconv.Itoa(int(c.pid)) + "/" + entry }

// refusal recognizes a kernel that lets nobody look at another process.
func refusal(err error) error {
	if errors.Is(err, fs.ErrPermission) {
		return fmt.Errorf("%w: looking at PostgreSQL's processes: %w", ErrRefused, err)
	}
	return err
}

// sharedRead returns the part of its file that a call reads into shared memory, if it does.
func (p *callers) sharedRead(c *call) (_, _ int64, err error) {
	if p.shared.Load() == nil {
		if p.asOwner(func() { err = p.findShared(c) }); err != nil || p.shared.Load() == nil {
			return 0, 0, refusal(err)
		}
	}
	address, size, offset := c.args[1], c.args[2], c.args[3]
	if c.number != unix.SYS_PREAD64 {
		p.asOwner(func() { address, size, err = readVectors(c, address, size) })
	}
	if err != nil || offset%pageSize != 0 || !p.shared.Load().contains(address) {
		return 0, 0, refusal(err)
	}
	return int64(offset), int64(size), nil
}

// findShared takes the largest mapping that is shared and writable, if there is one yet.
func (p *callers) findShared(c *call) error {
	// If the kernel refuses this, it had better do so at the start.
	if _, _, err := readVectors(c, 0, 0); err != nil {
		return err
	}
	process, err := procfs.NewProc(int(c.pid))
	if err != nil {
		return err
	}
	mappings, err := process.ProcMaps()
	var largest region
	for _, m := range mappings {
		if m.Perms.Shared && m.Perms.Write && uint64(m.EndAddr-m.StartAddr) > largest.end-largest.start {
			largest = region{uint64(m.StartAddr), uint64(m.EndAddr)}
		}
	}
	if err != nil || largest.end == 0 {
		return err
	}
	if exempt, _ := heaps(); slices.ContainsFunc(exempt[:], largest.overlaps) {
		return fmt.Errorf("%w: it has put shared memory at %#x, where the filter expects the heap", ErrRefused, largest.start)
	}
	p.shared.Store(&largest)
	return nil
}

// readVectors returns where the first of a caller's iovecs points, and the size of all.
func readVectors(c *call, at, count uint64) (address, size uint64, err error) {
	const vectorSize, maxVectors = 16, 1024
	memory, err := unix.Open(c.proc("mem"), unix.O_RDONLY|unix.O_CLOEXEC, 0)
	if err != nil {
		return 0, 0, err
	}
	defer unix.Close(memory)
	vectors := make([]byte, min(count, maxVectors)*vectorSize)
	if _, err := unix.Pread(memory, vectors, int64(at)); err != nil || count == 0 {
		return 0, 0, err
	}
	for vector := range slices.Chunk(vectors, vectorSize) {
		size += binary.NativeEndian.Uint64(vector[8:])
	}
	return binary.NativeEndian.Uint64(vectors), size, nil
}

// file is the one that a call is about.
type file struct {
	// dir and name make up its path. The link leads to it even if another has taken that.
	dir, name, link string
	fd              int
	asOwner         func(func())
}

// fileOf returns nil for a file that is not covered, or a descriptor that is not open.
func (p *callers) fileOf(c *call) (f *file, err error) {
	p.asOwner(func() { f, err = p.identify(c) })
	return f, err
}

// open is fileOf for a file that is to be read, and closed.
func (p *callers) open(c *call) (f *file, err error) {
	p.asOwner(func() {
		if f, err = p.identify(c); f != nil {
			f.fd, err = unix.Open(f.link, unix.O_RDONLY|unix.O_CLOEXEC, 0)
		}
	})
	if err != nil {
		return nil, err
	}
	return f, nil
}

func (p *callers) identify(c *call) (*file, error) {
	link := c.proc("fd/" + strconv.Itoa(int(int32(c.args[0]))))
	target, err := os.Readlink(link)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	} else if err != nil {
		return nil, refusal(err)
	}
	path := strings.TrimSuffix(target, " (deleted)")
	at := strings.LastIndex(path, p.dataDir)
	if at < 0 || !p.covers(path[at+len(p.dataDir):]) {
		return nil, nil
	}
	at += len(p.dataDir)
	return &file{dir: path[:at], name: path[at:], link: link, asOwner: p.asOwner}, nil
}

func (f *file) close() { _ = unix.Close(f.fd) }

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

// size measures this file, or another of the data directory.
func (f *file) size(name string) (_ int64, err error) {
	var stat unix.Stat_t
	if name == f.name {
		f.asOwner(func() { err = unix.Stat(f.link, &stat) })
	} else if err = unix.Stat(f.dir+name, &stat); errors.Is(err, fs.ErrNotExist) {
		return 0, nil
	}
	return stat.Size, ofDisk(name, err)
}
