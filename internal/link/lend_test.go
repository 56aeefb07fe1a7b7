package link

import (
	"bufio"
	"bytes"
	"fmt"
	"io"
	"net"
	"runtime"
	"slices"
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

// numbered is a message of a text's number, and some padding.
type numbered struct {
	text    string
	padding int
}

func (numbered) Kind() Kind               { return 16 }
func (m numbered) Append(b []byte) []byte { return m.AppendWith(b, nil) }

func (m numbered) AppendWith(b []byte, texts *Texts) []byte {
	return append(fmt.Appendf(b, "%d ", texts.Number(m.text)), make([]byte, m.padding)...)
}

type transcript struct {
	conn  *Conn
	texts *[]string
}

func (r transcript) Receive(_ Kind, payload []byte) {
	var number int
	if _, err := fmt.Sscanf(string(payload), "%d ", &number); err == nil && number > 0 {
		*r.texts = append(*r.texts, r.conn.Heard()[number-1])
	}
}

func (transcript) Closed(error) {}

type recorder struct {
	net.Conn
	written *bytes.Buffer
}

func (r recorder) Write(p []byte) (int, error) { return r.written.Write(p) }

// The others have so many texts that the link would otherwise number them afresh.
func TestOtherStreamsPassALargeMessage(t *testing.T) {
	var wire bytes.Buffer
	sender := &Conn{socket: recorder{written: &wire}, streams: map[uint32]*Stream{}}
	slow, _ := sender.Open(nil)
	quick, _ := sender.Open(nil)
	slow.Send(numbered{"large", 3 * pieceSize})
	slow.Send(numbered{"behind it", 0})
	sender.flush()
	for i := range textSlots {
		quick.Send(numbered{fmt.Sprint("small ", i), 0})
	}
	sender.Flush()
	slow.Send(numbered{"afresh", 0})
	sender.Flush()

	var got []string
	receiver := &Conn{streams: map[uint32]*Stream{}}
	receiver.mux = &Mux{streams: [256]func(*Stream) Handler{16: func(*Stream) Handler { return transcript{receiver, &got} }}}
	var err error
	for r := bufio.NewReaderSize(&wire, readBuffer); err == nil; {
		_, err = receiver.readFrame(r, nil)
	}
	if err != io.EOF || len(got) != textSlots+1 || got[0] != "small 0" || !slices.Equal(got[textSlots-2:], []string{"large", "behind it", "afresh"}) { //nolint:errorlint // it is not wrapped
		t.Errorf("got %d texts, from %q to %q, and then %v", len(got), got[0], got[len(got)-3:], err)
	}
}
