package link

import (
	"errors"
	"net"
	"testing"

	"github.com/sluicedb/sluice/internal/secret"
)

func TestANamedAddressReachesOnlyThatNode(t *testing.T) {
	key := secret.Generate()
	listen := func(name string) string {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		if err != nil {
			t.Fatal(err)
		}
		mux := NewMux()
		mux.Name, mux.Relays = name, func(string) bool { return name == "relay" }
		go func() { _ = Serve(t.Context(), listener, key, mux) }()
		return listener.Addr().String()
	}
	target, relay := listen("1/a@b"), listen("relay")
	for name, answers := range map[string]bool{"1/a@b": true, "2/a@b": false, "1/a": false} {
		for _, way := range [][2]string{{Named(name, target), ""}, {relay, Named(name, target)}} {
			conn, err := DialThrough(t.Context(), way[0], way[1], key)
			if err == nil {
				conn.Close()
			}
			if answers && err != nil || !answers && !errors.Is(err, ErrBroken) {
				t.Errorf("%q gave %v", way, err)
			}
		}
	}
}
