// Package socket makes small reads and writes on sockets cheaper.
//
// Go treats every system call as one that may block: it wakes its monitor
// thread, which polls for a while and may hand the processor to another thread.
// Calls on a non-blocking socket never block, and a node makes several for each
// statement, so here they bypass that.
package socket

import (
	"io"
	"net"
	"os"
	"sync"
	"syscall"
	"unsafe"
)

// quickBytes is the most that is moved behind the runtime's back. Bulk transfers
// do wake the monitor, since it is what preempts a goroutine that stays busy.
// Writes do so only once in bulkBytes, since a few pages of WAL are no bulk.
const quickBytes, bulkBytes = 16 << 10, 256 << 10

// Conn is a socket with cheaper Read and Write. Deadlines and Close work as usual.
type Conn struct {
	net.Conn
	raw         syscall.RawConn
	read, write transfer
	// gathered, if not nil, takes what is written during WriteAll. It is guarded by write.
	gathered []byte
	onFull   func()
}

// transfer is one direction's call in progress. It lives in the Conn so that a call allocates nothing.
type transfer struct {
	sync.Mutex
	attempt func(fd uintptr) bool
	buffer  []byte
	moved   int
	bulk    int // written in large pieces since the monitor was last woken
	errno   syscall.Errno
}

// Wrap returns conn as a *Conn, or unchanged if it has no file descriptor.
func Wrap(conn net.Conn) net.Conn {
	socket, ok := conn.(syscall.Conn)
	if !ok {
		return conn
	}
	raw, err := socket.SyscallConn()
	if err != nil {
		return conn
	}
	c := &Conn{Conn: conn, raw: raw}
	c.read.attempt = func(fd uintptr) bool { return c.read.call(syscall.SYS_RECVFROM, fd, 0) }
	remote := isRemote(conn)
	c.write.attempt = func(fd uintptr) bool {
		ready := c.write.call(syscall.SYS_SENDTO, fd, syscall.MSG_NOSIGNAL)
		if !ready {
			c.mayBlock()
		} else if remote {
			delayAcks(fd)
		}
		return ready
	}
	return c
}

// SyscallConn implements syscall.Conn.
func (c *Conn) SyscallConn() (syscall.RawConn, error) { return c.raw, nil }

// OnFull has f called by a Write that may block, before it does. WriteAll of several buffers, or of many bytes, does not call it.
func (c *Conn) OnFull(f func()) { c.onFull = f }

func (c *Conn) mayBlock() {
	if c.onFull != nil {
		c.onFull()
	}
}

// call reports false if the socket is not ready.
func (t *transfer) call(trap, fd, flags uintptr) bool {
	for {
		n, _, errno := syscall.RawSyscall6(trap, fd, uintptr(unsafe.Pointer(&t.buffer[0])), uintptr(len(t.buffer)), flags, 0, 0)
		if errno != syscall.EINTR {
			t.moved, t.errno = int(n), errno
			return errno != syscall.EAGAIN
		}
	}
}

func (t *transfer) finish(name string, err error) (int, error) {
	t.buffer = nil
	switch {
	case err != nil:
		return 0, err
	case t.errno != 0:
		return 0, &net.OpError{Op: name, Err: os.NewSyscallError(name, t.errno)}
	case t.moved == 0:
		return 0, io.EOF
	}
	return t.moved, nil
}

func (c *Conn) Read(p []byte) (int, error) {
	t := &c.read
	t.Lock()
	defer t.Unlock()
	if len(p) == 0 || t.moved > quickBytes {
		n, err := c.Conn.Read(p)
		t.moved = n
		return n, err
	}
	t.buffer = p
	return t.finish("read", c.raw.Read(t.attempt))
}

func (c *Conn) Write(p []byte) (int, error) {
	t := &c.write
	t.Lock()
	defer t.Unlock()
	if c.gathered != nil {
		return c.gather(p)
	}
	if len(p) > quickBytes {
		t.bulk += len(p)
	}
	if len(p) == 0 || t.bulk > bulkBytes {
		t.bulk = 0
		c.mayBlock()
		return c.Conn.Write(p)
	}
	t.buffer = p
	n, err := t.finish("write", c.raw.Write(t.attempt))
	if err != nil || n == len(p) {
		return n, err
	}
	c.mayBlock()
	rest, err := c.Conn.Write(p[n:])
	return n + rest, err
}
