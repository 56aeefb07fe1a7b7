package etcd

import (
	"net"
	"os"
	"slices"
	"strconv"
	"time"

	"golang.org/x/sys/unix"
)

// stallMillis is how long one of etcd's connections may go unacknowledged.
const stallMillis = 3000

// watchForStalls applies limitStalls to the member's new connections, until it stops.
func (m *member) watchForStalls() {
	for sweeps := time.Tick(time.Second); ; {
		select {
		case <-sweeps:
			limitStalls(m.addrs())
		case <-m.Server.StopNotify():
			return
		}
	}
}

// limitStalls has the kernel end this process's connections with the given meta
// nodes' etcd when they stall. Otherwise, once a partition has healed, etcd's streams would
// wait out TCP's backoff, which grows to minutes: etcd 3.7 sets its own timeouts on a dialler that
// Go does not use. It offers no way to reach its sockets either, so they are found by their ports.
//
// A descriptor may be closed and reused meanwhile. These options do no socket of a node any harm.
func limitStalls(linkAddrs []string) {
	var ports []int
	for _, addr := range linkAddrs {
		_, port, _ := net.SplitHostPort(PeerAddr(addr))
		number, _ := strconv.Atoi(port)
		ports = append(ports, number)
	}
	descriptors, _ := os.ReadDir("/proc/self/fd")
	for _, entry := range descriptors {
		fd, _ := strconv.Atoi(entry.Name())
		far, err := unix.Getpeername(fd)
		if err != nil {
			continue
		}
		near, _ := unix.Getsockname(fd)
		if !slices.Contains(ports, portOf(far)) && !slices.Contains(ports, portOf(near)) {
			continue
		}
		// The side that only reads learns of a stall by probing.
		_ = unix.SetsockoptInt(fd, unix.IPPROTO_TCP, unix.TCP_KEEPIDLE, 1)
		_ = unix.SetsockoptInt(fd, unix.IPPROTO_TCP, unix.TCP_KEEPINTVL, 1)
		_ = unix.SetsockoptInt(fd, unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT, stallMillis)
	}
}

func portOf(addr unix.Sockaddr) int {
	switch addr := addr.(type) {
	case *unix.SockaddrInet4:
		return addr.Port
	case *unix.SockaddrInet6:
		return addr.Port
	}
	return 0
}
