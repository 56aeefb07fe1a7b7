package etcd

import (
	"net"
	"testing"
	"time"
)

func TestOnlyAListenerThatStoppedAcceptingIsDeaf(t *testing.T) {
	var deaf [2]<-chan struct{}
	for i := range deaf {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		if err != nil {
			t.Fatal(err)
		}
		defer listener.Close()
		go func() {
			for i == 0 {
				conn, err := listener.Accept()
				if err != nil {
					return
				}
				_ = conn.Close()
			}
		}()
		deaf[i] = watchListener(t.Context(), listener.Addr().String())
	}
	select {
	case <-deaf[1]:
	case <-time.After(time.Minute):
		t.Error("the one that accepts nothing passed")
	}
	select {
	case <-deaf[0]:
		t.Error("the one that works was called deaf")
	case <-time.After(knockInterval):
	}
}
