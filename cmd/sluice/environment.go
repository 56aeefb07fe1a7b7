package main

import (
	"os"
	"os/signal"
	"strings"
	"syscall"
)

// shield keeps what is meant for a shell's other programs from stopping a node.
func shield() {
	// Ignoring these instead would pass on to PostgreSQL's programs.
	signal.Notify(make(chan os.Signal, 1), syscall.SIGHUP, syscall.SIGPIPE)
	// The driver would apply psql's variables to the node's own connections, and etcd would send its traffic to a web proxy.
	for _, variable := range os.Environ() {
		name, _, _ := strings.Cut(variable, "=")
		if strings.HasPrefix(name, "PG") || strings.HasSuffix(strings.ToUpper(name), "_PROXY") {
			_ = os.Unsetenv(name) // it fails only on Windows
		}
	}
}
