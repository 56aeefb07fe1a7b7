package cli_test

import "testing"

func TestUpPassesOnAListOfNetworks(t *testing.T) {
	s := newShell(t, nil)
	s.run("up", "--port", s.port, "--shards", "1", "--replicas", "1", "--gateways", "1", "--proxies", "127.0.0.2/32,127.0.0.3/32")
	s.down()
	s.run("up")
	s.sql("SELECT")
}
