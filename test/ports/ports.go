// Package ports hands out ranges of loopback ports to tests, safely across processes.
//
// Ports come in blocks, below the kernel's ephemeral range. Whoever listens on
// a block's first port owns the block, so a process that dies gives its blocks back.
package ports

import (
	"errors"
	"math/rand/v2"
	"net"
	"strconv"
	"syscall"
	"testing"
	"time"
)

const (
	first     = 16000
	blocks    = 167
	blockSize = 100
	// patience is how long a test waits for others to give a block back.
	patience = 5 * time.Minute
)

// Max is the most ports in one range.
const Max = blockSize - 1

// Addr returns the loopback address with the given port.
func Addr(port int) string { return "127.0.0.1:" + strconv.Itoa(port) }

// Reserve returns the first of count free ports, which no other caller gets until release.
func Reserve(count int) (port int, release func(), err error) {
	if count > Max {
		return 0, nil, errors.New("a test may have at most " + strconv.Itoa(Max) + " ports in one range")
	}
	for deadline := time.Now().Add(patience); time.Now().Before(deadline); time.Sleep(time.Second) {
		if port, release = take(count); release != nil {
			return port, release, nil
		}
	}
	return 0, nil, errors.New("no free range of test ports")
}

func take(count int) (port int, release func()) {
	for _, block := range rand.Perm(blocks) {
		base := first + block*blockSize
		guard, err := net.Listen("tcp", Addr(base))
		if err != nil {
			continue
		}
		if free(base+1, count) {
			return base + 1, func() { _ = guard.Close() }
		}
		_ = guard.Close()
	}
	return 0, nil
}

// For reserves count ports until the test ends.
func For(t testing.TB, count int) int {
	t.Helper()
	port, release, err := Reserve(count)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(release)
	return port
}

func free(port, count int) bool {
	// A child that was started meanwhile would keep a probe's port taken until it got to run.
	syscall.ForkLock.RLock()
	defer syscall.ForkLock.RUnlock()
	for i := range count {
		listener, err := net.Listen("tcp", Addr(port+i))
		if err != nil {
			return false
		}
		_ = listener.Close()
	}
	return true
}
