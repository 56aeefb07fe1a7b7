package replicate

import (
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/sluicedb/sluice/internal/wal"
)

// IsBlank takes the end of a record, and reports whether the next surely had not been written whole before the call. Calls of it may overlap.
// PostgreSQL writes whole pages in order, with zeros where a further record would have its length. So that one is missing, or needs a page that is.
func (r *Segments) IsBlank(at wal.LSN) bool {
	if at%wal.PageSize != 0 {
		var length uint32
		if !peek(r, at, &length) {
			return false
		}
		// No later page will do: a record that a crash has cut off never gets its last, and others follow it.
		rest := wal.PageSize - at%wal.PageSize
		if wal.LSN(length) <= rest {
			return length == 0
		}
		at += rest
	}
	const addressAt = 8 // in XLogPageHeaderData
	var address wal.LSN
	// A segment that has not been begun may yet be replaced.
	return at%wal.SegmentSize != 0 && peek(r, at+addressAt, &address) && address != at
}

// peek fails outside the open segment.
func peek[T uint32 | wal.LSN](r *Segments, at wal.LSN, value *T) bool {
	offset := at % wal.SegmentSize
	if r.file == nil || r.start != at-offset {
		return false
	}
	n, _, errno := unix.RawSyscall6(unix.SYS_PREAD64, r.file.Fd(), uintptr(unsafe.Pointer(value)), unsafe.Sizeof(*value), uintptr(offset), 0, 0)
	return errno == 0 && n == unsafe.Sizeof(*value)
}
