package damage

import (
	"encoding/binary"
	"hash/crc32"
	"os"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/sluicedb/sluice/internal/shard/bounds"
	"github.com/sluicedb/sluice/internal/wal"
)

// The offset of checkPointCopy.redo in that file is the same in 15 to 18.
const controlFile, redoAt = "global/pg_control", 40

// control follows PostgreSQL's control file.
type control struct {
	file *os.File
	bounds.Checkpoint
	// recovered is the minimum recovery point. A standby raises it to the end of the record that
	// it is replaying before it writes a later page, and so before that page can be read again.
	recovered wal.Position
	// shutDown says that it has ended cleanly, as a primary.
	shutDown bool
	buffer   [296]byte
}

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// renew keeps what it had if the file cannot be read, which PostgreSQL reports itself.
func (c *control) renew() {
	const tries = 3 // a read beside a write may get a mixture
	for range tries {
		if !c.read() || c.decode() {
			return
		}
	}
}

// read bypasses Go's scheduler, whose monitor thread costs more to wake. The file is read too often to leave the kernel's cache.
func (c *control) read() bool {
	size, _, errno := unix.RawSyscall6(unix.SYS_PREAD64, c.file.Fd(), uintptr(unsafe.Pointer(&c.buffer)), uintptr(len(c.buffer)), 0, 0, 0)
	return errno == 0 && int(size) == len(c.buffer)
}

func (c *control) decode() (whole bool) {
	// The offsets are those of ControlFileData, the same in 15 to 18 but for the checksum's.
	const nextXid, nextMulti, nextMember, recovered, timeline, checksum, checksumSince18 = 64, 76, 80, 136, 144, 288, 292
	order, file := binary.NativeEndian, c.buffer[:]
	endsAt := func(end int) bool { return crc32.Checksum(file[:end], castagnoli) == order.Uint32(file[end:]) }
	if !endsAt(checksum) && !endsAt(checksumSince18) {
		return false
	}
	c.Checkpoint = bounds.Checkpoint{
		Redo: wal.LSN(order.Uint64(file[redoAt:])), NextXid: uint32(order.Uint64(file[nextXid:])),
		NextMultiXact: order.Uint32(file[nextMulti:]), NextMember: order.Uint32(file[nextMember:]),
	}
	const stateAt, shutDown = 16, 1
	c.shutDown = order.Uint32(file[stateAt:]) == shutDown
	c.recovered = wal.Position{Timeline: uint64(order.Uint32(file[timeline:])), LSN: wal.LSN(order.Uint64(file[recovered:]))}
	return true
}
