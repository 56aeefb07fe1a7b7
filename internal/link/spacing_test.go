package link

import (
	"net"
	"testing"
	"testing/synctest"
	"time"
)

// spacedLink returns a stream, and a channel with the size of each write that its link makes.
func spacedLink(t *testing.T, spacing *Spacing) (*Stream, <-chan int) {
	near, far := net.Pipe()
	c := &Conn{socket: near, streams: map[uint32]*Stream{}, wake: make(chan struct{}, 1), done: make(chan struct{})}
	c.SpaceBy(spacing)
	go c.writeLoop()
	t.Cleanup(c.Close)
	writes := make(chan int, 10)
	go func() {
		for buffer := make([]byte, 2*fullWrite); ; {
			n, err := far.Read(buffer)
			if err != nil {
				return
			}
			writes <- n
		}
	}()
	s, err := c.Open(newInbox())
	if err != nil {
		t.Fatal(err)
	}
	return s, writes
}

func TestSpacedFramesShareAWrite(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const every = time.Second
		var spacing Spacing
		s, writes := spacedLink(t, &spacing)
		send := func(size, frames int, takes time.Duration) {
			t.Helper()
			began := time.Now()
			for range frames {
				s.Send(make(bytesMessage, size))
				synctest.Wait()
			}
			if wrote := <-writes; wrote != frames*(headerSize+size) || time.Since(began) != takes {
				t.Errorf("%d frames of %d bytes: %d bytes left after %v", frames, size, wrote, time.Since(began))
			}
		}
		send(10, 1, 0)
		spacing.Set(every)
		time.Sleep(every / 4)
		send(10, 3, every*3/4)
		send(fullWrite, 1, 0)
		spacing.Set(0)
		send(10, 1, 0)
	})
}
