package replicate

import (
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/sluicedb/sluice/internal/wal"
)

// IsBlank takes the end of a record, and reports whether the next surely has not been written: PostgreSQL
// writes whole pages, with zeros where a further record would have its length. Calls of it may overlap.
func (r *Segments) IsBlank(at wal.LSN) bool {
	offset := at % wal.SegmentSize
	if r.file == nil || r.start != at-offset || at%wal.PageSize == 0 {
		return false
	}
	var length uint32
	n, _, errno := unix.RawSyscall6(unix.SYS_PREAD64, r.file.Fd(), uintptr(unsafe.Pointer(&length)), unsafe.Sizeof(length), uintptr(offset), 0, 0)
	return errno == 0 && n == unsafe.Sizeof(length) && length == 0
}
