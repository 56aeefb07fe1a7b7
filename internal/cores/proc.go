package cores

import (
	"os"
	"strconv"
	"strings"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// These read /proc ten times a second. So the files stay open, and the
// calls, which cannot block, do not wake Go's monitor thread. All need mu.

// procFile is the descriptor of a file in /proc, or -1. That reads as empty.
type procFile int

func openProc(path string) procFile {
	fd, _ := unix.Open(path, unix.O_RDONLY|unix.O_CLOEXEC, 0)
	return procFile(fd)
}

// read returns as much of the file's start as fits the buffer. The text is valid until that is used again.
func (f procFile) read(buffer []byte) string {
	n, _, errno := unix.RawSyscall6(unix.SYS_PREAD64, uintptr(f), uintptr(unsafe.Pointer(&buffer[0])), uintptr(len(buffer)), 0, 0, 0)
	if errno != 0 {
		return ""
	}
	return unsafe.String(&buffer[0], n)
}

// kernelTimes has the files that tell how processors and threads have spent their time.
type kernelTimes struct {
	buffer  []byte
	stat    procFile
	tasks   procFile
	threads []procFile
}

func openKernelTimes() *kernelTimes {
	const longestLine = 256
	ids := members(All)
	lines := 2 + ids[len(ids)-1]
	return &kernelTimes{buffer: make([]byte, lines*longestLine), stat: openProc("/proc/stat"), tasks: openProc("/proc/self/task")}
}

// idle parses /proc/stat itself, since the procfs package takes several times as long.
// Without that file the processors count as never idle.
func (k *kernelTimes) idle() []time.Duration {
	const idle, ioWait, tick = 3, 4, 10 * time.Millisecond
	times := make([]time.Duration, 0, All.Count())
	for line := range strings.Lines(k.stat.read(k.buffer)) {
		name, counts, _ := strings.Cut(line, " ")
		number, isProcessor := strings.CutPrefix(name, "cpu")
		if !isProcessor {
			break
		}
		if cpu, err := strconv.Atoi(number); err == nil && All.IsSet(cpu) {
			times = append(times, (field(counts, idle)+field(counts, ioWait))*tick)
		}
	}
	return times[:All.Count()]
}

// waiting sums the time for which the process's threads were ready and did not run.
// A thread that has ended counts as nothing, which at worst misjudges one period.
func (k *kernelTimes) waiting() (total time.Duration) {
	var tasks unix.Stat_t
	if unix.Fstat(int(k.tasks), &tasks) == nil && int(tasks.Nlink)-2 != len(k.threads) {
		k.listThreads()
	}
	for _, thread := range k.threads {
		total += field(thread.read(k.buffer), 1)
	}
	return total
}

func (k *kernelTimes) listThreads() {
	for _, thread := range k.threads {
		_ = unix.Close(int(thread))
	}
	k.threads = k.threads[:0]
	eachThread(func(id int) {
		k.threads = append(k.threads, openProc("/proc/self/task/"+strconv.Itoa(id)+"/schedstat"))
	})
}

// TimeOf returns the processor time that a process has used, by the clock that clock_getcpuclockid gives.
func TimeOf(pid int) (time.Duration, bool) { return cpuTime(^int32(pid)<<3 | 2) }

// cpuTime reads a process's clock, and reports whether it could.
func cpuTime(clock int32) (time.Duration, bool) {
	var t unix.Timespec
	_, _, errno := unix.RawSyscall(unix.SYS_CLOCK_GETTIME, uintptr(clock), uintptr(unsafe.Pointer(&t)), 0)
	return time.Duration(t.Nano()), errno == 0
}

// field returns the number at that index of a line, or zero.
func field(line string, index int) time.Duration {
	for text := range strings.FieldsSeq(line) {
		if index--; index < 0 {
			n, _ := strconv.ParseInt(text, 10, 64)
			return time.Duration(n)
		}
	}
	return 0
}

func eachThread(f func(id int)) {
	entries, _ := os.ReadDir("/proc/self/task")
	for _, entry := range entries {
		id, _ := strconv.Atoi(entry.Name())
		f(id)
	}
}
