package socket

import (
	"os"
	"runtime"
	"sync"
	"syscall"

	"golang.org/x/sys/unix"
)

// turnstile is an event counter that Go watches as it does sockets. Nothing reads it, since each write is a new edge.
var turnstile = sync.OnceValue(func() syscall.RawConn {
	fd, err := unix.Eventfd(0, unix.EFD_NONBLOCK|unix.EFD_CLOEXEC)
	if err != nil {
		return nil
	}
	raw, _ := os.NewFile(uintptr(fd), "turnstile").SyscallConn() // fails only for a nil file
	return raw
})

// Yield lets all other work go first, with that which waits in sockets. After runtime.Gosched the caller would still be
// ready, and Go looks at sockets only when nothing is, or every 10 ms. Callers pass one at a time, and the others wait
// outside the run queue, so thousands of them do not crowd it. See journal/gateway-stalls.md.
func Yield() {
	raw := turnstile()
	if raw == nil {
		runtime.Gosched()
		return
	}
	rung := false
	_ = raw.Read(func(fd uintptr) bool { // it is never closed, and has no deadline
		if rung {
			return true
		}
		_, err := unix.Write(int(fd), []byte{1, 0, 0, 0, 0, 0, 0, 0})
		rung = true
		return err != nil
	})
}
