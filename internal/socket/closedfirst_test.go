package socket

import (
	"errors"
	"io"
	"net"
	"os"
	"testing"
	"time"
)

func TestSecondDescriptorsCloseWithTheirSockets(t *testing.T) {
	tcp, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	if err != nil {
		t.Fatal(err)
	}
	listener := ClosedFirst(tcp)
	var clients [2]net.Conn // the second is never accepted, and ends with the listener
	for i := range clients {
		if clients[i], err = net.Dial("tcp", listener.Addr().String()); err != nil {
			t.Fatal(err)
		}
		defer clients[i].Close()
	}
	accepted, err := listener.Accept()
	if err != nil {
		t.Fatal(err)
	}
	if err := errors.Join(Wrap(accepted).Close(), listener.Close()); err != nil {
		t.Fatal(err)
	}
	for i, client := range clients {
		_ = client.SetDeadline(time.Now().Add(time.Minute))
		if _, err := io.ReadAll(client); errors.Is(err, os.ErrDeadlineExceeded) {
			t.Errorf("connection %d is still open", i)
		}
	}
}
