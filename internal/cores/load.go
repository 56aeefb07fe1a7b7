package cores

import (
	"os"
	"strconv"
	"strings"
	"time"

	"golang.org/x/sys/unix"
)

// crowded is the Spare below which threads wait for want of processors, and not because their nest is small.
const crowded = 1.0 / 3

// Load is how the process and its processors spent a period.
type Load struct {
	// Running is the mean number of threads that ran, and Waiting of those that
	// were ready to. Waiting is zero unless the machine is crowded.
	Running, Waiting float64
	// Guests is Running for the guests.
	Guests float64
	// Spare is the share of the time for which All were idle.
	Spare float64
}

// wanted returns how many threads the process could keep busy. On a crowded machine a thread gets only its share of
// one processor, so it never looks fully used while everything queues behind it. That is no reason for more
// threads in a nest, where they would only take turns from the backends that they wait for.
func (l Load) wanted(nested bool) float64 {
	const margin = 1.25
	if nested {
		return l.Running
	}
	return margin * (l.Running + l.Waiting)
}

// sample holds totals since the start: the process's times, and the idle time of each of All.
type sample struct {
	at, running time.Duration
	waiting     time.Duration // zero if it was not read
	idle        []time.Duration
}

// renew takes a new sample, and returns the load since the old one and the idle share of each processor.
func (s *sample) renew(at time.Duration) (load Load, idle []float64) {
	var running unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_PROCESS_CPUTIME_ID, &running)
	now := sample{at: at, running: time.Duration(running.Nano()), idle: idleTimes()}
	share := func(grown time.Duration) float64 { return float64(max(0, grown)) / float64(at-s.at) }
	load.Running, idle = share(now.running-s.running), make([]float64, len(now.idle))
	load.Guests = share(guestTime())
	for i := range s.idle {
		idle[i] = min(1, share(now.idle[i]-s.idle[i]))
		load.Spare += idle[i] / float64(len(idle))
	}
	if load.Spare < crowded && load.Running > 0.02 {
		if now.waiting = waitingTime(); s.waiting != 0 {
			load.Waiting = share(now.waiting - s.waiting)
		}
	}
	*s = now
	return load, idle
}

// idleTimes parses /proc/stat itself, since the procfs package takes several times as long.
func idleTimes() []time.Duration {
	const idle, ioWait, tick = 3, 4, 10 * time.Millisecond
	text, _ := os.ReadFile("/proc/stat") // without it the processors count as never idle
	times := make([]time.Duration, 0, All.Count())
	for line := range strings.Lines(string(text)) {
		name, counts, _ := strings.Cut(line, " ")
		if cpu, err := strconv.Atoi(strings.TrimPrefix(name, "cpu")); err == nil && All.IsSet(cpu) {
			times = append(times, (field(counts, idle)+field(counts, ioWait))*tick)
		}
	}
	return times[:All.Count()]
}

func waitingTime() (total time.Duration) {
	eachThread(func(id int) {
		// A thread that has ended counts as nothing, which at worst misjudges one period.
		text, _ := os.ReadFile("/proc/self/task/" + strconv.Itoa(id) + "/schedstat")
		total += field(string(text), 1)
	})
	return total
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
