package socket

import (
	"io"
	"net"
)

const (
	// gatherBytes holds what a stream sends at once, with the overhead of its TLS records.
	gatherBytes = 160 << 10
	gatherers   = 32
)

// gatherBuffers has the buffers not in use, or nil for one not made yet. A write that blocks keeps
// its buffer, so their number is fixed, and a writer that finds none does without.
var gatherBuffers = func() chan []byte {
	c := make(chan []byte, gatherers)
	for range gatherers {
		c <- nil
	}
	return c
}()

// WriteAll writes buffers in few system calls, where TLS by itself makes one for each record.
// The handshake must be over, and only one goroutine may write at a time. After an error the connection is of no use.
func WriteAll(conn io.Writer, buffers ...[]byte) error {
	size := 0
	for _, b := range buffers {
		size += len(b)
	}
	if c, ok := conn.(*Conn); ok && len(buffers) > 1 {
		conn = c.Conn // only the bare socket takes all the buffers in one call
	}
	if secured, ok := conn.(interface{ NetConn() net.Conn }); ok && size > quickBytes {
		if c, ok := secured.NetConn().(*Conn); ok && c.startGathering() {
			return c.endGathering(writeEach(conn, buffers))
		}
	}
	return writeEach(conn, buffers)
}

func writeEach(conn io.Writer, buffers [][]byte) (err error) {
	if len(buffers) == 1 {
		_, err = conn.Write(buffers[0])
		return err
	}
	all := append(net.Buffers(nil), buffers...)
	_, err = all.WriteTo(conn)
	return err
}

func (c *Conn) startGathering() bool {
	select {
	case b := <-gatherBuffers:
		if b == nil {
			b = make([]byte, 0, gatherBytes)
		}
		c.write.Lock()
		defer c.write.Unlock()
		c.gathered = b
		return true
	default:
		return false
	}
}

// gather needs c.write.
func (c *Conn) gather(p []byte) (int, error) {
	if len(c.gathered)+len(p) > gatherBytes {
		_, err := c.Conn.Write(c.gathered)
		if c.gathered = c.gathered[:0]; err != nil {
			return 0, err
		}
	}
	c.gathered = append(c.gathered, p...)
	return len(p), nil
}

func (c *Conn) endGathering(err error) error {
	c.write.Lock()
	defer c.write.Unlock()
	if err == nil {
		_, err = c.Conn.Write(c.gathered)
	}
	gatherBuffers <- c.gathered[:0]
	c.gathered = nil
	return err
}
