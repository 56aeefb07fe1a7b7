package socket

import (
	"bytes"
	cryptorand "crypto/rand"
	"errors"
	"io"
	"math/rand/v2"
	"net"
	"os"
	"testing"
	"time"
)

func pair(t *testing.T, network, addr string) (a, b net.Conn) {
	listener, err := net.Listen(network, addr)
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	if a, err = net.Dial(network, listener.Addr().String()); err == nil {
		b, err = listener.Accept()
	}
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _, _ = a.Close(), b.Close() })
	return a, b
}

func tcpPair(t *testing.T) (a, b net.Conn) {
	a, b = pair(t, "tcp", "127.0.0.1:0")
	return Wrap(a), Wrap(b)
}

func localPair(t *testing.T) (a, b *Local) {
	x, y := pair(t, "unix", "@"+cryptorand.Text())
	a, err1 := TakeLocal(x)
	b, err2 := TakeLocal(y)
	if err := errors.Join(err1, err2); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _, _ = a.Close(), b.Close() })
	return a, b
}

func TestBytesArriveWholeThroughFullBuffers(t *testing.T) {
	a, b := tcpPair(t)
	checkTransfer(t, a, b)
	c, d := localPair(t)
	checkTransfer(t, c, d)
}

func checkTransfer(t *testing.T, a, b io.ReadWriteCloser) {
	sent := make([]byte, 32<<20)
	source := rand.NewChaCha8([32]byte{})
	_, _ = source.Read(sent)
	go func() {
		defer a.Close()
		for rest := sent; len(rest) > 0; {
			n, err := a.Write(rest[:min(len(rest), rand.New(source).IntN(quickBytes*5/4))])
			if err != nil {
				t.Error(err)
				return
			}
			rest = rest[n:]
		}
	}()
	time.Sleep(50 * time.Millisecond)
	if got, err := io.ReadAll(b); err != nil || !bytes.Equal(got, sent) {
		t.Errorf("got %d bytes of %d, %v", len(got), len(sent), err)
	}
}

func TestDeadlinesAndCloseEndARead(t *testing.T) {
	a, _ := tcpPair(t)
	_ = a.SetReadDeadline(time.Now().Add(time.Millisecond))
	if _, err := a.Read(make([]byte, 1)); !errors.Is(err, os.ErrDeadlineExceeded) {
		t.Errorf("after the deadline: %v", err)
	}
	_ = a.SetReadDeadline(time.Time{})
	time.AfterFunc(time.Millisecond, func() { _ = a.Close() })
	if _, err := a.Read(make([]byte, 1)); !errors.Is(err, net.ErrClosed) {
		t.Errorf("after Close: %v", err)
	}
}

func TestCloseEndsABlockedLocalReadAndWrite(t *testing.T) {
	a, _ := localPair(t)
	ended := make(chan error)
	for _, call := range []func([]byte) (int, error){a.Read, a.Write} {
		go func() {
			_, err := call(make([]byte, 32<<20))
			ended <- err
		}()
	}
	time.AfterFunc(10*time.Millisecond, func() { _ = a.Close() })
	if first, second := <-ended, <-ended; first == nil || second == nil {
		t.Error("a call on a closed socket succeeded")
	}
}

func TestAskMissesNoAnswer(t *testing.T) {
	asker, echo := localPair(t)
	go func() { _, _ = io.Copy(echo, echo) }()
	answer := make([]byte, 1)
	for i := range 10_000 {
		if n, err := asker.Ask([]byte{byte(i)}, answer); n != 1 || err != nil || answer[0] != byte(i) {
			t.Fatalf("question %d got %v, %v", i, answer[:n], err)
		}
	}
}

func TestAskReadsThePeersLastWords(t *testing.T) {
	asker, peer := localPair(t)
	if _, err := peer.Write([]byte("bye")); err != nil || peer.Close() != nil {
		t.Fatal(err)
	}
	answer := make([]byte, 8)
	if n, err := asker.Ask([]byte("there?"), answer); string(answer[:n]) != "bye" {
		t.Errorf("got %q, %v", answer[:n], err)
	}
	if _, err := asker.Ask([]byte("there?"), answer); err == nil {
		t.Error("a closed peer gives no error")
	}
}
