package link

import (
	"net"
	"testing"

	"github.com/sluicedb/sluice/internal/secret"
)

func TestALinkHasTheLowerVersion(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	key, addr, mux := secret.Generate(), listener.Addr().String(), NewMux()
	mux.Relays = func(string) bool { return true }
	go func() { _ = Serve(t.Context(), listener, key, mux) }()
	for _, onward := range []string{"", addr} {
		conn, err := connect(t.Context(), addr, onward, key, Version+1)
		if err != nil || conn.version != Version {
			t.Fatalf("a later release got %+v, %v", conn, err)
		}
		_ = conn.Close()
		if _, err := connect(t.Context(), addr, onward, key, OldestVersion-1); err == nil {
			t.Error("a release that is too old got a link")
		}
	}
}
