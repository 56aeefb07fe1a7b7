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

// callers looks through /proc at the files and the memory that calls name.
type callers struct {
	// dataDir has a slash at each end.
	dataDir string
	covers  func(string) bool
	asOwner func(func())
	files   files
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

// fileOf returns a file to be released, or nil for a descriptor that is not open. In a hurry it opens none.
func (p *callers) fileOf(c *call, hurries bool) (f *file, err error) {
	link := c.proc("fd/" + strconv.Itoa(int(int32(c.args[0]))))
	p.asOwner(func() {
		var stat unix.Statx_t
		if statNow(unix.AT_FDCWD, link, &stat) == nil {
			f = p.files.take(identityOf(&stat))
		}
		if f == nil && hurries {
			err = errSlow
		} else if f == nil {
			f, err = p.open(link)
		}
	})
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	return f, refusal(err)
}

// open learns all from its own descriptor, since a signal may have let the caller go on to another file.
func (p *callers) open(link string) (*file, error) {
	fd, err := unix.Open(link, unix.O_RDONLY|unix.O_CLOEXEC|unix.O_NONBLOCK, 0)
	if err != nil {
		return nil, err
	}
	var stat unix.Statx_t
	var system unix.Statfs_t
	target, err := os.Readlink("/proc/self/fd/" + strconv.Itoa(fd))
	if err = errors.Join(err, statNow(fd, "", &stat), unix.Fstatfs(fd, &system)); err != nil {
		return nil, errors.Join(err, unix.Close(fd))
	}
	f := &file{fd: fd, inMemory: system.Type == unix.TMPFS_MAGIC}
	path := strings.TrimSuffix(target, " (deleted)")
	if at := strings.LastIndex(path, p.dataDir) + len(p.dataDir); at >= len(p.dataDir) && p.covers(path[at:]) {
		f.dir, f.name = path[:at], path[at:]
	}
	p.files.keep(identityOf(&stat), f)
	return f, nil
}
