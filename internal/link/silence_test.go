package link

import (
	"bytes"
	"encoding/binary"
	"errors"
	"io"
	"net"
	"testing"
	"time"

	"github.com/sluicedb/sluice/internal/alarm"
)

// pastTheLimit is closed once a link that hears nothing would have been closed, however slow the machine.
func pastTheLimit() <-chan struct{} {
	past := make(chan struct{})
	go func() {
		for range SilenceLimit/alarm.Period + 3 {
			<-alarm.Pulse()
		}
		close(past)
	}()
	return past
}

// narrow passes on a byte at a time until it is widened.
type narrow struct {
	net.Conn
	widened <-chan struct{}
}

func (n narrow) Read(p []byte) (int, error) {
	select {
	case <-n.widened:
	case <-time.After(10 * time.Millisecond):
		p = p[:1]
	}
	return n.Conn.Read(p)
}

// slowEcho takes until its channel is closed.
type slowEcho struct {
	echo
	until <-chan struct{}
}

func (e slowEcho) Receive(kind Kind, payload []byte) {
	<-e.until
	e.echo.Receive(kind, payload)
}

func wantEcho(t *testing.T, near, far net.Conn, mux *Mux, message []byte) {
	sender, in := start(near, nil, Version), newInbox()
	defer sender.Close()
	defer start(far, mux, Version).Close()
	s, err := sender.Open(in)
	if err != nil {
		t.Fatal(err)
	}
	s.Send(bytesMessage(message))
	select {
	case got := <-in.messages:
		if !bytes.Equal(got, message) {
			t.Errorf("got %d other bytes", len(got))
		}
	case err := <-in.closed:
		t.Error(err)
	}
}

func TestALinkLastsWhileAFrameIsSlowToArrive(t *testing.T) {
	t.Parallel()
	near, far := net.Pipe()
	wantEcho(t, near, narrow{far, pastTheLimit()}, testMux(), make([]byte, 2*readBuffer))
}

func TestALinkLastsWhileItsReaderIsBusy(t *testing.T) {
	t.Parallel()
	near, far := net.Pipe()
	mux, until := NewMux(), pastTheLimit()
	mux.Handle(kindEcho, func(s *Stream) Handler { return slowEcho{echo{s}, until} })
	wantEcho(t, near, far, mux, []byte("take your time"))
}

// The peer still hears its beats, and has no other way to find out.
func TestALinkThatIsCutOneWayInAStreamsFirstFrameEnds(t *testing.T) {
	t.Parallel()
	near, far := net.Pipe()
	c := start(far, testMux(), Version)
	go func() { _, _ = io.Copy(io.Discard, near) }()
	header := append(binary.BigEndian.AppendUint32(nil, 2*readBuffer), 0, 0, 0, 2, byte(kindEcho), flagFirst)
	if _, err := near.Write(header); err != nil {
		t.Fatal(err)
	}
	if <-c.Done(); !errors.Is(c.Err(), errSilent) {
		t.Error(c.Err())
	}
}

func TestSilenceHasALimitOnEitherSide(t *testing.T) {
	for listening, want := range map[bool]struct {
		after time.Duration
		cause error
	}{true: {SilenceLimit, errSilent}, false: {deafLimit, errDeaf}} {
		var quiet silence
		for passed := alarm.Period; passed <= want.after; passed += alarm.Period {
			if err := quiet.pass(listening); errors.Is(err, want.cause) != (passed == want.after) {
				t.Errorf("listening: %t; after %v: %v", listening, passed, err)
			}
		}
	}
}
