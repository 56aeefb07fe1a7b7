// Package distance puts a delay between the nodes of a cluster on one machine.
//
// A node listens on Hidden, and a proxy takes the address by which the others know it.
package distance

import (
	"bytes"
	"context"
	"net"
	"time"

	"github.com/sluicedb/sluice/internal/alarm"
	"github.com/sluicedb/sluice/internal/socket"
)

// Hidden is the host to give a node as --listen-host.
const Hidden = "127.0.0.2"

// Line delays all that its proxies carry by the same time, so one queue and one
// kernel timer serve them all. Go's own timers are up to a millisecond late.
type Line struct {
	delay  time.Duration
	queued chan piece
}

// piece is what one read gave. Nil bytes are the end of the stream.
type piece struct {
	due   time.Duration
	bytes []byte
	to    chan<- []byte
}

// maxPieces bounds what is under way in one direction of one connection, so that no slow reader stops the Line.
const maxPieces = 256

// NewLine returns a Line that adds delay in each direction, for as long as the process lives.
func NewLine(delay time.Duration) (*Line, error) {
	timer, err := alarm.New()
	if err != nil {
		return nil, err
	}
	l := &Line{delay: delay, queued: make(chan piece, 1<<16)}
	go func() {
		for p := range l.queued {
			if p.due > alarm.Now() {
				timer.Set(p.due)
				timer.Wait()
			}
			p.to <- p.bytes
		}
	}()
	return l, nil
}

// Proxy listens at addr until ctx ends, and passes all on to the same port of Hidden.
func (l *Line) Proxy(ctx context.Context, addr string) error {
	listener, err := net.Listen("tcp", addr)
	if err != nil {
		return err
	}
	context.AfterFunc(ctx, func() { _ = listener.Close() })
	_, port, _ := net.SplitHostPort(addr)
	go func() {
		for near, err := listener.Accept(); err == nil; near, err = listener.Accept() {
			far, err := net.Dial("tcp", net.JoinHostPort(Hidden, port))
			if err != nil {
				_ = near.Close()
				continue
			}
			near, far = socket.Wrap(near), socket.Wrap(far)
			go l.carry(near, far)
			go l.carry(far, near)
		}
	}()
	return nil
}

func (l *Line) carry(to, from net.Conn) {
	arrived, room := make(chan []byte, maxPieces), make(chan struct{}, maxPieces)
	go func() {
		defer to.Close()
		for b := <-arrived; b != nil; b = <-arrived {
			_, _ = to.Write(b) // the other direction meets the failure too, and ends this one
			<-room
		}
	}()
	send := func(b []byte) {
		room <- struct{}{}
		l.queued <- piece{due: alarm.Now() + l.delay, bytes: b, to: arrived}
	}
	defer send(nil)
	buffer := make([]byte, 32<<10)
	for {
		n, err := from.Read(buffer)
		if err != nil {
			return
		}
		send(bytes.Clone(buffer[:n]))
	}
}
