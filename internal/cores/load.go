package cores

import (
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
	// Delay is how long a goroutine waited for a thread. Only a gateway measures it.
	Delay time.Duration
	// Guests is Running for the guests.
	Guests float64
	// Spare is the share of the time for which All were idle, leaving out the gateways' seats if the process keeps off those.
	Spare float64
}

// wanted returns how many threads the process could keep busy. On a crowded machine a thread gets only its share of
// one processor, so it never looks fully used while everything queues behind it. That is no reason for more
// threads in a nest, where they would only take turns from the backends that they wait for.
// Each further thread waits too, so waiting counts only up to a bound.
func (l Load) wanted(nested bool) float64 {
	const margin = 1.25
	if nested {
		return l.Running
	}
	return margin * (l.Running + min(l.Waiting, l.Running))
}

// sample holds totals since the start: the process's times, and the idle time of each of All.
type sample struct {
	kernel      *kernelTimes
	at, running time.Duration
	waiting     time.Duration // zero if it was not read
	idle        []time.Duration
}

// renew takes a new sample, and returns the load since the old one and the idle share of each processor.
// n is the process's nest, or nil.
func (s *sample) renew(at time.Duration, n *nest) (load Load, idle []float64) {
	if s.kernel == nil {
		s.kernel = openKernelTimes()
	}
	running, _ := cpuTime(unix.CLOCK_PROCESS_CPUTIME_ID)
	now := sample{kernel: s.kernel, at: at, running: running, idle: s.kernel.idle()}
	share := func(grown time.Duration) float64 { return float64(max(0, grown)) / float64(at-s.at) }
	serving := dedicatedTime()
	load.Running, idle = share(now.running-s.running-serving), make([]float64, len(now.idle))
	load.Guests = share(guestTime() + serving)
	for i := range s.idle {
		idle[i] = min(1, share(now.idle[i]-s.idle[i]))
	}
	load.Spare = spare(idle, n)
	if load.Spare < crowded && load.Running > 0.02 {
		if now.waiting = s.kernel.waiting(); s.waiting != 0 {
			load.Waiting = share(now.waiting - s.waiting)
		}
	}
	*s = now
	return load, idle
}

// spare returns the mean idle share of the processors that a process may use.
func spare(idle []float64, n *nest) float64 {
	var sum, usable float64
	for c, share := range idle {
		if n == nil || !n.isSeat(c) {
			sum += share
			usable++
		}
	}
	return sum / max(usable, 1)
}
