// Package procfile reads the kernel's counters several times a second, at little cost.
//
// The files stay open, and the calls, which cannot block, do not wake Go's monitor thread.
// The procfs package takes several times as long. A file that is missing reads as empty.
package procfile

import (
	"os"
	"strconv"
	"strings"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// Tick is the unit of the times in /proc/stat.
const Tick = 10 * time.Millisecond

// File is the descriptor of a file in /proc or /sys, or -1.
type File int

// Open returns a File, which must be closed.
func Open(path string) File {
	fd, _ := unix.Open(path, unix.O_RDONLY|unix.O_CLOEXEC, 0)
	return File(fd)
}

// Close releases the descriptor.
func (f File) Close() { _ = unix.Close(int(f)) }

// Read returns as much of the file's start as fits the buffer. The text is valid until that is used again.
func (f File) Read(buffer []byte) string {
	n, _, errno := unix.RawSyscall6(unix.SYS_PREAD64, uintptr(f), uintptr(unsafe.Pointer(&buffer[0])), uintptr(len(buffer)), 0, 0, 0)
	if errno != 0 {
		return ""
	}
	return unsafe.String(&buffer[0], n)
}

// Field returns the number at that index of a line, or zero.
func Field(line string, index int) int64 {
	for text := range strings.FieldsSeq(line) {
		if index--; index < 0 {
			n, _ := strconv.ParseInt(text, 10, 64)
			return n
		}
	}
	return 0
}

// EachThread calls f with the id of each of this process's threads.
func EachThread(f func(id int)) {
	entries, _ := os.ReadDir("/proc/self/task")
	for _, entry := range entries {
		id, _ := strconv.Atoi(entry.Name())
		f(id)
	}
}

// Threads follows this process's threads, for one caller at a time.
type Threads struct {
	dir    File
	each   []File
	buffer [128]byte
}

// OpenThreads returns Threads, which must be closed.
func OpenThreads() *Threads { return &Threads{dir: Open("/proc/self/task")} }

// Close releases the descriptors.
func (t *Threads) Close() {
	t.forget()
	t.dir.Close()
}

// Waiting sums the time for which the threads were ready and did not run.
// One that has ended counts as nothing, so the sum may fall.
func (t *Threads) Waiting() (total time.Duration) {
	var dir unix.Statx_t
	var empty byte
	_, _, errno := unix.RawSyscall6(unix.SYS_STATX, uintptr(t.dir), uintptr(unsafe.Pointer(&empty)), unix.AT_EMPTY_PATH, unix.STATX_NLINK, uintptr(unsafe.Pointer(&dir)), 0)
	if errno == 0 && int(dir.Nlink)-2 != len(t.each) {
		t.forget()
		EachThread(func(id int) { t.each = append(t.each, Open("/proc/self/task/"+strconv.Itoa(id)+"/schedstat")) })
	}
	for _, thread := range t.each {
		total += time.Duration(Field(thread.Read(t.buffer[:]), 1))
	}
	return total
}

func (t *Threads) forget() {
	for _, thread := range t.each {
		thread.Close()
	}
	t.each = t.each[:0]
}
