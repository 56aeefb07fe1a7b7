package stall

import (
	"fmt"
	"runtime/metrics"
	"strings"
	"time"

	"golang.org/x/sys/unix"

	"github.com/sluicedb/sluice/internal/cores"
	"github.com/sluicedb/sluice/internal/procfile"
)

// counter is one of a usage's. Times are in nanoseconds.
type counter int

const (
	// ran and waited are the node's threads' times on a processor, and ready for one.
	ran counter = iota
	waited
	collections
	// These sum all processors of the machine.
	allTime
	idleTime
	stolenTime
	// memoryPressure is the time in which some process waited for memory.
	memoryPressure
	// These are of the disk, with flushes among the writes.
	reads
	readTime
	writes
	writeTime
	bytesWritten

	counters
)

// usage is what the kernel and the runtime have counted.
type usage [counters]int64

func (u usage) plus(other usage, factor int64) usage {
	for i := range u {
		u[i] = max(u[i]+factor*other[i], 0)
	}
	return u
}

// machine has the files that a usage is read from.
type machine struct {
	stat, memory, disk procfile.File
	threads            *procfile.Threads
	buffer             [512]byte
	cycles             [1]metrics.Sample
}

func openMachine(dir string) *machine {
	var file unix.Stat_t
	_ = unix.Stat(dir, &file) // there is no device 0
	return &machine{
		stat: procfile.Open("/proc/stat"), memory: procfile.Open("/proc/pressure/memory"), threads: procfile.OpenThreads(),
		disk:   procfile.Open(fmt.Sprintf("/sys/dev/block/%d:%d/stat", unix.Major(file.Dev), unix.Minor(file.Dev))),
		cycles: [1]metrics.Sample{{Name: "/gc/cycles/total:gc-cycles"}},
	}
}

func (m *machine) close() {
	m.stat.Close()
	m.memory.Close()
	m.disk.Close()
	m.threads.Close()
}

func (m *machine) read() (u usage) {
	running, _ := cores.TimeOf(0)
	metrics.Read(m.cycles[:])
	u[ran], u[waited], u[collections] = int64(running), int64(m.threads.Waiting()), int64(m.cycles[0].Value.Uint64())
	u.readProcessors(m.stat.Read(m.buffer[:]))
	u.readPressure(m.memory.Read(m.buffer[:]))
	u.readDisk(m.disk.Read(m.buffer[:]))
	return u
}

// readProcessors takes /proc/stat. It and the next two follow the kernel's Documentation.
func (u *usage) readProcessors(text string) {
	const first, idle, ioWait, steal = 1, 4, 5, 8
	field := func(i int) int64 { return procfile.Field(text, i) * int64(procfile.Tick) }
	for i := first; i <= steal; i++ {
		u[allTime] += field(i)
	}
	u[idleTime], u[stolenTime] = field(idle)+field(ioWait), field(steal)
}

func (u *usage) readPressure(text string) {
	_, total, _ := strings.Cut(text, "total=")
	u[memoryPressure] = procfile.Field(total, 0) * int64(time.Microsecond)
}

func (u *usage) readDisk(text string) {
	const readIOs, readTicks, writeIOs, writeSectors, writeTicks, sector = 0, 3, 4, 6, 7, 512
	u[reads], u[readTime] = procfile.Field(text, readIOs), procfile.Field(text, readTicks)*int64(time.Millisecond)
	u[writes], u[writeTime] = procfile.Field(text, writeIOs), procfile.Field(text, writeTicks)*int64(time.Millisecond)
	u[bytesWritten] = procfile.Field(text, writeSectors) * sector
}
