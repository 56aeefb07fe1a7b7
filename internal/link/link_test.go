package link

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"io"
	"net"
	"sync"
	"testing"

	"github.com/sluicedb/sluice/internal/secret"
)

const kindEcho Kind = 16

type bytesMessage []byte

func (bytesMessage) Kind() Kind               { return kindEcho }
func (m bytesMessage) Append(b []byte) []byte { return append(b, m...) }

type echo struct{ *Stream }

func (e echo) Receive(_ Kind, payload []byte) { e.Send(bytesMessage(payload)) }
func (echo) Closed(error)                     {}

type inbox struct {
	messages chan []byte
	closed   chan error
}

func newInbox() inbox { return inbox{make(chan []byte, 100), make(chan error, 1)} }

func (i inbox) Receive(_ Kind, payload []byte) { i.messages <- bytes.Clone(payload) }
func (i inbox) Closed(err error)               { i.closed <- err }

func testMux() *Mux {
	mux := NewMux()
	mux.Handle(kindEcho, func(s *Stream) Handler { return echo{s} })
	HandleCall(mux, "half", func(_ context.Context, n int) (int, error) {
		if n%2 != 0 {
			return 0, errors.New("odd")
		}
		return n / 2, nil
	})
	return mux
}

func serve(ctx context.Context, t *testing.T, key secret.Secret) string {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	go func() { _ = Serve(ctx, listener, key, testMux()) }()
	return listener.Addr().String()
}

func TestStreamsKeepTheirOrderAndLearnOfABreak(t *testing.T) {
	key := secret.Generate()
	ctx, stop := context.WithCancel(t.Context())
	defer stop()
	conn, err := Dial(t.Context(), serve(ctx, t, key), key)
	if err != nil {
		t.Fatal(err)
	}
	var echoed, told sync.WaitGroup
	for n := range 20 {
		in := newInbox()
		s, err := conn.Open(in)
		if err != nil {
			t.Fatal(err)
		}
		echoed.Go(func() {
			sizes := []int{0, 1, readBuffer, readBuffer + 1, 7, keptBuffer + 1, 100}
			for _, size := range sizes {
				s.Send(bytesMessage(bytes.Repeat([]byte{byte(n)}, size)))
			}
			for _, size := range sizes {
				if got := <-in.messages; !bytes.Equal(got, bytes.Repeat([]byte{byte(n)}, size)) {
					t.Errorf("stream %d: got %d bytes in place of its own %d", n, len(got), size)
				}
			}
		})
		told.Go(func() {
			if err := <-in.closed; !errors.Is(err, ErrBroken) {
				t.Errorf("stream %d ended with %v", n, err)
			}
		})
	}
	echoed.Wait()
	stop()
	told.Wait()
}

func TestCallReturnsAnswersAndErrors(t *testing.T) {
	key := secret.Generate()
	dialer, addr := NewDialer(key), serve(t.Context(), t, key)
	defer dialer.Close()
	var half int
	if err := dialer.Call(t.Context(), addr, "half", 10, &half); err != nil || half != 5 {
		t.Errorf("half of 10: %d, %v", half, err)
	}
	for method, want := range map[string]string{"half": "half: odd", "other": "other: unknown method"} {
		if err := dialer.Call(t.Context(), addr, method, 3, &half); err == nil || err.Error() != want {
			t.Errorf("got %v, want %s", err, want)
		}
	}
}

// A pipe has no loopback address, so it is encrypted as a link between machines is.
func TestOnlyTheClustersSecretOpensALink(t *testing.T) {
	key := secret.Generate()
	if _, err := Dial(t.Context(), serve(t.Context(), t, key), secret.Generate()); !errors.Is(err, errWrongSecret) {
		t.Errorf("on loopback: %v", err)
	}
	for dialling, want := range map[secret.Secret]error{key: nil, secret.Generate(): errWrongSecret} {
		a, b := net.Pipe()
		go accept(t.Context(), b, key, testMux())
		conn, err := establish(t.Context(), a, dialling, false, Version, func(_ context.Context, conn *agreed) error { return askRoute(conn, "") })
		if !errors.Is(err, want) {
			t.Errorf("encrypted: got %v, want %v", err, want)
		}
		if err == nil {
			_ = conn.Close()
		}
	}
}

func TestASilentPeerBreaksALinkWithOpenStreams(t *testing.T) {
	a, b := net.Pipe()
	go func() { _, _ = io.Copy(io.Discard, b) }()
	in := newInbox()
	s, err := start(a, nil, Version).Open(in)
	if err != nil {
		t.Fatal(err)
	}
	s.Send(bytesMessage("anyone?"))
	if err := <-in.closed; !errors.Is(err, ErrBroken) {
		t.Errorf("the stream ended with %v", err)
	}
}

// The link's own goroutines are never started, as if they were starved.
func TestAStarvedLinkIsStillHeard(t *testing.T) {
	a, b := net.Pipe()
	c := &Conn{socket: a, streams: map[uint32]*Stream{}, done: make(chan struct{})}
	defer c.Close()
	if _, err := c.Open(newInbox()); err != nil {
		t.Fatal(err)
	}
	go c.beat()
	if _, err := io.ReadFull(b, make([]byte, 2*headerSize)); err != nil {
		t.Fatal(err)
	}
}

func FuzzFrames(f *testing.F) {
	f.Add([]byte{0, 0, 0, 2, 0, 0, 0, 1, byte(kindEcho), flagFirst, 'h', 'i', 0, 0, 0, 0, 0, 0, 0, 1, 0, flagLast})
	f.Add([]byte{0, 0, 0, 2, 0, 0, 0, 1, byte(kindCall), flagFirst, '{', '}'})
	f.Add([]byte{0, 0, 0, 11, 0, 0, 0, 0, byte(kindPiece), 0, 0, 0, 0, 2, 0, 0, 0, 1, byte(kindEcho), flagFirst, 'h', 0, 0, 0, 1, 0, 0, 0, 0, byte(kindPiece), 0, 'i'})
	f.Fuzz(func(t *testing.T, input []byte) {
		c := &Conn{mux: testMux(), streams: map[uint32]*Stream{}}
		r := bufio.NewReaderSize(bytes.NewReader(input), readBuffer)
		frames := 0
		for _, err := c.readFrame(r, nil); err == nil; _, err = c.readFrame(r, nil) {
			frames++
		}
		if frames*headerSize > len(input) {
			t.Errorf("%d frames from %d bytes", frames, len(input))
		}
	})
}

func TestALinkPassesOnlyThroughAWillingRelay(t *testing.T) {
	key := secret.Generate()
	running, stop := context.WithCancel(t.Context())
	target, other := serve(running, t, key), serve(t.Context(), t, key)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	relay, mux := listener.Addr().String(), NewMux()
	mux.Relays = func(addr string) bool { return addr == target }
	go func() { _ = Serve(t.Context(), listener, key, mux) }()

	for _, way := range [][2]string{{relay, other}, {other, target}} {
		if _, err := DialThrough(t.Context(), way[0], way[1], key); !errors.Is(err, ErrBroken) {
			t.Errorf("through %s to %s: %v", way[0], way[1], err)
		}
	}
	conn, err := DialThrough(t.Context(), relay, target, key)
	if err != nil {
		t.Fatal(err)
	}
	var half int
	if err := conn.Call(t.Context(), "half", 8, &half); err != nil || half != 4 {
		t.Errorf("half of 8 is %d, %v", half, err)
	}
	stop()
	<-conn.Done()
}
