package cores

import (
	"strconv"
	"strings"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/sluicedb/sluice/internal/procfile"
)

// kernelTimes has the files that tell how processors and threads have spent their time. It needs mu.
type kernelTimes struct {
	buffer  []byte
	stat    procfile.File
	threads *procfile.Threads
}

func openKernelTimes() *kernelTimes {
	const longestLine = 256
	ids := members(All)
	lines := 2 + ids[len(ids)-1]
	return &kernelTimes{buffer: make([]byte, lines*longestLine), stat: procfile.Open("/proc/stat"), threads: procfile.OpenThreads()}
}

// idle counts the processors as never idle if there is no /proc/stat.
func (k *kernelTimes) idle() []time.Duration {
	const idle, ioWait = 3, 4
	times := make([]time.Duration, 0, All.Count())
	for line := range strings.Lines(k.stat.Read(k.buffer)) {
		name, counts, _ := strings.Cut(line, " ")
		number, isProcessor := strings.CutPrefix(name, "cpu")
		if !isProcessor {
			break
		}
		if cpu, err := strconv.Atoi(number); err == nil && All.IsSet(cpu) {
			times = append(times, time.Duration(procfile.Field(counts, idle)+procfile.Field(counts, ioWait))*procfile.Tick)
		}
	}
	return times[:All.Count()]
}

func (k *kernelTimes) waiting() time.Duration { return k.threads.Waiting() }

// TimeOf returns the processor time that a process has used, by the clock that clock_getcpuclockid gives. Zero means this one.
func TimeOf(pid int) (time.Duration, bool) { return cpuTime(^int32(pid)<<3 | 2) }

// cpuTime reads a process's clock, and reports whether it could. It does not wake Go's monitor thread.
func cpuTime(clock int32) (time.Duration, bool) {
	var t unix.Timespec
	_, _, errno := unix.RawSyscall(unix.SYS_CLOCK_GETTIME, uintptr(clock), uintptr(unsafe.Pointer(&t)), 0)
	return time.Duration(t.Nano()), errno == 0
}
