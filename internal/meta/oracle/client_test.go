package oracle

import (
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/sluicedb/sluice/internal/link"
	"github.com/sluicedb/sluice/internal/secret"
)

// A client that is waiting for a tick must hear of a node that joins meanwhile, which may become the holder.
func TestAWaitingClientLearnsOfANewNode(t *testing.T) {
	listen := func() *net.TCPListener {
		l, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { _ = l.Close() })
		return l
	}
	old, joined, key := listen(), listen(), secret.Generate()
	dialer, mux := link.NewDialer(key), link.NewMux()
	defer dialer.Close()
	var told atomic.Bool
	NewServer(old.Addr().String(), func() []string {
		if told.Swap(true) {
			return []string{old.Addr().String(), joined.Addr().String()}
		}
		return []string{old.Addr().String()}
	}, nil, dialer, mux)
	go func() { _ = link.Serve(t.Context(), old, key, mux) }()
	go func() { _ = NewClient([]string{old.Addr().String()}, dialer).Run(t.Context()) }()

	_ = joined.SetDeadline(time.Now().Add(30 * time.Second))
	conn, err := joined.Accept()
	if err != nil {
		t.Fatal("the client never came to the new node:", err)
	}
	_ = conn.Close()
}
