package replicate

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/sluicedb/sluice/internal/wal"
)

// freshBytes is the largest read that bypasses Go's scheduler, whose monitor
// thread costs more to wake than such a read of pages just written does.
const freshBytes = 64 << 10

// segments reads one timeline's WAL, mostly in order.
type segments struct {
	dir      *os.File
	timeline uint64

	file  *os.File
	start wal.LSN
	name  string
	// path is name as the kernel takes it.
	path *byte
}

// read fills p with the log from a position on, which must lie within one segment.
func (r *segments) read(p []byte, from wal.LSN) error {
	offset := from % wal.SegmentSize
	err := r.open(from - offset)
	if err == nil {
		err = r.readAt(p, int64(offset))
	}
	// PostgreSQL renames an old segment and overwrites it, so the bytes are right only if it still has its name.
	if err == nil {
		if _, _, errno := unix.RawSyscall(unix.SYS_FACCESSAT, r.dir.Fd(), uintptr(unsafe.Pointer(r.path)), unix.F_OK); errno != 0 {
			err = errno
		}
	}
	if errors.Is(err, fs.ErrNotExist) {
		// A standby's node knows these words, which are PostgreSQL's.
		return fmt.Errorf("requested WAL segment %s has already been removed", r.name)
	}
	return err
}

// pages reads a stopped server's log, which may not be in memory.
func (r *segments) pages() wal.Pages {
	page := make([]byte, wal.PageSize)
	return func(start wal.LSN) []byte {
		offset := start % wal.SegmentSize
		if r.open(start-offset) != nil {
			return nil
		}
		if _, err := r.file.ReadAt(page, int64(offset)); err != nil {
			return nil
		}
		return page
	}
}

func (r *segments) open(start wal.LSN) error {
	if r.file != nil && r.start == start {
		return nil
	}
	r.close()
	r.start, r.name = start, wal.SegmentName(r.timeline, start)
	fd, err := unix.Openat(int(r.dir.Fd()), r.name, unix.O_RDONLY|unix.O_CLOEXEC, 0)
	if err != nil {
		return err
	}
	r.file = os.NewFile(uintptr(fd), r.name)
	r.path, err = unix.BytePtrFromString(r.name)
	return err
}

func (r *segments) readAt(p []byte, offset int64) error {
	if len(p) <= freshBytes {
		n, _, errno := unix.RawSyscall6(unix.SYS_PREAD64, r.file.Fd(), uintptr(unsafe.Pointer(&p[0])), uintptr(len(p)), uintptr(offset), 0, 0)
		if errno == 0 && int(n) == len(p) {
			return nil
		}
	}
	_, err := r.file.ReadAt(p, offset)
	return err
}

func (r *segments) close() {
	if r.file != nil {
		_ = r.file.Close()
		r.file = nil
	}
}
