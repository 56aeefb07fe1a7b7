package shards

import (
	"context"
	"net"
	"testing"

	"github.com/sluicedb/sluice/internal/link"
	"github.com/sluicedb/sluice/internal/meta/topology"
	"github.com/sluicedb/sluice/internal/secret"
)

func TestAPrimaryOutOfReachIsDialledThroughAStandby(t *testing.T) {
	key := secret.Generate()
	var listeners [2]net.Listener
	var members []topology.Member
	for i := range listeners {
		var err error
		if listeners[i], err = net.Listen("tcp", "127.0.0.1:0"); err != nil {
			t.Fatal(err)
		}
		members = append(members, topology.Member{Addr: listeners[i].Addr().String()})
	}
	primary, standby, ignoring := link.NewMux(), link.NewMux(), make(chan struct{})
	link.HandleCall(primary, "who", func(context.Context, struct{}) (string, error) { return "primary", nil })
	standby.Relays = func(string) bool { <-ignoring; return true }
	go func() { _ = link.Serve(t.Context(), listeners[1], key, standby) }()
	go func() {
		// The first connection is the direct one, and is never answered.
		if direct, err := listeners[0].Accept(); err == nil {
			defer direct.Close()
		}
		close(ignoring)
		_ = link.Serve(t.Context(), listeners[0], key, primary)
	}()

	conn, direct, err := dialPrimary(members[0].Addr, members, key)
	if err != nil || direct {
		t.Fatalf("direct %v, error %v", direct, err)
	}
	defer conn.Close()
	var who string
	if err := conn.Call(t.Context(), "who", struct{}{}, &who); err != nil || who != "primary" {
		t.Errorf("reached %q, %v", who, err)
	}
}
