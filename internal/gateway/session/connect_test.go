package session

import (
	"io"
	"net"
	"testing"

	"github.com/sluicedb/sluice/internal/gateway/boundary"
)

// The rest of this package is tested on a real cluster, in test/session.
func TestPanicEndsOnlyItsSession(t *testing.T) {
	srv := &Server{sessions: map[uint32]*session{}}
	conn, client := net.Pipe()
	s := &session{server: srv, conn: new(boundary.Budget).NewOutput(conn).Client()}
	srv.sessions[s.key.PID] = s
	srv.connections.Add(1)
	told := make(chan []byte)
	go func() {
		b, _ := io.ReadAll(client)
		told <- b
	}()
	s.retire(s.guard(func() error { panic("planted") }))
	// An error would claim that nothing was committed, which nobody knows.
	if b := <-told; len(b) > 0 || len(srv.sessions) > 0 || srv.connections.Load() != 0 {
		t.Errorf("the client got %q; %d sessions and %d connections are left", b, len(srv.sessions), srv.connections.Load())
	}
}
