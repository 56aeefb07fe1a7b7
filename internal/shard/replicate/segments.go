package replicate

import (
	"errors"
	"io"
	"os"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/sluicedb/sluice/internal/wal"
)

// freshBytes is the largest read that bypasses Go's scheduler, whose monitor
// thread costs more to wake than such a read of pages just written does.
const freshBytes = 64 << 10

// Segments reads the files of one history's WAL, mostly in order.
type Segments struct {
	Dir     *os.File
	History wal.History

	file  *os.File
	inode uint64
	start wal.LSN
	// path is the file's name as the kernel takes it.
	path *byte
	stat unix.Statx_t
}

var errReplaced = errors.New("another file has taken its name")

// ReadAt is that of a wal.Log.
func (r *Segments) ReadAt(p []byte, from wal.LSN) error {
	offset := from % wal.SegmentSize
	err := r.withDir(func(dir uintptr) error {
		if err := r.open(dir, from-offset); err != nil {
			return err
		}
		if err := r.readFile(p, int64(offset)); err != nil {
			return err
		}
		return r.checkName(dir)
	})
	for _, loss := range [...]error{errReplaced, io.EOF, unix.ENOENT, unix.EIO, unix.EACCES, unix.EISDIR, unix.EUCLEAN, unix.EBADMSG} {
		if errors.Is(err, loss) {
			return &wal.Fault{At: from, What: "cannot be read from " + r.History.SegmentName(from) + ": " + loss.Error()}
		}
	}
	return err
}

// withDir keeps Dir's descriptor from being given out again meanwhile. Readers can outlive their term, which closes Dir.
func (r *Segments) withDir(use func(dir uintptr) error) error {
	dir, err := r.Dir.SyscallConn()
	if err == nil && dir.Control(func(fd uintptr) { err = use(fd) }) != nil {
		return ErrEnded
	}
	return err
}

func (r *Segments) open(dir uintptr, start wal.LSN) error {
	if r.file != nil && r.start == start {
		return nil
	}
	r.Close()
	name := r.History.SegmentName(start)
	fd, err := unix.Openat(int(dir), name, unix.O_RDONLY|unix.O_CLOEXEC, 0)
	if err != nil {
		return err
	}
	r.file, r.start, r.inode = os.NewFile(uintptr(fd), name), start, 0
	r.path, err = unix.BytePtrFromString(name)
	return err
}

func (r *Segments) readFile(p []byte, offset int64) error {
	if len(p) <= freshBytes {
		n, _, errno := unix.RawSyscall6(unix.SYS_PREAD64, r.file.Fd(), uintptr(unsafe.Pointer(&p[0])), uintptr(len(p)), uintptr(offset), 0, 0)
		if errno == 0 && int(n) == len(p) {
			return nil
		}
	}
	_, err := r.file.ReadAt(p, offset)
	return err
}

// checkName fails unless the open file is the one that recovery would read. PostgreSQL renames
// an old segment and overwrites it, and silently makes a new one in place of one that is lost.
func (r *Segments) checkName(dir uintptr) error {
	_, _, errno := unix.RawSyscall6(unix.SYS_STATX, dir, uintptr(unsafe.Pointer(r.path)), 0, unix.STATX_INO, uintptr(unsafe.Pointer(&r.stat)), 0)
	if errno != 0 {
		return errno
	}
	named := r.stat.Ino
	if named == r.inode {
		return nil
	}
	// Some file systems, such as overlays, give an open file a new number.
	if err := unix.Statx(int(r.file.Fd()), "", unix.AT_EMPTY_PATH, unix.STATX_INO, &r.stat); err != nil {
		return err
	}
	if r.inode = r.stat.Ino; r.inode != named {
		return errReplaced
	}
	return nil
}

// Close releases the open file, and leaves Dir open.
func (r *Segments) Close() {
	if r.file != nil {
		_ = r.file.Close()
		r.file = nil
	}
}
