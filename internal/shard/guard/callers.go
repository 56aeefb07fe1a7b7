package guard

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"unsafe"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

// callers looks through /proc at the files and the memory that calls name.
type callers struct {
	// dataDir has a slash at each end.
	dataDir string
	covers  func(string) bool
	asOwner func() (restore func())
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
		if err = p.findShared(c); err != nil || p.shared.Load() == nil {
			return 0, 0, refusal(err)
		}
	}
	address, size, offset := c.args[1], c.args[2], c.args[3]
	if c.number != unix.SYS_PREAD64 {
		address, size, err = p.readVectors(c, address, size)
	}
	if err != nil || offset%pageSize != 0 || !p.shared.Load().contains(address) {
		return 0, 0, refusal(err)
	}
	return int64(offset), int64(size), nil
}

// findShared takes the largest mapping that is shared and writable, if there is one yet.
func (p *callers) findShared(c *call) error {
	// If the kernel refuses this, it had better do so at the start.
	if _, _, err := p.readVectors(c, 0, 0); err != nil {
		return err
	}
	defer p.asOwner()()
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

// entry returns one of the caller's directory in /proc, to be released. If it was kept, it may be of an earlier process with that id, and then has no contents.
func (p *callers) entry(c *call, name string) (*file, error) {
	id := identity{inode: uint64(c.pid), entry: name}
	if f := p.files.take(id); f != nil {
		return f, nil
	}
	fd, err := unix.Open(c.proc(name), unix.O_RDONLY|unix.O_CLOEXEC, 0)
	if err != nil {
		return nil, err
	}
	f := &file{fd: fd}
	p.files.keep(id, f)
	return f, nil
}

// readVectors returns where the first of a caller's iovecs points, and the size of all.
func (p *callers) readVectors(c *call, at, count uint64) (address, size uint64, err error) {
	const vectorSize, usualVectors, maxVectors = 16, 32, 1024
	defer p.asOwner()()
	memory, err := p.entry(c, "mem")
	if err != nil {
		return 0, 0, err
	}
	defer memory.release()
	if count == 0 {
		return 0, 0, nil
	}
	vectors := append(make([]byte, 0, usualVectors*vectorSize), make([]byte, min(count, maxVectors)*vectorSize)...)
	n, _, errno := unix.RawSyscall6(unix.SYS_PREAD64, uintptr(memory.fd), uintptr(unsafe.Pointer(&vectors[0])), uintptr(len(vectors)), uintptr(at), 0, 0)
	if errno != 0 || int(n) < len(vectors) {
		p.files.forget(memory)
		return 0, 0, cmp.Or(errno, unix.ESRCH)
	}
	for vector := range slices.Chunk(vectors, vectorSize) {
		size += binary.NativeEndian.Uint64(vector[8:])
	}
	return binary.NativeEndian.Uint64(vectors), size, nil
}

// fileOf returns a file to be released, or nil for a descriptor that is not open.
func (p *callers) fileOf(c *call) (f *file, err error) {
	defer p.asOwner()()
	descriptor := strconv.Itoa(int(int32(c.args[0])))
	if f = p.kept(c, descriptor); f == nil {
		f, err = p.open(c.proc("fd/" + descriptor))
	}
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	return f, refusal(err)
}

// kept returns a caller's file if that is open here too.
func (p *callers) kept(c *call, descriptor string) *file {
	descriptors, err := p.entry(c, "fd")
	if err != nil {
		return nil
	}
	defer descriptors.release()
	var stat unix.Statx_t
	if statNow(descriptors.fd, descriptor, &stat) != nil {
		p.files.forget(descriptors)
		return nil
	}
	return p.files.take(identityOf(&stat))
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
