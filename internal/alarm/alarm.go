// Package alarm has the clock and the timers of a node that is mostly idle.
//
// Each of Go's own timers, and each ordinary system call, also wakes the
// runtime's monitor thread, which then polls for a while. That was most of an
// idle node's cost. An Alarm is a kernel timer that wakes only its waiter, and
// all slow periodic work in a process shares one Pulse.
package alarm

import (
	"os"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// Period is the time between two pulses.
const Period = 500 * time.Millisecond

// Now counts the time that the machine spends suspended, as leases must and Go's own clock does not.
func Now() time.Duration {
	var t unix.Timespec
	if _, _, errno := unix.RawSyscall(unix.SYS_CLOCK_GETTIME, unix.CLOCK_BOOTTIME, uintptr(unsafe.Pointer(&t)), 0); errno != 0 {
		panic(errno)
	}
	return time.Duration(t.Nano())
}

// Alarm is a timer on the clock of Now, for one waiter.
type Alarm struct {
	file *os.File
	raw  syscall.RawConn
}

// New returns an alarm that is not set.
func New() (*Alarm, error) {
	fd, err := unix.TimerfdCreate(unix.CLOCK_BOOTTIME, unix.TFD_NONBLOCK|unix.TFD_CLOEXEC)
	if err != nil {
		return nil, os.NewSyscallError("timerfd_create", err)
	}
	file := os.NewFile(uintptr(fd), "timer")
	raw, err := file.SyscallConn()
	return &Alarm{file, raw}, err
}

// Set replaces the time at which the alarm rings, which must be positive and may be past.
func (a *Alarm) Set(at time.Duration) {
	// Either call fails only after Close.
	_ = a.raw.Control(func(fd uintptr) {
		_ = unix.TimerfdSettime(int(fd), unix.TFD_TIMER_ABSTIME, &unix.ItimerSpec{Value: unix.NsecToTimespec(int64(at))}, nil)
	})
}

// Wait returns true when the alarm rings, and false once it is closed.
func (a *Alarm) Wait() bool {
	return nil == a.raw.Read(func(fd uintptr) bool {
		var rings uint64
		_, _, errno := unix.RawSyscall(unix.SYS_READ, fd, uintptr(unsafe.Pointer(&rings)), unsafe.Sizeof(rings))
		return errno == 0
	})
}

// Close ends any Wait.
func (a *Alarm) Close() { _ = a.file.Close() }

var pulse = sync.OnceValue(func() *atomic.Value {
	a, err := New()
	if err != nil {
		panic(err) // a node's first link needs it, so this is at the start
	}
	var next atomic.Value
	next.Store(make(chan struct{}))
	go func() {
		for a.Set(Now() + Period); a.Wait(); a.Set(Now() + Period) {
			close(next.Swap(make(chan struct{})).(chan struct{}))
		}
	}()
	return &next
})

// Pulse returns a channel that is closed within a Period. Pulses are at least that far
// apart, so a process that was paused does not count the ones it missed.
func Pulse() <-chan struct{} { return pulse().Load().(chan struct{}) }
