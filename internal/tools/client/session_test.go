package client

import (
	"context"
	"errors"
	"net"
	"slices"
	"testing"
)

func TestADeadServersClientsSpreadOverAllOthers(t *testing.T) {
	addrs := []string{"127.0.0.1:1", "127.0.0.1:2", "127.0.0.1:3", "127.0.0.1:4"}
	var dsns, tried []string
	for _, addr := range addrs {
		dsns = append(dsns, "postgres://nobody@"+addr+"/none?sslmode=disable")
	}
	servers, err := ParseServers(dsns)
	if err != nil {
		t.Fatal(err)
	}
	for _, server := range servers {
		server.DialFunc = func(_ context.Context, _, addr string) (net.Conn, error) {
			tried = append(tried, addr)
			return nil, errors.New("it is down")
		}
	}
	second := map[string]int{}
	for range 300 {
		tried = nil
		_, err := servers.Connect(t.Context(), 1)
		if err == nil || tried[0] != addrs[1] || !slices.Equal(slices.Sorted(slices.Values(tried)), addrs) {
			t.Fatalf("a client of the second server tried %v, and got %v", tried, err)
		}
		second[tried[1]]++
	}
	if len(second) != len(addrs)-1 {
		t.Errorf("the next servers to be tried were %v", second)
	}
}
