// Package hugepages moves a node's code, and the memory that it uses most, onto pages of 2 MiB.
//
// Each statement touches a few bytes in dozens of places that belong to a session which has been idle,
// and most of those also miss the TLB. Go leaves huge pages to the kernel, whose usual setting gives
// them only on request. See journal/keyed-path.md.
package hugepages

import (
	"context"
	"os"
	"time"
	"unsafe"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"

	"github.com/sluicedb/sluice/internal/alarm"
)

const (
	size  = 2 << 20
	every = 3 * time.Second
	// restFactor is how many times as long as a page took is left to others. A node often
	// has one thread and one processor, and a pass in one go stalled it for tens of milliseconds.
	restFactor, longestRest = 50, 100 * time.Millisecond
)

// Keep does that until ctx ends. Where the kernel cannot, before Linux 6.1 say, nothing changes.
func Keep(ctx context.Context) {
	for ticks := time.Tick(every); ; {
		select {
		case <-ticks:
			collapse(ctx)
		case <-ctx.Done():
			return
		}
	}
}

func collapse(ctx context.Context) {
	self, err := procfs.Self()
	if err != nil {
		return
	}
	mappings, _ := self.ProcMaps() // none is as good an answer as any
	for _, m := range mappings {
		if data := m.Pathname == "" && m.Perms.Write; !data && !m.Perms.Execute {
			continue
		}
		for at := (m.StartAddr + size - 1) &^ (size - 1); at+size <= m.EndAddr; at += size {
			began := time.Now()
			if nearlyFull(at) {
				_, _, _ = unix.Syscall(unix.SYS_MADVISE, at, size, unix.MADV_COLLAPSE) // cheap if it is huge already
			}
			if !alarm.Sleep(ctx, min(restFactor*time.Since(began), longestRest)) {
				return
			}
		}
	}
}

// nearlyFull reports whether a huge page at an address would add at most a seventh to the memory in use there.
// So what the collector has given back to the system stays given back.
func nearlyFull(at uintptr) bool {
	var pages [size / 4096]byte
	if _, _, errno := unix.Syscall(unix.SYS_MINCORE, at, size, uintptr(unsafe.Pointer(&pages))); errno != 0 {
		return false
	}
	resident := 0
	for _, page := range pages {
		resident += int(page & 1)
	}
	return resident*os.Getpagesize() >= size/8*7
}
