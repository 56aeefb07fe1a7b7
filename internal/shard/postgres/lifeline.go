package postgres

import (
	"errors"
	"os"
	"syscall"

	"golang.org/x/sys/unix"
)

// lifeline is a pipe through which the kernel signals a process when this one's files close, however it has died.
//
// Pdeathsig would come sooner, with the end of one thread. All backends would then free their memory on the processor on
// which the node is freeing its own, and its links would stay open for most of a second. See journal/warm-failover.md.
type lifeline struct{ theirs, ours *os.File }

func newLifeline() (l lifeline, err error) {
	l.theirs, l.ours, err = os.Pipe()
	return l, err
}

// tie takes a process that has inherited its end.
func (l lifeline) tie(pid int, signal syscall.Signal) error {
	fd := l.theirs.Fd()
	_, ownerErr := unix.FcntlInt(fd, unix.F_SETOWN, pid)
	_, signalErr := unix.FcntlInt(fd, unix.F_SETSIG, int(signal))
	_, flagsErr := unix.FcntlInt(fd, unix.F_SETFL, unix.O_ASYNC)
	return errors.Join(ownerErr, signalErr, flagsErr)
}

func (l lifeline) close() { _, _ = l.theirs.Close(), l.ours.Close() }
