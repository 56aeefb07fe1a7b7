package link

import (
	"bytes"
	"net"
	"runtime"
	"testing"
)

// lender is a message of a text, a part that it lends, and a last byte.
type lender []byte

func (lender) Kind() Kind               { return 16 }
func (m lender) Append(b []byte) []byte { return m.AppendWith(b, nil) }

func (m lender) AppendWith(b []byte, texts *Texts) []byte {
	return append(texts.Lend(append(b, byte(texts.Number("a text"))), m), '.')
}

type collector chan []byte

func (c collector) Receive(_ Kind, payload []byte) { c <- bytes.Clone(payload) }
func (collector) Closed(error)                     {}

// Gathered rows go to every shard, and must not be copied for each.
func TestALargePartIsSentFromWhereItLies(t *testing.T) {
	// All of it must pass within the SilenceLimit, under the race detector too.
	large := lender(bytes.Repeat([]byte("0123456"), 1<<18))
	near, far := net.Pipe()
	sender := start(near, nil, Version)
	defer sender.Close()
	heard := make(collector, 4)
	stream, err := sender.Open(heard)
	if err != nil {
		t.Fatal(err)
	}
	messages := []lender{large, lender("small"), large[1:], large[2:]}
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	for _, m := range messages {
		stream.Send(m)
	}
	if runtime.ReadMemStats(&after); after.TotalAlloc-before.TotalAlloc > uint64(len(large)) {
		t.Errorf("sending took %d bytes", after.TotalAlloc-before.TotalAlloc)
	}
	defer start(far, &Mux{streams: [256]func(*Stream) Handler{16: func(*Stream) Handler { return heard }}}, Version).Close()
	for i, m := range messages {
		select {
		case got := <-heard:
			if !bytes.Equal(got, append(append([]byte{1}, m...), '.')) {
				t.Errorf("message %d came as %d other bytes", i, len(got))
			}
		case <-sender.Done():
			t.Fatal("the link broke")
		}
	}
}
