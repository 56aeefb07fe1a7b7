package socket

import (
	"net"
	"testing"

	"github.com/sluicedb/sluice/test/ports"
)

func TestAnAddressIsFreeWhileACopyOfItsListenerIsOpen(t *testing.T) {
	addr := ports.Addr(ports.For(t, 1))
	for range 2 {
		listener, err := net.Listen("tcp", addr)
		if err != nil {
			t.Fatal(err)
		}
		inherited, err := listener.(*net.TCPListener).File()
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { _ = inherited.Close() })
		CloseListener(listener.(*net.TCPListener))
	}
}
